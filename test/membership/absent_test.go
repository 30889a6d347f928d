package membership

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const absentID = 6

// replaceBesideAbsentMember replaces member 5 of 7 while member 6 is down. It returns the descriptor of a replacement of member 4.
func replaceBesideAbsentMember(t *testing.T) (*council, string) {
	c := startCouncil(t, 7)
	c.Kill(absentID)
	c.changeMembership("put-members", c.startJoiner(5, "east"))
	c.Kill(5)
	c.waitUntilVoting(absentID)
	return c, c.startJoiner(4, "east")
}

func TestSecondReplacementWaitsForAMemberThatMissedTheFirst(t *testing.T) {
	c, descriptorPath := replaceBesideAbsentMember(t)
	if output := c.runAs("admin-0", exitError, "governance", "put-members", descriptorPath, "--timeout", "1m"); !bytes.Contains(output, []byte("the members [6] are not voting")) {
		t.Fatalf("put-members printed %q, expected a refusal that names member 6", output)
	}
	require.NoError(t, c.StartMembers(absentID))
	c.waitUntilVoting()
	c.Kill(absentID)
	c.changeMembership("put-members", descriptorPath)
	c.Kill(4)
	c.waitUntilVoting(absentID)
	c.Kill(0, 1)
	require.NoError(t, c.StartMembers(absentID))
	_, err := c.client.Submit(counciltest.NewContext(t), c.signer, newActionRequest())
	require.NoError(t, err)
}

func TestMemberReportsAChangeThatItCannotFollow(t *testing.T) {
	c, descriptorPath := replaceBesideAbsentMember(t)
	c.approveProposal(c.proposeChange("put-members", descriptorPath, "--force"), "--force")
	c.Kill(4)
	c.waitUntilVoting(absentID)
	c.Kill(0, 1)
	require.NoError(t, c.StartMembers(absentID))
	require.WaitUntil(t, counciltest.Timeout, "member 6 reports that its membership is retired", func() bool {
		return slices.ContainsFunc(c.client.Status(t.Context(), c.signer), func(status client.MemberStatus) bool {
			return status.Member.ID == absentID && strings.Contains(status.Reason, "membership 0 is retired")
		})
	})
}

// The auditor receives what it would from the last survivor of a council that has never changed.
func TestAuditOfOneMemberDetectsARetiredMembership(t *testing.T) {
	c := startCouncil(t, 4)
	c.Stop(3)
	c.changeMembership("put-members", c.rotateKeys(0), c.rotateKeys(1), c.rotateKeys(2))
	latestHash := require.Value(c.client.UpdateCouncil(counciltest.NewContext(t))).Membership().Hash().String()
	c.Stop(0, 1, 2)
	require.NoError(t, c.StartMembers(3))
	if output := c.runAs("auditor-0", exitUnknown, "audit", "search", "--timeout", "1s"); !bytes.Contains(output, []byte("--membership")) {
		t.Errorf("audit search printed %q, expected the remedy", output)
	}
	c.runAs("auditor-0", exitError, "audit", "search", "--timeout", "1s", "--membership", latestHash)
}
