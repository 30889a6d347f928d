package sim

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const rootDirectory = "../.."

var runPlantedBugs = flag.Bool("planted", false, "compile each planted bug and require that the simulator catches it")

// edit replaces the only occurrence of original in a source file.
type edit struct{ path, original, replacement string }

// plantedBug is a change to production code that breaks a promise. It is applied
// with `go test -overlay`, so production code has no switch for it.
type plantedBug struct {
	name  string
	edits []edit
	// expected lists the checks that may be the first to catch the bug. If it is empty, an assertion of its scenario does.
	expected []ViolationKind
}

// scenariosByBug names the scenario test that must fail for each bug which random seeds rarely or never expose.
var scenariosByBug = map[string]string{
	"two new views in one view":                   "TestSecondNewViewOfAViewIsIgnored",
	"new view that ignores a lock":                "TestNewViewWithoutTheHighestLockIsRefused",
	"builder that skips signatures":               "TestForgeryUnderAKeyThatIsBeingRegisteredIsNotOrdered",
	"builder that orders an unsafe denial":        "TestByzantineOriginCannotOrderADenialThatApproves",
	"block that depends on the builder's commits": "TestOrderingAttacksStayWithinTheBounds",
	"no retransmission":                           "TestLostVotesAndCutsAreResent",
	"no wait for recovery replies":                "TestRolledBackMemberWaitsForRecoveryReplies",
	"no fence":                                    "TestRolledBackMemberSignsNoSecondVoteInAWholeWindow",
	"fence one below the window of cuts":          "TestRolledBackMemberSignsNoSecondVoteInAWholeWindow",
	"every process is the first":                  "TestImageFromBeforeTheFirstStartHasAFence",
}

var plantedBugs = []plantedBug{
	{"quorum one too small", []edit{
		{"certificate/membership.go", "computeFaultLimit(memberCount))/2 + 1", "computeFaultLimit(memberCount)) / 2"},
	}, []ViolationKind{ViolationInvalidVote, ViolationInvalidCommit, ViolationInvalidNewView, ViolationFork}},
	{"missing fsync", []edit{
		{"internal/wal/wal.go", "if err := file.Sync(); err != nil {", "if err := error(nil); err != nil {"},
	}, []ViolationKind{ViolationLostSignature}},
	{"lock that regresses", []edit{
		{"internal/signer/signer.go", "prepareQC.Rank().Compare(current.Lock.Rank()) > 0", "prepareQC.Rank() != current.Lock.Rank()"},
	}, []ViolationKind{ViolationEquivocation, ViolationLostSignature, ViolationFalseObserver, ViolationFork}},
	{"two new views in one view", []edit{
		{"internal/consensus/newview.go", "statement.View == c.view.number && hasBase {", "false && hasBase {"},
		{"internal/consensus/epoch.go", "&& current.NewView == nil {", "&& current.NewView != c.view.newView {"},
		{"internal/signer/signer.go", "if hasBase || message.Statement.Epoch", "if false && hasBase || message.Statement.Epoch"},
	}, []ViolationKind{ViolationInvalidNewView}},
	{"duplicate signers", []edit{
		{"internal/consensus/newview.go", "hasSigned[viewChange.Signer] = true", ""},
	}, []ViolationKind{ViolationInvalidNewView}},
	{"observer that votes", []edit{
		{"internal/signer/open.go", "State{Observer: true}", "State{}"},
		{"internal/signer/signer.go", "s.current.RollbackKeys = true, append", "s.current.RollbackKeys = false, append"},
	}, []ViolationKind{ViolationVoteAfterLoss}},
	{"no deduplication", []edit{
		{"internal/state/execute.go", "e.findOrdered(input.key, input.request.ID.Time()); ok {", "e.findOrdered(input.key, input.request.ID.Time()); ok && false {"},
		{"internal/state/selection_skip.go", "input.key, idTime); isOrdered {", "input.key, idTime); isOrdered && false {"},
	}, []ViolationKind{ViolationDuplicateRequest, ViolationInvalidVote}},
	{"new view that ignores a lock", []edit{
		{"internal/consensus/newview.go", "if !isLockCovered(viewChange, lock) {", "if false {"},
	}, []ViolationKind{ViolationInvalidNewView}},
	{"view change that hides the lock", []edit{
		{"internal/signer/signer.go", "lock := s.current.Lock\n", "var lock *certificate.QC\n"},
	}, []ViolationKind{ViolationEquivocation}},
	{"no wait for recovery replies", []edit{
		{"internal/consensus/recovery.go", "c.countRecoveryReplies()+1 >= c.epoch.membership.QuorumSize()", "true"},
	}, []ViolationKind{ViolationVoteAfterLoss}},
	{"no fence", []edit{
		{"internal/consensus/fence.go", "if r.isViewUnused(view) {", "if true {"},
	}, []ViolationKind{ViolationEquivocation}},
	{"fence one below the window of cuts", []edit{
		{"internal/consensus/fence.go", "sealHeight) + VoteWindow", "sealHeight) + 11"},
	}, []ViolationKind{ViolationEquivocation}},
	{"every process is the first", []edit{
		{"internal/signer/position.go", "isRecorded && firstNonce == nonce", "isRecorded || firstNonce == nonce"},
	}, []ViolationKind{ViolationEquivocation}},
	{"builder that skips signatures", []edit{
		{"internal/state/selection.go", "err := s.base.authenticateInput(input)", "input.isAuthentic.Store(true)\n\tvar err error"},
	}, []ViolationKind{ViolationInvalidVote}},
	{"builder that orders an unsafe denial", []edit{
		{"internal/state/selection_build.go", " && b.checkDenialIsSafe(input) == nil", ""},
	}, nil},
	{"block that depends on the builder's commits", []edit{
		{"internal/state/selection_skip.go", "return candidateOrdered, index < s.committed.logSize", "if index >= s.committed.logSize {\nreturn candidateOrderable, false\n}\nreturn candidateOrdered, true"},
	}, []ViolationKind{ViolationDivergence}},
	{"no retransmission", []edit{
		{"internal/replica/heartbeat.go", "r.repairPeers()", ""},
	}, nil},
}

