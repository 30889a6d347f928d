package sim

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

var tenByzantineIDs = []int{21, 22, 23, 24, 25, 26, 27, 28, 29, 30}

func TestInvalidSignatureDoesNotDisplaceValidVote(t *testing.T) {
	t.Parallel()
	for _, invalidVoteDelay := range []time.Duration{0, 20 * time.Millisecond} { // before the good vote, and after it
		s := startScenario(t, 4, 3)
		byzantine, honest := s.nodes[3], s.nodes[:3]
		s.adversary.rewrites = []rewrite{func(*adversary, *node, wire.Message, []*node) bool { return true }}
		// All three honest votes are needed. One is late, so the others wait unverified.
		s.addRule(rule{getDelay: func(from, to *node, message wire.Message) time.Duration {
			if votes, isVotes := message.(*wire.Votes); isVotes && from == honest[0] && to == byzantine {
				invalid := certificate.SignedStatement{Statement: votes.Votes[0].Statement, Signer: 1}
				s.adversary.sendLater(invalidVoteDelay, byzantine, &wire.Votes{Votes: []certificate.SignedStatement{invalid}}, honest)
			}
			if from == honest[2] && isMessageOfType[*wire.Votes](from, to, message) {
				return 50 * time.Millisecond
			}
			return 0
		}})
		s.requireCertificate(honest, 500*time.Millisecond) // The checker verifies each commit QC.
		s.require(getStatus(honest[0]).View == 0, "no view change")
	}
}

func TestInvalidVoteOfAnotherMemberIsPenalizedOnArrival(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4, 3)
	invalid := certificate.SignedStatement{Signer: 1, Statement: certificate.Statement{Kind: certificate.KindPrepare, Epoch: 1, Height: s.checker.getTip().Height + 20}}
	s.send(s.nodes[3], &wire.Votes{Votes: []certificate.SignedStatement{invalid}}, s.nodes[0])
	s.runFor(50 * time.Millisecond)
	s.require(s.nodes[0].process.replica.IsIgnoring(3), "a penalty")
}

func TestForgedQCCommitsNothing(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31, tenByzantineIDs...)
	// Ten honest members vote to commit, so the Byzantine members hold 20 signatures.
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		return carriesVote(message, certificate.KindPrepare) && to.id >= 10 || from.isHonest() && carriesVote(message, certificate.KindCommit)
	})
	height := s.checker.getTip().Height
	s.requireNoCertificate(s.nodes[:1], 200*time.Millisecond)
	vote := s.nodes[0].process.signer.Released().Commit.Statement
	s.require(vote.Height > height && len(s.adversary.collectVotes(vote).Signers) == 20, "20 commit votes")
	for i, alter := range []func(*certificate.QC){
		func(*certificate.QC) {},
		func(qc *certificate.QC) { // a signature twice, under an absent member's ID
			qc.Signers, qc.Signatures = slices.Insert(qc.Signers, 10, 10), slices.Insert(qc.Signatures, 10, qc.Signatures[0])
		},
		func(qc *certificate.QC) {
			qc.Signers, qc.Signatures = append(qc.Signers, 31), append(qc.Signatures, qc.Signatures[0])
		},
		func(qc *certificate.QC) { // the prepare QC, relabelled
			*qc = *s.nodes[0].process.signer.Released().Lock
			qc.Kind = certificate.KindCommit
		},
	} {
		qc := s.adversary.collectVotes(vote)
		alter(qc)
		s.send(s.nodes[tenByzantineIDs[i]], &wire.QC{QC: *qc}, s.nodes...)
	}
	s.runFor(200 * time.Millisecond)
	s.require(!slices.ContainsFunc(s.nodes[:21], func(member *node) bool { return getStatus(member).Height > height }), "no commit")
}

