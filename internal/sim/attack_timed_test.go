package sim

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// One Byzantine member puts the colluders' costliest requests in the leader's timed class, which is served first and by turns, not by cost.
func TestCostlyTimedForwardsDoNotReplaceACorrectLeader(t *testing.T) {
	t.Parallel()
	r := startLivenessRun(t, &Strategy{MemberCount: 31, Byzantine: "last", RequestRate: 2000, LinkMegabits: 1000, Tactics: []Tactic{{Action: actionComplain}}})
	shape, _ := r.findCostliestShape()
	r.repeatEvery(70*time.Millisecond, func() {
		for _, colluder := range r.clients.colluders {
			inputs := r.makeRequestInputs(1, colluder, r.getTrueTime(), shape)
			r.send(r.byzantine[0], &mempool.Forward{Mode: wire.ForwardTimed, Inputs: inputs}, r.getLeader())
		}
	})
	r.requireScoresWithinBounds(t, 4*time.Second)
}
