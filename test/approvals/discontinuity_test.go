//go:build unix

package approvals

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (c *council) requestApproval() *client.Result {
	engineer, signer := c.Connect("eng-0000")
	return require.Value(engineer.Submit(counciltest.NewContext(c.t), signer, apitest.NewOpening(20)))
}

func (c *council) checkRedemption(description string, approval *client.Result, expected certificate.Reason) {
	c.t.Helper()
	device, signer := c.Connect("device-0")
	redemption := require.Value(device.Redeem(counciltest.NewContext(c.t), signer, approval.Certificate, certificate.RequestID{}))
	require.Equal(c.t, description, redemption.Entry.Decision.Reason, expected)
}

// startWithFastClocks returns a council under the latest rules whose members each run an hour ahead, and a function for each that stops it.
func startWithFastClocks(t *testing.T) (c *council, stopMembers []func()) {
	c = &council{counciltest.Start(t, provision.Options{}), t}
	ids := c.ListRunning()
	c.Stop()
	for _, id := range ids {
		stopMembers = append(stopMembers, c.runWithClockOffset([]certificate.MemberID{id}, time.Hour))
	}
	observer, _ := c.Connect("eng-0000")
	c.WaitUntil("a block is in the future", func() bool {
		tip, err := observer.GetLatestHeader(counciltest.NewContext(t))
		return err == nil && time.Until(tip.Header.Time.Time()) > time.Hour/2
	})
	return c, stopMembers
}

// The clocks are corrected by an hour during an outage of 30 minutes, which reads like an immediate restart.
func TestOutageThatHidesAClockCorrectionEndsApprovals(t *testing.T) {
	t.Parallel()
	c, stopMembers := startWithFastClocks(t)
	approval := c.requestApproval()
	for _, stop := range stopMembers {
		stop()
	}
	c.runWithClockOffset([]certificate.MemberID{0, 1, 2}, 30*time.Minute)
	c.checkRedemption("an approval from before the outage", approval, certificate.ReasonApprovalExpired)
	c.checkRedemption("a new approval", c.requestApproval(), certificate.ReasonPermitted)

	flags := []string{"--council", provision.GetCouncilPath(c.Directory), "--key", provision.GetKeyPath(c.Directory, "auditor-0"), "--timeout", "1m"}
	output := counciltest.RunCommand(t, counciltest.BuildBinary(t), 0, append([]string{"get", "--json", "--principal", "eng-0000", "--id", approval.ID.String()}, flags...)...)
	if !bytes.Contains(output, []byte(`"blocking_reason":"approval_expired"`)) || bytes.Contains(output, []byte(`"expires_at"`)) {
		t.Errorf("get does not say that the approval has ended, or prints its expiry:\n%s", output)
	}
	counciltest.RunCommand(t, counciltest.BuildBinary(t), 0, append([]string{"audit", "replay", "--full"}, flags...)...)
}

func TestCorrectionOfTheClocksInTurnKeepsApprovals(t *testing.T) {
	t.Parallel()
	c, stopMembers := startWithFastClocks(t)
	approval := c.requestApproval()
	for index, stop := range stopMembers {
		id := certificate.MemberID(index)
		probe := c.requestApproval()
		stop()
		c.runWithClockOffset([]certificate.MemberID{id}, 0)
		// A member admits a redemption only once its discontinuity is closed.
		device := client.New(c.Pinned, client.Options{Members: []certificate.MemberID{id}})
		t.Cleanup(device.Close)
		_, signer := c.Connect("device-0")
		require.Value(device.Redeem(counciltest.NewContext(t), signer, probe.Certificate, certificate.RequestID{}))
	}
	c.checkRedemption("an approval from before the restarts", approval, certificate.ReasonPermitted)
}

// The members read the same clocks as in TestOutageThatHidesAClockCorrectionEndsApprovals, which requires the denial.
func TestImmediateRestartOfALogThatIsAheadKeepsApprovals(t *testing.T) {
	t.Parallel()
	c, stopMembers := startWithFastClocks(t)
	approval := c.requestApproval()
	for _, stop := range stopMembers {
		stop()
	}
	c.runWithClockOffset([]certificate.MemberID{0, 1, 2}, 30*time.Minute)
	device, signer := c.Connect("device-0")
	var err error
	if reason := require.Value(device.Redeem(counciltest.NewContext(t), signer, approval.Certificate, certificate.RequestID{})).Entry.Decision.Reason; reason != certificate.ReasonPermitted {
		err = fmt.Errorf("the reason is %s", reason)
	}
	require.ExpectFailure(t, "approval_expired", err)
}
