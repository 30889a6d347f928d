package client_test

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
)

// The bounds on the time until an honest member has a request. It then answers within 50 ms.
const (
	warmBound  = 220 * time.Millisecond
	coldBound  = 240 * time.Millisecond
	answerTime = 51 * time.Millisecond
)

// adversary corrupts the first ten members that a client dials, except the
// first at the farthest site. Only that one is honest in the client's pool.
type adversary struct {
	council *apitest.Council
	mutex   sync.Mutex
	fault   apitest.Fault
	faulty  []*apitest.Member
	honest  *apitest.Member
}

func (a *adversary) dial(ctx context.Context, description certificate.Member) (net.Conn, error) {
	member := a.council.Members[description.ID]
	a.mutex.Lock()
	if a.honest == nil && member.Site == apitest.Sites[len(apitest.Sites)-1] {
		a.honest = member
	} else if member != a.honest && len(a.faulty) < 10 && !slices.Contains(a.faulty, member) {
		a.faulty = append(a.faulty, member)
		member.SetFault(a.fault)
	}
	a.mutex.Unlock()
	return a.council.Dial(ctx, description)
}

func (a *adversary) setFault(fault apitest.Fault) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.fault = fault
	for _, member := range a.faulty {
		member.SetFault(fault)
	}
}

func connectToAdversary(t *testing.T, council *apitest.Council, site string) (*client.Client, *adversary) {
	a := &adversary{council: council}
	c := client.New(council.Pinned, client.Options{Site: site, Dial: a.dial})
	t.Cleanup(c.Close)
	return c, a
}

func runWorstFaults(t *testing.T, test func(*testing.T, *apitest.Council, apitest.Fault)) {
	faults := map[string]apitest.Fault{
		"greets late and drops":   {DropsRequests: true, ResponseDelay: 48 * time.Millisecond},
		"claims overload late":    {Refusal: mempool.ErrOverloaded, ResponseDelay: 48 * time.Millisecond},
		"greets with old headers": {DropsRequests: true, ReplaysOldHeader: true},
	}
	for _, faults := range []map[string]apitest.Fault{memberFaults, faults} {
		for name, fault := range faults {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) { test(t, council, fault) })
			})
		}
	}
}

func TestColdRequestReachesHonestMemberInTime(t *testing.T) {
	runWorstFaults(t, func(t *testing.T, council *apitest.Council, fault apitest.Fault) {
		if fault.ReplaysOldHeader {
			time.Sleep(61 * time.Second)
		}
		for _, site := range []string{"", apitest.HomeSite} {
			setAllFaults(council, apitest.Fault{})
			c, a := connectToAdversary(t, council, site)
			a.setFault(fault)
			checkLatencies(t, "site "+site, offerLoad(t, c, time.Millisecond, time.Millisecond), coldBound+answerTime)
		}
	})
}

// The faulty members are tried again as their penalties end, ever more rarely.
func TestLightClientReachesHonestMemberInTime(t *testing.T) {
	runWorstFaults(t, func(t *testing.T, council *apitest.Council, fault apitest.Fault) {
		c, a := connectToAdversary(t, council, apitest.HomeSite)
		offerLoad(t, c, 500*time.Millisecond, 2*time.Second)
		a.setFault(fault)
		checkLatencies(t, "attack", offerLoad(t, c, 500*time.Millisecond, 20*time.Second), warmBound+answerTime)
	})
}

func TestBusyClientReachesHonestMemberInTime(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c, a := connectToAdversary(t, council, apitest.HomeSite)
		offerLoad(t, c, 10*time.Millisecond, 3*time.Second)
		a.setFault(memberFaults["drops requests"])
		checkLatencies(t, "attack", offerLoad(t, c, 10*time.Millisecond, 2*time.Second), warmBound+answerTime)
	})
}

