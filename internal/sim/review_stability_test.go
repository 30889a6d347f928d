package sim

import (
	"os"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
)

// complaints make one honest complaint enough to replace the leader.
var complaints = Tactic{Action: actionComplain}

// withheldVotes make every quorum wait for the slowest honest member.
var withheldVotes = Tactic{Action: "withhold", Messages: []string{"Votes"}}

// urgentCostlyFlood is 2,000 urgent requests a second of 13 units each.
var urgentCostlyFlood = Tactic{Action: actionSubmit, Variant: variantUrgent, IntervalMs: 20, Count: 40, SetSize: 112, CopyCount: 2}

// addHonestLoad sends requestRate requests a second through the gateways until the load ends, from principalCount principals in turn.
func (c stressCase) addHonestLoad(requestRate, principalCount int, shape requestShape, isUrgent bool) {
	index := 0
	c.repeatEvery(time.Second/time.Duration(requestRate), func() {
		if index++; c.now < c.loadEndsAt {
			request := c.makeRequest(c.clients.engineers[index%principalCount], c.getTrueTime(), shape)
			request.Urgent = isUrgent
			c.startCall(makeInput(request), c.drawSite())
		}
	})
}

// A block holds ten such requests at most, so no single commit shows a broad load.
func TestReviewOverloadOfCostlyRequests(t *testing.T) {
	for name, testCase := range map[string]struct {
		requestRate, principalCount int
		shape                       requestShape
	}{
		"large":  {400, 100, requestShape{paddingSize: 28_000}},
		"costly": {300, 100, requestShape{gateCount: 371}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startStressCase(t, Strategy{
				Byzantine: "last", RequestRate: 300, DurationMs: 4000, Stress: &Stress{CPUPercent: slowHostPercent}, Tactics: []Tactic{complaints, withheldVotes},
			})
			c.addHonestLoad(testCase.requestRate, testCase.principalCount, testCase.shape, false)
			c.finishRun(0)
		})
	}
}

// Twelve principals flood, two more than the bounds assume. The recovery exceeds recoveryBound, and is not checked.
func TestCostlyFloodsOfTwelvePrincipalsReplaceNoLeader(t *testing.T) {
	c := startStressCase(t, Strategy{
		Byzantine: "last", RequestRate: 300, DurationMs: 4000, Stress: &Stress{CPUPercent: slowHostPercent}, Tactics: []Tactic{complaints, withheldVotes},
	})
	c.addHonestLoad(300, 12, requestShape{gateCount: 371}, false)
	c.finishLoad(0)
}

// A Byzantine origin's backlog of costly requests is limited only by the builder, so it keeps slow members busy after the overload.
func TestRecoveryFromCostlyPaddingBesideAnOverload(t *testing.T) {
	t.Parallel()
	strategy := must(ParseStrategy(must(os.ReadFile("testdata/costly-padding-beside-an-overload.json"))))
	for range 3 {
		requireWithinBounds(t, strategy)
		strategy.Seed++
	}
}

// Nine principals make the members busy for a moment. A follower rebroadcasts requests of the tenth to all but the leader.
func TestReviewEndOfBusyPeriod(t *testing.T) {
	bursts := Tactic{Action: "pad", IntervalMs: 703, Count: 1300, PrincipalCount: colluderCount - 1}
	c := startStressCase(t, Strategy{
		Byzantine: "last", RequestRate: 300, DurationMs: 8000, Stress: &Stress{CPUPercent: slowHostPercent}, Tactics: []Tactic{complaints, withheldVotes, bursts},
	})
	c.repeatEvery(17*time.Millisecond, func() {
		if c.now < c.loadEndsAt {
			input := makeInput(c.makeRequest(c.clients.colluders[colluderCount-1], c.getTrueTime(), requestShape{}))
			c.adversary.sendInputs(c.byzantine[0], routeBatch, []*state.Input{input}, c.selectMembers("followers", c.honest)...)
		}
	})
	c.finishRun(0)
}

// Beside a flood the leader commits too little of an overload to count as saturated, so the members rebroadcast it.
func TestReviewOverloadBesideAFlood(t *testing.T) {
	for name, testCase := range map[string]struct {
		cpuPercent, peakRate int
		flood                Tactic
	}{
		"urgent":        {200, 6000, Tactic{Action: actionSubmit, Variant: variantUrgent, IntervalMs: 18, Count: 274, Mode: 1}},
		"costly":        {200, 20_000, Tactic{Action: actionSubmit, IntervalMs: 10, Count: 10, SetSize: 300, CopyCount: 3}},
		"urgent_costly": {fastHostPercent, 6000, urgentCostlyFlood},
	} {
		t.Run(name, func(t *testing.T) {
			startStressCase(t, Strategy{
				Byzantine: "last", RequestRate: 100, DurationMs: 2500, Stress: &Stress{CPUPercent: testCase.cpuPercent, PeakRates: []int{testCase.peakRate}},
				Tactics: []Tactic{complaints, withheldVotes, testCase.flood},
			}).finishRun(0)
		})
	}
}

// TestKnownStrategiesMeetTheirBounds runs this strategy at its own seed, and this test at the next ones.
func TestPaddingReplacesNoLeaderAtAnySeed(t *testing.T) {
	t.Parallel()
	strategy := must(ParseStrategy(must(os.ReadFile("testdata/strategies/slow-recovery-from-padding.json"))))
	for range 4 {
		strategy.Seed++
		requireWithinBounds(t, strategy)
	}
}
