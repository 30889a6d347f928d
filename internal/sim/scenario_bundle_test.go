package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestOnlyCriticalSitesSendVotesBesideTheirBundles(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31)
	s.useNationalWAN()
	s.runFor(time.Second)
	defer s.offerLoad(relayedLoadInterval, s.nodes)()
	s.runFor(600 * time.Millisecond)
	firstHeight, voteCount, bundleCount, leadersSources := s.checker.getTip().Height, 0, 0, map[int]bool{}
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		if isMessageOfType[*wire.Bundle](from, to, message) {
			bundleCount++
		} else if from.site != to.site && isMessageOfType[*wire.Votes](from, to, message) {
			if voteCount++; to.id == 5 && carriesVote(message, certificate.KindPrepare) && !carriesVote(message, certificate.KindCommit) {
				leadersSources[from.site] = true
			}
		}
		return false
	})
	s.runFor(300 * time.Millisecond)
	blockCount := int(s.checker.getTip().Height - firstHeight)
	s.require(len(leadersSources) == 1 && leadersSources[3], fmt.Sprintf("direct prepare votes at the leader's relay from site 3, its third nearest, not from %v", leadersSources))
	// Without bundles, 248 votes cross between sites. Each of 5 relays sends 4 bundles in each phase, and 4 more for a late vote.
	s.require(voteCount <= 124*blockCount && bundleCount >= 38*blockCount && bundleCount <= 80*blockCount,
		fmt.Sprintf("at most 124 votes and about 40 to 80 bundles for each of %d blocks, not %d and %d in all", blockCount, voteCount, bundleCount))
	t.Logf("%d votes and %d bundles between sites for each block", voteCount/blockCount, bundleCount/blockCount)
}

func TestRelaysThatSuppressVotesCostOneShortDelay(t *testing.T) {
	t.Parallel()
	withholdCommitBundles := func(a *adversary, from *node, message wire.Message, targets []*node) bool {
		return carriesVote(message, certificate.KindCommit) && a.withholdBundles(from, message, targets)
	}
	for name, suppress := range map[string]rewrite{
		"withheld bundles": (*adversary).withholdBundles, "withheld commit bundles": withholdCommitBundles, "forged bundles": (*adversary).forgeBundles,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startRelayScenario(t, 1, 2, 3, 4)
			s.require(s.nodes[5].process.route.TakesBundles, "the leader's relay to take bundles")
			s.adversary.rewrites = []rewrite{suppress}
			s.requireLongestWait(s.nodes[5:], relayedLoadInterval, 400*time.Millisecond, 150*time.Millisecond)
			s.requireLongestWait(s.nodes[5:], 10*time.Millisecond, time.Second, 60*time.Millisecond)
			s.require(!s.nodes[5].process.route.TakesBundles && !s.nodes[0].process.route.TakesBundles && getStatus(s.nodes[0]).View == 0, "direct votes and no view change")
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

// One vote goes to the signer's own relay, and the other through a Byzantine relay to one further site.
func TestVoteSplitBetweenBundlesIsConvicted(t *testing.T) {
	t.Parallel()
	s := startRelayScenario(t, 2, 6)
	s.adversary.rewrites = []rewrite{func(a *adversary, from *node, message wire.Message, _ []*node) bool {
		if votes, isVotes := message.(*wire.Votes); isVotes && from.id == 6 {
			statement := votes.Votes[0].Statement
			statement.Hash[0] ^= 1
			forged := certificate.QC{Statement: statement, Signers: []certificate.MemberID{6}, Signatures: []certificate.Signature{a.sign(from, statement).Signature}}
			s.send(s.nodes[2], &wire.Bundle{QC: forged}, s.nodes[3])
		}
		return false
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
