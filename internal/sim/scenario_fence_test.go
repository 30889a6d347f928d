package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/ordering"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// requireUnfenced waits until each of members signs prepare votes.
func (s scenario) requireUnfenced(members []*node, timeout time.Duration) {
	s.t.Helper()
	isFenced := func(member *node) bool { return !member.process.isVoting() || getStatus(member).Fence != 0 }
	s.require(s.runUntil(timeout, func() bool { return !slices.ContainsFunc(members, isFenced) }), "no fence within "+timeout.String())
}

// rewriteMessages returns a rewrite that sends a copy of each message of type T, which edit has changed.
func rewriteMessages[T any, P interface {
	*T
	wire.Message
}](edit func(P)) rewrite {
	return func(a *adversary, from *node, message wire.Message, targets []*node) bool {
		original, isMatch := message.(P)
		if isMatch {
			forged := *original
			edit(&forged)
			a.sim.send(from, P(&forged), targets...)
		}
		return isMatch
	}
}

func claimFence(heartbeat *wire.Heartbeat) {
	heartbeat.Fence = heartbeat.CommittedHeight + consensus.VoteWindow
}

// The Byzantine leader alone sees the member's votes for a whole window. It then proposes other blocks for those heights.
func TestRolledBackMemberSignsNoSecondVoteInAWholeWindow(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 0)
	leader, member := s.nodes[0], s.nodes[1]
	s.runFor(1500 * time.Millisecond)
	backup := member.disk.Clone(0)
	restoreNetwork := s.dropMessages(func(from, to *node, _ wire.Message) bool { return from == member && to != leader })
	s.dropMessages(isMessageOfType[*wire.Gossip])
	s.adversary.rewrites = []rewrite{rewriteMessages(func(reply *wire.RecoveryReply) { *reply = *hideStatements(reply) })}
	parent := s.checker.getTip()
	var forged *forgedCut
	for range ordering.CutWindow * 3 / 2 { // a member builds no further above the last commit QC
		forged = s.forgeEmptyCut(leader, 0, parent, max(s.getTrueTime(), parent.Time+1))
		parent = forged.block
		s.send(leader, forged.cut, member)
	}
	s.require(s.runUntil(200*time.Millisecond, func() bool { return s.countVotes(forged) == 1 }), "a vote at the end of the window")
	s.runFor(time.Millisecond)

	replaceDisk(member, backup)
	restoreNetwork()
	s.requireVoting([]*node{member}, time.Second) // a commit before that would raise the fence
	s.offerLoad(20*time.Millisecond, s.nodes[2:])
	s.requireUnfenced(s.nodes, 3*time.Second)
	cutPower(s.nodes[5:])
	s.requireCertificate(s.nodes[:5], time.Second)
	s.require(s.result.Coverage[CounterUndetectedRollback] == 1 && getStatus(member).View == 0, "the member to vote in the view of its lost votes")
}

// The Byzantine member 6 alone has the commit vote that the member's next view change omits.
func TestForgottenLockIsLoggedAndCausesARejoinButNoConviction(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 6)
	member, byzantine := s.nodes[1], s.nodes[6]
	s.runFor(1500 * time.Millisecond)
	backup := member.disk.Clone(0)
	restoreMember := s.dropMessages(func(from, to *node, _ wire.Message) bool { return from == member })
	s.requireCertificate(s.nodes[2:], time.Second)
	s.runFor(100 * time.Millisecond)
	lostVote := *member.process.signer.Released().Commit

	cutPower(s.nodes[:1])
	replaceDisk(member, backup)
	restoreMember()
	s.require(s.runUntil(5*time.Second, func() bool { return member.process.signer.Released().ViewChange != nil }), "a view change")
	s.require(certificate.Conflicts(&lostVote.Statement, &member.process.signer.Released().ViewChange.Statement.Statement), "a view change that omits the lock")
	restorePower(s.nodes[:1])
	s.send(byzantine, &wire.Gossip{Statements: []certificate.SignedStatement{lostVote}}, s.nodes...)
	s.require(s.runUntil(5*time.Second, func() bool { return getStatus(member).Epoch == 2 }), "a rejoin")
	s.runFor(3 * time.Second)
	s.requireUnfenced(s.nodes, time.Second)
	status := getStatus(s.nodes[2])
	s.require(slices.Equal(status.RolledBack, []certificate.MemberID{member.id}) && len(status.Convicted) == 0 && status.Epoch == 2, "logged evidence, no conviction and one rejoin")
}

func TestRollingRestartOfAnIdleCouncilChangesNoViewOrEpoch(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7)
	s.useNationalWAN()
	for _, group := range [][]*node{s.nodes[1:3], s.nodes[3:5], s.nodes[5:], s.nodes[5:]} {
		cutPower(group)
		restorePower(group)
		s.requireVoting(group, time.Second)
		s.require(getStatus(group[0]).Fence != 0, "a fence")
		s.requireUnfenced(group, time.Second)
	}
	cutPower(s.nodes[1:3])
	s.requireCertificate(s.nodes[3:], time.Second)
	s.require(getStatus(s.nodes[0]).Epoch == 1 && getStatus(s.nodes[0]).View == 0, "no seal and no view change")
}

