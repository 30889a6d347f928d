package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// equivocation is a council under load whose last member signs only what the test sends.
type equivocation struct {
	scenario
	byzantine *node
	halves    [2][]*node
}

func startEquivocation(t *testing.T, memberCount int) equivocation {
	t.Parallel()
	s := startScenario(t, memberCount, memberCount-1)
	honest := s.nodes[:memberCount-1]
	s.useNationalWAN()
	s.adversary.rewrites = []rewrite{sendOnlyHeartbeats}
	addCleanup(t, s.offerLoad(5*time.Millisecond, honest))
	s.runFor(4 * time.Second)
	firstHalf := honest[:2*len(honest)/5]
	return equivocation{s, s.nodes[memberCount-1], [2][]*node{firstHalf, excludeNodes(honest, firstHalf...)}}
}

// signCommitVote votes for the committed block at height, or for another if variant is not 0.
func (e equivocation) signCommitVote(height uint64, variant byte) certificate.SignedStatement {
	vote := certificate.Statement{Kind: certificate.KindCommit, Epoch: 1, Height: height, Hash: e.checker.chain[height].hash}
	vote.Hash[0] ^= variant
	return e.adversary.sign(e.byzantine, vote)
}

func (e equivocation) sendVotes(recipients []*node, votes ...certificate.SignedStatement) {
	e.send(e.byzantine, &wire.Votes{Votes: votes}, recipients...)
}

func (e equivocation) requireConviction() {
	e.t.Helper()
	e.require(e.runUntil(10*time.Second, func() bool { return slices.Contains(e.checker.convicted, e.byzantine.id) }), "a conviction within 10 s")
}

func TestSplitVotesAreLoggedAfterDecoys(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ memberCount, decoyCount int }{{31, 32}, {7, 0}, {7, 500}} {
		t.Run(fmt.Sprintf("%d members, %d decoys", test.memberCount, test.decoyCount), func(t *testing.T) {
			e := startEquivocation(t, test.memberCount)
			height := e.checker.getTip().Height - 8
			var votes []certificate.SignedStatement
			for view := range uint64(test.decoyCount) { // a decoy conflicts with no other vote
				votes = append(votes, e.adversary.sign(e.byzantine, certificate.Statement{Kind: certificate.KindCommit, Epoch: 1, View: view + 1, Height: height}))
			}
			e.sendVotes(e.halves[0], e.signCommitVote(height, 0))
			e.sendVotes(e.halves[1], append(votes, e.signCommitVote(height, 1))...)
			e.requireConviction()
		})
	}
}

func TestSplitViewChangesAreLogged(t *testing.T) {
	e := startEquivocation(t, 7)
	cutPower(e.nodes[:1])
	e.requireCertificate(e.nodes[1:6], 3*time.Second)
	for i, half := range e.halves {
		statement := certificate.Statement{Kind: certificate.KindViewChange, Epoch: 1, View: getStatus(e.nodes[1]).View, Height: 1 << 30, Hash: certificate.Hash{byte(i)}}
		e.send(e.byzantine, &wire.ViewChange{Statement: e.adversary.sign(e.byzantine, statement)}, half...)
	}
	e.require(e.runUntil(10*time.Second, func() bool { return len(getStatus(e.nodes[1]).RolledBack) == 1 }), "evidence within 10 s")
	e.require(len(e.checker.convicted) == 0, "no conviction, since a rollback explains two view changes")

	height := e.checker.getTip().Height
	e.sendVotes(e.halves[0], e.signCommitVote(height, 0))
	e.sendVotes(e.halves[1], e.signCommitVote(height, 1))
	e.requireConviction()
}

func TestSplitCosignaturesAreLogged(t *testing.T) {
	e := startEquivocation(t, 7)
	statement := certificate.CheckpointStatement(&e.checker.getTip().Header)
	for _, half := range e.halves {
		e.send(e.byzantine, &wire.Cosignature{SignedStatement: e.adversary.sign(e.byzantine, statement)}, half...)
		statement.Hash[0] ^= 1
	}
	e.requireConviction()
}

func TestSecondVoteIsLoggedAfter150Heights(t *testing.T) {
	e := startEquivocation(t, 7)
	height := e.checker.getTip().Height
	e.sendVotes(e.halves[0], e.signCommitVote(height, 0))
	e.require(e.runUntil(time.Minute, func() bool { return e.checker.getTip().Height > height+150 }), "150 more heights")
	e.sendVotes(e.halves[1], e.signCommitVote(height, 1))
	e.requireConviction()
}

