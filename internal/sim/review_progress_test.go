package sim

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
)

// startFalseStarvation has six colluding principals make the members busy. The other four are over their shares and
// unserved, since each sends one costly request in 1.9 s.
func startFalseStarvation(t *testing.T) *progressCase {
	padding := Tactic{Action: "pad", IntervalMs: 25, Count: 10, Size: 3600, PrincipalCount: 6}
	c := startSmallProgressCase(t, Strategy{Byzantine: "even", RequestRate: 50, Tactics: []Tactic{padding}})
	sendRequests := func() {
		for _, colluder := range c.clients.colluders[padding.PrincipalCount:] {
			c.forwardToLeader(c.byzantine[0], c.createInput(colluder, requestShape{gateCount: 300}, false))
		}
	}
	sendRequests()
	c.repeatEvery(1900*time.Millisecond, sendRequests)
	c.runFor(500 * time.Millisecond)
	return c
}

// startSmallProgressCase is startProgressCase with seven members.
func startSmallProgressCase(t *testing.T, strategy Strategy) *progressCase {
	t.Parallel()
	return newSmallProgressCase(t, strategy, *stressSeed)
}

func newSmallProgressCase(t *testing.T, strategy Strategy, seed uint64) *progressCase {
	strategy.Version, strategy.MemberCount, strategy.LinkMegabits, strategy.Seed = 1, max(*stressMemberCount, 7), 1000, seed
	return &progressCase{livenessRun: startLivenessRun(t, &strategy), t: t}
}

// censorInput drops input at every Byzantine member, and requires its certificate within the bound.
func (c *progressCase) censorInput(input *state.Input) {
	c.t.Helper()
	c.attacker.isCensored = func(other *state.Input) bool { return other.Key() == input.Key() }
	sent := c.startCall(input, 0)
	for sent.answeredAt == 0 && c.now-sent.sentAt < 10*time.Second {
		c.runFor(20 * time.Millisecond)
	}
	wait, bound := roundDuration(c.measureWait(sent)), computeBound(c.countByzantineLeaders(sent.sentAt))
	if c.t.Logf("wait=%s answered=%t leader_count=%d", wait, sent.answeredAt != 0, len(c.tenures)); wait > bound {
		c.t.Errorf("wait is %s, expected at most %s", wait, bound)
	}
}

// One request that costs more than a quota is far below its principal's share of a second.
func TestReviewOneCostlyRequestIsNoFlood(t *testing.T) {
	c := startFalseStarvation(t)
	c.censorInput(c.createInput(c.clients.engineers[0], requestShape{gateCount: 300}, false))
}

// A principal sends 80 ordinary requests at once, and nothing else.
func TestReviewOneBurstIsNoFlood(t *testing.T) {
	c := startFalseStarvation(t)
	for range 80 {
		c.sendHonestCall(c.clients.engineers[0], requestShape{})
	}
	c.censorInput(c.createInput(c.clients.engineers[0], requestShape{}, false))
}

// A principal sends 280 units a second in requests of 31 units, and the leader skips one.
func TestReviewLargeRequestIsSampledFromABacklog(t *testing.T) {
	c := startSmallProgressCase(t, Strategy{Byzantine: "even", RequestRate: 5})
	sender, shape := c.clients.engineers[0], requestShape{paddingSize: 11_500}
	c.repeatEvery(110*time.Millisecond, func() { c.sendHonestCall(sender, shape) })
	c.runFor(time.Second)
	c.censorInput(c.createInput(sender, shape, false))
}

// A principal sends one costly request a second, which is a third of its share.
func TestReviewTwoCostlyRequestsAreNoFlood(t *testing.T) {
	c := startFalseStarvation(t)
	c.runFor(time.Second)
	sender, shape := c.clients.engineers[0], requestShape{gateCount: 300}
	c.sendHonestCall(sender, shape)
	c.runFor(time.Second)
	c.censorInput(c.createInput(sender, shape, false))
}

// The leader serves only timed requests, and those just before they are overdue. It pads its blocks so that the members are busy.
func TestReviewLeaderCannotThrottleTheRebroadcastWindow(t *testing.T) {
	makeStrategy := func(tactics ...Tactic) Strategy {
		return Strategy{Byzantine: "even", RequestRate: 2000, Tactics: append([]Tactic{{Action: actionCensor, Mode: 1}}, tactics...)}
	}
	runAttack := func(c *progressCase) {
		leader, padding := c.getLeader().process, &Tactic{IntervalMs: 10, Count: 3, Size: 3600}
		c.repeatEvery(padding.getInterval(), func() {
			inputs := c.makeInputs(padding, padding.Count)
			leader.post(0, func() { c.injectInputs(leader, inputs) })
		})
		c.runFor(4 * time.Second)
	}
	t.Run("claimed_delay", func(t *testing.T) {
		c := startSmallProgressCase(t, makeStrategy(Tactic{Action: actionCensor, DelayMs: 280}, Tactic{Action: "falsify", Field: "ProcessingDelay", Variant: "maximum"}))
		runAttack(c)
		c.checkOutcome()
	})
	t.Run("no_claim", func(t *testing.T) {
		c := startSmallProgressCase(t, makeStrategy(Tactic{Action: actionCensor, DelayMs: 175}))
		runAttack(c)
		c.checkOutcome()
	})
}

// The leader serves only timed requests. Cheap requests keep the rebroadcast window of each member in use.
func TestReviewCostlyRequestIsNotOvertakenInTheWindow(t *testing.T) {
	c := startSmallProgressCase(t, Strategy{Byzantine: "even", RequestRate: 1000, LightClients: true, Tactics: []Tactic{{Action: actionCensor, Mode: 1}}})
	c.runFor(time.Second)
	sent := c.startCall(c.createInput(c.clients.engineers[0], requestShape{gateCount: 371}, false), 0)
	c.runFor(5 * time.Second)
	if wait := roundDuration(c.measureWait(sent)); wait > oneLeaderBound {
		t.Errorf("wait is %s under %d leaders, expected at most %s", wait, len(c.tenures), oneLeaderBound)
	}
}
