package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Each test here shows one known issue of README.md that no change of the schedule hides.

// checkAtMost returns an error that names figure if actual exceeds limit.
func checkAtMost[T ~int | ~int64 | ~uint64](figure string, actual, limit T) error {
	if actual > limit {
		return fmt.Errorf("%s is %v, expected at most %v", figure, actual, limit)
	}
	return nil
}

// The stall is shorter than T, so the leader would owe no cut for that long.
func TestShortStallOfTheLeadersMachineReplacesNoLeader(t *testing.T) {
	t.Parallel()
	r := startLivenessRun(t, &Strategy{Seed: 1, MemberCount: 7, RequestRate: 300, LinkMegabits: 1000})
	r.reference = r.nodes[6]
	r.runFor(500 * time.Millisecond)
	r.getLeader().process.pauseFor(230 * time.Millisecond)
	r.runFor(time.Second)
	require.ExpectFailure(t, "the view is", checkAtMost("the view", r.status.View, 0))
}

// The member forwards one expired request every 10 ms, which no block can hold.
func TestOneMemberCannotMakeAnIdleLeaderCutAtItsHighestRate(t *testing.T) {
	t.Parallel()
	countBlocks := func(tactics ...Tactic) uint64 {
		r := startLivenessRun(t, &Strategy{Seed: 1, MemberCount: 4, Byzantine: "last", RequestRate: 1, LinkMegabits: 1000, Tactics: tactics})
		height := r.checker.getTip().Height
		r.runFor(2 * time.Second)
		return r.checker.getTip().Height - height
	}
	blockCount := countBlocks(Tactic{Action: "flood", Variant: variantExpired, IntervalMs: 10, Count: 1})
	require.ExpectFailure(t, "the block count is", checkAtMost("the block count", blockCount, 10*countBlocks()))
}

// No known attack evades the timers of the fast path, so the test loses an origin's messages instead.
func TestLeaderThatServesOnlyOverdueInputsMeetsItsBound(t *testing.T) {
	s := startWithDelay(t, localDelay)
	s.defeatFastPath(s.nodes[1])
	longest := s.measureLongestWait(s.nodes[1:2], 200*time.Millisecond, time.Second)
	s.requireFirstLeader()
	require.ExpectFailure(t, "the longest wait is", checkAtMost("the longest wait", longest, oneLeaderBound))
}

// One administrator's key proposes three imports at once. docs/cost.md gives 619 ms for the check of the largest.
func TestLargeProposalsDelayNoRequestBeyondTheBound(t *testing.T) {
	s := startWithDelay(t, localDelay)
	proposals := []*certificate.Request{s.uploadLargeChangeSet(), s.uploadLargeChangeSet(), s.uploadLargeChangeSet()}
	for _, member := range s.nodes {
		member.changeSetDelay = 600 * time.Millisecond
	}
	for _, proposal := range proposals {
		s.submit(proposal, s.nodes[0])
	}
	longest := s.measureLongestWait(s.nodes, 50*time.Millisecond, time.Second)
	s.requireFirstLeader()
	require.ExpectFailure(t, "the longest wait is", checkAtMost("the longest wait", longest, oneLeaderBound))
}

// Unlike in TestTenFloodingMembersAtMostDoubleTheP99, the gateways may use the flooding members, whose peers read them slowly.
func TestFloodingMembersThatServeClientsAtMostDoubleTheP99(t *testing.T) {
	t.Parallel()
	measureP99 := func(label string, tactics ...Tactic) time.Duration {
		c := newStressCase(t, Strategy{Byzantine: "successors", ByzantineAPI: apiServe, DurationMs: 1000, Stress: &Stress{CPUPercent: slowHostPercent}, Tactics: tactics}, 1)
		c.runFor(2 * time.Second)
		return c.summarizeWaits(label, filter(c.load.calls, func(sent *call) bool { return c.isDuringLoad(sent.sentAt) })).p99
	}
	p99 := measureP99("in the flood", Tactic{Action: "flood", Variant: variantForged, IntervalMs: 10, Count: 200})
	require.ExpectFailure(t, "the p99 is", checkAtMost("the p99", p99, 2*measureP99("without a flood")))
}
