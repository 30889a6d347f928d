//go:build unix

package approvals

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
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
