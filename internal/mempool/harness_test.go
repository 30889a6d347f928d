package mempool

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// These are the limits on fast members.
const (
	rebroadcastTimeout = 110 * time.Millisecond
	lateTimeout        = 250 * time.Millisecond
	quota, serviceRate = 75, 300
	// largeCost is that of a request with largePadding.
	largePadding, largeCost = 24_300, 64
	principalCount          = 40
	// loneWindowCost is the forward window of a lone principal: its base and four fifths of the shared cost.
	loneWindowCost = baseWindowCost + (4*sharedWindowCost+4)/5
)

// earlierID and laterID sort before and after the ID of every request.
var earlierID, laterID = certificate.RequestID{}, certificate.RequestID{0xff}

// harness is a Pool with its Host and its state machine.
type harness struct {
	*Pool
	t       *testing.T
	council *statetest.Council

	now      time.Duration
	isLeader bool

	penalized     []certificate.MemberID
	refusals      []error
	evidenceCount int
}

func startHarness(t *testing.T) *harness {
	t.Parallel()
	h := &harness{t: t, council: statetest.New(t, 4, principalCount, certificate.LatestRules), now: time.Hour}
	h.Pool = New(0, h.council.NewMachine(), h)
	h.SetLimits(Limits{
		Delay: 40 * time.Millisecond, Late: lateTimeout, Rebroadcast: rebroadcastTimeout, CopyDelay: rebroadcastTimeout, Overdue: 170 * time.Millisecond,
		QueueTime: lateTimeout, RejoinDelay: time.Second, Quota: quota, MinServiceRate: serviceRate, MaxServiceRate: serviceRate,
	})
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
func (h *harness) IsLeader() bool                             { return h.isLeader }
func (h *harness) IsProposed(certificate.RequestKey) bool     { return false }
func (h *harness) Penalize(id certificate.MemberID, _ string) { h.penalized = append(h.penalized, id) }
func (h *harness) IsIgnoring(id certificate.MemberID) bool    { return slices.Contains(h.penalized, id) }
func (h *harness) Refuse(_ *state.Input, err error)           { h.refusals = append(h.refusals, err) }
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

// makeBroadLoad returns count requests of each of the first authorCount principals.
func (h *harness) makeBroadLoad(authorCount, count int) (inputs []*state.Input) {
	for index := range authorCount {
		inputs = append(inputs, h.makeRequests(count, requestSpec{PrincipalIndex: index})...)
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
	for _, message := range h.TakeForwards() {
		if message.Mode == mode {
			inputs = append(inputs, message.Inputs...)
		}
	}
	return inputs
}

func (h *harness) takeRebroadcasts() []*state.Input {
	h.RebroadcastSlowInputs(rebroadcastTimeout)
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

func (h *harness) proposeInputs(inputs ...*state.Input) { h.MarkProposed(h.describeOrdered(inputs)) }
func (h *harness) commitInputs(inputs ...*state.Input)  { h.MarkCommitted(h.describeOrdered(inputs)) }

// proposeUnknown proposes count inputs of principal 0 that other members have forwarded.
func (h *harness) proposeUnknown(count, cost int, id certificate.RequestID) {
	h.MarkProposed(slices.Repeat([]state.Ordered{{Principal: h.makeRequests(1, requestSpec{})[0].Principal(), ID: id, Cost: cost}}, count))
}

// describeOthers returns a block with the given cost of each of authorCount principals that submit nothing here.
func describeOthers(authorCount, cost int) (ordered []state.Ordered) {
	for index := range authorCount {
		ordered = append(ordered, state.Ordered{Principal: "other" + strconv.Itoa(index), Cost: cost})
	}
	return ordered
}

func (h *harness) serveQuota()  { h.proposeUnknown(quota, 1, earlierID) }
func (h *harness) raiseDemand() { h.MarkProposed(describeOthers(busyQuotaCount, quota)) }
func (h *harness) saturateLeader() {
	h.MarkCommitted(describeOthers(colluderCount+broadQuotaCount, quota))
}

// startFloods makes the member busy with count principals from firstIndex on, as if it had refused their requests.
func (h *harness) startFloods(firstIndex, count int) {
	for index := range count {
		author := h.getPrincipal(h.makeRequests(1, requestSpec{PrincipalIndex: firstIndex + index})[0].Principal())
		isNew := !author.isOverShare
		h.countDemand(h.now-rebroadcastTimeout, author, 2*quota)
		if h.countDemand(h.now, author, busyQuotaCount*quota); isNew {
			author.aheadSince = h.now
		}
	}
}

// starveFloods starts more floods than a leader with enough CPU leaves unserved. Principal 0 has one.
func (h *harness) starveFloods() { h.startFloods(0, maxUnservedCount+1) }

// commitFor commits an empty block now and at each tick of duration.
func (h *harness) commitFor(duration time.Duration) {
	h.commitInputs()
	for range duration / peers.TickInterval {
		h.now += peers.TickInterval
		h.commitInputs()
	}
}

// noDeadline is for how long measureDeadlines waits.
const noDeadline = 3 * time.Second

// measureDeadlines returns the time until each result of CheckTimers reaches lateTimeout. It calls step before each tick.
func (h *harness) measureDeadlines(step func(elapsed time.Duration)) (late, unserved time.Duration) {
	late, unserved = noDeadline, noDeadline
	for start := h.now; h.now-start < unserved; h.now += peers.TickInterval {
		step(h.now - start)
		h.RebroadcastSlowInputs(rebroadcastTimeout)
		wait, unservedWait := h.CheckTimers()
		if wait >= lateTimeout {
			late = min(late, h.now-start)
		}
		if unservedWait >= lateTimeout {
			unserved = h.now - start
		}
	}
	return late, unserved
}

func (h *harness) requireDeadline(expected time.Duration) {
	h.t.Helper()
	late, _ := h.measureDeadlines(func(time.Duration) {})
	require.Equal(h.t, "the deadline", late, (expected + peers.TickInterval - 1).Truncate(peers.TickInterval))
}

func doNothing(*harness) {}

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