// This test is not parallel, because it measures the heap.
func TestFarFutureMessagesLeaveMemoryFlat(t *testing.T) {
	s := startScenario(t, 31, tenByzantineIDs...)
	target := s.nodes[1].process
	flood := func(roundCount int) uint64 {
		for range roundCount {
			for _, byzantine := range s.nodes[21:] {
				distant := certificate.Statement{Kind: certificate.KindPrepare, Epoch: 1 + s.random.Uint64N(3), View: s.random.Uint64N(2) << 40, Height: s.random.Uint64()}
				vote := certificate.SignedStatement{Statement: distant, Signer: byzantine.id}
				// The small message aliases the large frame, as a decoded one does.
				view, inputs := wire.ViewID{Epoch: distant.Epoch, View: distant.View}, wire.Inputs{make([]byte, 60_000)}
				batch := wire.NewBatch(view, byzantine.id, append(inputs, fmt.Append(nil, distant.Height)))
				for _, message := range []wire.Message{
					&wire.Cut{ViewID: view, Height: distant.Height, InheritedPart: make([]byte, 180_000)},
					&wire.Manifest{ViewID: view, Origin: byzantine.id, Sequence: uint64(s.now), Batches: []wire.BatchID{batch.GetID()}}, batch,
					&wire.Votes{Votes: slices.Repeat([]certificate.SignedStatement{vote}, 8)},
				} {
					target.replica.Receive(target.readClocks(), byzantine.id, must(wire.Decode(wire.Encode(message))))
				}
			}
			s.runFor(time.Millisecond)
		}
		s.requireCertificate(s.nodes[:21], 500*time.Millisecond)
		runtime.GC()
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		return statistics.HeapAlloc
	}
	const allowedGrowth = 24 << 20 // The second flood sends about 700 MB.
	if before, after := flood(50), flood(300); after > before+allowedGrowth {
		t.Errorf("the heap grew from %d to %d bytes", before, after)
	}
	s.require(getStatus(s.nodes[1]).View == 0, "no view change")
}

// countBlockBytes returns the bytes of blocks, batches and inline inputs that target has been sent since the call.
func (s scenario) countBlockBytes(target *node) *int {
	total := new(int)
	s.dropMessages(func(from, to *node, message wire.Message) bool {
		if to == target && (isMessageOfType[*wire.Blocks](from, to, message) || countInputs(message) > 0) {
			*total += wire.EstimateSize(message)
		}
		return false
	})
	return total
}

// submitLargeRequests gives the leader about 600 KB to order.
func (s scenario) submitLargeRequests() {
	for range 20 {
		request := s.createAction(s.clients.engineers[0])
		request.Context = must(certificate.NewContext(map[string]any{"padding": strings.Repeat("x", 30_000)}))
		s.submit(s.signRequest(request, s.clients.engineers[0]), s.nodes[0])
	}
}

func TestBlockRequestsAreNotAmplified(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4, 3)
	s.submitLargeRequests()
	s.runFor(time.Second)
	byzantine := s.nodes[3]
	sentBytes := s.countBlockBytes(byzantine)
	for range 500 {
		s.send(byzantine, &wire.BlockRequest{Hash: s.checker.getTip().hash}, s.nodes[0])
		s.runFor(10 * time.Millisecond)
	}
	s.require(*sentBytes > 1<<20 && *sentBytes < 16<<20, fmt.Sprintf("1 to 16 MiB of replies in 5 s, not %d bytes", *sentBytes))
}

// A congested link looks like loss, and resending would congest it further.
func TestStalledLeaderLimitsRetransmission(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	sentBytes := s.countBlockBytes(s.nodes[1])
	s.dropMessages(isMessageOfType[*wire.Cut])
	s.submitLargeRequests()
	s.runFor(time.Second)
	s.require(*sentBytes < 2<<20, fmt.Sprintf("under 2 MiB of cuts in 1 s, not %d bytes", *sentBytes))
}

// The offset 0 shows that nothing else keeps the members from voting.
func TestCutWithDistantTimeGetsNoVote(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-time.Hour, -10 * time.Second, 0, 10 * time.Second, 24 * time.Hour} {
		s := startScenario(t, 4, 0)
		s.takeOverLeader(100 * time.Millisecond)
		// A long pause makes a time far in the past later than the parent's.
		for _, member := range s.nodes {
			member.process.pauseFor(2 * time.Hour)
		}
		s.runFor(2*time.Hour + 50*time.Millisecond)
		forged := s.forgeEmptyCut(s.nodes[0], 0, s.checker.getTip(), s.getTrueTime().Add(offset))
		s.send(s.nodes[0], forged.cut, s.nodes...)
		s.runFor(100 * time.Millisecond)
		s.require((s.countVotes(forged) > 0) == (offset == 0), "votes only for the offset 0, not for "+offset.String())
		s.requireCertificate(s.nodes[1:], 5*time.Second)
		s.require(s.checker.getTip().Time.Sub(s.getTrueTime()).Abs() < time.Second, "the log's time to stay right")
	}
}

