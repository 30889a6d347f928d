package client_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
)

// startOtherClient keeps the council proposing blocks for duration.
func startOtherClient(t *testing.T, council *apitest.Council, member certificate.MemberID, duration time.Duration) (wait func()) {
	t.Helper()
	var group sync.WaitGroup
	other := council.Connect(client.Options{Members: []certificate.MemberID{member}})
	group.Go(func() { offerLoad(t, other, 10*time.Millisecond, duration) })
	return group.Wait
}

func checkSlowCount(t *testing.T, latencies []time.Duration, threshold time.Duration, limit int) {
	t.Helper()
	slow := slices.DeleteFunc(latencies, func(latency time.Duration) bool { return latency < threshold })
	t.Logf("%d calls waited over %s", len(slow), threshold)
	if len(slow) > limit {
		t.Errorf("%d calls waited over %s, expected at most %d", len(slow), threshold, limit)
	}
}

// Only the farthest of the five members forwards, and the others answer for it.
func TestBusyClientFindsForwardingMemberInOneRound(t *testing.T) {
	apitest.Run(t, 5, func(t *testing.T, council *apitest.Council) {
		defer startOtherClient(t, council, 4, 2500*time.Millisecond)()
		c, _ := warmUp(t, council)
		offerLoad(t, c, 2500*time.Microsecond, 500*time.Millisecond)
		for _, member := range council.Members[:4] {
			member.SetFault(memberFaults["drops requests"])
		}
		checkSlowCount(t, offerLoad(t, c, 2500*time.Microsecond, 1500*time.Millisecond), 150*time.Millisecond, 60)
	})
}

// No call waits long enough for its hedge to matter.
func TestBusyClientLeavesMemberThatForwardsInBursts(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		defer startOtherClient(t, council, 4, 2500*time.Millisecond)()
		c, preferred := warmUp(t, council)
		offerLoad(t, c, 2500*time.Microsecond, 500*time.Millisecond)
		preferred.SetFault(apitest.Fault{ForwardInterval: 100 * time.Millisecond})
		checkLatencies(t, "afterwards", offerLoad(t, c, 2500*time.Microsecond, 1500*time.Millisecond)[120:], remoteLatency)
	})
}

// Every member of the home site answers a probe at once, and would withhold the calls after it.
func TestBusyClientStaysWithMemberThatForwards(t *testing.T) {
	apitest.Run(t, 16, func(t *testing.T, council *apitest.Council) {
		defer startOtherClient(t, council, 4, 4*time.Second)()
		c, _ := warmUp(t, council)
		offerLoad(t, c, 2500*time.Microsecond, 500*time.Millisecond)
		setHomeFault(council, memberFaults["drops requests"])
		checkLatencies(t, "afterwards", offerLoad(t, c, 2500*time.Microsecond, 3*time.Second)[80:], remoteLatency)
		setHomeFault(council, apitest.Fault{})
		offerLoad(t, c, time.Second, 45*time.Second)
		checkLatencies(t, "returned", offerLoad(t, c, time.Second, time.Second), homeLatency)
	})
}

func TestSlowCommitsKeepMember(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		defer startOtherClient(t, council, 4, 2*time.Second)()
		c, _ := warmUp(t, council)
		offerLoad(t, c, 2500*time.Microsecond, 500*time.Millisecond)
		setAllFaults(council, apitest.Fault{ResponseDelay: 160 * time.Millisecond})
		connectionsBefore := council.ConnectionCount.Load()
		offerLoad(t, c, 2500*time.Microsecond, time.Second)
		if count := council.ConnectionCount.Load() - connectionsBefore; count > 0 {
			t.Errorf("the client replaced %d streams, expected none", count)
		}
	})
}

func TestRepeatedOldRequestKeepsMember(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		defer startOtherClient(t, council, 4, 3*time.Second)()
		c, _ := warmUp(t, council)
		oldRequest := requestApproval(t, c).Entry.Request
		offerLoad(t, c, 2500*time.Microsecond, time.Second)
		time.Sleep(150 * time.Millisecond) // blocks without a call of this client
		offerLoad(t, c, 2500*time.Microsecond, 100*time.Millisecond)
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() {
			for range 40 {
				time.Sleep(23 * time.Millisecond)
				if _, err := c.SubmitSigned(t.Context(), oldRequest); err != nil {
					t.Error(err)
				}
			}
		})
		checkLatencies(t, "healthy", offerLoad(t, c, 2500*time.Microsecond, time.Second), homeLatency)
	})
}

// The successor slows down in steps that cause no hedge.
func TestClientLeavesSlowSuccessorDuringHoldDown(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		defer startOtherClient(t, council, 4, 3*time.Second)()
		c, preferred := warmUp(t, council)
		offerLoad(t, c, 5*time.Millisecond, time.Second)
		preferred.SetFault(memberFaults["drops requests"])
		offerLoad(t, c, 5*time.Millisecond, time.Second)
		successor := council.Members[requestApproval(t, c).Member]
		for delay := 10 * time.Millisecond; delay < 100*time.Millisecond; delay += 10 * time.Millisecond {
			successor.SetFault(apitest.Fault{ResponseDelay: delay})
			offerLoad(t, c, 5*time.Millisecond, 100*time.Millisecond)
		}
		checkLatencies(t, "afterwards", offerLoad(t, c, 5*time.Millisecond, 2*time.Second)[200:], remoteLatency)
	})
}
