package sim

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

// Members preverify a proposal whose parent they lack, but never execute it, so it is never found invalid. With an
// invalid last signature its verified cost is 0, and its delay must not count as that of a slow machine.
func TestUnexecutableProposalsDoNotRaiseTheTimeouts(t *testing.T) {
	t.Parallel()
	const blockCount, interval = 3, 150 * time.Millisecond
	r := startLivenessRun(t, &Strategy{MemberCount: 31, Byzantine: "first", RequestRate: 100, LinkMegabits: 1000, LightClients: true, Tactics: []Tactic{
		{Action: "withhold", Messages: []string{"Proposal", "Votes"}, StartMs: 500}, {Action: actionComplain, Variant: variantNever},
		{Action: "falsify", Field: "ProcessingDelay", Variant: "maximum"}, {Action: "falsify", Field: "CommittedHeight"},
	}})
	var entries [][]byte
	for i := range state.MaxBlockCost {
		request := r.makeRequest(r.clients.engineers[0], r.getTrueTime(), requestShape{}) // any old request would do
		if i == state.MaxBlockCost-1 {
			request.Signature = certificate.Signature{}
		}
		decision := certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: certificate.ReasonNoPermit}
		entries = append(entries, certificate.AppendRequestEntry(nil, certificate.EntryRequest, r.getTrueTime(), request.Encode(), &decision))
	}
	nextHeights := make(map[uint64]uint64)
	r.repeatEvery(interval, func() {
		leader, tip, view := r.getLeader(), r.checker.getTip(), r.status.View
		if leader.isHonest() || r.now < r.startedAt+500*time.Millisecond {
			return
		}
		if nextHeights[view] == 0 {
			nextHeights[view] = tip.Height + 30
		}
		// Members preverify the two lowest proposals that wait, so the heights descend.
		for i := 0; i < blockCount && nextHeights[view] > tip.Height+8; i++ {
			block := makeChildBlock(leader, tip, r.getTrueTime(), entries)
			block.Height, block.Parent = nextHeights[view], r.drawHash()
			nextHeights[view]--
			proposal, _ := r.adversary.signProposal(leader, view, block)
			r.send(leader, proposal, r.honest...)
		}
	})
	r.requireScoresWithinBounds(t, 7*time.Second)
}
