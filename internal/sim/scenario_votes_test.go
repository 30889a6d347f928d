package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestEachVoteGoesOnceToEachRelay(t *testing.T) {
	t.Parallel()
	s := startRelayScenario(t)
	defer s.offerLoad(relayedLoadInterval, s.nodes)()
	recipients := map[certificate.SignedStatement][]certificate.MemberID{}
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		if votes, isVotes := message.(*wire.Votes); isVotes && from.id > 5 {
			for _, vote := range votes.Votes {
				recipients[vote] = append(recipients[vote], to.id)
			}
		}
		return false
	})
	s.runFor(300 * time.Millisecond)
	s.require(len(recipients) > 500, fmt.Sprintf("over 500 votes, not %d", len(recipients)))
	for _, ids := range recipients {
		s.require(slices.Equal(ids, []certificate.MemberID{1, 2, 3, 4, 5}), fmt.Sprintf("a vote to go to the five relays, not to %v", ids))
	}
}

func TestRelaysThatSuppressVotesOrQCsCostOnlyOneDelay(t *testing.T) {
	t.Parallel()
	withholdCommitQCs := func(a *adversary, from *node, message wire.Message, targets []*node) bool {
		return carriesVote(message, certificate.KindCommit) && a.withholdQCs(from, message, targets)
	}
	for name, suppress := range map[string]rewrite{
		"withheld QCs": (*adversary).withholdQCs, "withheld commit QCs": withholdCommitQCs, "forged QCs": (*adversary).forgeQCs,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startRelayScenario(t, 1, 2, 3, 4)
			s.require(s.countRelayUsers(1) == 5, "member 1 to be the relay of its site")
			s.adversary.rewrites = []rewrite{suppress, (*adversary).withholdVotes}
			s.requireLongestWait(s.nodes[5:], relayedLoadInterval, 400*time.Millisecond, 150*time.Millisecond)
			s.requireLongestWait(s.nodes[5:], 10*time.Millisecond, time.Second, 60*time.Millisecond)
			s.require(s.countRelayUsers(1) == 0 && getStatus(s.nodes[0]).View == 0, "another route and no view change")
		})
	}
}

func TestForgedVoteCannotGetRelayIgnored(t *testing.T) {
	t.Parallel()
	s := startRelayScenario(t, 6)
	forger, relay := s.nodes[6], s.nodes[1]
	s.adversary.rewrites = []rewrite{func(_ *adversary, from *node, message wire.Message, targets []*node) bool {
		votes, isVotes := message.(*wire.Votes)
		if isVotes {
			s.send(from, &wire.Votes{Votes: []certificate.SignedStatement{{Statement: votes.Votes[0].Statement, Signer: from.id}}}, targets...)
		}
		return isVotes
	}}
	s.requireLongestWait(s.nodes[:6], relayedLoadInterval, 200*time.Millisecond, 100*time.Millisecond)
	s.require(relay.process.replica.IsIgnoring(forger.id), "a penalty for the forger")
	s.require(!slices.ContainsFunc(s.nodes, func(member *node) bool { return member.process.replica.IsIgnoring(relay.id) }), "no penalty for its relay")
}

// One vote goes to the signer's own relay, and the other only to the relay of one further site.
func TestVoteSplitBetweenRelaysIsConvicted(t *testing.T) {
	t.Parallel()
	s := startRelayScenario(t, 2, 6)
	s.adversary.rewrites = []rewrite{func(a *adversary, from *node, message wire.Message, _ []*node) bool {
		votes, isVotes := message.(*wire.Votes)
		if !isVotes || from.id != 6 {
			return false
		}
		statement := votes.Votes[0].Statement
		statement.Hash[0] ^= 1
		s.send(from, message, s.nodes[1])
		s.send(from, &wire.Votes{Votes: []certificate.SignedStatement{a.sign(from, statement)}}, s.nodes[3])
		return true
	}}
	s.requireCertificate(s.nodes[7:], time.Second)
	s.runFor(time.Second)
	s.require(slices.Equal(getStatus(s.nodes[0]).Convicted, []certificate.MemberID{6}), "the conviction of member 6 alone")
}

// startDeferralScenario returns two users of one relay, on a network where a block's child arrives before its prepare QC.
func startDeferralScenario(t *testing.T) (s scenario, waiting, idle *node) {
	t.Helper()
	s = startScenario(t, 31)
	s.useNationalWAN()
	s.runFor(time.Second)
	return s, s.nodes[10], s.nodes[15]
}

func TestOnlyWaitingMembersGetEveryCommitQC(t *testing.T) {
	t.Parallel()
	s, waiting, idle := startDeferralScenario(t)
	firstHeight, qcCounts, requestCount, longestLag := s.checker.getTip().Height, map[*node]int{}, 0, uint64(0)
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		if qc, isQC := message.(*wire.QC); isQC && qc.Kind == certificate.KindCommit {
			qcCounts[to]++
			longestLag = max(longestLag, getStatus(waiting).Height-min(getStatus(idle).Height, getStatus(waiting).Height))
		} else if isMessageOfType[*wire.QCRequest](from, to, message) {
			requestCount++
		}
		return false
	})
	s.requireLongestWait([]*node{waiting}, relayedLoadInterval, 600*time.Millisecond, 70*time.Millisecond)
	s.runFor(30 * time.Millisecond)
	blockCount := int(s.checker.getTip().Height - firstHeight)
	s.require(qcCounts[waiting] == blockCount && qcCounts[idle] <= blockCount/3,
		fmt.Sprintf("%d commit QCs for the waiting member and a third for the other, not %d and %d", blockCount, qcCounts[waiting], qcCounts[idle]))
	s.require(longestLag <= 6 && requestCount == 0, fmt.Sprintf("a lag of 6 blocks and no repair, not %d blocks and %d QC requests", longestLag, requestCount))
	s.require(getStatus(idle).Height == getStatus(waiting).Height, "no lag once the load has ended")
}

func TestChangeOfTheRegistryIsCommittedAtOnce(t *testing.T) {
	t.Parallel()
	s, waiting, idle := startDeferralScenario(t)
	defer s.offerLoad(relayedLoadInterval, []*node{waiting})()
	for period := uint32(1); period <= 4; period++ {
		hasChanged := func(member *node) bool {
			return member.process.machine.Directory().SnapshotPeriod() == time.Duration(60_000+period)*time.Millisecond
		}
		s.submitChange(certificate.Change{Kind: certificate.ChangeSetSnapshotPeriod, Value: 60_000 + period}, []*node{waiting})
		for deadline := s.now + time.Second; !hasChanged(waiting) && s.now < deadline; {
			s.runFor(time.Millisecond)
		}
		s.runFor(2 * time.Millisecond)
		s.require(hasChanged(waiting) && hasChanged(idle), "the change at both members")
		s.runFor(time.Duration(period) * 10 * time.Millisecond)
	}
}
