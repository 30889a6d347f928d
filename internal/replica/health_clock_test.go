package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMemberWithAFastClockIsNotReady(t *testing.T) {
	status := &Status{State: StateVoting, Height: 1, signals: healthSignals{reportedAt: time.Second, hasViewCommitted: true, blockAge: 3800 * time.Millisecond}}
	status.TrackProgress(new(Status), 1)
	var err error
	if status.AssessHealth(time.Second).IsReady() {
		err = errors.New("the member is ready with a clock offset of 3.8 s")
	}
	require.ExpectFailure(t, "the member is ready", err)
}
