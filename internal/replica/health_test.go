package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestAssessHealth(t *testing.T) {
	for name, test := range map[string]struct {
		// edit changes the status of each of ten seconds, in which a healthy member commits and stores one block.
		edit           func(status *Status, storedHeight *uint64)
		readDelay      time.Duration
		expectedState  wire.MemberState
		expectedReason string
	}{
		"healthy":         {func(*Status, *uint64) {}, 0, StateVoting, ""},
		"slow log sync":   {func(_ *Status, stored *uint64) { *stored /= 2 }, 0, StateVoting, ""},
		"blocked loop":    {func(*Status, *uint64) {}, 2 * HealthTimeout, StateSyncing, "consensus loop"},
		"stalled WAL":     {func(s *Status, _ *uint64) { s.signals.writingSince = time.Second }, 0, StateSyncing, "WAL write"},
		"stalled log":     {func(_ *Status, stored *uint64) { *stored = 1 }, 0, StateSyncing, "sync of the log"},
		"alone in a view": {func(s *Status, _ *uint64) { s.signals.hasViewCommitted = false }, 0, StateSyncing, "another view"},
		"restarted":       {func(s *Status, _ *uint64) { s.Fence = 40 }, 0, StateSyncing, "before its restart"},
		"old blocks":      {func(s *Status, _ *uint64) { s.signals.blockAge = time.Minute }, 0, StateVoting, "of its clock"},
		"halted council": {
			func(s *Status, stored *uint64) { s.Height, *stored, s.signals.hasViewCommitted = 1, 1, false }, 0, StateVoting, "no block was committed",
		},
	} {
		status := new(Status)
		for height := uint64(1); height <= 10; height++ {
			previous, storedHeight := status, height
			status = &Status{State: StateVoting, Height: height, signals: healthSignals{reportedAt: time.Duration(height) * time.Second, hasViewCommitted: true}}
			test.edit(status, &storedHeight)
			status.TrackProgress(previous, storedHeight)
		}
		health := status.AssessHealth(status.signals.reportedAt + test.readDelay)
		if health.State != test.expectedState || !strings.Contains(health.Reason, test.expectedReason) || health.IsReady() != (test.expectedReason == "") {
			t.Errorf("%s: health is %+v, expected the state %s and the reason %q", name, health, test.expectedState, test.expectedReason)
		}
	}
}
