package sim

import (
	"fmt"
	"testing"
	"time"
)

// Two Byzantine leaders use up the deadline extension. The load then goes on under their correct successor.
func TestReviewSuccessorWithoutAnExtension(t *testing.T) {
	censorship, lateCensorship := Tactic{Action: actionCensor}, Tactic{Action: actionCensor, StartMs: 800}
	padding := Tactic{Action: "pad", IntervalMs: 10, Count: 5, Size: 3600}
	complaint := Tactic{Action: actionComplain, When: whenCorrectLeader}
	votes := Tactic{Action: "withhold", Messages: []string{"Votes"}, When: whenCorrectLeader}
	rebroadcasts := Tactic{Action: "flood", From: "one", To: "followers", Mode: 1, IntervalMs: 17, Count: 1, When: whenCorrectLeader}
	for name, strategy := range map[string]Strategy{
		"incident_rebroadcasts": {RequestRate: 2000, Tactics: []Tactic{censorship, padding, complaint, votes, rebroadcasts}},
		"urgent_flood":          {RequestRate: 2000, IsLoadSkewed: true, Stress: &Stress{CPUPercent: 200}, Tactics: []Tactic{lateCensorship, complaint, votes, urgentCostlyFlood}},
		"overload_and_flood": {RequestRate: 300, IsLoadSkewed: true, Stress: &Stress{CPUPercent: 200, PeakRates: []int{6000}}, Tactics: []Tactic{
			lateCensorship, complaint, votes, {Action: actionSubmit, IntervalMs: 10, Count: 10, SetSize: 300, CopyCount: 3}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			strategy.Version, strategy.Seed, strategy.MemberCount, strategy.Byzantine = 1, *stressSeed, max(*stressMemberCount, 7), "first"
			strategy.LinkMegabits, strategy.DurationMs = 1000, 4000
			trace := Trace{}
			if *isStressTraced {
				trace.Output = t.Output()
			}
			outcome := RunStrategy(t.Context(), &strategy, trace)
			for class, score := range outcome.Scores {
				if score.Ratio > 1 {
					t.Errorf("%s: %s", class, score.Detail)
				}
			}
		})
	}
}

// One follower rebroadcasts a costly request of one principal to all members but the leader. Just before their delayed
// copies arrive, it sends the leader later requests that use up that principal's share. The council is not busy.
func TestReviewLaterInputsUseTheShareBeforeADelayedCopy(t *testing.T) {
	for _, requestRate := range []int{5, 300} {
		for _, offsetMs := range []int{100, 115} {
			t.Run(fmt.Sprintf("%d/%dms", requestRate, offsetMs), func(t *testing.T) {
				c := startSmallProgressCase(t, Strategy{Byzantine: "last", RequestRate: requestRate, Tactics: []Tactic{complaints}})
				shape, _ := c.findCostliestShape()
				colluder := c.clients.colluders[0]
				c.repeatEvery(1003*time.Millisecond, func() {
					timed := c.makeRequestInputs(1, colluder, c.getTrueTime(), shape)
					c.adversary.sendInputs(c.byzantine[0], routeBatch, timed, c.selectMembers("followers", c.honest)...)
					c.scheduleAfter(convertToDuration(offsetMs), func() {
						later := c.makeRequestInputs(1, colluder, c.getTrueTime(), requestShape{paddingSize: 27_800})
						later = append(later, c.makeRequestInputs(1, colluder, c.getTrueTime().Add(time.Millisecond), shape)...)
						c.adversary.sendInputs(c.byzantine[0], routeBatch, later, c.getLeader())
					})
				})
				c.runFor(5 * time.Second)
				c.checkOutcome()
			})
		}
	}
}

// TestReviewLaterInputsUseTheShareBeforeADelayedCopy with later requests of 74 units, for which members give no credit at any time.
func TestReviewLaterInputsBelowAQuotaUseTheShare(t *testing.T) {
	c := startSmallProgressCase(t, Strategy{Byzantine: "last", RequestRate: 2000, Tactics: []Tactic{complaints, withheldVotes}})
	shape, _ := c.findCostliestShape()
	colluder := c.clients.colluders[0]
	c.repeatEvery(803*time.Millisecond, func() {
		timed := c.makeRequestInputs(1, colluder, c.getTrueTime(), shape)
		c.adversary.sendInputs(c.byzantine[0], routeBatch, timed, c.selectMembers("followers", c.honest)...)
		c.scheduleAfter(115*time.Millisecond, func() {
			later := c.makeRequestInputs(2, colluder, c.getTrueTime(), requestShape{paddingSize: 28_100})
			c.adversary.sendInputs(c.byzantine[0], routeBatch, later, c.getLeader())
		})
	})
	c.runFor(4 * time.Second)
	c.checkOutcome()
}

// Each Byzantine leader commits the timed requests that it inherits, and then no others. A gateway's older requests
// are its member's next samples, so its last request is not timed under any of those leaders.
func TestProgressOfSamplesUnderTenLeaders(t *testing.T) {
	c := startProgressCase(t, Strategy{Byzantine: "first", RequestRate: 1, Tactics: []Tactic{
		{Action: actionCensor, Mode: 1}, {Action: actionCensor, PerView: true, StartMs: 60},
		{Action: "pad", When: whenByzantineLeader, IntervalMs: 10, Count: 5, Size: 3600},
	}})
	c.runFor(400 * time.Millisecond)
	var last *call
	for _, sender := range c.clients.engineers[:20] {
		last = c.startUnhedgedCall(c.createInput(sender, requestShape{}, false))
		c.runFor(time.Millisecond)
	}
	for last.answeredAt == 0 && c.now-last.sentAt < 10*time.Second {
		c.runFor(100 * time.Millisecond)
	}
	c.checkOutcome()
}
