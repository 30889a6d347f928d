package segment

import (
	"fmt"
	"strconv"
	"strings"
)

// LogHeldHeader accompanies LogStartHeader on the tip of a member that keeps segments before its start. It holds FormatHeightRanges of those.
const LogHeldHeader = "Bulwark-Log-Held"

// maxHeightRangeCount bounds a LogHeldHeader. Each range but the last ends at a segment that is lost everywhere.
const maxHeightRangeCount = 64

// HeightRange is the blocks [Start, End).
type HeightRange struct{ Start, End uint64 }

// Contains reports whether r has every block of other.
func (r HeightRange) Contains(other HeightRange) bool {
	return r.Start <= other.Start && other.End <= r.End
}

// Overlaps reports whether r has any block of other.
func (r HeightRange) Overlaps(other HeightRange) bool {
	return r.Start < other.End && other.Start < r.End
}

// FormatHeightRanges encodes the last maxHeightRangeCount of the sorted ranges, as in "0-800,1600-2400".
func FormatHeightRanges(ranges []HeightRange) string {
	var texts []string
	for _, heights := range ranges[max(len(ranges)-maxHeightRangeCount, 0):] {
		texts = append(texts, fmt.Sprintf("%d-%d", heights.Start, heights.End))
	}
	return strings.Join(texts, ",")
}

// ParseHeightRanges is the inverse of FormatHeightRanges. It returns nil unless the ranges are sorted, separated and not empty.
func ParseHeightRanges(text string) (ranges []HeightRange) {
	for field := range strings.SplitSeq(text, ",") {
		startText, endText, _ := strings.Cut(field, "-")
		start, startErr := strconv.ParseUint(startText, 10, 63)
		end, endErr := strconv.ParseUint(endText, 10, 63)
		isOrdered := start < end && (len(ranges) == 0 || ranges[len(ranges)-1].End < start)
		if startErr != nil || endErr != nil || !isOrdered || len(ranges) == maxHeightRangeCount {
			return nil
		}
		ranges = append(ranges, HeightRange{start, end})
	}
	return ranges
}
