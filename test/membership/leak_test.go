package membership

import (
	"bytes"
	"testing"

	"github.com/bulwark-council/bulwark/internal/provision"
)

func TestHaltedCouncilIsAuditedAfterRotation(t *testing.T) {
	c := startCouncil(t, 4)
	c.changeMembership("put-members", c.rotateKeys(0), c.rotateKeys(1), c.rotateKeys(2), c.rotateKeys(3))
	c.waitUntilVoting()
	c.Stop(0, 1)
	checkSearch := func() {
		t.Helper()
		if output := c.runAs("auditor-0", exitSuccess, "audit", "search", "--principal", "admin-1", "--timeout", "1m"); !bytes.Contains(output, []byte("admin-1")) {
			t.Errorf("audit search printed %q, expected the review of admin-1", output)
		}
	}
	checkSearch() // f + 1 members confirm the change for the file of the genesis
	c.runCommand(exitSuccess, "council", "update", "--council", provision.GetCouncilPath(c.Directory), "--timeout", "1m")
	c.Stop(2)
	checkSearch()
}
