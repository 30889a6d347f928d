package membership

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The kernel of a paused member queues every connection, and the member must accept them all before a new one.
func TestLongHaltKeepsOneQueryOpenToASilentMember(t *testing.T) {
	c := startCouncil(t, 4)
	c.Kill(0, 1, 2, 3)
	var failedPolls failedPollCounter
	var secondPollDialCount atomic.Int64
	dial := func(ctx context.Context, peer certificate.Member) (net.Conn, error) {
		if peer.ID == 1 && peer.PeerAddress == peer.APIAddress {
			if failedPolls.Load() == 1 && ctx.Err() == nil {
				secondPollDialCount.Add(1)
			}
			<-ctx.Done()
		}
		return nil, net.ErrClosed
	}
	var group errgroup.Group
	ctx, cancel := context.WithCancel(t.Context())
	defer func() { cancel(); require.NoError(t, group.Wait()) }()
	group.Go(func() error {
		return member.Run(ctx, member.Options{Directory: provision.GetMemberPath(c.Directory, 0), Logger: slog.New(slog.NewTextHandler(&failedPolls, nil)), Dial: dial})
	})
	require.WaitUntil(t, counciltest.Timeout, "two polls have failed", func() bool { return failedPolls.Load() >= 2 })
	if count := secondPollDialCount.Load(); count < 1 || count > 3 {
		t.Errorf("the second poll dialed the silent member %d times, expected 1 to 3", count)
	}
}
