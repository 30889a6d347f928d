package operator

import "testing"

func TestReviewRefusesMembershipWithoutAQuorumOfVoters(t *testing.T) {
	t.Parallel()
	c := startCouncil(t)
	replacement := c.proposeChange("put-members", c.createReplacement(3))
	c.stopMembers(2)
	c.checkMatch("only 2 of the 4 new members are voting now", c.approveProposal(replacement, exitFailure))
	c.runAs("admin-0", exitPending, "get", "--id", replacement)
	c.runAs("admin-1", exitSuccess, "review", "--principal", "admin-0", "--id", replacement, "--deny", "--yes")
}

func TestReviewReportsWhetherTheMembershipIsInForce(t *testing.T) {
	t.Parallel()
	c := startCouncil(t)
	first, second := c.proposeChange("put-members", c.rotateKeys(0)), c.proposeChange("put-members", c.rotateKeys(1))
	c.checkMatch("Membership 1 is in force", c.approveProposal(first, exitSuccess))
	c.checkMatch("another membership change was decided first", c.approveProposal(second, exitFailure))
	c.checkMatch("NOT in force: the proposal is denied", c.approveProposal(second, exitSuccess, "--force"))
}
