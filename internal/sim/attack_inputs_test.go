package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// costliestShape is an action of nearly state.MaxActionCost.
func (r *livenessRun) findCostliestShape() (shape requestShape, cost int) {
	for gateCount := 10; ; gateCount++ {
		next := requestShape{gateCount: gateCount}
		input := makeInput(r.makeRequest(r.clients.colluders[0], r.getTrueTime(), next))
		nextCost := r.reference.process.machine.GetCost(input)
		if nextCost == state.MaxActionCost && r.isDeniedForCost(input) {
			return shape, cost
		}
		shape, cost = next, nextCost
	}
}

// isDeniedForCost tells an action above state.MaxActionCost from one at it, since both have that charge.
func (r *livenessRun) isDeniedForCost(input *state.Input) bool {
	explanation := require.Value(r.reference.process.machine.Directory().Explain(input.Request(), r.getTrueTime()))
	return strings.Contains(strings.Join(explanation.Details, ""), state.ErrTooCostly.Error())
}

func (r *livenessRun) makeRequestInputs(count int, sender principal, idTime certificate.Timestamp, shape requestShape) (inputs []*state.Input) {
	for range count {
		inputs = append(inputs, makeInput(r.makeRequest(sender, idTime, shape)))
	}
	return inputs
}

func (r *livenessRun) requireScoresWithinBounds(t *testing.T, duration time.Duration) {
	t.Helper()
	r.runFor(duration)
	r.scoreWaitingCalls()
	r.scoreLastTenure()
	for _, class := range r.outcome.ListClasses() {
		if score := r.outcome.Scores[class]; score.Ratio > 1 {
			t.Errorf("%s: %s (%d leaders)", class, score.Detail, len(r.tenures))
		} else {
			t.Logf("%s: %s (%d leaders)", class, score.Detail, len(r.tenures))
		}
	}
}

// sendHonestCall sends one call of an honest principal, which is scored like those of the load.
func (r *livenessRun) sendHonestCall(sender principal, shape requestShape) {
	r.startCall(makeInput(r.makeRequest(sender, r.getTrueTime(), shape)), 0)
}

// The leader charges a principal's share for inputs that Build refuses, for which no member gives credit.
func TestInputsThatExpireInTheQueueDoNotReplaceACorrectLeader(t *testing.T) {
	t.Parallel()
	r := startLivenessRun(t, &Strategy{MemberCount: 7, Byzantine: "last", RequestRate: 100, LinkMegabits: 1000, Tactics: []Tactic{{Action: actionComplain}}})
	shape, _ := r.findCostliestShape()
	colluder := r.clients.colluders[0]
	r.repeatEvery(time.Second, func() {
		if leader := r.getLeader(); leader.isHonest() {
			expiring := r.makeRequestInputs(8, colluder, r.getTrueTime().Add(100*time.Millisecond-certificate.RequestWindow), shape)
			r.adversary.sendInputs(r.byzantine[0], routeBatch, expiring, leader)
			r.scheduleAfter(300*time.Millisecond, func() {
				r.adversary.sendInputs(r.byzantine[0], routeBatch, r.makeRequestInputs(1, colluder, r.getTrueTime(), requestShape{}), r.honest...)
			})
		}
	})
	r.requireScoresWithinBounds(t, 6*time.Second)
}

// Each principal takes half of what is free, and its last input may overdraw the rest.
func TestColludersCannotFillTheAdmissionBudget(t *testing.T) {
	t.Parallel()
	r := startLivenessRun(t, &Strategy{MemberCount: 7, Byzantine: "last", RequestRate: 100, LinkMegabits: 1000})
	shape, cost := r.findCostliestShape()
	for _, member := range r.honest {
		var inputs []*state.Input
		for i, colluder := range r.clients.colluders {
			inputs = append(inputs, r.makeRequestInputs(max(2048>>i/cost+1, 1), colluder, r.getTrueTime(), shape)...)
		}
		r.scheduleAfter(500*time.Millisecond, func() { r.submitInputs(0, member.process, inputs...) })
	}
	// Earlier IDs use up the colluders' shares, so that the inputs above stay in the members' pools.
	r.repeatEvery(70*time.Millisecond, func() {
		for _, colluder := range r.clients.colluders {
			if r.now > r.startedAt+400*time.Millisecond {
				r.adversary.sendInputs(r.byzantine[0], routeBatch, r.makeRequestInputs(1, colluder, r.getTrueTime().Add(-time.Minute), shape), r.getLeader())
			}
		}
	})
	r.requireScoresWithinBounds(t, 5*time.Second)
}

// principal.debtUntil has no limit, though a correct leader forgets what it served from the spare cost.
func TestPastServiceDoesNotJustifyCensorship(t *testing.T) {
	t.Parallel()
	r := startLivenessRun(t, &Strategy{MemberCount: 7, Byzantine: "first", RequestRate: 100, LinkMegabits: 1000,
		Tactics: []Tactic{{Action: actionCensor, Count: 1, StartMs: 5200}}})
	r.repeatEvery(10*time.Millisecond, func() {
		if r.now < r.startedAt+5*time.Second {
			r.sendHonestCall(r.clients.engineers[0], requestShape{paddingSize: 4000})
		}
	})
	r.scheduleAfter(5300*time.Millisecond, func() { r.sendHonestCall(r.clients.engineers[0], requestShape{}) })
	r.requireScoresWithinBounds(t, 11*time.Second)
}

// The rate limit of rejoins depends on the clock, and a timed rejoin has no margin for skew.
func TestRejoinAtItsRateLimitDoesNotReplaceACorrectLeader(t *testing.T) {
	t.Parallel()
	r := startLivenessRun(t, &Strategy{MemberCount: 7, Byzantine: "last", RequestRate: 30, LinkMegabits: 1000, Tactics: []Tactic{{Action: actionComplain}}})
	sender, ahead := r.byzantine[0], r.honest[4]
	ahead.wallOffset = 100 * time.Millisecond // clock.MaxSkew is 3 s
	r.repeatEvery(10*time.Millisecond, func() {
		rejoin := r.adversary.sign(sender, certificate.Statement{Kind: certificate.KindRejoin, Epoch: r.checker.getTip().ChildEpoch()})
		r.adversary.sendInputs(sender, routeBatch, []*state.Input{state.NewRejoinInput(rejoin)}, ahead)
	})
	r.requireScoresWithinBounds(t, 17*time.Second)
}