// The faulty members serve another principal promptly, so they are never silent.
func TestGatewayReachesHonestMemberInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("signs thousands of requests")
	}
	for name, fault := range map[string]apitest.Fault{
		"withhold one principal": {CensoredPrincipal: engineer.Principal()},
		"shed one principal":     {ShedPrincipal: engineer.Principal()},
		"withhold":               memberFaults["drops requests"],
		"claim overload":         memberFaults["claims overload"],
		"claim overload late":    {Refusal: mempool.ErrOverloaded, ResponseDelay: 48 * time.Millisecond},
		"delay":                  memberFaults["slow"],
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
				c, a := connectToAdversary(t, council, apitest.HomeSite)
				defer startReviewerLoad(t, c).Wait()
				offerLoad(t, c, 5*time.Millisecond, time.Second)
				a.setFault(fault)
				checkLatencies(t, "attack", offerLoad(t, c, 5*time.Millisecond, 2*time.Second), warmBound+answerTime)
			})
		})
	}
}

func TestWithholdingMembersDelayFewCallsOfLightClient(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{Site: apitest.HomeSite})
		setHomeFault(council, memberFaults["drops requests"])
		offerLoad(t, c, time.Second, 45*time.Second)
		offerLoad(t, c, time.Second, 45*time.Second)
		checkSlowCount(t, offerLoad(t, c, time.Second, 50*time.Second), remoteLatency, 3)
	})
}

// The stall empties the budget, and then the newest call is with a member that withholds it.
func TestEmptyBudgetLeavesNoCallWithFaultyMember(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c, a := connectToAdversary(t, council, apitest.HomeSite)
		offerLoad(t, c, 500*time.Millisecond, 2*time.Second)
		a.setFault(memberFaults["drops requests"])
		const stall = 2400 * time.Millisecond
		council.IsHalted.Store(true)
		time.AfterFunc(stall, func() { council.IsHalted.Store(false) })
		checkLatencies(t, "stall", offerLoad(t, c, 500*time.Millisecond, 2500*time.Millisecond), stall+time.Second)
	})
}

// Only one member of the pool forwards, and the client has made one probe of the stall's calls.
func TestCallsWithheldInStallReachHonestMemberSoonAfterIt(t *testing.T) {
	const stall = 4 * time.Second
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c, a := connectToAdversary(t, council, apitest.HomeSite)
		offerLoad(t, c, 50*time.Millisecond, 2*time.Second)
		a.setFault(memberFaults["drops requests"])
		council.IsHalted.Store(true)
		time.AfterFunc(stall, func() { council.IsHalted.Store(false) })
		checkLatencies(t, "stall", offerLoad(t, c, 50*time.Millisecond, stall+2*time.Second), stall+4*time.Second)
	})
}

// The faulty members serve another principal, so they are never silent. Ten copies of every call would take 16 s at the limit on copies.
func TestGatewayLeavesCensoringSiteSoonAfterStall(t *testing.T) {
	if testing.Short() {
		t.Skip("signs thousands of requests")
	}
	const stall = 4300 * time.Millisecond
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{Site: apitest.HomeSite})
		offerLoad(t, c, 5*time.Millisecond, 2*time.Second)
		defer startBackgroundLoad(t, c, 5*time.Millisecond)()
		setHomeFault(council, apitest.Fault{CensoredPrincipal: engineer.Principal()})
		for _, id := range []int{1, 6, 11} {
			council.Members[id].SetFault(apitest.Fault{CensoredPrincipal: engineer.Principal()})
		}
		council.IsHalted.Store(true)
		time.AfterFunc(stall, func() { council.IsHalted.Store(false) })
		checkLatencies(t, "stall", offerLoad(t, c, 5*time.Millisecond, 6*time.Second), 2*stall)
	})
}

