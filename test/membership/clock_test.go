package membership

import (
	"bytes"
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// failedPollCounter counts the failed polls in a member's log.
type failedPollCounter struct{ atomic.Int64 }

func (c *failedPollCounter) Write(line []byte) (int, error) {
	c.Add(int64(bytes.Count(line, []byte("cannot confirm the membership"))))
	return len(line), nil
}

// Four of seven members are cut off from a council that may change its keys, and their wall clocks keep stepping back to that moment.
func TestClockStepsMakeNoStaleMemberCurrent(t *testing.T) {
	c := startCouncil(t, 7)
	staleIDs := []certificate.MemberID{0, 1, 2, 3}
	c.Stop(staleIDs...)
	var frozenAt atomic.Pointer[time.Time]
	readWallClock := func() time.Time {
		if frozen := frozenAt.Load(); frozen != nil {
			return *frozen
		}
		return time.Now()
	}
	var failedPolls failedPollCounter
	var members errgroup.Group
	ctx, cancel := context.WithCancel(t.Context())
	defer func() { cancel(); require.NoError(t, members.Wait()) }()
	for _, id := range staleIDs {
		members.Go(func() error {
			return member.Run(ctx, member.Options{Directory: provision.GetMemberPath(c.Directory, id), Logger: slog.New(slog.NewTextHandler(&failedPolls, nil)), WallClock: readWallClock})
		})
	}
	c.waitUntilVoting()
	c.Kill(4, 5, 6)
	frozenAt.Store(new(time.Now()))
	failedPolls.Store(0)
	require.WaitUntil(t, counciltest.Timeout, "a stale member cannot confirm its membership", func() bool { return failedPolls.Load() > 0 })
}
