package sim

import (
	"os"
	"path/filepath"
	"testing"
)

// Each file is a strategy of the search that breaks a bound. Once it is fixed, move it to testdata/strategies.
func TestFindingsOfTheSearchMeetTheirBounds(t *testing.T) {
	if testing.Short() {
		t.Skip("the strategies take 30 s of CPU time")
	}
	t.Parallel()
	for name, expected := range map[string]openViolation{
		"withheld-calls-beside-forged-inline-requests":  {ClassUnreplacedLeader, "the bound is 450ms"},
		"fleet-floods-beside-a-restart":                 {ClassCorrectLeader, "waited"},
		"withheld-calls-beside-a-restart-of-the-leader": {ClassCorrectLeader, "waited"},
		"large-requests-on-slow-hosts":                  {ClassStability, "the correct leader"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectViolation(t, expected, must(ParseStrategy(must(os.ReadFile(filepath.Join("testdata/open-findings", name+".json"))))), nil)
		})
	}
}
