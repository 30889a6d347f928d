package sim

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Package wal tests every offset. This follows samples through a council.
func TestDamagedWALWithCrashInRepair(t *testing.T) {
	t.Parallel()
	const path = dataPath + "/wal/wal-0"
	for sample := range 24 {
		s := startScenario(t, 4)
		member, offset := s.nodes[1], int64(sample/2*4096+10)%s.walOptions.FileSize
		member.crash(memdisk.LoseUnsynced)
		member.history.isImpaired = true
		if sample%2 == 0 {
			mustSucceed(member.disk.FlipBit(path, offset, 0))
		} else {
			mustSucceed(must(member.disk.OpenFile(path, os.O_RDWR)).Truncate(offset))
			member.disk = member.disk.Clone(0)
		}
		member.disk.FailAfter(sample)
		member.start()
		s.runFor(2 * time.Second)
		s.requireVoting(s.nodes, 5*time.Second)
		cutPower(s.nodes[3:])
		s.requireCertificate(s.nodes[:3], 3*time.Second)
	}
}

func TestPowerLossAfterEachVoteGivesNoSecondVote(t *testing.T) {
	t.Parallel()
	for earlierVoteCount := range 3 {
		s := startScenario(t, 4, 0)
		leader, member := s.nodes[0], s.nodes[1]
		// The other members see none of this, so they cannot show the member a lost vote.
		s.dropMessages(func(from, to *node, message wire.Message) bool {
			isVoteOrCut := len(listStatements(message)) > 0 || isMessageOfType[*wire.Cut](from, to, message)
			return isVoteOrCut && (from == member || from == leader && to != member)
		})
		s.adversary.rewrites = []rewrite{(*adversary).withholdCuts}
		var first, second *forgedCut
		parent := s.checker.getTip()
		for range earlierVoteCount + 1 {
			blockTime := s.getTrueTime().Add(time.Second)
			second = s.forgeEmptyCut(leader, 0, parent, blockTime+1)
			first = s.forgeEmptyCut(leader, 0, parent, blockTime)
			parent = first.block
			s.send(leader, first.cut, member)
			for deadline := s.now + time.Second; s.countVotes(first) == 0; {
				s.require(s.runNextEvent(deadline), "a vote for the first cut")
			}
		}
		cutPower([]*node{member})
		member.start()
		s.requireVoting([]*node{member}, time.Second)
		s.require(member.process.signer.Released().Covers(&first.vote), "the vote in the WAL")
		s.send(leader, second.cut, member)
		s.runFor(50 * time.Millisecond)
		s.require(s.countVotes(second) == 0, "no vote for the second cut")
	}
}

func TestBareQuorumKilledDuringViewChange(t *testing.T) {
	t.Parallel()
	for name, isLost := range map[string]func(from, to *node, message wire.Message) bool{
		"before the new view": isMessageOfType[*wire.ViewChange],
		"during the new view": isMessageOfType[*wire.NewView],
		"after the new view":  isMessageOfType[*wire.Votes],
	} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, 31)
			quorum := s.nodes[10:]
			restoreNetwork := s.dropMessages(isLost)
			cutPower(s.nodes[:10])
			s.require(s.runUntil(5*time.Second, func() bool { return getStatus(quorum[0]).View > 0 }), "a view change")
			s.runFor(100 * time.Millisecond)
			cutPower(quorum)
			restoreNetwork()
			restorePower(quorum)
			s.requireCertificate(quorum, 5*time.Second)
		})
	}
}

func TestOneThenTenThenElevenWipedMembers(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31)
	wipe := func(members []*node) {
		for _, member := range members {
			replaceDisk(member, memdisk.New(0))
		}
	}
	stopLoad := s.offerLoad(100*time.Millisecond, s.nodes)
	for _, members := range [][]*node{s.nodes[30:], s.nodes[:10]} {
		wipe(members)
		s.requireVoting(s.nodes, 10*time.Second)
		s.requireCertificate(s.nodes, 2*time.Second)
	}
	stopLoad()
	wipe(s.nodes[10:21])
	s.requireNoCertificate(s.nodes, 5*time.Second)
	for _, member := range s.nodes {
		s.require(strings.Contains(getStatus(member).Reason, "11 of 31 members are observers"), "every member to say why the council halted")
	}
}

