package membership

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestHaltedCouncilIsAuditedAfterRotation(t *testing.T) {
	c := startCouncil(t, 4)
	c.changeMembership("put-members", c.rotateKeys(0), c.rotateKeys(1), c.rotateKeys(2), c.rotateKeys(3))
	c.waitUntilVoting()
	latestHash := require.Value(c.client.UpdateCouncil(counciltest.NewContext(t))).Membership().Hash().String()
	c.Stop(0, 1)
	checkSearch := func() {
		t.Helper()
		if output := c.runAs("auditor-0", exitSuccess, "audit", "search", "--principal", "admin-1", "--timeout", "1m", "--membership", latestHash); !bytes.Contains(output, []byte("admin-1")) {
			t.Errorf("audit search printed %q, expected the review of admin-1", output)
		}
	}
	checkSearch() // f + 1 members confirm the change for the file of the genesis
	c.runCommand(exitSuccess, "council", "update", "--council", provision.GetCouncilPath(c.Directory), "--timeout", "1m")
	c.Stop(2)
	checkSearch()
}

func TestMemberFollowsSeveralMissedRotationsOfAllKeys(t *testing.T) {
	const offline, rotationCount = 3, 3
	c := startCouncil(t, 4)
	c.Kill(offline)
	for range rotationCount {
		c.changeMembership("put-members", c.rotateKeys(0), c.rotateKeys(1), c.rotateKeys(2), c.rotateKeys(offline))
		c.waitUntilVoting(offline)
	}
	c.Stop(0, 1, 2)
	for _, member := range c.Pinned.Membership().Members() {
		pattern := filepath.Join(provision.GetMemberPath(c.Directory, member.ID), memberdir.KeysDirectory, fmt.Sprintf("*-[0-%d]", rotationCount-1))
		for _, path := range require.Value(filepath.Glob(pattern)) {
			require.NoError(t, os.Remove(path))
		}
	}
	require.NoError(t, c.StartMembers(0, 1, 2, offline))
	c.waitUntilVoting()
	c.checkQuorumWith(offline)
}
