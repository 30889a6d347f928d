package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// The leader of an epoch's view 0 is the proposer of the seal. A replaced leader therefore
// becomes leader again if the base of the next view is its own sealed block.
func TestReplacedLeaderDoesNotRegainLeadershipThroughSealedBase(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31, 0, 22, 23, 24, 25, 26, 27, 28, 29, 30)
	s.useNationalWAN()
	leader, honest, byzantine := s.nodes[0], filter(s.nodes, (*node).isHonest), filter(s.nodes, func(n *node) bool { return n.isByzantine })
	reference := honest[0]
	s.takeOverLeader(200 * time.Millisecond)
	s.dropMessages(isMessageOfType[*wire.CutRequest]) // the other members would fetch the seal's cut, and commit it in time
	orderedCount, offeredCount, startedAt := len(s.checker.requestIndexes), len(s.clients.requests), s.now
	defer s.offerLoad(200*time.Millisecond, honest)()

	const duration = 2 * time.Minute
	cycleCount := 0
	for ; s.now < startedAt+duration && getStatus(reference).Leader == leader.id; cycleCount++ {
		// Empty blocks prevent the commit timeout until just before the overdue limit.
		sealAt := s.now + 500*time.Millisecond<<min(max(cycleCount-1, 0), 4) - 400*time.Millisecond
		for isFirst := true; isFirst || s.now < sealAt; isFirst = false {
			empty := s.forgeInlineCut(leader, reference, 0, s.checker.getTip(), nil)
			s.send(leader, empty.cut, honest...)
			s.require(s.runUntil(time.Second, func() bool { return getStatus(reference).Height == empty.cut.Height }), "the empty block to commit")
			s.runFor(min(400*time.Millisecond, max(sealAt-s.now, 0)))
		}
		epoch := s.checker.getTip().ChildEpoch()
		rejoin := s.adversary.sign(byzantine[cycleCount%len(byzantine)], certificate.Statement{Kind: certificate.KindRejoin, Epoch: epoch, Hash: s.drawHash()})
		seal := s.forgeInlineCut(leader, reference, 0, s.checker.getTip(), nil, state.NewRejoinInput(rejoin))
		s.require(seal.block.Sealed, "the rate limit to allow the rejoin")
		// Only the Byzantine members can assemble the prepare QC.
		s.send(leader, seal.cut, honest[:21-len(byzantine)]...)
		s.runFor(60 * time.Millisecond)
		s.sendViewChange(byzantine[1], s.nodes[1], 1, s.adversary.collectVotes(seal.vote))
		s.runUntil(5*time.Second, func() bool { return getStatus(reference).Epoch > epoch })
		s.runFor(150 * time.Millisecond) // for a view change without a timeout
	}
	orderedCount, offeredCount = len(s.checker.requestIndexes)-orderedCount, len(s.clients.requests)-offeredCount
	t.Logf("%d of %d requests ordered after %d cycles in %s", orderedCount, offeredCount, cycleCount, s.now-startedAt)
	if orderedCount == 0 || cycleCount > 1 {
		t.Errorf("%d of %d requests were ordered in %s; member 0 was replaced %d times, the leader is %d, the convicted members are %v",
			orderedCount, offeredCount, (s.now - startedAt).Round(time.Second), cycleCount, getStatus(reference).Leader, s.checker.convicted)
	}
}

// A restarted member votes only once it holds no unapplied commit QC. The leader withholds its
// cuts from that member, so the 20 other honest members never have a quorum of complaints.
func TestLeaderCannotKeepRestartedMemberFromVoting(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31, 0, 22, 23, 24, 25, 26, 27, 28, 29, 30)
	s.useNationalWAN()
	leader, honest, restarted := s.nodes[0], filter(s.nodes, (*node).isHonest), s.nodes[21]
	others := excludeNodes(honest, restarted)
	s.takeOverLeader(200 * time.Millisecond)
	restartedHeight := getStatus(restarted).Height
	cutPower([]*node{restarted})
	s.scheduleAfter(150*time.Millisecond, restarted.start)

	parent, layer := s.checker.getTip(), (*state.Layer)(nil)
	s.repeat(5*time.Millisecond, func() bool {
		if restarted.process != nil {
			restartedHeight = getStatus(restarted).Height // Its heartbeats report this.
		}
		if parent.Height < restartedHeight+60 && parent.Height < getStatus(others[0]).Height+12 {
			empty := s.forgeInlineCut(leader, others[0], 0, parent, layer)
			parent, layer = empty.block, empty.layer
			s.send(leader, empty.cut, others...)
			s.adversary.supportBlock(leader, empty.vote, honest)
		}
		return getStatus(others[0]).View == 0
	})
	orderedCount, offeredCount := len(s.checker.requestIndexes), len(s.clients.requests)
	defer s.offerLoad(200*time.Millisecond, others)()
	const duration = time.Minute
	if !s.runUntil(duration, func() bool { return len(s.checker.requestIndexes) > orderedCount }) {
		t.Errorf("0 of %d requests were ordered in %s; view %d; the restarted member is %s at height %d of %d; the convicted members are %v",
			len(s.clients.requests)-offeredCount, duration, getStatus(others[0]).View, getStatus(restarted).State,
			getStatus(restarted).Height, s.checker.getTip().Height, s.checker.convicted)
	}
}

