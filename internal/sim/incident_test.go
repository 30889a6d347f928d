package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"
)

// These tests hold each bound of docs/protocol.md to the highest load that it states. -stress-members 31 runs them at the full size.

// makeIncident returns an incident's load beside tactics. The Byzantine members also withhold every call.
func makeIncident(placement string, isLight bool, tactics ...Tactic) *Strategy {
	return &Strategy{
		Version: strategyVersion, Seed: *stressSeed, MemberCount: cmp.Or(*stressMemberCount, 7), Byzantine: placement, ByzantineAPI: apiWithhold,
		RequestRate: incidentRequestRate, DeviceRate: incidentDeviceRate, IsLoadSkewed: true, LightClients: isLight,
		LinkMegabits: 1000, DurationMs: 1500, Tactics: tactics,
	}
}

// runWithBothClientKinds runs test in parallel subtests, with gateways and with light clients.
func runWithBothClientKinds(t *testing.T, test func(t *testing.T, isLight bool)) {
	t.Parallel()
	for _, isLight := range []bool{false, true} {
		t.Run(fmt.Sprintf("light=%t", isLight), func(t *testing.T) {
			t.Parallel()
			test(t, isLight)
		})
	}
}

func TestIncidentHasTheLoadThatTheBoundsState(t *testing.T) {
	t.Parallel()
	const duration = 3 * time.Second
	strategy := makeIncident("", false)
	strategy.MemberCount = 4
	r := startLivenessRun(t, strategy)
	r.runFor(duration)
	var unitRate, busiestUnitRate float64
	for _, sent := range r.load.calls {
		rate := float64(r.nodes[0].process.machine.GetCost(sent.input)) / duration.Seconds()
		if unitRate += rate; sent.input.Principal() == r.clients.engineers[0].name {
			busiestUnitRate += rate
		}
	}
	if unitRate < 4400 || unitRate > 4600 || busiestUnitRate < 280 || busiestUnitRate > 340 {
		t.Errorf("the load has %.0f units a second, and %.0f of the busiest principal; expected about 4,500 and 300", unitRate, busiestUnitRate)
	}
}

func TestCensoringLeaderMeetsItsBoundInAnIncident(t *testing.T) {
	runWithBothClientKinds(t, func(t *testing.T, isLight bool) {
		outcome := requireWithinBounds(t, makeIncident("first_and_last", isLight, Tactic{Action: actionCensor}, withheldVotes, makeFlood(2000, 0, 1)[0]))
		if outcome.LeaderCount != 2 {
			t.Errorf("%d members have led, expected the censor and its successor", outcome.LeaderCount)
		}
	})
}

// The Byzantine members follow the protocol, so no handover for a fence is excused.
func TestRestartInAnIncidentReplacesNoLeader(t *testing.T) {
	t.Parallel()
	strategy := makeIncident("last", false, complaints)
	strategy.Restart = &Restart{Member: "one", StartMs: 200, DowntimeMs: 100}
	if outcome := requireWithinBounds(t, strategy); outcome.LeaderCount != 1 {
		t.Errorf("%d members have led, expected 1", outcome.LeaderCount)
	}
}

// At an incident's load the cuts go through relays, which would all be Byzantine here and pass on the same one. So the rate is the usual one.
func TestTenEquivocatingLeadersMeetTheirBound(t *testing.T) {
	t.Parallel()
	outcome := requireWithinBounds(t, &Strategy{
		Seed: *stressSeed, MemberCount: 31, Byzantine: "first", ByzantineAPI: apiWithhold, RequestRate: 300, IsLoadSkewed: true, LinkMegabits: 1000, DurationMs: 2000,
		Tactics: []Tactic{{Action: "split", Variant: "own_cuts", To: "last_f"}},
	})
	if outcome.LeaderCount != 11 {
		t.Errorf("%d members have led, expected the ten equivocators and a correct one", outcome.LeaderCount)
	}
}

func TestUrgentRequestsMeetTheirBoundInAnOverload(t *testing.T) {
	c := startStressCase(t, Strategy{RequestRate: 300, DurationMs: 2000, Stress: &Stress{CPUPercent: slowHostPercent, PeakRates: []int{20_000}, UrgentRate: 20}})
	if summary := c.finishRun(0); summary.p99 <= oneLeaderBound {
		t.Errorf("the p99 of all calls is %s, expected an overload", summary.p99)
	}
	if score := c.scoreUrgentCalls(); score.Ratio == 0 || score.Ratio > 1 {
		t.Errorf("the score of %d urgent calls is %+v, expected one within the bound", len(c.urgentCalls), score)
	}
}
