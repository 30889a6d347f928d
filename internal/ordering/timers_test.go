package ordering

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	unnamedCause = "a certified manifest is in no cut"
	unknownCause = "leader's cut follows a gap or names an unknown manifest"
	blockedCause = "members cannot vote for the leader's block"
)

func (h *harness) fillWindow() {
	for h.cutHeight < h.voter.CertifiedHeight()+CutWindow {
		h.sendCut()
	}
}

func TestLeaderOwesAFirstCutAndOneInEachIdleInterval(t *testing.T) {
	h := startHarness(t, 1)
	h.requireLateAfter(late, "new leader sent no valid cut")
	h.sendCut()
	h.requireLateAfter(peers.IdleBlockInterval+late, "leader sent no cut")
}

func TestLeaderIsTimedOnAQCThatItHasBeenOffered(t *testing.T) {
	h := startFollower(t)
	entry := h.spread(2, 1, h.makeInputs(1))
	h.requireLateAfter(late, unnamedCause)
	require.Equal(t, "the QCs sent to the leader unasked", len(takeSent[*wire.ManifestQC](h, 0)), 0)
	reminders := takeSent[*wire.CutRequest](h, 0)
	require.Equal(t, "the leader was told directly, again and again", len(reminders) > 2 && slices.Equal(reminders[0].Timed, []wire.Entry{entry}), true)
	h.deliver(0, &wire.ManifestRequest{Entry: entry})
	require.Equal(t, "the QCs sent on request", len(takeSent[*wire.ManifestQC](h, 0)), 1)
	h.sendCut(entry)
	h.requireOnTime()
	require.Equal(t, "the block's entries", len(h.blocks[2].Entries), 1)
}

// If all followers sent a slow leader every QC, that would overload it.
func TestLeaderAsksOnlyForTheTimedQCsThatItLacks(t *testing.T) {
	h := startHarness(t, 0)
	held := h.spread(2, 1, h.makeInputs(1))
	_, withheld := h.makeBatch(3, 1, h.makeInputs(1))
	h.deliver(1, &wire.CutRequest{ViewID: h.view.id, Timed: []wire.Entry{held, withheld.GetEntry()}})
	if requests := takeSent[*wire.ManifestRequest](h, 1); len(requests) != 1 || requests[0].Entry != withheld.GetEntry() {
		t.Errorf("the leader sent the requests %v, expected only that for the QC that it lacks", requests)
	}
}

func TestLeaderThatLacksTheQCsOfMoreThanFOriginsAsksForNone(t *testing.T) {
	h := startHarness(t, 0)
	h.deliver(1, &wire.CutRequest{ViewID: h.view.id, Timed: []wire.Entry{{Origin: 2, Sequence: 1}, {Origin: 3, Sequence: 1}}})
	require.Equal(t, "the requests for QCs", len(takeSent[*wire.ManifestRequest](h, 1)), 0)
}

func TestRemindersMakeTheLeaderSendEachCutAtMostOnce(t *testing.T) {
	h := startHarness(t, 0)
	reminder := &wire.CutRequest{ViewID: h.view.id, Timed: []wire.Entry{{Origin: 2, Sequence: 1}}}
	for follower, expectedCount := range map[certificate.MemberID]int{1: 0, 3: 1} {
		h.deliver(follower, reminder, reminder)
		require.Equal(t, "the cuts for two reminders", len(takeSent[*wire.Cut](h, follower)), expectedCount)
		h.deliver(follower, &wire.CutRequest{ViewID: h.view.id})
		require.Equal(t, "the cuts for a follower that has seen a heartbeat", len(takeSent[*wire.Cut](h, follower)), 1)
	}
}

