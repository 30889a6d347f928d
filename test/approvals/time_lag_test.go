//go:build unix

package approvals

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// To a member, a suspension of its host is a step of the wall clock.
func TestTimeWindowEndsWithAStepOfAllClocks(t *testing.T) {
	t.Parallel()
	windowEnd := time.Now().Add(20 * time.Minute).UTC().Format(time.RFC3339)
	c := &council{counciltest.Start(t, provision.Options{Policy: `permit (principal, action == Action::"floodgate.open", resource)
		when { Request::"current".time < datetime("` + windowEnd + `") };`}), t}
	ids := c.ListRunning()
	c.Stop()
	var step atomic.Int64
	c.runWithWallClock(ids, func() time.Time { return time.Now().Add(time.Duration(step.Load())) })
	waitForReason := func(expected certificate.Reason) {
		c.WaitUntil("the reason is "+expected.String(), func() bool { return c.requestApproval().Entry.Decision.Reason == expected })
	}

	waitForReason(certificate.ReasonPermitted)
	step.Store(int64(30 * time.Minute))
	waitForReason(certificate.ReasonPolicyError)
	step.Store(0)
	waitForReason(certificate.ReasonPermitted)
	counciltest.RunCommand(t, counciltest.BuildBinary(t), 0, "audit", "replay", "--full", "--timeout", "1m",
		"--council", provision.GetCouncilPath(c.Directory), "--key", provision.GetKeyPath(c.Directory, "auditor-0"))
}

func TestPeriodDoesNotStartEarlyInALogThatIsAhead(t *testing.T) {
	t.Parallel()
	c, stopMembers := startWithFastClocks(t)
	proposer, proposerKey := c.Connect("admin-0")
	reviewer, reviewerKey := c.Connect("admin-1")
	period := certificate.Period{StartsAt: certificate.TimestampOf(time.Now().Add(30 * time.Minute))}
	changes := certificate.ChangeSet{{Kind: certificate.ChangeSetPeriod, Name: "eng-0000", Period: period}}
	proposal := require.Value(proposer.Submit(counciltest.NewContext(t), proposerKey, *require.Value(certificate.NewGovernanceRequests(changes, ""))[0]))
	require.Value(reviewer.Review(counciltest.NewContext(t), reviewerKey, proposal.Entry.Request, true, ""))
	require.Equal(t, "the reason while the clocks are fast", c.requestApproval().Entry.Decision.Reason, certificate.ReasonPermitted)

	for _, stop := range stopMembers {
		stop()
	}
	c.runWithClockOffset([]certificate.MemberID{0, 1, 2}, 0)
	engineer, signer := c.Connect("eng-0000")
	c.WaitUntil("the principal is inactive", func() bool {
		result := require.Value(engineer.Submit(counciltest.NewContext(t), signer, apitest.NewOpening(20)))
		return result.Entry.Decision.Reason == certificate.ReasonPrincipalInactive
	})
	counciltest.RunCommand(t, counciltest.BuildBinary(t), 0, "audit", "replay", "--full", "--timeout", "1m",
		"--council", provision.GetCouncilPath(c.Directory), "--key", provision.GetKeyPath(c.Directory, "auditor-0"))
}

// The device sends its redemption at once, as a client without a check of its own does.
func TestStepOfAllClocksEndsAnApprovalForEveryClient(t *testing.T) {
	t.Parallel()
	c := &council{counciltest.Start(t, provision.Options{}), t}
	ids := c.ListRunning()
	c.Stop()
	var step atomic.Int64
	c.runWithWallClock(ids, func() time.Time { return time.Now().Add(time.Duration(step.Load())) })
	approval := c.requestApproval()
	device, signer := c.Connect("device-0")
	redemption := require.Value(certificate.NewApprovalRequest(certificate.RequestRedeem, approval.Certificate))

	step.Store(int64(2 * time.Hour))
	result := require.Value(device.Submit(counciltest.NewContext(t), signer, *redemption))
	require.Equal(t, "the reason", result.Entry.Decision.Reason, certificate.ReasonApprovalExpired)
	c.checkRedemption("an approval from after the step", c.requestApproval(), certificate.ReasonPermitted)
}
