package client_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
)

// The only honest member of the pool must report spare capacity soon after the stall, although its submissions were late.
func TestWithheldCallsMeetBoundAfterShortStall(t *testing.T) {
	const honestID, clientCount, requestRate, stall = 4, 10, 100, 640 * time.Millisecond
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		pool := []certificate.MemberID{honestID}
		for _, id := range nearestMembers {
			pool = append(pool, council.Members[id].ID)
		}
		g := &clientGroup{council: council}
		for range clientCount {
			g.clients = append(g.clients, council.Connect(client.Options{Site: apitest.HomeSite, Members: pool}))
		}
		g.startCalls(requestRate, time.Second)
		for _, id := range nearestMembers {
			council.Members[id].SetFault(apitest.Fault{DropsRequests: true})
		}
		council.IsHalted.Store(true)
		council.ExtraCommitDelay.Store(int64(130 * time.Millisecond))
		time.AfterFunc(stall, func() { council.IsHalted.Store(false) })
		latencies := g.startCalls(requestRate, stall+time.Second)
		g.calls.Wait()
		checkLatencies(t, "attack", latencies, byzantineLeaderBound)
	})
}
