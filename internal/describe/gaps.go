package describe

import (
	"fmt"
	"strings"
)

// FormatLogGaps describes what a member's log lacks, or returns "" if it is whole.
func FormatLogGaps(missingEntryCount uint64, damagedSegmentCount int) string {
	var gaps []string
	if missingEntryCount > 0 {
		gaps = append(gaps, fmt.Sprintf("lacks %d entries", missingEntryCount))
	}
	if damagedSegmentCount > 0 {
		gaps = append(gaps, fmt.Sprintf("has %d damaged segments", damagedSegmentCount))
	}
	if len(gaps) == 0 {
		return ""
	}
	return "its log " + strings.Join(gaps, " and ")
}