// The council's latency varies around 100 ms. The faulty members forward every 3 s, as those do whose peers read them slowly.
func TestLateForwardersDelayNoCallForLongOnSlowCouncil(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{Site: apitest.HomeSite})
		random := rand.New(rand.NewPCG(1, 0))
		ctx, cancel := context.WithCancel(t.Context())
		var variation sync.WaitGroup
		defer variation.Wait()
		defer cancel()
		variation.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				council.ExtraCommitDelay.Store(random.Int64N(int64(140 * time.Millisecond)))
			}
		})
		offerLoad(t, c, 5*time.Millisecond, 2*time.Second)
		for _, id := range []int{0, 5, 10, 15, 20, 25, 30, 1, 6, 11} {
			council.Members[id].SetFault(apitest.Fault{ForwardInterval: 3 * time.Second})
		}
		checkLatencies(t, "attack", offerLoad(t, c, 5*time.Millisecond, 6*time.Second), time.Second)
	})
}

// The leader delays every request as far as it can without being replaced, so no call is timely.
func TestSlowLeaderLeavesNoCallWithWithholdingSite(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{Site: apitest.HomeSite})
		offerLoad(t, c, 5*time.Millisecond, 2*time.Second)
		for _, id := range []int{0, 5, 10, 15, 20, 25, 30, 1, 6, 11} {
			council.Members[id].SetFault(memberFaults["drops requests"])
		}
		council.ExtraCommitDelay.Store(int64(300 * time.Millisecond))
		checkLatencies(t, "attack", offerLoad(t, c, 5*time.Millisecond, 6*time.Second), 5*time.Second)
	})
}

func TestLostSiteCausesNoHandshake(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		connectionsBefore, submissionsBefore := council.ConnectionCount.Load(), council.CountSubmissions()
		setHomeFault(council, apitest.Fault{IsFrozen: true})
		latencies := offerLoad(t, c, 500*time.Millisecond, 10*time.Second)
		checkLatencies(t, "lost site", latencies, 100*time.Millisecond+remoteLatency)
		connections, hedges := council.ConnectionCount.Load()-connectionsBefore, council.CountSubmissions()-submissionsBefore-len(latencies)
		if connections > 0 || hedges > 6 {
			t.Errorf("%d connections and %d hedges, expected none and at most 2 for each of 3 members", connections, hedges)
		}
	})
}

func TestClientLeavesPoolThatItCannotReach(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		for _, member := range council.Members[1:] {
			member.Stop()
		}
		for range 5 {
			if member := requestApproval(t, council.Connect(client.Options{Confirmation: newConfirmation(council)})).Member; member != 0 {
				t.Errorf("member %d answered, expected 0", member)
			}
		}
	})
}

func TestHedgesStopOnSlowNetwork(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		setAllFaults(council, apitest.Fault{ResponseDelay: 130 * time.Millisecond})
		c := council.Connect(client.Options{})
		offerLoad(t, c, 500*time.Millisecond, 10*time.Second)
		before := council.CountSubmissions()
		latencies := offerLoad(t, c, 500*time.Millisecond, 10*time.Second)
		if count := council.CountSubmissions() - before; count > len(latencies)*11/10 {
			t.Errorf("%d requests caused %d submissions, expected at most a tenth more", len(latencies), count)
		}
	})
}

func TestFloodDelaysNoOtherPrincipal(t *testing.T) {
	for name, fault := range map[string]apitest.Fault{
		"withheld": {CensoredPrincipal: reviewer.Principal()},
		"shed":     {ShedPrincipal: reviewer.Principal()},
	} {
		t.Run(name, func(t *testing.T) {
			apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
				c, preferred := warmUp(t, council)
				setAllFaults(council, fault)
				ctx, cancel := context.WithCancel(t.Context())
				var flood sync.WaitGroup
				defer flood.Wait()
				defer cancel()
				for range 3000 {
					flood.Go(func() { _, _ = c.Submit(ctx, reviewer, apitest.NewOpening(20)) })
				}
				time.Sleep(500 * time.Millisecond)
				checkLatencies(t, "flood", offerLoad(t, c, 20*time.Millisecond, time.Second), remoteLatency)
				// The flood's retries do not take the hedges of others either.
				fault.DropsRequests = true
				preferred.SetFault(fault)
				checkLatencies(t, "failover", offerLoad(t, c, 20*time.Millisecond, time.Second), failoverLimit)
			})
		})
	}
}