// Each leader makes empty cuts, and ignores all forwards and manifests.
func TestTenCensoringLeadersAreReplacedInTime(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	s.useNationalWAN()
	s.censorAtByzantineMembers()
	startedAt := s.now
	s.requireCertificate(s.nodes[10:], 2*time.Minute)
	if wait := s.now - startedAt; wait > 10*time.Second {
		t.Errorf("the request waited %s until view %d, expected at most 10s", wait.Round(time.Millisecond), getStatus(s.nodes[10]).View)
	}
}

// Members that lack the chain below a new view's base fetch it, and discard it at each view change.
func TestFetchedBaseChainSurvivesViewChanges(t *testing.T) {
	t.Parallel()
	for _, megabitsPerSecond := range []time.Duration{0, 1000, 100} {
		t.Run(fmt.Sprintf("%d_mbit", megabitsPerSecond), func(t *testing.T) {
			s := startScenario(t, 31, 0, 22, 23, 24, 25, 26, 27, 28, 29, 30)
			s.useNationalWAN()
			leader, honest := s.nodes[0], filter(s.nodes, (*node).isHonest)
			s.adversary.rewrites = []rewrite{sendOnlyHeartbeats}
			s.runFor(200 * time.Millisecond)
			if megabitsPerSecond > 0 { // Each reply has the whole link, without queueing.
				s.addRule(rule{getDelay: func(from, to *node, message wire.Message) time.Duration {
					if from.site != to.site && isMessageOfType[*wire.Blocks](from, to, message) {
						return time.Duration(wire.EstimateSize(message)) * 8 * time.Microsecond / megabitsPerSecond
					}
					return 0
				}})
			}
			votes := s.prepareLargestChain(leader, s.nodes[30])
			fetchedBytes := s.countBlockBytes(honest[0])
			lock, reportedView := s.adversary.collectVotes(votes[len(votes)-1]), uint64(0)
			s.repeat(20*time.Millisecond, func() bool {
				for ; reportedView < getStatus(honest[0]).View+12; reportedView++ {
					s.sendViewChange(s.nodes[30], s.nodes[(reportedView+1)%31], reportedView+1, lock)
				}
				return true
			})
			startedAt := s.now
			isCertified := s.certifyRequest(honest, 4*time.Minute)
			if wait := s.now - startedAt; wait > 1200*time.Millisecond {
				t.Errorf("certified=%t after %s in view %d, expected a certificate within 1.2s", isCertified, wait.Round(time.Millisecond), getStatus(honest[0]).View)
			}
			s.require(*fetchedBytes > 1<<20, fmt.Sprintf("a fetch of over 1 MiB, not %d bytes", *fetchedBytes))
		})
	}
}

// prepareLargestChain has a bare quorum vote for as many blocks of large requests as it allows, and returns those votes.
// The other honest members get neither the batches nor the cuts. After T the leader ends its view with a conflicting cut.
func (s scenario) prepareLargestChain(leader, origin *node) []certificate.Statement {
	s.dropMessages(func(_, _ *node, message wire.Message) bool {
		request, isRequest := message.(*wire.CutRequest)
		return isRequest && request.View == 0
	})
	var inputs []*state.Input
	for index := range 72 {
		sender := s.clients.engineers[index%engineerCount]
		request := s.createAction(sender)
		request.Context = must(certificate.NewContext(map[string]any{"padding": strings.Repeat("x", 30_000)}))
		inputs = append(inputs, makeInput(s.signRequest(request, sender)))
	}
	s.adversary.sendInputs(origin, routeSelectiveBatch, inputs)
	lane := s.adversary.lanes[origin.index]
	entry, holders := lane.pending.GetEntry(), filter(s.adversary.chooseHolders(lane), (*node).isHonest)
	s.require(s.runUntil(time.Second, func() bool { return lane.pending == nil }), "a QC for the batches")
	cut := makeChildCut(0, s.checker.getTip(), s.getTrueTime())
	for cut.Entries = []wire.Entry{entry}; cut.Height <= s.checker.getTip().Height+32; cut.Height++ {
		s.send(leader, s.adversary.signCut(leader, cut), holders...)
	}
	s.runFor(150 * time.Millisecond)
	votes := filter(s.adversary.votes, func(vote certificate.Statement) bool {
		return vote.Kind == certificate.KindPrepare && vote.Height > s.checker.getTip().Height && s.checker.canAssembleQC(vote)
	})
	s.require(len(votes) == 12, fmt.Sprintf("11 honest prepare votes for 12 blocks, not %d", len(votes)))
	cut.Height, cut.Entries = cut.Height-1, nil
	s.adversary.sendLater(250*time.Millisecond, leader, s.adversary.signCut(leader, cut), holders)
	return votes
}

// The restarted member gets no block under this leader, and the other two honest members are no quorum.
func TestMemberThatCannotCatchUpHelpsToReplaceTheLeader(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4, 0)
	restarted := s.nodes[3]
	cutPower([]*node{restarted})
	s.requireCertificate(s.nodes[:3], time.Second)
	s.runFor(100 * time.Millisecond)
	s.adversary.rewrites = []rewrite{sendOnlyHeartbeats}
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		return isMessageOfType[*wire.Blocks](from, to, message) && getStatus(s.nodes[1]).View == 0
	})
	restarted.start()
	s.requireCertificate(s.nodes[1:3], 1200*time.Millisecond)
}