func TestRollbackShorterThanHeartbeatIsDetected(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	member := s.nodes[1]
	backup := member.disk.Clone(0)
	restoreNetwork := s.dropMessages(func(from, to *node, message wire.Message) bool {
		return from == member && isMessageOfType[*wire.Heartbeat](from, to, message)
	})
	s.requireCertificate(s.nodes, time.Second)
	replaceDisk(member, backup)
	restoreNetwork()
	s.requireVoting(s.nodes, 5*time.Second)
	s.require(s.result.Coverage[CounterRejoin] == 1 && member.isAccountable(), "a rejoin before any vote")
}

func TestRolledBackMemberWaitsForRecoveryReplies(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	member := s.nodes[1]
	backup := member.disk.Clone(0)
	s.requireCertificate(s.nodes, time.Second)
	restoreNetwork := s.dropMessages(isMessageOfType[*wire.RecoveryReply])
	replaceDisk(member, backup)
	s.runFor(3 * time.Second)
	s.requireCertificate(s.nodes[2:], time.Second)
	restoreNetwork()
	s.requireVoting(s.nodes, 5*time.Second)
	s.require(s.result.Coverage[CounterRejoin] == 1 && member.isAccountable(), "a rejoin before any vote")
}

func TestRollbackIsDetectedAfterFullRestart(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7)
	member := s.nodes[1]
	backup := member.disk.Clone(0)
	s.runFor(3 * time.Second)
	cutPower(s.nodes)
	replaceDisk(member, backup)
	restorePower(s.nodes)
	s.requireVoting(s.nodes, 5*time.Second)
	s.require(s.result.Coverage[CounterRejoin] == 1 && member.isAccountable(), "a rejoin before any vote")
}

func TestByzantineMemberCannotHideRollbackOfItsReplacement(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4, 3)
	member := s.nodes[3]
	for kind := certificate.KindPrepare; kind <= certificate.KindWatermark; kind++ {
		highest := s.adversary.sign(member, certificate.Statement{Kind: kind, Epoch: math.MaxUint64})
		s.send(member, &wire.Votes{Votes: []certificate.SignedStatement{highest}}, s.nodes...)
	}
	s.runFor(time.Second)

	// An honest operator takes over the member ID, with a new key and an empty disk.
	member.holdDown()
	s.rotateKeys([]*node{member})
	s.require(s.runUntil(5*time.Second, func() bool { return !s.isMembershipChanging() }), "the replacement to commit")
	member.isByzantine, member.isHeldDown, member.keys = false, false, member.keys[1:]
	replaceDisk(member, memdisk.New(0))
	s.requireVoting(s.nodes, 5*time.Second)
	s.runFor(time.Second)

	backup := member.disk.Clone(0)
	s.runFor(2 * time.Second)
	replaceDisk(member, backup)
	s.requireVoting(s.nodes, 5*time.Second)
	s.require(s.result.Coverage[CounterRejoin] == 2, "a second rejoin")
}

func TestCertifiedRequestsSurviveFullPowerLoss(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7)
	s.offerLoad(20*time.Millisecond, s.nodes)
	for range 5 {
		s.runFor(s.drawDuration(100*time.Millisecond, time.Second))
		cutPower(s.nodes)
		certified := s.checker.getTip()
		restorePower(s.nodes)
		s.requireCertificate(s.nodes, 5*time.Second)
		for _, member := range s.nodes {
			s.require(must(chaintest.ComputeRoot(member.process.store, certified.LogSize)) == certified.Root, "each log to extend what was certified")
		}
	}
}

func TestRequestRetriedEverywhereAcrossRestartsHasOneEntry(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7)
	request := s.createAction(s.clients.engineers[0])
	// Blocks reach this member late, after it has fetched them.
	s.addRule(rule{getDelay: func(from, to *node, message wire.Message) time.Duration {
		if to == s.nodes[6] && isMessageOfType[*wire.Cut](from, to, message) {
			return s.drawDuration(0, 200*time.Millisecond)
		}
		return 0
	}})
	for _, member := range s.nodes {
		s.submit(request, s.nodes...) // The checker compares each answer with the first index.
		s.runFor(s.drawDuration(0, 50*time.Millisecond))
		member.restart(10 * time.Millisecond)
		s.requireVoting(s.nodes, 5*time.Second)
	}
	s.requireCertificate(s.nodes, 5*time.Second)
	for _, member := range s.nodes {
		s.require(s.readEntry(member, request).Request.ID == request.ID, "the request at one index in every log")
	}
}

