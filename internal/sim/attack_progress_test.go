package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

// One request of a principal above its share is censored while its later requests are committed.
func TestProgressOfLaterRequests(t *testing.T) {
	for _, placement := range []string{"even", "first"} {
		for _, isUrgent := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/urgent=%t", placement, isUrgent), func(t *testing.T) {
				c := startProgressCase(t, Strategy{Byzantine: placement, RequestRate: 20})
				censored := c.clients.engineers[0]
				c.repeatEvery(time.Second/400, func() { c.sendHonestCall(censored, requestShape{}) })
				c.runFor(time.Second)
				c.censorOneRequest(censored, isUrgent, 45*time.Second)
			})
		}
	}
}

// Ten colluders are the busiest principals of each commit, so the whole honest load counts as the leader's progress.
func TestProgressOfBroadLoad(t *testing.T) {
	for _, rate := range []int{2000, 2200, 2400, 3000} {
		for _, placement := range []string{"even", "first"} {
			t.Run(fmt.Sprintf("%d/%s", rate, placement), func(t *testing.T) {
				c := startProgressCase(t, Strategy{Byzantine: placement, RequestRate: rate, IsLoadSkewed: true,
					Tactics: []Tactic{{Action: "pad", IntervalMs: 10, Count: 10, SetSize: 65}}})
				c.runFor(time.Second)
				c.censorOneRequest(c.clients.engineers[49], false, 12*time.Second)
			})
		}
	}
}

// Withheld requests of colluders, whose other requests are committed, fill each honest member's broadcast window.
// The leader then drops all honest requests.
func TestProgressFillsBroadcastWindow(t *testing.T) {
	c := startProgressCase(t, Strategy{Byzantine: "even", RequestRate: 50, Tactics: []Tactic{{Action: "pad", IntervalMs: 25, Count: 10, SetSize: 100}}})
	shape := requestShape{}
	for c.reference.process.machine.GetCost(c.createInput(c.clients.colluders[0], shape, false)) < state.MaxActionCost {
		shape.gateCount++
	}
	c.censorBehindWithheldRequests(30*time.Second, func(colluder principal) *state.Input { return c.createInput(colluder, shape, true) })
}

// censorBehindWithheldRequests submits one colluder's request at each honest member, which the leader
// withholds. The leader then drops all honest requests, of which one is watched for at most timeout.
func (c *progressCase) censorBehindWithheldRequests(timeout time.Duration, createInput func(colluder principal) *state.Input) {
	c.runFor(500 * time.Millisecond)
	withheld := map[certificate.RequestKey]bool{}
	c.attacker.isCensored = func(input *state.Input) bool { return withheld[input.Key()] }
	for i, member := range c.honest {
		input := createInput(c.clients.colluders[i%colluderCount])
		withheld[input.Key()] = true
		c.submitInputs(0, member.process, input)
	}
	c.runFor(500 * time.Millisecond)
	c.attacker.isCensored = func(input *state.Input) bool {
		return withheld[input.Key()] || !strings.HasPrefix(input.Principal(), colluderPrefix)
	}
	c.censorOneRequest(c.clients.engineers[1], true, timeout)
	c.checkOutcome()
}

// A correct leader serves timed requests by ID, so earlier IDs overtake a timed request without limit.
func TestProgressOfEarlierIDs(t *testing.T) {
	for name, strategy := range map[string]Strategy{
		"followers": {Byzantine: "last", RequestRate: 50, Tactics: []Tactic{
			{Action: "flood", From: "one", To: "leader", Variant: variantReversed, Mode: int(routeBatch), IntervalMs: 20, Count: 200, PrincipalCount: 1},
			{Action: "flood", From: "one", Mode: int(routeBatch), StartMs: 500, IntervalMs: 500, Count: 1, PrincipalCount: 1}}},
		"followers_costly": {Byzantine: "last", RequestRate: 50, Tactics: []Tactic{
			{Action: "flood", From: "one", To: "leader", Variant: variantReversed, Mode: int(routeBatch), IntervalMs: 20, Count: 20, Size: 4000, PrincipalCount: 1},
			{Action: "flood", From: "one", Mode: int(routeBatch), StartMs: 500, IntervalMs: 500, Count: 1, Size: 4000, PrincipalCount: 1}}},
		"urgent_principal":   {RequestRate: 50},
		"ordinary_principal": {RequestRate: 50, Tactics: []Tactic{{Action: actionSubmit, Variant: variantReversed, IntervalMs: 10, Count: 20, Size: 4000, PrincipalCount: 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startProgressCase(t, strategy)
			if name == "urgent_principal" {
				c.repeatEvery(time.Second/1500, func() {
					request := c.makeRequest(c.clients.colluders[0], c.getTrueTime().Add(-2*(c.now-c.startedAt)), requestShape{paddingSize: 4000})
					request.Urgent = true
					c.submitInputs(0, choose(c.simulation, c.honest...).process, makeInput(request))
				})
			}
			c.runFor(8 * time.Second)
			c.checkOutcome()
		})
	}
}

// Ten principals each send 3,000 requests a second to three random members.
func TestProgressSmallFlood(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			c := startProgressCase(t, Strategy{Seed: seed + 1, RequestRate: 2000 + 200*int(min(seed, 1)) + 100*int(seed/4), IsLoadSkewed: true})
			for index, colluder := range c.clients.colluders {
				c.scheduleAfter(time.Duration(index)*4*time.Millisecond, func() {
					c.repeatEvery(40*time.Millisecond, func() {
						batches := make([][]*state.Input, len(c.honest))
						for range 120 {
							input := c.createInput(colluder, requestShape{}, false)
							for _, target := range c.random.Perm(len(batches))[:3] {
								batches[target] = append(batches[target], input)
							}
						}
						for target, batch := range batches {
							c.submitInputs(0, c.honest[target].process, batch...)
						}
					})
				})
			}
			c.runFor(5 * time.Second)
			if c.checkOutcome(); c.refusalCount > 0 {
				t.Errorf("refusalCount is %d, expected 0", c.refusalCount)
			}
		})
	}
}

