//go:build unix

package approvals

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// runWithClockOffset runs the members ids in this process, with wall clocks that are offset ahead.
func (c *council) runWithClockOffset(ids []certificate.MemberID, offset time.Duration) (stopMembers func()) {
	return c.runWithWallClock(ids, func() time.Time { return time.Now().Add(offset) })
}

func (c *council) runWithWallClock(ids []certificate.MemberID, wallClock func() time.Time) (stopMembers func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var members errgroup.Group
	for _, id := range ids {
		members.Go(func() error {
			return member.Run(ctx, member.Options{
				Directory: provision.GetMemberPath(c.Directory, id), Logger: slog.New(slog.DiscardHandler), WallClock: wallClock,
			})
		})
	}
	stopMembers = func() {
		cancel()
		require.NoError(c.t, members.Wait())
	}
	c.t.Cleanup(stopMembers)
	return stopMembers
}

func TestLogThatIsAheadAgesWhileAllMembersAreStopped(t *testing.T) {
	const lead, outage = time.Hour, 30 * time.Minute
	c := &council{counciltest.Start(t, provision.Options{}), t}
	ids := c.ListRunning()
	c.Stop()
	var tipTime certificate.Timestamp
	for _, run := range []struct{ clockOffset, minTipAdvance time.Duration }{{lead, 0}, {0, 0}, {outage, outage * 98 / 100}} {
		stopMembers := c.runWithClockOffset(ids, run.clockOffset)
		observer, _ := c.Connect("eng-0000")
		for _, minAdvance := range []time.Duration{run.minTipAdvance, 2 * time.Second} { // the second wait lets every member commit
			minTipTime := max(tipTime.Add(minAdvance), certificate.TimestampOf(time.Now().Add(lead/2)))
			c.WaitUntil("the log's time advances with the clock offset "+run.clockOffset.String(), func() bool {
				if tip, err := observer.GetLatestHeader(counciltest.NewContext(t)); err == nil {
					tipTime = tip.Header.Time
				}
				return tipTime >= minTipTime
			})
		}
		stopMembers()
	}
}

func TestApprovalsExpireAfterAStartWithAllClocksAhead(t *testing.T) {
	const lead = 400 * 24 * time.Hour
	c := &council{counciltest.Start(t, provision.Options{}), t}
	ids := c.ListRunning()
	c.Stop()
	stopMembers := c.runWithClockOffset(ids, lead)
	observer, _ := c.Connect("eng-0000")
	c.WaitUntil("a block is in the future", func() bool {
		tip, err := observer.GetLatestHeader(counciltest.NewContext(t))
		return err == nil && time.Until(tip.Header.Time.Time()) > lead/2
	})
	stopMembers()
	c.Restart(ids...)

	engineer, engineerSigner := c.Connect("eng-0000")
	request := apitest.NewOpening(20)
	request.ValiditySeconds = 2
	approval := require.Value(engineer.Submit(counciltest.NewContext(t), engineerSigner, request))
	path := filepath.Join(t.TempDir(), "approval.cert")
	require.NoError(c.t, os.WriteFile(path, approval.Certificate.Encode(), 0o600))
	councilFlag := "--council=" + provision.GetCouncilPath(c.Directory)
	for expected, arguments := range map[string][]string{
		"in the future":                {"verify", councilFlag, path},
		"ahead of the members' clocks": {"doctor", councilFlag, "--key", provision.GetKeyPath(c.Directory, "auditor-0")},
	} {
		if output := counciltest.RunCommand(t, counciltest.BuildBinary(t), 1, arguments...); !bytes.Contains(output, []byte(expected)) {
			t.Errorf("%s does not say %q:\n%s", arguments[0], expected, output)
		}
	}
	// Council time can stand still for clock.MaxLogLead after the restart.
	c.WaitUntil("the log passes the approval's expiry", func() bool {
		return require.Value(engineer.GetLatestHeader(counciltest.NewContext(t))).Header.Time >= approval.Entry.ExpiresAt()
	})
	device, deviceSigner := c.Connect("device-0")
	redemption := require.Value(device.Redeem(counciltest.NewContext(t), deviceSigner, approval.Certificate, certificate.RequestID{}))
	if reason := redemption.Entry.Decision.Reason; reason != certificate.ReasonApprovalExpired {
		t.Errorf("the redemption has the reason %s, expected approval_expired", reason)
	}
}