func TestPausedMemberSwitchesToBulkCatchUp(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	paused := s.nodes[3]
	paused.process.isPaused = true
	stopLoad := s.offerLoad(10*time.Millisecond, s.nodes[:3])
	s.require(s.runUntil(time.Minute, func() bool { return s.checker.getTip().Height > 300 }), "300 blocks")
	stopLoad()
	paused.process.backlog = paused.process.backlog[:100] // The peers' queues are bounded.
	paused.process.resume()
	s.requireCertificate(s.nodes, 3*time.Second)
	s.require(s.result.Coverage[CounterBulkSync] > 0, "bulk catch-up")
	cutPower(s.nodes[2:3])
	s.requireCertificate([]*node{s.nodes[0], s.nodes[1], paused}, time.Second)
}

func TestKeysRotateWhileTenMembersAreBehind(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31)
	oldCertificate := must(s.nodes[0].process.store.Prove(getStatus(s.nodes[0]).LogSize - 1))
	cutPower(s.nodes[21:])
	for _, group := range [][]*node{s.nodes[:16], s.nodes[16:]} {
		s.rotateKeys(group)
		s.require(s.runUntil(10*time.Second, func() bool { return !s.isMembershipChanging() }), "the rotation to commit")
	}
	restorePower(s.nodes[21:])
	s.requireVoting(s.nodes, 5*time.Second)
	cutPower(s.nodes[1:11])
	s.requireCertificate(s.nodes[11:], 3*time.Second)
	if err := certificate.NewVerifier(s.council).Verify(oldCertificate); err != nil {
		t.Errorf("an old certificate does not verify under the old keys: %v", err)
	}
}

func TestAnyTwoQuorumsShareMoreThanFaultLimit(t *testing.T) {
	t.Parallel()
	for memberCount := certificate.MinMemberCount; memberCount <= MaxMemberCount; memberCount++ {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			membership := newSimulation(Config{MemberCount: memberCount}).memberships[0]
			quorumSize, faultLimit := membership.QuorumSize(), membership.FaultLimit()
			if 2*quorumSize-memberCount <= faultLimit || quorumSize > memberCount-faultLimit || quorumSize != computeQuorumSize(membership) {
				t.Errorf("quorumSize is %d with faultLimit %d", quorumSize, faultLimit)
			}
		})
	}
}

// Only one peer saw the signatures that the member lost, and it answers after the epoch has ended.
func TestLateWatermarkOfAPastEpochCausesNoRejoin(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7)
	member, witness := s.nodes[1], s.nodes[6]
	backup := member.disk.Clone(0)
	restoreOthers := s.dropMessages(func(from, to *node, _ wire.Message) bool { return from == member && to != witness })
	restoreVotes := s.dropMessages(func(from, to *node, message wire.Message) bool {
		return from == member && !isMessageOfType[*wire.Heartbeat](from, to, message)
	})
	s.requireCertificate(s.nodes[2:], time.Second)
	s.runFor(200 * time.Millisecond)
	healWitness := s.partition([]*node{witness})
	replaceDisk(member, backup)
	restoreOthers()
	restoreVotes()
	// The witness keeps the old watermark until it answers.
	restoreHeartbeats := s.dropMessages(func(from, to *node, message wire.Message) bool {
		return from == member && to == witness && !isMessageOfType[*wire.RecoveryRequest](from, to, message)
	})
	s.requireVoting([]*node{member}, 2*time.Second)
	s.rotateKeys(s.nodes[2:3])
	s.require(s.runUntil(5*time.Second, func() bool { return getStatus(member).Epoch == 2 }), "a new epoch")
	s.requireCertificate(s.nodes[:6], time.Second)

	healWitness()
	s.runFor(time.Second)
	restoreHeartbeats()
	s.requireVoting(s.nodes, 2*time.Second)
	s.require(getStatus(member).Epoch == 2, "no rejoin, which would end epoch 2")
}
