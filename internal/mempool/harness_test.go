package mempool

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/pacemaker"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// In one late timeout the leader owes a cost of 750, of which 50 to one principal, or one unit every 5 ms.
const (
	owedRate      = 3000
	passOnTimeout = 110 * time.Millisecond
	lateTimeout   = 250 * time.Millisecond
	owedCost      = 750
	shareCost     = 50
	// largeCost is that of a request with largePadding.
	largePadding, largeCost = 24_300, 64
	// Principals from firstOtherIndex on are for the load that saturates the leader.
	firstOtherIndex, principalCount = 5, 25
)

// harness is a Pool with its Host and its state machine.
type harness struct {
	*Pool
	t       *testing.T
	council *statetest.Council

	now      time.Duration
	timeouts pacemaker.Timeouts
	tenure   time.Duration
	isLeader bool

	penalized     []certificate.MemberID
	refusedCount  int
	evidenceCount int
}

func startHarness(t *testing.T) *harness {
	t.Parallel()
	return newHarness(t)
}

func newHarness(t *testing.T) *harness {
	h := &harness{t: t, council: statetest.New(t, 4, principalCount, certificate.LatestRules), now: time.Hour, tenure: time.Hour}
	h.timeouts = pacemaker.Timeouts{
		Delay: 40 * time.Millisecond, PassOn: passOnTimeout, Overdue: 170 * time.Millisecond,
		Late: lateTimeout, BaseLate: lateTimeout, MaxExcuse: 2 * lateTimeout, OwedRate: owedRate, ServedRate: owedRate,
	}
	h.Pool = New(0, h.council.NewMachine(), h)
	return h
}

func startLeader(t *testing.T) *harness {
	h := startHarness(t)
	h.isLeader = true
	return h
}

func (h *harness) ReadOrderingClocks() (time.Duration, certificate.Timestamp) {
	return h.now, h.getTime()
}

func (h *harness) getTime() certificate.Timestamp             { return chaintest.GenesisTime.Add(h.now) }
func (h *harness) Timeouts() *pacemaker.Timeouts              { return &h.timeouts }
func (h *harness) LeaderTenure() time.Duration                { return h.tenure }
func (h *harness) IsLeader() bool                             { return h.isLeader }
func (h *harness) IsProposed(certificate.RequestKey) bool     { return false }
func (h *harness) Penalize(id certificate.MemberID, _ string) { h.penalized = append(h.penalized, id) }
func (h *harness) IsIgnoring(id certificate.MemberID) bool    { return slices.Contains(h.penalized, id) }
func (h *harness) Refuse(*state.Input, error)                 { h.refusedCount++ }
func (h *harness) ObserveEvidence(*certificate.Evidence)      { h.evidenceCount++ }
func (h *harness) ObserveWait(bool, time.Duration)            {}

type requestSpec = statetest.RequestSpec

func (h *harness) makeRequests(count int, spec requestSpec) (inputs []*state.Input) {
	if spec.Time == 0 {
		spec.Time = h.getTime()
	}
	for range count {
		inputs = append(inputs, h.council.NewRequest(spec))
	}
	return inputs
}

func (h *harness) makeEvidence() *state.Input {
	member, _ := h.council.Council.Membership().Find(3)
	signVote := func(hash byte) certificate.SignedStatement {
		return h.council.Sign(member.ID, certificate.Statement{Kind: certificate.KindPrepare, Epoch: 1, Height: 1, Hash: certificate.Hash{hash}})
	}
	return state.NewEvidenceInput(&certificate.Evidence{Key: member.SigningKey, First: signVote(1), Second: signVote(2)})
}

// forgeCopy returns input with the same key and an invalid signature.
func forgeCopy(input *state.Input) *state.Input {
	request := *input.Request()
	request.Signature[0] ^= 1
	return require.Value(state.NewRequestInput(request.Encode()))
}

// submitAll returns the number of inputs that are admitted.
func (h *harness) submitAll(inputs ...*state.Input) (admittedCount int) {
	for _, input := range inputs {
		if err := h.Submit(input); err == nil {
			admittedCount++
		} else if !errors.Is(err, ErrOverloaded) {
			h.t.Fatal(err)
		}
	}
	return admittedCount
}

// receiveAll delivers a peer's inputs, and returns how many were verified.
func (h *harness) receiveAll(from certificate.MemberID, mode wire.ForwardMode, inputs ...*state.Input) int {
	h.Receive(from, &Forward{Mode: mode, Inputs: inputs})
	return h.runJobs()
}

func (h *harness) runJobs() (verifiedCount int) {
	for job := h.TakeJob(); job != nil; job = h.TakeJob() {
		verifiedCount += len(job.Inputs)
		h.FinishJob(job, job.Run(h.machine))
	}
	return verifiedCount
}

// takeSent returns the inputs sent in one mode since the last call, and drops the others.
func (h *harness) takeSent(mode wire.ForwardMode) (inputs []*state.Input) {
	for _, message := range h.TakeForwards(true) {
		if message.Mode == mode {
			inputs = append(inputs, message.Inputs...)
		}
	}
	return inputs
}

func (h *harness) takePassedOn() []*state.Input {
	h.PassOnSlowInputs(passOnTimeout)
	return h.takeSent(wire.ForwardTimedBroadcast)
}

func (h *harness) buildBlock(inputs ...*state.Input) *state.Layer {
	layer, _ := h.machine.Build(nil, state.BlockContext{Epoch: 1, Time: h.getTime(), FirstIndex: h.council.Tip.LogSize}, inputs)
	return layer
}

func (h *harness) describeOrdered(inputs []*state.Input) (ordered []state.Ordered) {
	for _, input := range inputs {
		ordered = append(ordered, state.Ordered{
			Key: input.Key(), Principal: input.Principal(), ID: getID(input), Size: input.RequestSize(), Cost: h.machine.GetCost(input),
		})
	}
	return ordered
}

func (h *harness) commitInputs(inputs ...*state.Input) { h.MarkCommitted(h.describeOrdered(inputs)) }

// commitShares commits a late timeout's share for each of count principals, with IDs above all others.
func (h *harness) commitShares(firstIndex, count int) {
	var ordered []state.Ordered
	for index := range count {
		template := h.describeOrdered(h.makeRequests(1, requestSpec{PrincipalIndex: firstIndex + index, Time: h.getTime().Add(time.Second)}))
		ordered = append(ordered, slices.Repeat(template, shareCost)...)
	}
	h.MarkCommitted(ordered)
}

func (h *harness) saturateLeader() { h.commitShares(firstOtherIndex, principalCount-firstOtherIndex) }

// measureDeadline returns the time until isMatch holds for the verdict, and calls step before each tick.
func (h *harness) measureDeadline(isMatch func(pacemaker.Verdict) bool, step func()) time.Duration {
	start := h.now
	for ; h.now < start+3*time.Second; h.now += pacemaker.TickInterval {
		if step(); isMatch(h.JudgeLeader(pacemaker.Watch{Since: 0, Until: h.now + 1})) {
			break
		}
	}
	return h.now - start
}

func isLate(verdict pacemaker.Verdict) bool { return verdict.IsLate }

func doNothing() {}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func requireInputs(t *testing.T, name string, actual []*state.Input, expected ...*state.Input) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		indexes := make([]int, len(actual))
		for i, input := range actual {
			indexes[i] = slices.Index(expected, input)
		}
		t.Fatalf("%s has the expected inputs at the indexes %v, expected all %d in order", name, indexes, len(expected))
	}
}