// On a slow link, each copy of a large cut delays the leader's next message until more reminders arrive.
func TestRemindersOfALoadingMemberRepeatNoCut(t *testing.T) {
	follower := startHarness(t, 1)
	inheritance := require.Value(follower.config.Machine.Directory().ExportInheritance())
	entries := require.Value(state.BuildGenesisEntries(state.GenesisSpec{Time: chaintest.GenesisTime, Changes: inheritance.Settings, Inheritance: inheritance.Link}))
	follower.config.Machine = require.Value(state.New(chaintest.New(t, memberCount, entries...).Council, entries, state.Options{}))
	follower.runFor(late)
	reminders := takeSent[*wire.CutRequest](follower, 0)
	require.Equal(t, "whether the follower has sent several reminders", len(reminders) > 2, true)
	t.Run("leader", func(t *testing.T) {
		leader := startHarness(t, 0)
		require.Equal(t, "the first cuts", len(takeSent[*wire.Cut](leader, everyone)), 1)
		for _, reminder := range reminders {
			leader.deliver(1, reminder)
		}
		require.Equal(t, "the repeated cuts", len(takeSent[*wire.Cut](leader, 1)), 0)
	})
}

func TestRemindersCarryEachCommitQCOnce(t *testing.T) {
	h := startFollower(t)
	h.spread(2, 1, h.makeInputs(1))
	h.runFor(late)
	require.Equal(t, "the commit QCs", len(takeSent[*wire.QC](h, 0)), 1)
	h.sendCut()
	h.commit(2)
	h.runFor(late)
	require.Equal(t, "the commit QCs after another commit", len(takeSent[*wire.QC](h, 0)), 1)
}

func TestInvalidQCStartsNoTimer(t *testing.T) {
	h := startFollower(t)
	batch, qc := h.makeBatch(2, 1, h.makeInputs(1))
	qc.Signatures[1] = qc.Signatures[0]
	h.deliver(2, &qc.Manifest, batch, qc)
	h.runFor(2 * late)
	h.requireOnTime()
	require.Equal(t, "the penalties", len(h.penalized), 1)
}

// The origin has kept its QC from the leader, which so cuts without it when the window opens.
func TestSlowCommitsNeverCountAgainstTheLeader(t *testing.T) {
	h := startFollower(t)
	h.fillWindow()
	entry := h.spread(2, 1, h.makeInputs(1))
	for height := uint64(2); height <= 3; height++ {
		h.runFor(10 * late)
		h.requireOnTime()
		h.commit(height)
		h.runFor(delay)
		h.requireOnTime()
		if height == 2 {
			h.sendCut()
		}
	}
	h.sendCut(entry)
	h.requireOnTime()
}

func TestLeaderCannotHideBehindAWindowOfOtherCuts(t *testing.T) {
	h := startFollower(t)
	h.fillWindow()
	h.spread(2, 1, h.makeInputs(1))
	for height := uint64(2); height < 12; height++ {
		h.runFor(delay)
		h.commit(height)
		h.sendCut()
	}
	h.requireLate(unnamedCause)
}

func TestCutFarBeyondTheWindowStopsNoTimer(t *testing.T) {
	h := startFollower(t)
	entry := h.spread(2, 1, h.makeInputs(1))
	h.runFor(late - delay)
	for range acceptWindow {
		h.sendCut()
	}
	h.sendCut(entry)
	require.Equal(t, "the accepted height", h.view.cuts.getAcceptedHeight(), 1+acceptWindow)
	require.Equal(t, "IsTiming", h.IsTiming(), true)
}

func TestLeaderOwesTheCommitQCOfACutBeyondTheWindow(t *testing.T) {
	h := startFollower(t)
	for range acceptWindow + 1 {
		h.sendCut()
	}
	h.requireLateAfter(late, "leader has cut beyond its window")
	require.Equal(t, "the leader was asked for the QC", len(takeSent[*wire.QCRequest](h, 0)) > 0, true)
	h.commit(2)
	h.requireOnTime()
}

func TestLeaderCannotStayBeyondTheWindowByAddingCuts(t *testing.T) {
	h := startFollower(t)
	for range acceptWindow + 2 {
		h.sendCut()
	}
	for height := uint64(2); height < 9; height++ {
		h.runFor(delay)
		h.commit(height)
		h.sendCut()
	}
	h.requireLate("leader has cut beyond its window")
}

