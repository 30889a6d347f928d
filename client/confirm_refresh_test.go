package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/queryframe"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// updateEachMillisecond calls UpdateCouncil for 200 ms, and returns the longest wait.
func updateEachMillisecond(t *testing.T, c *client.Client) (longest time.Duration) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	for range 200 {
		group.Go(func() {
			startedAt := time.Now()
			require.Value(c.UpdateCouncil(apitest.NewContext(t)))
			mutex.Lock()
			defer mutex.Unlock()
			longest = max(longest, time.Since(startedAt))
			if confirmedAt := c.GetConfirmation().Time; confirmedAt.Before(startedAt) {
				t.Errorf("the members were asked %s before the call", startedAt.Sub(confirmedAt))
			}
		})
		time.Sleep(time.Millisecond)
	}
	group.Wait()
	return longest
}

func TestConfirmationsOfAGatewayArePacedAndOverlap(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
		apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
			setAllFaults(council, apitest.Fault{ResponseDelay: roundTrip})
			var callCount atomic.Int64
			c := council.Connect(client.Options{OnCall: func(string) { callCount.Add(1) }})
			updateEachMillisecond(t, c)
			startedAt := time.Now()
			require.Value(c.UpdateCouncil(apitest.NewContext(t)))
			single := time.Since(startedAt)
			callCount.Store(0)
			if longest := updateEachMillisecond(t, c); longest > single+10*time.Millisecond || callCount.Load() > 2*21 {
				t.Errorf("with a round trip of %s the longest wait is %s after %d calls, expected %s and 10 ms, and 2 calls each 10 ms", roundTrip, longest, callCount.Load(), single)
			}
		})
	}
}

// connectDevice returns a client that is connected to its pool, and its counts of calls and of query frames.
func connectDevice(t *testing.T, council *apitest.Council, dial func(context.Context, certificate.Member) (net.Conn, error)) (c *client.Client, callCount, streamedCount *atomic.Int64) {
	callCount, streamedCount = new(atomic.Int64), new(atomic.Int64)
	c = client.New(council.Pinned, client.Options{Site: apitest.HomeSite, Dial: dial, OnCall: func(procedure string) {
		if procedure == client.QueryFrameProcedure {
			streamedCount.Add(1)
		} else {
			callCount.Add(1)
		}
	}})
	t.Cleanup(c.Close)
	for range 3 {
		require.Value(c.UpdateCouncil(apitest.NewContext(t)))
		time.Sleep(time.Second)
	}
	return c, callCount, streamedCount
}

func TestDeviceConfirmsByQueryFramesBeyondTheIdleTimeouts(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, callCount, streamedCount := connectDevice(t, council, council.Dial)
		callCount.Store(0)
		streamedCount.Store(0)
		for range 30 {
			require.Value(c.UpdateCouncil(apitest.NewContext(t)))
			time.Sleep(3 * time.Second)
		}
		require.Equal(t, "the counts of calls and of streamed queries", [2]int64{callCount.Load(), streamedCount.Load()}, [2]int64{0, 2 * 30})
	})
}

// The faulty member answers every query on its stream from a second council, which has the retired keys.
func TestOpenStreamsConfirmNoRetiredMembership(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		forger := apitest.Start(t, 4)
		c, _, streamedCount := connectDevice(t, council, func(ctx context.Context, member certificate.Member) (net.Conn, error) {
			if member.ID == 0 {
				return forger.Dial(ctx, member)
			}
			return council.Dial(ctx, member)
		})
		members := slices.Clone(council.Pinned.Membership().Members())
		members[3].PeerAddress = "moved-" + members[3].PeerAddress // the connections stay open
		council.Govern(certificate.Change{Kind: certificate.ChangeSetMembership, Membership: require.Value(certificate.NewMembership(1, members))})
		streamedCount.Store(0)
		require.Equal(t, "the confirmed membership", require.Value(c.UpdateCouncil(apitest.NewContext(t))).Membership().Sequence(), 1)
		require.Equal(t, "whether a stream was asked", streamedCount.Load() > 0, true)
	})
}

func TestOpenStreamsOfMembersWithoutARecentBlockConfirmNothing(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, _, _ := connectDevice(t, council, council.Dial)
		council.IsHalted.Store(true)
		time.Sleep(4 * time.Second)
		council.Members[2].SetFault(apitest.Fault{IsFrozen: true})
		council.Members[3].SetFault(apitest.Fault{IsFrozen: true})
		if _, err := c.UpdateCouncil(newShortContext(t)); !errors.Is(err, client.ErrUnknownOutcome) {
			t.Errorf("got %v, expected an unknown outcome", err)
		}
	})
}

func declineQuery(_ []byte, send func([]byte)) { send(nil) }

func TestFaultyQueryFramesDelayNoConfirmationForLong(t *testing.T) {
	for name, test := range map[string]struct {
		faultyCount int
		handler     queryframe.Handler
	}{
		"declined":  {4, declineQuery},
		"malformed": {4, func(_ []byte, send func([]byte)) { send([]byte{0xff}) }},
		"silent":    {1, func([]byte, func([]byte)) {}},
		"unsolicited answers": {1, func(_ []byte, send func([]byte)) {
			send(nil)
			send(nil)
		}},
		"a flood of answers": {1, func(_ []byte, send func([]byte)) {
			for range queryframe.MaxUnansweredCount {
				send(require.Value(proto.Marshal(&bulwarkv1.GetCouncilResponse{IsVoting: true, HasRecentHeader: true})))
			}
		}},
	} {
		apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
			for _, member := range council.Members[:test.faultyCount] {
				member.SetFault(apitest.Fault{QueryHandler: test.handler})
			}
			c, _, _ := connectDevice(t, council, council.Dial)
			if longest := updateEachMillisecond(t, c); longest > 500*time.Millisecond {
				t.Errorf("with the fault %q the longest wait is %s, expected at most 500 ms", name, longest)
			}
		})
	}
}

func TestMembersWithoutQueryFramesDelayNoConfirmationForLong(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, _, streamedCount := connectDevice(t, council, council.DialWithoutQueryFrames)
		if longest := updateEachMillisecond(t, c); longest > 500*time.Millisecond {
			t.Errorf("the longest wait is %s, expected at most 500 ms", longest)
		}
		require.Equal(t, "the count of query frames", streamedCount.Load(), 0)
	})
}

func TestSlowRedemptionsSpaceTheConfirmations(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, _, streamedCount := connectDevice(t, council, council.Dial)
		approval := requestApproval(t, c).Certificate
		const redemptionDuration = 160 * time.Millisecond
		setAllFaults(council, apitest.Fault{ForwardInterval: redemptionDuration})
		for range 30 {
			require.Value(c.Redeem(apitest.NewContext(t), device, approval, certificate.RequestID{}))
		}
		streamedCount.Store(0)
		if longest := updateEachMillisecond(t, c); longest > redemptionDuration || streamedCount.Load() > 2*5 {
			t.Errorf("the longest wait is %s after %d queries, expected at most %s and 10", longest, streamedCount.Load(), redemptionDuration)
		}
	})
}

// Calls cost several times as much as query frames.
func TestDeviceReturnsToQueryFramesAfterTheyFail(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		setAllFaults(council, apitest.Fault{QueryHandler: declineQuery})
		c, callCount, _ := connectDevice(t, council, council.Dial)
		setAllFaults(council, apitest.Fault{})
		time.Sleep(2 * time.Second)
		callCount.Store(0)
		require.Value(c.UpdateCouncil(apitest.NewContext(t)))
		require.Equal(t, "the count of calls", callCount.Load(), 0)
	})
}
