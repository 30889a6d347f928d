package mempool

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestEachFloodGetsHalfOfWhatRemainsFreeOrOneInput(t *testing.T) {
	h := startHarness(t)
	for _, isUrgent := range []bool{false, true} { // a full budget of ordinary requests takes nothing from reserved ones
		for index, expectedCost := range []int{maxLocalCost / 2, maxLocalCost / 4, maxLocalCost / 8, 256, 128, 64, 64, 64} {
			flood := h.makeRequests(expectedCost/largeCost+2, requestSpec{PrincipalIndex: index, PaddingSize: largePadding, IsUrgent: isUrgent})
			requireEqual(t, "the admitted cost", h.submitAll(flood...)*largeCost, expectedCost)
		}
	}
	requireEqual(t, "the admitted messages of members", h.submitAll(h.makeEvidence(), h.council.NewRejoin(1, 1, certificate.Hash{})), 2)
}

func TestAccountingReturnsToZero(t *testing.T) {
	h := startLeader(t)
	inputs := append(h.makeRequests(5, requestSpec{}), h.makeRequests(5, requestSpec{PrincipalIndex: 1, IsUrgent: true})...)
	h.submitAll(append(inputs, inputs...)...)
	h.receiveAll(1, wire.ForwardTimedBroadcast, inputs[3:7]...)
	requireEqual(t, "Len", h.Len(), 10)
	h.commitInputs(inputs[:6]...)
	requireEqual(t, "QueueLen", h.QueueLen(), 4)
	h.RefuseAll(ErrOverloaded)
	h.now += time.Second
	h.ResendStale()
	requireEqual(t, "the refused count", h.refusedCount, 4)
	requireEqual(t, "the usage", h.total, usage{})
	requireEqual(t, "the count of items and principals", h.Len()+h.QueueLen()+len(h.principals), 0)
}

// startCongested returns a pool in which 60 requests of principal 0 have waited behind its share.
func startCongested(t *testing.T) *harness {
	h := startHarness(t)
	h.submitAll(h.makeRequests(60, requestSpec{})...)
	h.now += 2*lateTimeout + 1
	h.commitShares(0, 1)
	h.takePassedOn()
	return h
}

func TestCongestionShedsOnlyPrincipalsThatGetTheirShare(t *testing.T) {
	h := startCongested(t)
	requireEqual(t, "the admitted count of another principal", h.submitAll(h.makeRequests(100, requestSpec{PrincipalIndex: 1})...), 100)
	for range 10 { // for as long as it is shed
		requireEqual(t, "the admitted count of the served principal", h.submitAll(h.makeRequests(1, requestSpec{})...), 0)
		h.now += lateTimeout / 2
		h.commitShares(0, 1)
	}
	h.ChangeLeader()
	requireEqual(t, "the admitted count under a new leader", h.submitAll(h.makeRequests(1, requestSpec{})...), 1)
}

func TestBudgetUnderCongestionFollowsTheCommits(t *testing.T) {
	h := startHarness(t)
	completed, waiting := h.makeRequests(401, requestSpec{}), h.makeRequests(1, requestSpec{})
	h.submitAll(append(waiting, completed...)...)
	h.now += 2 * lateTimeout
	h.commitInputs(completed[:400]...)
	h.now += lateTimeout
	h.commitInputs(completed[400])
	h.commitShares(0, 1)
	h.takePassedOn()
	requireEqual(t, "the admitted count", h.submitAll(h.makeRequests(300, requestSpec{})...), 199)
}

func TestEvidenceGoesToEveryMemberAndActsAtOnce(t *testing.T) {
	h := startHarness(t)
	h.receiveAll(1, wire.ForwardTimedBroadcast, h.makeEvidence())
	requireEqual(t, "the observed evidence", h.evidenceCount, 1)
	h.RefuseAll(ErrOverloaded)
	evidence := h.makeEvidence()
	h.submitAll(evidence)
	requireInputs(t, "the broadcast", h.takeSent(wire.ForwardTimedBroadcast), evidence)
}

func TestForwardHoldsAtMostABlock(t *testing.T) {
	h := startHarness(t)
	h.submitAll(h.makeRequests(20, requestSpec{PaddingSize: largePadding})...)
	requireEqual(t, "the message count", len(h.TakeForwards(false)), 2)
}

func TestLostInputsAreResentAtGrowingIntervals(t *testing.T) {
	h := startHarness(t)
	h.submitAll(h.makeRequests(1, requestSpec{})...)
	h.now += passOnTimeout
	requireEqual(t, "the count passed on", len(h.takePassedOn()), 1)
	for _, interval := range []time.Duration{1, 1, 2, 4, 4} {
		h.now += interval*lateTimeout - 1
		h.ResendStale()
		requireEqual(t, "the count resent early", len(h.TakeForwards(true)), 0)
		h.now++
		h.ResendStale()
		requireEqual(t, "the count broadcast again", len(h.takeSent(wire.ForwardTimedBroadcast)), 1)
	}
	h.now += 2 * certificate.RequestWindow
	h.ResendStale()
	requireEqual(t, "the refused count after the request has expired", h.refusedCount, 1)
}

func TestProposedInputIsResentOnlyToANewLeader(t *testing.T) {
	h := startHarness(t)
	inputs := h.makeRequests(2, requestSpec{})
	h.submitAll(inputs...)
	h.MarkProposed(h.describeOrdered(inputs[:1]))
	h.ResendAll()
	requireInputs(t, "the forward", h.takeSent(wire.ForwardToLeader), inputs[1])
	h.ChangeLeader()
	requireInputs(t, "the forward to the new leader", h.takeSent(wire.ForwardToLeader), inputs...)
}

func TestSharesFillASecondBudgetAndNoMore(t *testing.T) {
	h := startHarness(t)
	h.timeouts.OwedRate *= 10 // for a share of 7 large requests
	admittedCount := 0
	for index := range principalCount {
		admittedCount += h.submitAll(h.makeRequests(7, requestSpec{PrincipalIndex: index, PaddingSize: largePadding, IsUrgent: true})...)
	}
	requireEqual(t, "the admitted cost", admittedCount*largeCost, 2*maxLocalCost)
	requireEqual(t, "the admitted evidence", h.submitAll(h.makeEvidence()), 1)
}