func TestDoubleVoteReportedByManyIsLoggedOnce(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 6)
	byzantine := s.nodes[6]
	vote := s.nodes[0].process.signer.Released().Prepare.Statement
	first := s.adversary.sign(byzantine, vote)
	vote.Hash[0] ^= 1
	second := s.adversary.sign(byzantine, vote)
	heal := s.partition(s.nodes[5:]) // Member 5 lags, and reports after the conviction.
	for _, member := range s.nodes[:6] {
		first, second = second, first
		member.process.replica.Receive(member.process.readClocks(), byzantine.id, &wire.Votes{Votes: []certificate.SignedStatement{first, second}})
	}
	s.runFor(2 * time.Second)
	heal()
	s.runFor(3 * time.Second)
	s.requireCertificate(s.nodes, time.Second)
	s.require(slices.Equal(s.checker.convicted, []certificate.MemberID{byzantine.id}), "one evidence entry")
	s.require(getStatus(s.nodes[5]).View == 0 && getStatus(s.nodes[5]).UnorderedCount == 0, "no view change and no report left unordered")
}

func TestTenMembersThatSplitVotesAreConvicted(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 31, tenByzantineIDs...)
	s.adversary.isInFirstHalf = makeNodeSet(s.nodes[:10])
	s.adversary.rewrites = []rewrite{(*adversary).splitVotes}
	s.require(s.runUntil(5*time.Second, func() bool { return len(s.checker.convicted) == 10 }), "ten convictions within 5 s")
}

func TestLeaderThatSplitsCutsIsConvictedAndReplaced(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 0)
	s.adversary.isInFirstHalf = makeNodeSet(s.nodes[1:4])
	s.adversary.rewrites = []rewrite{(*adversary).splitCuts}
	s.requireCertificate(s.nodes[1:], 3*time.Second)
	s.require(s.runUntil(2*time.Second, func() bool { return slices.Equal(s.checker.convicted, []certificate.MemberID{0}) }), "the leader's conviction")
}

// The checker reports a member that accepts both new views.
func TestSecondNewViewOfAViewIsIgnored(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4, 1)
	s.runFor(200 * time.Millisecond)
	// Every member prepares a block, but none learns of its QC, so no view change reports it.
	var prepared *certificate.Statement
	s.dropMessages(func(_, _ *node, message wire.Message) bool {
		if votes, isVotes := message.(*wire.Votes); isVotes && prepared == nil {
			prepared = &votes.Votes[0].Statement
		}
		return isMessageOfType[*wire.Votes](nil, nil, message) || isMessageOfType[*wire.QC](nil, nil, message)
	})
	isSecondSent := false
	s.adversary.rewrites = []rewrite{func(a *adversary, from *node, message wire.Message, targets []*node) bool {
		if first, isNewView := message.(*wire.NewView); isNewView && first.Statement.Hash != prepared.Hash {
			statement := first.Statement.Statement
			statement.Height, statement.Hash = prepared.Height, prepared.Hash
			second := &wire.NewView{Statement: a.sign(from, statement), ViewChanges: first.ViewChanges, HighestLock: a.collectVotes(*prepared)}
			a.sendLater(20*time.Millisecond, from, second, targets)
			isSecondSent = true
		}
		return false
	}}
	s.submit(s.createAction(s.clients.engineers[0]), s.nodes...)
	s.require(s.runUntil(time.Second, func() bool { return prepared != nil }), "a prepare vote")
	s.dropMessages(func(from, _ *node, _ wire.Message) bool { return from.id == 0 && getStatus(from).View == 0 })
	s.runFor(2 * time.Second)
	s.require(isSecondSent, "a second new view with another base")
}

// The checker reports a member that accepts the new view.
func TestNewViewWithoutTheHighestLockIsRefused(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4, 1)
	isForged := false
	s.adversary.rewrites = []rewrite{func(a *adversary, from *node, message wire.Message, targets []*node) bool {
		isRewritten := a.ignoreLock(from, message, targets)
		isForged = isForged || isRewritten
		return isRewritten
	}}
	s.dropMessages(func(from, _ *node, _ wire.Message) bool { return from.id == 0 && getStatus(from).View == 0 })
	s.requireCertificate(s.nodes[2:], 5*time.Second)
	s.require(isForged, "a new view that omits the lock of its view changes")
	s.require(getStatus(s.nodes[2]).View > 1, "a view after the one of that leader")
}

func TestAdversaryIgnoresAViewChangeOfAnUnknownSigner(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4, 1)
	viewChangeCount := len(s.adversary.viewChanges)
	statement := certificate.SignedStatement{Statement: certificate.Statement{Kind: certificate.KindViewChange, Epoch: 1, View: 1}, Signer: 200}
	s.adversary.observeMessage(s.nodes[1], &wire.ViewChange{Statement: statement})
	s.require(len(s.adversary.viewChanges) == viewChangeCount, "no stored view change")
}