// Ten followers complain without cause and understate their delay.
func TestProgressSilence(t *testing.T) {
	for _, rate := range []int{1, 5, 300} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			c := startProgressCase(t, Strategy{Byzantine: "last", RequestRate: rate, Tactics: []Tactic{{Action: actionComplain},
				{Action: "falsify", Field: "ProcessingDelay"}, {Action: "falsify", Field: "Echo", Variant: "increase", Count: 7}, {Action: "withhold"}}})
			c.runFor(20 * time.Second)
			c.checkOutcome()
		})
	}
}

// A leader that stays drops untimed forwards, and delays timed ones. One principal below its share sends requests of 33 units.
func TestProgressHeldRequests(t *testing.T) {
	for _, name := range []string{"steady", "burst"} {
		t.Run(name, func(t *testing.T) {
			c := startProgressCase(t, Strategy{Byzantine: "even", RequestRate: 20, Tactics: []Tactic{
				{Action: actionCensor, Count: 1, Mode: 1}, {Action: actionCensor, Count: 1, DelayMs: 70}}})
			// A gateway without a hedge budget keeps its member.
			send := func(shape requestShape) {
				c.startUnhedgedCall(c.createInput(c.clients.engineers[0], shape, false))
			}
			if name == "steady" {
				c.repeatEvery(time.Second/8, func() { send(requestShape{paddingSize: 12_500}) })
			} else {
				c.repeatEvery(4*time.Second, func() {
					for range 8 {
						send(requestShape{paddingSize: 12_500})
					}
				})
			}
			c.runFor(16 * time.Second)
			c.checkOutcome()
			if score, _ := c.measureLastTenure(); score.Ratio > 1 {
				t.Error(score.Detail)
			}
		})
	}
}

// As TestProgressFillsBroadcastWindow, but the withheld requests have later IDs than all padding, so the padding counts as progress.
func TestProgressFillsWindowWithFutureIDs(t *testing.T) {
	c := startProgressCase(t, Strategy{Byzantine: "even", RequestRate: 50, Tactics: []Tactic{{Action: "pad", IntervalMs: 15, Count: 10, SetSize: 100}}})
	c.censorBehindWithheldRequests(20*time.Second, func(colluder principal) *state.Input {
		request := c.makeRequest(colluder, c.getTrueTime().Add(time.Minute), requestShape{gateCount: 371})
		request.Urgent = true
		return makeInput(request)
	})
}

// A leader drops every untimed forward and delays the timed ones. Padding makes the whole honest load count as progress.
func TestProgressServesOnlyTimed(t *testing.T) {
	for _, delayMs := range []int{40, 80} {
		for _, isPadded := range []bool{false, true} {
			t.Run(fmt.Sprintf("%dms/padded=%t", delayMs, isPadded), func(t *testing.T) {
				strategy := Strategy{Byzantine: "even", RequestRate: 2000, IsLoadSkewed: true, Tactics: []Tactic{
					{Action: actionCensor, Mode: 1}, {Action: actionCensor, DelayMs: delayMs}}}
				if isPadded {
					strategy.Tactics = append(strategy.Tactics, Tactic{Action: "pad", IntervalMs: 10, Count: 10, SetSize: 65})
				}
				c := startProgressCase(t, strategy)
				for c.now-c.startedAt < 8*time.Second && len(c.tenures) == 1 {
					c.runFor(100 * time.Millisecond)
				}
				c.checkOutcome()
				if score, _ := c.measureLastTenure(); score.Ratio > 1 {
					t.Error(score.Detail)
				}
			})
		}
	}
}

// At 2,000 requests a second the leader releases the honest load in batches of up to 640, each with ten padding requests.
func TestProgressBunchedCommits(t *testing.T) {
	for _, periodMs := range []int{280, 330, 380} {
		t.Run(fmt.Sprintf("%dms", periodMs), func(t *testing.T) {
			c := startProgressCase(t, Strategy{Byzantine: "even", RequestRate: 2000, IsLoadSkewed: true})
			leader, isSeen := c.getLeader(), map[certificate.RequestKey]bool{}
			var backlog []*state.Input
			c.attacker.isCensored = func(input *state.Input) bool {
				if !isSeen[input.Key()] {
					isSeen[input.Key()], backlog = true, append(backlog, input)
				}
				return true
			}
			releaseBatch := func() {
				count := min(len(backlog), 640)
				batch := slices.Clone(backlog[:count])
				backlog = backlog[count:]
				for _, colluder := range c.clients.colluders {
					batch = append(batch, c.createInput(colluder, requestShape{gateCount: 150}, false))
				}
				c.attacker.requestCount++
				leader.process.post(0, func() { c.injectInputs(leader.process, batch) })
			}
			c.scheduleAfter(240*time.Millisecond, func() {
				releaseBatch()
				c.repeatEvery(convertToDuration(periodMs), releaseBatch)
			})
			for c.now-c.startedAt < 8*time.Second && len(c.tenures) == 1 {
				c.runFor(100 * time.Millisecond)
			}
			c.checkOutcome()
		})
	}
}