func TestFullWindowDoesNotExtendANewLeadersDeadline(t *testing.T) {
	h := startHarness(t, 2)
	h.voter.Receive(1, h.makeNewView(1))
	h.advance()
	h.runFor(delay)
	h.fillWindow()
	h.spread(3, 1, h.makeInputs(1))
	h.requireLateAfter(late-delay, unnamedCause)
}

func (h *harness) makeNewView(view uint64) *wire.NewView {
	genesis := h.council.Tip
	message := &wire.NewView{Statement: h.council.Sign(certificate.MemberID(view), certificate.Statement{
		Kind: certificate.KindNewView, Epoch: 1, View: view, Height: genesis.Height, Hash: genesis.Hash(),
	})}
	for _, id := range h.listPeers() {
		message.ViewChanges = append(message.ViewChanges, h.council.Sign(id, certificate.Statement{Kind: certificate.KindViewChange, Epoch: 1, View: view}))
	}
	return message
}

func TestLeaderMustKeepCuttingForABacklog(t *testing.T) {
	h := startFollower(t)
	h.sendCut(h.spread(2, 1, h.makeInputs(1000)))
	h.requireLateAfter(late, "leader did not serve a backlog")
	require.Equal(t, "the demanded height", takeSent[*wire.CutRequest](h, 0)[0].DemandedHeight, 1+pipelineDepth)
}

// The leader could otherwise replace an honest origin's manifest by one of its own making.
func TestManifestWithoutAQCStopsNoTimer(t *testing.T) {
	h := startFollower(t)
	batch, qc := h.makeBatch(2, 1000, h.makeInputs(1))
	h.sendCut(qc.GetEntry())
	h.deliver(0, &qc.Manifest, batch)
	h.requireLateAfter(late, unknownCause)
	require.Equal(t, "the leader was asked for the QC", len(takeSent[*wire.ManifestRequest](h, 0)) > 0, true)
	h.deliver(0, qc)
	h.requireOnTime()
}

func TestCutAfterAGapStopsNoTimer(t *testing.T) {
	h := startFollower(t)
	withheld := h.makeCut()
	h.sendCut()
	h.requireLateAfter(late, unknownCause)
	h.deliver(3, withheld)
	h.requireOnTime()
}

func TestCutThatOtherMembersMayFindUntimelyMustCommitSoon(t *testing.T) {
	h := startFollower(t)
	cut := h.makeCut()
	cut.Time = cut.Time.Add(2900 * time.Millisecond)
	h.deliver(0, h.signCut(cut))
	h.requireLateAfter(late, blockedCause)
	h.commit(2)
	h.requireOnTime()
}

func TestRejoinIsDeferredOnlyInAYoungView(t *testing.T) {
	rejoin := func(h *harness) wire.Entry {
		return h.spread(3, 1, wire.Inputs{h.council.NewRejoin(3, 1, certificate.Hash{1}).Bytes()})
	}
	t.Run("too early", func(t *testing.T) {
		h := startHarness(t, 2)
		h.voter.Receive(1, h.makeNewView(1))
		h.advance()
		h.sendCut(rejoin(h))
		h.requireLateAfter(late, blockedCause)
	})
	t.Run("too late", func(t *testing.T) {
		h := startFollower(t)
		cut := h.makeCut(rejoin(h))
		cut.DefersRejoins = true
		h.deliver(0, h.signCut(cut))
		h.requireLateAfter(late, "leader keeps a rejoin or a redemption out of its blocks")
	})
}

// Peers that send other batches may only have used up their budgets for replies.
func TestBatchThatNoPeerSendsEndsTheView(t *testing.T) {
	h := startFollower(t)
	_, lost := h.makeBatch(2, 1, h.makeInputs(1))
	slow, slowQC := h.makeBatch(3, 1, h.makeInputs(1))
	h.sendCut(lost.GetEntry(), slowQC.GetEntry())
	h.deliver(0, lost, slowQC)
	h.runFor(late + 2*delay)
	h.requireOnTime()
	h.deliver(3, slow)
	h.requireLateAfter(late, "no peer has a batch that the leader has named")
}