// writeOverlay returns the path of an overlay file that applies edits.
func writeOverlay(t *testing.T, edits []edit) string {
	t.Helper()
	directory, replacements := t.TempDir(), make(map[string]string)
	for i, change := range edits {
		path := must(filepath.Abs(filepath.Join(rootDirectory, change.path)))
		source := string(must(os.ReadFile(cmp.Or(replacements[path], path))))
		if count := strings.Count(source, change.original); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1; update the edit", change.path, count, change.original)
		}
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", i))
		mustSucceed(os.WriteFile(replacements[path], []byte(strings.Replace(source, change.original, change.replacement, 1)), 0o600))
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	mustSucceed(os.WriteFile(overlayPath, must(json.Marshal(map[string]any{"Replace": replacements})), 0o600))
	return overlayPath
}

// runWithOverlay returns the output of the tests in directory that match pattern.
func runWithOverlay(t *testing.T, overlayPath, directory, pattern string) string {
	command := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", "-count=1", "-run", pattern, "./"+directory)
	command.Dir = rootDirectory
	output, _ := command.CombinedOutput() // It is expected to fail.
	return string(output)
}

// Without -planted this checks only that each edit still applies.
func TestPlantedBugs(t *testing.T) {
	violationPattern := regexp.MustCompile(`: ([a-z ]+) at [0-9.]+ s: .*`)
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			overlayPath := writeOverlay(t, bug.edits)
			if !*runPlantedBugs {
				return
			}
			t.Parallel()
			testName := cmp.Or(scenariosByBug[bug.name], "TestSeeds")
			output := runWithOverlay(t, overlayPath, "internal/sim", "^"+testName+"$")
			if len(bug.expected) == 0 && strings.Contains(output, "--- FAIL: "+testName) {
				return
			}
			for _, match := range violationPattern.FindAllStringSubmatch(output, -1) {
				for _, kind := range bug.expected {
					if match[1] == string(kind) {
						t.Log(testName + match[0])
						return
					}
				}
			}
			t.Errorf("%s reported none of %q:\n%s", testName, bug.expected, output)
		})
	}
}
