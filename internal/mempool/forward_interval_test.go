package mempool

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/wire"
)

func TestForwardsAreRateLimitedOnlyWhileTheLeaderIsTimed(t *testing.T) {
	h := startHarness(t)
	inputs := h.makeRequests(2*forwardBurstCount+3, requestSpec{})
	burst, delayed, last := inputs[:2*forwardBurstCount], inputs[2*forwardBurstCount:len(inputs)-1], inputs[len(inputs)-1]
	for _, input := range burst {
		h.submitAll(input)
		requireInputs(t, "the forward without a timer", h.takeSent(wire.ForwardToLeader), input)
	}
	h.timeRequests(1, requestSpec{PrincipalIndex: 1})
	for _, input := range delayed {
		h.submitAll(input)
		requireInputs(t, "the forward beyond the burst", h.takeSent(wire.ForwardToLeader))
	}
	h.now += forwardInterval
	requireInputs(t, "the forward after forwardInterval", h.takeSent(wire.ForwardToLeader), delayed...)
	h.submitAll(last)
	h.ChangeLeader()
	requireInputs(t, "the forward to a new leader", h.takeSent(wire.ForwardToLeader), inputs...)
}

func TestBurstOfForwardsToATimedLeaderIsNotDelayed(t *testing.T) {
	h := startHarness(t)
	h.timeRequests(1, requestSpec{PrincipalIndex: 1})
	for _, input := range h.makeRequests(forwardBurstCount, requestSpec{}) {
		h.submitAll(input)
		requireInputs(t, "the forward within the burst", h.takeSent(wire.ForwardToLeader), input)
	}
}
