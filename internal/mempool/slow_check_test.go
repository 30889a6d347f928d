package mempool

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// runTimers calls CheckTimers at each tick of duration, and returns its last results.
func (h *harness) runTimers(duration time.Duration) (wait, unservedWait time.Duration) {
	for range duration / peers.TickInterval {
		h.now += peers.TickInterval
		wait, unservedWait = h.CheckTimers()
	}
	return wait, unservedWait
}

// runBlockCheck is runTimers during the check of a new block.
func (h *harness) runBlockCheck(duration time.Duration) (wait, unservedWait time.Duration) {
	block := new(certificate.Block)
	h.StartBlockCheck(block)
	defer h.FinishBlockCheck(block)
	return h.runTimers(duration)
}

func TestRequestBehindASlowChangeSetCheckIsNotLate(t *testing.T) {
	h := startHarness(t)
	h.timeRequests(1, requestSpec{})
	wait, unservedWait := h.runBlockCheck(2 * time.Second)
	require.Equal(t, "the wait at the end of the check", wait, lateTimeout)
	require.Equal(t, "the unserved wait at the end of the check", unservedWait, 0)
	require.Equal(t, "GetCheckTime", h.GetCheckTime(), 2*time.Second)
	wait, _ = h.runTimers(clock.MaxSkew - 2*time.Second - peers.TickInterval)
	require.Equal(t, "the wait at the end of the margin", wait, lateTimeout)
	wait, _ = h.runTimers(time.Second)
	require.Equal(t, "the wait 1s after the margin", wait, lateTimeout+time.Second)
	require.Equal(t, "GetCheckTime after the margin", h.GetCheckTime(), 0)
}

func TestFastChangeSetCheckPausesNoTimer(t *testing.T) {
	h := startHarness(t)
	h.timeRequests(1, requestSpec{})
	h.runBlockCheck(100 * time.Millisecond)
	wait, _ := h.runTimers(900 * time.Millisecond)
	require.Equal(t, "the wait", wait, time.Second)
}

func TestRepeatedChangeSetChecksCannotPauseATimer(t *testing.T) {
	h := startHarness(t)
	h.timeRequests(1, requestSpec{})
	h.runBlockCheck(time.Second)
	h.runTimers(time.Second)
	h.ChangeLeader()
	wait, _ := h.runBlockCheck(time.Second)
	require.Equal(t, "the wait during the second check", wait, time.Second-h.limits.Delay)
}
