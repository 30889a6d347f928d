package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/wire"
)

// A relay passes on the leader's cuts, and every member broadcasts two that conflict. The leader pads
// its cuts with an inherited part, and all Byzantine members carry them, so the budget of one connection is no limit.
func TestPaddedCutsAreNotPassedOn(t *testing.T) {
	t.Parallel()
	const cutCount, paddingSize = 30, 3 << 20
	for name, heightStep := range map[string]uint64{"relayed": 1, "conflicting": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startLivenessRun(t, &Strategy{MemberCount: 31, Byzantine: "first_and_last", RequestRate: 100, LinkMegabits: 1000,
				Tactics: []Tactic{{Action: "withhold", StartMs: 600}, neverComplaining}})
			leader, sentCount := r.nodes[0], 0
			r.scheduleAfter(500*time.Millisecond, func() {
				relayIndex := slices.IndexFunc(r.honest, func(member *node) bool {
					return member.site != leader.site && !member.process.route.HasRelay
				})
				cut := makeChildCut(r.status.View, r.checker.getTip(), r.getTrueTime())
				cut.Height, cut.InheritedPart = cut.Height+20, make([]byte, paddingSize)
				for ; sentCount < cutCount; sentCount++ {
					cut.Height, cut.Time = cut.Height+heightStep, cut.Time+1
					r.send(r.byzantine[sentCount%len(r.byzantine)], r.adversary.signCut(leader, cut), r.honest[relayIndex])
				}
			})
			passedOnSize := 0
			scenario{simulation: r.simulation, t: t}.dropMessages(func(from, _ *node, message wire.Message) bool {
				if cut, isCut := message.(*wire.Cut); isCut && from.isHonest() {
					passedOnSize += len(cut.InheritedPart)
				}
				return false
			})
			r.requireScoresWithinBounds(t, 4*time.Second)
			if count := r.result.Coverage[CounterThrottledPeer]; sentCount != cutCount || count > 0 || passedOnSize > 0 {
				t.Errorf("after %d padded cuts, honest members sent %d bytes of padding and paused %d reads from honest peers, expected %d cuts and neither",
					sentCount, passedOnSize, count, cutCount)
			}
		})
	}
}