func TestVoteAgainstStoredQCIsLogged(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4, 3)
	e := equivocation{scenario: s, byzantine: s.nodes[3]}
	cutPower(s.nodes[2:3]) // every QC now has the vote of member 3
	s.requireCertificate(s.nodes[:2], time.Second)
	firstHeight := s.checker.getTip().Height
	stop := s.offerLoad(time.Millisecond, s.nodes[:2])
	s.runFor(2 * time.Second) // fills a frame of the log store
	stop()
	lastHeight := s.checker.getTip().Height - 2
	restorePower(s.nodes[2:3])
	s.runFor(2 * time.Second)
	cutPower(s.nodes) // the members forget the votes that they hold in memory
	restorePower(s.nodes)
	s.requireVoting(s.nodes, 5*time.Second)
	for height := firstHeight; height <= lastHeight; height++ {
		if must(s.nodes[0].process.store.ReadCommitQC(t.Context(), height)) != nil {
			e.sendVotes(s.nodes[:1], e.signCommitVote(height, 1))
			e.requireConviction()
			return
		}
	}
	t.Fatalf("no stored QC from height %d to %d", firstHeight, lastHeight)
}

func TestNothingIsGossipedWithoutAFault(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7)
	s.useNationalWAN()
	s.dropMessages(func(from, _ *node, message wire.Message) bool {
		if gossip, isGossip := message.(*wire.Gossip); isGossip {
			t.Errorf("%s gossiped %s", from, describeStatement(&gossip.Statements[0].Statement))
		}
		return false
	})
	stop := s.offerLoad(5*time.Millisecond, s.nodes)
	s.runFor(4 * time.Second)
	stop()
	s.runFor(4 * time.Second)
}

// The member keeps its backlog full at every peer, and votes for a false block at every height. It signs one true vote.
func TestSplitVotesAreLoggedDuringTheSignersFlood(t *testing.T) {
	e := startEquivocation(t, 7)
	honest, decoyHeight := slices.Concat(e.halves[0], e.halves[1]), uint64(0)
	fillBacklog := func(decoyCount int) {
		var decoys []certificate.SignedStatement
		for range decoyCount {
			decoyHeight++
			decoys = append(decoys, e.adversary.sign(e.byzantine, certificate.Statement{Kind: certificate.KindPrepare, Epoch: 1, View: 1 << 40, Height: decoyHeight}))
		}
		e.sendVotes(honest, decoys...)
	}
	fillBacklog(wire.MaxStatementCount)
	const age = 40 // no relay forwards a vote that old
	height := e.checker.getTip().Height - age
	for step := range 30 {
		e.runFor(50 * time.Millisecond)
		fillBacklog(16)
		for ; height < e.checker.getTip().Height-age; height++ {
			e.sendVotes(e.halves[1], e.signCommitVote(height, 1))
		}
		if step == 20 {
			e.require(len(e.checker.convicted) == 0, "no conviction for the decoys")
			e.sendVotes(e.halves[0], e.signCommitVote(height-1, 0))
		}
	}
	e.requireConviction()
}

func TestLeaderWithTwoCutsForOneHeightIsConvicted(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 0)
	s.adversary.rewrites = []rewrite{(*adversary).splitOwnCuts}
	addCleanup(t, s.offerLoad(5*time.Millisecond, s.nodes[1:]))
	s.runFor(8 * time.Second)
	s.require(len(s.checker.forkedViews) > 0 && getStatus(s.nodes[1]).View > 0, "two cuts for one height, and a new leader")
	s.require(slices.Equal(s.checker.convicted, []certificate.MemberID{0}), "the conviction of the leader alone")
}

// Each forged vote renews the member's penalty, and its conflicting votes follow them on the same connection.
func TestSplitVotesAreLoggedBehindTheSignersForgeries(t *testing.T) {
	e := startEquivocation(t, 7)
	honest := slices.Concat(e.halves[0], e.halves[1])
	for range 1000 {
		forged := e.signCommitVote(e.checker.getTip().Height, 0)
		forged.Height, forged.Signer = forged.Height+10, 1
		e.sendVotes(honest, forged)
		e.runFor(time.Millisecond)
	}
	e.require(honest[0].process.replica.IsIgnoring(e.byzantine.id), "a penalty")
	height := e.checker.getTip().Height
	e.sendVotes(e.halves[0], e.signCommitVote(height, 0))
	e.sendVotes(e.halves[1], e.signCommitVote(height, 1))
	e.requireConviction()
}

// No vote of a distant view overflows, so each half of the pair needs room in a backlog.
func TestSplitVotesOfADistantViewAreLoggedAfterDecoys(t *testing.T) {
	e := startEquivocation(t, 7)
	const decoyCount = 500
	for index, half := range e.halves {
		var votes []certificate.SignedStatement
		for height := range uint64(decoyCount + 1) {
			vote := certificate.Statement{Kind: certificate.KindCommit, Epoch: 1, View: 1 << 40, Height: 1 + height}
			if height == decoyCount {
				vote.Hash[0] = byte(index)
			}
			votes = append(votes, e.adversary.sign(e.byzantine, vote))
		}
		e.sendVotes(half, votes...)
	}
	e.requireConviction()
}
