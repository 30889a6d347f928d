package operator

import (
	"os"
	"testing"

	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// waitUntilLastMemberIsExcluded waits until no health check counts member 3, for a cause that matches pattern.
func (c *council) waitUntilLastMemberIsExcluded(pattern string) {
	c.t.Helper()
	c.waitForOutput(`(?s)\n3 +\w+ +syncing[^\n]*`+pattern+`.*3 of 4 members are voting; the quorum is 3, so 0 more can stop`, "status")
	c.waitForOutput(`warning +quorum +3 of 4`, "doctor")
	c.waitForResponse(3, "/readyz", `^503 syncing: .*`+pattern)
	c.waitForResponse(3, "/metrics", `(?s)\nbulwark_ready 0\n.*\nbulwark_state\{state="voting"\} 0\n`)
	c.waitForResponse(0, "/metrics", `\nbulwark_ready 1\n`)
}

func TestMemberWithStalledDiskIsNotCounted(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{signer.WALDirectory, ledger.LogDirectory} {
		t.Run(directory, func(t *testing.T) {
			t.Parallel()
			c := startCouncil(t)
			c.faults[3].stalledDirectory.Store(&directory)
			c.waitUntilLastMemberIsExcluded("disk")
			c.faults[3].stalledDirectory.Store(nil)
			c.waitForOutput("so 1 more can stop", "status")
		})
	}
}

func TestIsolatedMemberIsNotCounted(t *testing.T) {
	t.Parallel()
	c := startCouncil(t)
	c.faults[3].isIsolated.Store(true)
	c.waitUntilLastMemberIsExcluded("no quorum: 1 members are reachable")

	// A halt does not make the connected members look faulty.
	c.stopMembers(2)
	c.waitForOutput("2 of 4 members are voting; the quorum is 3, so no request can be certified", "status")
}

func TestMemberIsNotReadyWithoutAQuorumOfVoters(t *testing.T) {
	t.Parallel()
	c := startCouncil(t)
	c.submitRequests(1)
	c.waitForResponse(0, "/readyz", "^200 ready\n$")
	c.stopMembers(2, 3)
	require.NoError(t, os.RemoveAll(c.getMemberPath(2, "data")))
	c.startMembers(2)
	c.waitForResponse(0, "/readyz", "^503 voting: no quorum: 2 of the 3 reachable members vote")
}

// The heartbeats of a member with a stalled disk still say that it votes.
func TestMemberIsNotReadyWithoutARecentCommit(t *testing.T) {
	t.Parallel()
	c := startCouncil(t)
	c.waitForResponse(0, "/readyz", "^200 ready\n$")
	c.faults[2].stalledDirectory.Store(new(signer.WALDirectory))
	c.faults[3].stalledDirectory.Store(new(signer.WALDirectory))
	c.waitForResponse(0, "/readyz", "^503 voting: no block")
	c.waitForOutput("2 of 4 members are voting; the quorum is 3, so no request can be certified", "status")
}
