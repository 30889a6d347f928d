package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestMemberThatCannotReachTheLeaderGetsItsRequestsOrdered(t *testing.T) {
	s := startWithDelay(t, localDelay)
	s.addRule(rule{isClosed: func(a, b *node) bool { return a.id+b.id == 1 }})
	s.runFor(time.Second)
	s.requireLongestWait(s.nodes[1:2], 50*time.Millisecond, time.Second, 300*time.Millisecond)
	s.require(getStatus(s.nodes[2]).View == 0, "no view change")
}

func TestSealRefusesTheInputsThatItMakesUnorderable(t *testing.T) {
	s := startWithDelay(t, localDelay, 3)
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		return from.id == 1 && isInputOfOrigin(from, to, message)
	})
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

// The member gets no cut, so it has no vote by which to time its relay.
func TestMemberWithoutCutsOrItsRelaysQCsCommitsAndDoesNotComplain(t *testing.T) {
	s := startWithDelay(t, localDelay)
	member := s.nodes[3]
	s.require(member.process.route.HasRelay, "a relay")
	relay, hasComplained := s.findNode(member.process.route.Relay), false
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		heartbeat, isHeartbeat := message.(*wire.Heartbeat)
		hasComplained = hasComplained || isHeartbeat && heartbeat.TargetView != 0
		return to == member && from == relay && isMessageOfType[*wire.QC](from, to, message) || to == member && from.id == 0 && isMessageOfType[*wire.Cut](from, to, message)
	})
	s.requireLongestWait([]*node{member}, 20*time.Millisecond, time.Second, 250*time.Millisecond)
	s.require(!hasComplained, "no complaint")
}

// Its link from the leader is slow, not lossy, and more copies there would slow it further.
func TestPeerThatMakesProgressGetsEachCutAtMostTwice(t *testing.T) {
	s := startWithDelay(t, localDelay)
	slow, copyCounts := s.nodes[3], map[uint64]int{}
	s.addRule(rule{getDelay: func(from, to *node, message wire.Message) time.Duration {
		cut, isCut := message.(*wire.Cut)
		if isCut && to == slow {
			copyCounts[cut.Height]++
		}
		if to == slow && from.id == 0 {
			return 40 * time.Millisecond
		}
		return 0
	}})
	defer s.offerLoad(4*time.Millisecond, s.nodes[:1])()
	s.runFor(time.Second)
	s.require(len(copyCounts) > 20, "new cuts")
	for height, count := range copyCounts {
		s.require(count <= 2, fmt.Sprintf("at most 2 copies of cut %d, not %d", height, count))
	}
}

// Two of seven members send every other 4 MB/s of validly signed inputs that can never be ordered.
func TestForwardedObsoleteInputsDoNotDelayRequests(t *testing.T) {
	for _, kind := range []string{"expired_requests", "obsolete_rejoins"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, 7, 5, 6)
			honest := s.nodes[:5]
			measureWork := func() (signatureCount int) {
				before := s.verifiedInputCount
				s.requireLongestWait(honest, 100*time.Millisecond, 8*time.Second, 200*time.Millisecond)
				return s.verifiedInputCount - before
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
					s.adversary.sendInputs(byzantine, choose(s.simulation, routeInline, routeBatch), inputs, s.nodes...)
					return true
				})
			}
			count := measureWork()
			s.require(count <= usualCount*5/4, fmt.Sprintf("about the usual %d verified signatures of inputs, not %d", usualCount, count))
			s.require(s.result.Coverage[CounterByzantineManifest] > 0, "cuts that name the obsolete inputs")
		})
	}
}

func TestLostVotesAndCutsAreResent(t *testing.T) {
	for name, isLost := range map[string]func(_, _ *node, _ wire.Message) bool{
		"votes": isMessageOfType[*wire.Votes], "cuts": isMessageOfType[*wire.Cut],
	} {
		t.Run(name, func(t *testing.T) {
			s := startWithDelay(t, localDelay)
			request, restore := s.createAction(s.clients.engineers[0]), s.dropMessages(isLost)
			s.submit(request, s.nodes[0])
			s.runFor(70 * time.Millisecond)
			restore()
			s.runFor(time.Second)
			s.require(s.isOrdered(request) && getStatus(s.nodes[1]).View == 0, "a certificate without a view change")

			// This loss also covers the cut that names the request's batch, and the next cut is an idle interval away.
			request, restore = s.createAction(s.clients.engineers[0]), s.dropMessages(isLost)
			s.submit(request, s.nodes[0])
			s.runFor(150 * time.Millisecond)
			restore()
			s.runFor(300 * time.Millisecond)
			s.require(s.isOrdered(request) && getStatus(s.nodes[1]).View == 0, "a second certificate without a view change")
		})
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
	s.dropMessages(isInputOfOrigin)
	start := s.now
	s.submit(s.createAction(s.clients.engineers[0]), busy)
	s.runFor(3 * time.Millisecond)
	s.require(countSince(start) == 1, "a heartbeat at once")
	s.dropMessages(func(from, to *node, _ wire.Message) bool { return from == busy && to == idle })
	s.runFor(210 * time.Millisecond)
	s.require(countSince(start) >= 3, "one every 100ms")
}