// An overload penalizes first the four nearer sites, and then the fifth.
func TestPenaltiesEndWhenWholePoolHasOne(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		c, preferred := warmUp(t, council)
		setAllFaults(council, apitest.Fault{Refusal: mempool.ErrOverloaded})
		for _, member := range council.Members {
			if member.Site == apitest.Sites[len(apitest.Sites)-1] {
				member.SetFault(apitest.Fault{})
			}
		}
		requestApproval(t, c)
		setAllFaults(council, apitest.Fault{Refusal: mempool.ErrOverloaded})
		preferred.SetFault(apitest.Fault{})
		time.Sleep(time.Second)
		requestApproval(t, c)
		setAllFaults(council, apitest.Fault{})
		checkLatencies(t, "afterwards", offerLoad(t, c, time.Second, time.Second), homeLatency)
	})
}

func TestStallOfCouncilLowersNoScore(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		c, _ := warmUp(t, council)
		council.IsHalted.Store(true)
		time.AfterFunc(2*time.Second, func() { council.IsHalted.Store(false) })
		requestApproval(t, c)
		time.Sleep(time.Second)
		checkLatencies(t, "afterwards", offerLoad(t, c, time.Second, time.Second), homeLatency)
	})
}

func TestFastMemberIsHedgedEarly(t *testing.T) {
	apitest.Run(t, 10, func(t *testing.T, council *apitest.Council) {
		c, preferred := warmUp(t, council)
		preferred.SetFault(memberFaults["drops requests"])
		checkLatencies(t, "failover", offerLoad(t, c, time.Second, time.Second), 125*time.Millisecond)
	})
}

func TestReadOutlastsOutageOfEveryMember(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		setAllFaults(council, apitest.Fault{IsSyncing: true})
		time.AfterFunc(3*time.Second, func() { setAllFaults(council, apitest.Fault{}) })
		if _, err := council.Connect(client.Options{}).GetIdentity(apitest.NewContext(t), engineer); err != nil {
			t.Error(err)
		}
	})
}

func TestStoppedMemberIsDialedWithBackoff(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		council.Members[0].Stop()
		var dialCount atomic.Int32
		c := client.New(council.Pinned, client.Options{Dial: func(ctx context.Context, member certificate.Member) (net.Conn, error) {
			dialCount.Add(1)
			return council.Dial(ctx, member)
		}})
		defer c.Close()
		if offerLoad(t, c, 10*time.Millisecond, 2*time.Second); dialCount.Load() > 12 {
			t.Errorf("%d dials in 2 s, expected at most 12", dialCount.Load())
		}
	})
}

// The faulty members keep the refused call, which must not pass for a stall of the council.
func TestCallThatHonestMemberShedsDelaysNoOther(t *testing.T) {
	apitest.Run(t, 31, func(t *testing.T, council *apitest.Council) {
		c, a := connectToAdversary(t, council, apitest.HomeSite)
		offerLoad(t, c, 20*time.Millisecond, 2*time.Second)
		a.setFault(memberFaults["drops requests"])
		a.honest.SetFault(apitest.Fault{ShedPrincipal: reviewer.Principal()})
		ctx, cancel := context.WithCancel(t.Context())
		var shed sync.WaitGroup
		defer shed.Wait()
		defer cancel()
		shed.Go(func() { _, _ = c.Submit(ctx, reviewer, apitest.NewOpening(20)) })
		time.Sleep(500 * time.Millisecond)
		checkLatencies(t, "others", offerLoad(t, c, 500*time.Millisecond, 2*time.Second), warmBound+answerTime)
	})
}
