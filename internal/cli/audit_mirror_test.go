package cli

import (
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/audit"
)

func TestMirrorCountsOnlyTheEntriesThatItHolds(t *testing.T) {
	for firstIndex, expected := range map[uint64]string{0: "copy holds 100 entries with root", 30: "copy holds the 70 entries from index 30 of a log of 100 entries with root"} {
		if text := describeMirror("copy", &audit.MirrorResult{EntryCount: 100, Coverage: audit.Coverage{RetainedFromIndex: firstIndex}}); !strings.HasPrefix(text, expected) {
			t.Errorf("the description is %q, expected the prefix %q", text, expected)
		}
	}
}
