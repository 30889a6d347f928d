package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// relayedLoadInterval gives blocks that are large enough to go through the relays.
const relayedLoadInterval = 700 * time.Microsecond

// startRelayScenario returns 31 members on five sites 10 ms apart. Members 1 to 4
// are the relays of their sites, and the leader is that of its own.
func startRelayScenario(t *testing.T, byzantineIDs ...int) scenario {
	t.Helper()
	s := startScenario(t, 31, byzantineIDs...)
	for a := range maxSiteCount {
		for b := range a {
			s.network.siteDelays[a][b], s.network.siteDelays[b][a] = 5*time.Millisecond, 5*time.Millisecond
		}
	}
	s.runFor(time.Second)
	return s
}

func (s scenario) countRelayUsers(relay certificate.MemberID) int {
	return len(filter(s.nodes, func(member *node) bool { return member.process.route.UsesRelay(relay) }))
}

func TestOneCopyOfAProposalCrossesEachLink(t *testing.T) {
	t.Parallel()
	s := startRelayScenario(t)
	copyCounts, relayedCount := map[uint64]int{}, 0
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		if proposal, isProposal := message.(*wire.Proposal); isProposal && len(proposal.Block.Entries) >= 10 {
			if from.site != to.site {
				copyCounts[proposal.Vote.Height]++
			} else if from.id != 0 {
				relayedCount++
			}
		}
		return false
	})
	s.requireLongestWait(s.nodes, relayedLoadInterval, 200*time.Millisecond, 100*time.Millisecond)
	s.require(len(copyCounts) > 5 && relayedCount == 20*len(copyCounts), fmt.Sprintf("20 members to get each of %d blocks from relays, not %d in all", len(copyCounts), relayedCount))
	for height, count := range copyCounts {
		s.require(count == 4, fmt.Sprintf("4 copies of block %d between sites, not %d", height, count))
	}
}

func TestByzantineRelaysCostOneShortDelay(t *testing.T) {
	t.Parallel()
	for name, rewrites := range map[string][]rewrite{
		"withheld proposals":         {(*adversary).withholdProposals},
		"withheld QCs":               {(*adversary).withholdQCs},
		"withheld proposals and QCs": {(*adversary).withholdProposals, (*adversary).withholdQCs},
		"altered entries":            {(*adversary).alterBlocks},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startRelayScenario(t, 1, 2, 3, 4)
			s.require(s.countRelayUsers(1) == 5, "member 1 to be the relay of its site")
			s.adversary.rewrites = rewrites
			s.requireLongestWait(s.nodes[5:], relayedLoadInterval, 400*time.Millisecond, 150*time.Millisecond)
			s.require(s.countRelayUsers(1) < 5 && getStatus(s.nodes[0]).View == 0, "another route and no view change")
		})
	}
}

func TestNewLeaderSendsItsFirstBlockDirectly(t *testing.T) {
	t.Parallel()
	s := startRelayScenario(t)
	var first *wire.Proposal
	s.dropMessages(func(_, _ *node, message wire.Message) bool {
		if proposal, isProposal := message.(*wire.Proposal); isProposal && first == nil && proposal.Vote.View > 0 {
			first = proposal
		}
		return false
	})
	cutPower(s.nodes[:1])
	defer s.offerLoad(relayedLoadInterval, s.nodes[1:2])()
	s.require(s.runUntil(2*time.Second, func() bool { return first != nil }), "a proposal of a new leader")
	s.require(len(first.Block.Entries) >= 10, fmt.Sprintf("a block that is large enough to be relayed, not one of %d entries", len(first.Block.Entries)))
	s.require(len(first.Relayed) == 0, fmt.Sprintf("no member to get it from a relay, not %d", len(first.Relayed)))
}

// A relay cannot check entries before it forwards them, so it must not be penalized for them.
func TestLeaderCannotGetRelayIgnored(t *testing.T) {
	t.Parallel()
	s := startRelayScenario(t, 0)
	s.adversary.rewrites = []rewrite{(*adversary).withholdProposals}
	relay, member := s.nodes[1], s.nodes[6]
	proposal, block := s.adversary.forgeProposal(s.nodes[0], 0, s.checker.getTip(), s.getTrueTime())
	proposal.Block = &certificate.Block{Header: block.Header, Entries: slices.Repeat([][]byte{{1}}, 20)}
	proposal.Relayed = []certificate.MemberID{member.id}
	s.send(s.nodes[0], proposal, relay)
	s.runFor(30 * time.Millisecond)
	s.require(!member.process.route.HasRelay, "the member to drop the relay")
	s.require(!member.process.replica.IsIgnoring(relay.id), "no penalty for the relay")
}

func TestFiveByzantineRelaysCauseNoViewChange(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31, 1, 2, 3, 4, 5)
	s.runFor(300 * time.Millisecond)
	s.adversary.rewrites = []rewrite{(*adversary).withholdQCs}
	s.requireLongestWait(s.nodes[6:], 50*time.Millisecond, 3*time.Second, 400*time.Millisecond)
	s.require(getStatus(s.nodes[0]).View == 0, "no view change")
}

// Each relay delays a proposal and two QCs, and each by less than the relay timeout.
func TestSlowRelaysCauseNoViewChange(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31, 1, 2, 3, 4, 5)
	s.runFor(300 * time.Millisecond)
	s.addRule(rule{getDelay: func(from, to *node, message wire.Message) time.Duration {
		if from.isByzantine && (isMessageOfType[*wire.Proposal](from, to, message) || isMessageOfType[*wire.QC](from, to, message)) {
			return 30 * time.Millisecond
		}
		return 0
	}})
	s.requireLongestWait(s.nodes[6:], 3*time.Millisecond, 4*time.Second, 400*time.Millisecond)
	s.require(getStatus(s.nodes[6]).View == 0, "no view change")
}

// A member that is behind gets the leader's copy while it still verifies its relay's.
func TestLeadersCopyOfARelayedBlockIsNotVerifiedAgain(t *testing.T) {
	t.Parallel()
	s := startRelayScenario(t, 0)
	s.adversary.rewrites = []rewrite{(*adversary).withholdProposals}
	leader, relay, member := s.nodes[0], s.nodes[1], s.nodes[6]
	proposal, _ := s.adversary.forgeProposal(leader, 0, s.checker.getTip(), s.getTrueTime(), slices.Repeat([][]byte{{1}}, 20)...)
	before := s.result.Coverage[CounterPreverifiedBlock]
	for _, sender := range []*node{relay, leader} {
		member.process.replica.Receive(member.process.readClocks(), sender.id, must(mempool.DecodeMessage(wire.Encode(proposal))))
		member.process.advance()
		s.require(s.result.Coverage[CounterPreverifiedBlock] == before+1, "one verification")
	}
}
