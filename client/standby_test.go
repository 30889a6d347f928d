package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func freezeSite(council *apitest.Council, site string) {
	for _, member := range council.Members {
		member.SetFault(apitest.Fault{IsFrozen: member.Site == site})
	}
}

// connectIdleClient returns a client whose only connections are those of its pool, and the count of its dials from then on.
func connectIdleClient(t *testing.T, council *apitest.Council) (*client.Client, *atomic.Int64) {
	dialCount := new(atomic.Int64)
	c := client.New(council.Pinned, client.Options{Site: apitest.HomeSite, Dial: func(ctx context.Context, member certificate.Member) (net.Conn, error) {
		dialCount.Add(1)
		return council.Dial(ctx, member)
	}})
	t.Cleanup(c.Close)
	for range 8 { // longer than the timeout of an idle connection
		require.Value(c.UpdateCouncil(apitest.NewContext(t)))
		time.Sleep(5 * time.Second)
	}
	dialCount.Store(0)
	return c, dialCount
}

// measureConfirmations returns the longest wait of five confirmations.
func measureConfirmations(t *testing.T, c *client.Client) (longest time.Duration) {
	for range 5 {
		startedAt := time.Now()
		require.Value(c.UpdateCouncil(apitest.NewContext(t)))
		longest = max(longest, time.Since(startedAt))
		time.Sleep(500 * time.Millisecond)
	}
	return longest
}

func TestDeviceConfirmsWithoutAHandshakeWhicheverSiteFreezes(t *testing.T) {
	const maxWait = 250 * time.Millisecond
	for _, site := range apitest.Sites {
		apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
			c, dialCount := connectIdleClient(t, council)
			for range 6 {
				requireResult(t, certificate.OutcomeAccepted)(c.Redeem(apitest.NewContext(t), device, requestApproval(t, c).Certificate, certificate.RequestID{}))
				time.Sleep(500 * time.Millisecond)
			}
			require.Equal(t, "the dials of standbys", dialCount.Swap(0), 3)
			freezeSite(council, site)
			if longest := measureConfirmations(t, c); longest > maxWait || dialCount.Load() > 0 {
				t.Errorf("with %s frozen, the longest wait is %s after %d dials, expected at most %s and none", site, longest, dialCount.Load(), maxWait)
			}
		})
	}
}

// A new client has asked the nearest members, so it has connections to all of its own site.
func TestConfirmationAsksNoFurtherMemberOfAFrozenSite(t *testing.T) {
	const maxWait = 350 * time.Millisecond
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{Site: apitest.HomeSite})
		measureConfirmations(t, c)
		freezeSite(council, apitest.HomeSite)
		if longest := measureConfirmations(t, c); longest > maxWait {
			t.Errorf("the longest wait is %s, expected at most %s", longest, maxWait)
		}
	})
}
