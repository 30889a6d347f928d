package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func hasBroadcast(forwards []sentMessage[*mempool.Forward]) bool {
	return slices.ContainsFunc(forwards, func(sent sentMessage[*mempool.Forward]) bool { return sent.message.Mode == wire.ForwardTimedBroadcast })
}

func TestMemberThatCannotReachTheLeaderPassesRequestsOnAtOnce(t *testing.T) {
	s := startWithDelay(t, localDelay)
	s.addRule(rule{isClosed: func(a, b *node) bool { return a.id+b.id == 1 }})
	s.runFor(time.Second)
	forwards := recordMessages[*mempool.Forward](s, s.nodes[1])
	s.submit(s.createAction(s.clients.engineers[0]), s.nodes[1])
	s.runFor(20 * time.Millisecond)
	s.require(hasBroadcast(*forwards), "a broadcast within 20ms")
}

// Broadcasts would add to the congestion that may be the cause.
func TestMemberThatHearsNoQuorumPassesNothingOn(t *testing.T) {
	s := startWithDelay(t, localDelay)
	s.partition(s.nodes[2:])
	s.runFor(time.Second)
	forwards := recordMessages[*mempool.Forward](s, s.nodes[1])
	s.requireNoCertificate(s.nodes[1:2], time.Second)
	s.require(len(*forwards) > 0 && !hasBroadcast(*forwards), "forwards to the leader only")
}

func TestNewConnectionToTheLeaderCarriesTheWaitingRequests(t *testing.T) {
	s := startWithDelay(t, localDelay)
	request, member := s.createAction(s.clients.engineers[0]), s.nodes[1].process
	restore := s.dropMessages(isMessageOfType[*mempool.Forward])
	s.submit(request, s.nodes[1])
	s.runFor(10 * time.Millisecond)
	restore()
	member.handleEvent(func() { member.replica.SetConnected(member.readClocks(), 0, true) })
	s.runFor(40 * time.Millisecond)
	s.require(s.isOrdered(request), "a certificate before the request is rebroadcast")
}

// The sender may have entered a later view first. Under a leader that works, the forward is only a burden.
func TestFollowerKeepsForwardsOnlyUntilALeaderCommits(t *testing.T) {
	for _, hasCommitted := range []bool{false, true} {
		t.Run(fmt.Sprintf("committed_%t", hasCommitted), func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, 7)
			cutPower(s.nodes[:1])
			restore := s.dropMessages(isMessageOfType[*wire.Proposal])
			s.require(s.runUntil(3*time.Second, func() bool { return getStatus(s.nodes[2]).View == 1 }), "view 1")
			request := s.createAction(s.clients.engineers[0])
			deliver(s.nodes[3], s.nodes[2], &mempool.Forward{Inputs: []*state.Input{makeInput(request)}})
			if restore(); hasCommitted {
				s.runFor(time.Second)
			}
			cutPower(s.nodes[1:2])
			s.requireCertificate(s.nodes[2:], 2*time.Second)
			s.runFor(100 * time.Millisecond)
			s.require(getStatus(s.nodes[2]).Leader == 2 && s.isOrdered(request) != hasCommitted, "member 2 to order the request only if it kept it")
		})
	}
}

func TestSealRefusesTheInputsThatItMakesUnorderable(t *testing.T) {
	s := startWithDelay(t, localDelay, 3)
	s.dropMessages(isMessageOfType[*mempool.Forward])
	for _, member := range s.nodes[:2] {
		rejoin := s.adversary.sign(s.nodes[3], certificate.Statement{Kind: certificate.KindRejoin, Epoch: 1, Hash: s.drawHash()})
		member.process.handleEvent(func() {
			member.process.replica.Submit(member.process.readClocks(), []*state.Input{state.NewRejoinInput(rejoin)})
		})
	}
	s.require(getStatus(s.nodes[1]).UnorderedCount == 1, "a waiting rejoin")
	s.require(s.runUntil(time.Second, func() bool { return getStatus(s.nodes[1]).Epoch == 2 }), "a seal")
	s.require(getStatus(s.nodes[1]).UnorderedCount == 0, "the obsolete rejoin to be refused")
}