func TestMemberThatAQuorumNeedsCausesOneHandover(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7)
	cutPower(s.nodes[4:])
	s.runFor(1500 * time.Millisecond)
	restorePower(s.nodes[4:5])
	s.requireVoting(s.nodes[:5], time.Second)
	s.requireCertificate(s.nodes[:5], 200*time.Millisecond)
	s.require(getStatus(s.nodes[0]).View == 1, "one view change")
}

// The member gets no position from the machines that sealed the epoch, since it missed their replacement.
func TestMemberRestartsAcrossTheReplacementOfAllPeers(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	member := s.nodes[3]
	cutPower([]*node{member})
	s.rotateKeys(s.nodes[:3])
	s.require(s.runUntil(5*time.Second, func() bool { return !s.isMembershipChanging() }), "the rotation to commit")
	s.requireCertificate(s.nodes[:3], time.Second)
	member.start()
	s.requireUnfenced(s.nodes, 3*time.Second)
	cutPower(s.nodes[2:3])
	s.requireCertificate([]*node{s.nodes[0], s.nodes[1], member}, time.Second)
}

// The Byzantine members claim fences and complain, and one honest member does not hear another.
func TestFalseFencesReplaceNoLeaderAndGetFewEmptyBlocks(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 5, 6)
	s.adversary.rewrites = []rewrite{rewriteMessages(func(heartbeat *wire.Heartbeat) {
		claimFence(heartbeat)
		heartbeat.TargetView = heartbeat.View + 1
	})}
	s.dropMessages(func(from, to *node, _ wire.Message) bool { return from == s.nodes[3] && to == s.nodes[4] })
	s.runFor(20 * time.Second)
	height := s.checker.getTip().Height
	s.require(height > 20*consensus.VoteWindow, "the whole burst of empty blocks")
	s.runFor(10 * time.Second)
	blockCount := s.checker.getTip().Height - height
	s.require(blockCount <= 50, fmt.Sprintf("at most 2 blocks a second for each false fence, not %d in 10 s", blockCount))
	s.requireCertificate(s.nodes[:5], time.Second)
	s.require(getStatus(s.nodes[0]).View == 0, "no view change")
}

func TestLeaderThatClaimsAFenceIsReplacedAtOnce(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 0, 1)
	s.adversary.rewrites = []rewrite{rewriteMessages(claimFence), sendOnlyHeartbeats}
	s.requireCertificate(s.nodes[2:], 250*time.Millisecond)
	s.require(getStatus(s.nodes[2]).View == 2, "the leaders to follow in sequence")
}

// The bare quorum includes a Byzantine member whose position is too high, so no view is known to be unused.
func TestFalsePositionInABareQuorumChangesViewsWithBackoff(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 4)
	s.adversary.rewrites = []rewrite{rewriteMessages(func(reply *wire.RecoveryReply) {
		reply.Position = &wire.SignerPosition{Epoch: math.MaxUint64, LockHeight: math.MaxUint64}
	})}
	cutPower(s.nodes)
	restorePower(s.nodes[:5])
	s.runFor(time.Minute)
	view := getStatus(s.nodes[0]).View
	s.require(view > 3 && view < 40, fmt.Sprintf("view changes at the pace of the timeouts, not %d in a minute", view))
	restorePower(s.nodes[5:])
	s.requireCertificate(s.nodes, 5*time.Second)
}

// The image is from before the member's first start, in which only the Byzantine leader saw its vote.
func TestImageFromBeforeTheFirstStartHasAFence(t *testing.T) {
	t.Parallel()
	s := createScenario(t, Config{Seed: 1, MemberCount: 7}, 0)
	leader, member := s.nodes[0], s.nodes[1]
	member.disk.Crash(memdisk.LoseUnsynced)
	image := member.disk.Clone(0)
	s.adversary.rewrites = []rewrite{rewriteMessages(func(reply *wire.RecoveryReply) { *reply = *hideStatements(reply) }), sendOnlyHeartbeats}
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		isRecovery := isMessageOfType[*wire.RecoveryRequest](from, to, message) || isMessageOfType[*wire.RecoveryReply](from, to, message)
		return from == member && to != leader && !isRecovery
	})
	s.startAll()
	for voteCount := 1; voteCount >= 0; voteCount-- {
		s.requireVoting([]*node{member}, time.Second)
		forged := s.forgeEmptyCut(leader, 0, s.checker.getTip(), s.getTrueTime())
		s.send(leader, forged.cut, member)
		s.runFor(200 * time.Millisecond)
		s.require(s.countVotes(forged) == voteCount, fmt.Sprint(voteCount, " votes"))
		replaceDisk(member, image.Clone(0))
	}
}
