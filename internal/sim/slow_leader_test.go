package sim

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/wire"
)

// The leader drops inline requests, names each manifest just within T, and leaves f members to get its cuts from their peers.
func TestLeaderThatIsAlwaysNearlyLateMeetsItsBound(t *testing.T) {
	t.Parallel()
	outcome := requireWithinBounds(t, &Strategy{
		Seed: 1, MemberCount: 7, Byzantine: "even", RequestRate: 100, LinkMegabits: 1000, DurationMs: 6000, Tactics: []Tactic{
			censoredInline, {Action: actionCensor, DelayMs: 150}, withheldVotes, {Action: "withhold", Messages: []string{"Cut"}, To: "last_f"}, neverComplaining,
		},
	})
	if score := outcome.Scores[ClassUnreplacedLeader]; outcome.LeaderCount != 1 || score.Ratio < 0.5 {
		t.Errorf("%d members have led, and %s; expected one that delays the requests", outcome.LeaderCount, score.Detail)
	}
}

// The reminders that one stall causes must not add so much to the leader's queue that it stays late.
func TestLeaderOnASlowInterfaceRecoversFromAStall(t *testing.T) {
	const stall = 150 * time.Millisecond
	c := startStressCase(t, Strategy{MemberCount: 31, DurationMs: 1000, Stress: &Stress{CPUPercent: fastHostPercent, MemberCores: 2}})
	leader, reminderCount := c.getLeader(), 0
	c.addRule(rule{getDelay: func(_, to *node, message wire.Message) time.Duration {
		if to == leader && isMessageOfType[*wire.CutRequest](nil, nil, message) {
			reminderCount++
		}
		return 0
	}})
	leader.port = networkPort{frameCost: 60 * time.Microsecond, busyUntil: c.now + stall}
	c.runFor(time.Second)
	if queue := leader.port.busyUntil - c.now; c.status.View != 0 || queue > stall/10 || reminderCount == 0 {
		t.Errorf("the view is %d and the leader's queue %s after %d reminders, expected view 0, at most %s and some", c.status.View, queue, reminderCount, stall/10)
	}
}

// Until the blocks show the overload, every request goes inline, ahead of its origin's QCs.
func TestForwardsAtTheStartOfAnOverloadReplaceNoLeader(t *testing.T) {
	c := startStressCase(t, Strategy{RequestRate: 300, LightClients: true, DurationMs: 4000, Stress: &Stress{CPUPercent: 200, PeakRates: []int{20_000}}})
	c.runFor(1500 * time.Millisecond)
	if c.status.View != 0 || len(c.load.waiting) < 10_000 {
		t.Errorf("the view is %d and %d calls wait, expected view 0 and an overload", c.status.View, len(c.load.waiting))
	}
}

// A request that goes through a batch waits a round trip longer than an inline one.
func TestInlinePathReopensSoonAfterAStallOfTheLeader(t *testing.T) {
	const stall = 280 * time.Millisecond
	c := startStressCase(t, Strategy{RequestRate: 500, DurationMs: 3000, Stress: &Stress{CPUPercent: 100, MemberCores: 4}})
	c.runFor(500 * time.Millisecond)
	stalledAt, leader := c.now, c.getLeader()
	c.addRule(rule{getDelay: func(_, to *node, _ wire.Message) time.Duration {
		if to != leader {
			return 0
		}
		return max(stalledAt+stall-c.now, 0)
	}})
	c.runFor(2 * time.Second)
	measureMedian := func(label string, start, end time.Duration) time.Duration {
		return c.summarizeWaits(label, filter(c.load.calls, func(sent *call) bool { return sent.sentAt >= stalledAt+start && sent.sentAt < stalledAt+end })).median
	}
	before, during, after := measureMedian("before", -stall*3/2, -stall/2), measureMedian("during", 0, stall/2), measureMedian("after", 3*stall, 5*stall)
	if c.status.View != 0 || during < stall/2 || after > before*5/4 {
		t.Errorf("the view is %d, and the median wait is %s before the stall, %s in it and %s after it; expected view 0, and the first value again", c.status.View, before, during, after)
	}
}