func TestStoppingLeaderTakesNoRequestAndWaitsForItsSuccessor(t *testing.T) {
	s := startWithDelay(t, localDelay)
	leader := s.nodes[0].process
	leader.handleEvent(func() {
		leader.replica.Resign(leader.readClocks())
		leader.replica.Submit(leader.readClocks(), s.createInputs(1, 0))
	})
	s.require(getStatus(s.nodes[0]).UnorderedCount == 0 && !getStatus(s.nodes[0]).CanStop, "a refusal, and no permission to stop")
	s.require(s.runUntil(200*time.Millisecond, func() bool { return getStatus(s.nodes[0]).CanStop }), "the permission within 200ms")
}

func TestLostViewChangesAndNewViewsAreResent(t *testing.T) {
	for name, isLost := range map[string]func(_, _ *node, _ wire.Message) bool{
		"view changes": isMessageOfType[*wire.ViewChange], "new views": isMessageOfType[*wire.NewView],
	} {
		t.Run(name, func(t *testing.T) {
			s := startWithDelay(t, localDelay)
			restore := s.dropMessages(isLost)
			cutPower(s.nodes[:1])
			s.require(s.runUntil(2*time.Second, func() bool { return getStatus(s.nodes[1]).View == 1 }), "view 1")
			s.runFor(20 * time.Millisecond)
			restore()
			s.requireCertificate(s.nodes[1:], time.Second)
			s.require(getStatus(s.nodes[1]).View == 1, "no further view change")
		})
	}
}

// Entries are checked only on execution, so each member that may supply them can cost a verification.
func TestOnlyTheLeaderAndTheRelaySupplyEntries(t *testing.T) {
	s := startWithDelay(t, localDelay, 0)
	s.adversary.rewrites = []rewrite{sendOnlyHeartbeats}
	s.runFor(50 * time.Millisecond)
	proposal, _, _ := s.buildProposal(s.nodes[0], s.nodes[1], 0, s.checker.getTip(), nil, s.createInputs(20, 0)...)
	for expectedCount, sender := range []*node{s.nodes[3], s.nodes[0]} {
		before := s.result.Coverage[CounterPreverifiedBlock]
		deliver(sender, s.nodes[1], proposal)
		s.runFor(5 * time.Millisecond)
		s.require(s.result.Coverage[CounterPreverifiedBlock]-before == expectedCount, fmt.Sprintf("%d verifications for %s", expectedCount, sender))
	}
}

// The relay withholds commit QCs and nothing else.
func TestMemberThatDropsItsRelayGetsTheVotesThatItMissed(t *testing.T) {
	s := startWithDelay(t, localDelay)
	member := s.nodes[3]
	s.require(member.process.route.UsesRelay(0), "member 0 as the relay")
	s.dropMessages(func(_, to *node, message wire.Message) bool {
		qc, isQC := message.(*wire.QC)
		return to == member && isQC && qc.Kind == certificate.KindCommit
	})
	s.requireCertificate(s.nodes[:1], time.Second)
	s.require(s.runUntil(40*time.Millisecond, func() bool { return !member.process.route.HasRelay }), "the relay to be dropped and that announced within 40ms")
	s.runFor(3 * time.Millisecond)
	s.require(getStatus(member).Height == s.checker.getTip().Height, "the commit within 3ms")
}

