package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A relay forwards the leader's proposals unchecked. A member that has just dropped the relay must not
// stop reading from it for those in flight.
func TestRelayedProposalsDoNotThrottleAnHonestRelay(t *testing.T) {
	t.Parallel()
	const proposalCount, dropDelay = 5, 6 * time.Millisecond
	r := startLivenessRun(t, &Strategy{MemberCount: 31, Byzantine: "first_and_last", RequestRate: 100, LinkMegabits: 1000,
		Tactics: []Tactic{{Action: "withhold", StartMs: 600}, {Action: actionComplain, Variant: variantNever}}})
	leader, relay := r.nodes[0], r.nodes[r.network.siteCount]
	// The leader claims to have a relay, so that its site chooses an honest one.
	r.adversary.rewrites = slices.Insert(r.adversary.rewrites, 0, func(_ *adversary, from *node, message wire.Message, _ []*node) bool {
		if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat && from == leader {
			heartbeat.Route = wire.Route{HasRelay: true, Relay: relay.id}
		}
		return false
	})
	r.scheduleAfter(500*time.Millisecond, func() {
		users := filter(r.honest, func(member *node) bool { return member.process.route.HasRelay })
		var userIDs []certificate.MemberID
		for _, user := range users {
			userIDs = append(userIDs, user.id)
		}
		// No member executes these blocks, since their parents do not exist.
		height := r.checker.getTip().Height + 35
		forgeProposal := func(entryCount int) *wire.Proposal {
			block := makeChildBlock(leader, r.checker.getTip(), r.getTrueTime(), slices.Repeat([][]byte{bytes.Repeat([]byte{1}, 30_000)}, entryCount))
			height++
			block.Height, block.Parent = height, r.drawHash()
			proposal, _ := r.adversary.signProposal(leader, r.status.View, block)
			proposal.Relayed = userIDs
			return proposal
		}
		for range proposalCount {
			r.send(leader, forgeProposal(104), relay)
		}
		// A direct copy makes its recipients drop their relay.
		r.scheduleAfter(dropDelay, func() { r.send(leader, forgeProposal(0), users...) })
	})
	r.requireScoresWithinBounds(t, 4*time.Second)
}