// The member cannot vote for the block, so it has no vote by which to time its relay.
func TestMemberDropsItsRelayWhenABlockIsSlowToCommit(t *testing.T) {
	s := startWithDelay(t, localDelay, 0)
	s.adversary.rewrites = []rewrite{sendOnlyHeartbeats}
	s.runFor(50 * time.Millisecond)
	member := s.nodes[3]
	proposal, _ := s.adversary.forgeProposal(s.nodes[0], 0, s.checker.getTip(), s.getTrueTime().Add(time.Minute))
	deliver(s.nodes[0], member, proposal)
	s.require(member.process.route.HasRelay, "a relay")
	s.runFor(250 * time.Millisecond)
	s.require(!member.process.route.HasRelay && getStatus(member).View == 0, "direct votes before any view change")
}

// Two of seven members send every other 4 MB/s of validly signed inputs that can never be ordered.
func TestForwardedObsoleteInputsDoNotDelayRequests(t *testing.T) {
	for _, kind := range []string{"expired_requests", "obsolete_rejoins"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, 7, 5, 6)
			honest := s.nodes[:5]
			measureWork := func() (signatureCount int) {
				before := s.verifiedCount
				s.requireLongestWait(honest, 100*time.Millisecond, 8*time.Second, 200*time.Millisecond)
				return s.verifiedCount - before
			}
			usualCount := measureWork()
			for _, byzantine := range s.nodes[5:] {
				input := state.NewRejoinInput(s.adversary.sign(byzantine, certificate.Statement{Kind: certificate.KindRejoin, Epoch: 0}))
				if kind == "expired_requests" {
					request := s.createAction(s.clients.engineers[0])
					request.ID = certificate.MakeRequestID(s.getTrueTime().Add(-time.Hour).Time(), [10]byte{})
					mustSucceed(request.Sign(s.council.ID(), s.clients.engineers[0]))
					input = makeInput(request)
				}
				inputs := slices.Repeat([]*state.Input{input}, 32_000/(2+len(input.Bytes())))
				s.repeat(8*time.Millisecond, func() bool {
					mode := choose(s.simulation, wire.ForwardToLeader, wire.ForwardTimed, wire.ForwardTimedBroadcast)
					s.send(byzantine, &mempool.Forward{Mode: mode, Inputs: inputs}, honest...)
					return true
				})
			}
			count := measureWork()
			s.require(count <= usualCount*5/4, fmt.Sprintf("about the usual %d verified signatures, not %d", usualCount, count))
		})
	}
}

// The relay's QCs arrive in time, but the member's request is still not ordered.
func TestMemberDropsItsRelayWhenATimedInputIsSlow(t *testing.T) {
	s := startWithDelay(t, localDelay)
	s.dropMessages(isMessageOfType[*mempool.Forward])
	member := s.nodes[3]
	s.submit(s.createAction(s.clients.engineers[0]), member)
	s.require(member.process.route.HasRelay, "a relay")
	s.runFor(300 * time.Millisecond)
	s.require(!member.process.route.HasRelay, "direct votes before the complaint")
}

func TestLostVotesAndProposalsAreResent(t *testing.T) {
	for name, isLost := range map[string]func(_, _ *node, _ wire.Message) bool{
		"votes": isMessageOfType[*wire.Votes], "proposals": isMessageOfType[*wire.Proposal],
	} {
		t.Run(name, func(t *testing.T) {
			s := startWithDelay(t, localDelay)
			request, restore := s.createAction(s.clients.engineers[0]), s.dropMessages(isLost)
			s.submit(request, s.nodes[0])
			s.runFor(70 * time.Millisecond)
			restore()
			s.runFor(time.Second)
			s.require(s.isOrdered(request) && getStatus(s.nodes[1]).View == 0, "a certificate without a view change")
		})
	}
}

// Its link is slow, not lossy, and more copies would slow it further.
func TestPeerThatMakesProgressGetsNoResentProposal(t *testing.T) {
	s := startWithDelay(t, localDelay)
	s.stallCommits()
	slow := s.nodes[3]
	s.addRule(rule{getDelay: func(from, to *node, message wire.Message) time.Duration {
		if to == slow && isMessageOfType[*wire.Proposal](from, to, message) {
			return 40 * time.Millisecond
		}
		return 0
	}})
	s.dropMessages(isMessageOfType[*wire.BlockRequest])
	defer s.offerLoad(4*time.Millisecond, s.nodes[:1])()
	s.runFor(150 * time.Millisecond)
	proposals := recordMessages[*wire.Proposal](s, s.nodes[0])
	s.runFor(110 * time.Millisecond)
	toSlow := filter(*proposals, func(sent sentMessage[*wire.Proposal]) bool { return sent.to == slow })
	s.require(len(toSlow) > 0, "new proposals")
	for index := 1; index < len(toSlow); index++ {
		s.require(toSlow[index].message.Block.Height > toSlow[index-1].message.Block.Height, "no proposal twice")
	}
}

// The member that commits first stops resending its vote, without which the others have no quorum.
func TestQCOfAStalledBlockIsBroadcast(t *testing.T) {
	s := startWithDelay(t, localDelay)
	cutPower(s.nodes[3:])
	isStalled := true
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		isCommitVote := carriesVote(message, certificate.KindCommit) && !isMessageOfType[*wire.QC](from, to, message)
		return isCommitVote && (isStalled || to.id != 0) || isMessageOfType[*wire.QCRequest](from, to, message)
	})
	height := getStatus(s.nodes[0]).Height
	s.submit(s.createAction(s.clients.engineers[0]), s.nodes[0])
	s.runFor(100 * time.Millisecond)
	isStalled = false
	s.require(s.runUntil(time.Second, func() bool { return getStatus(s.nodes[0]).Height > height }), "a commit at member 0")
	s.runFor(5 * time.Millisecond)
	s.require(getStatus(s.nodes[2]).Height > height, "a commit at member 2")
}

// A base needs no timely vote, so its age is no cause to leave the view, even if its proposer leads again.
func TestExpiredBaseDoesNotEndItsProposersNextView(t *testing.T) {
	s := startWithDelay(t, 60*time.Millisecond)
	restore := s.dropMessages(func(_, _ *node, message wire.Message) bool { return carriesVote(message, certificate.KindCommit) })
	start := s.now
	s.submit(s.createAction(s.clients.engineers[0]), s.nodes[0])
	s.require(s.runUntil(time.Minute, func() bool { return s.now > start+4*time.Second && getStatus(s.nodes[1]).Leader != 0 }), "an expired block")
	s.require(s.runUntil(time.Minute, func() bool { return getStatus(s.nodes[1]).Leader == 0 }), "member 0 to lead again")
	view := getStatus(s.nodes[1]).View
	restore()
	s.requireCertificate(s.nodes, 2*time.Second)
	s.require(getStatus(s.nodes[1]).View == view, "no further view change")
}

// The busy member counts its peers' silence, although they have no work.
func TestIdleMemberSendsEveryHeartbeatToABusyOne(t *testing.T) {
	s := startWithDelay(t, localDelay)
	busy, idle := s.nodes[1], s.nodes[2]
	heartbeats := recordMessages[*wire.Heartbeat](s, idle)
	countSince := func(start time.Duration) int {
		return len(filter(*heartbeats, func(sent sentMessage[*wire.Heartbeat]) bool { return sent.to == busy && sent.at >= start }))
	}
	s.require(s.runUntil(2*time.Second, func() bool { return countSince(0) > 0 && countSince(s.now-250*time.Millisecond) == 0 }), "a gap in the heartbeats")
	s.dropMessages(isMessageOfType[*mempool.Forward])
	start := s.now
	s.submit(s.createAction(s.clients.engineers[0]), busy)
	s.runFor(3 * time.Millisecond)
	s.require(countSince(start) == 1, "a heartbeat at once")
	s.dropMessages(func(from, to *node, _ wire.Message) bool { return from == busy && to == idle })
	s.runFor(210 * time.Millisecond)
	s.require(countSince(start) >= 3, "one every 100ms")
}
