package ordering

import (
	"crypto/ed25519"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/merkle"
	"github.com/bulwark-council/bulwark/internal/pacemaker"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
	"github.com/bulwark-council/bulwark/internal/wal"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Member v mod 4 leads view v, and the quorum is three.
const (
	memberCount = 4
	delay       = 40 * time.Millisecond
	late        = 250 * time.Millisecond
	// everyone is the recipient of a broadcast.
	everyone = certificate.MemberID(255)
)

// harness is an Orderer with a real core and pool, and their hosts. The test plays the other members.
type harness struct {
	*Orderer
	t       *testing.T
	council *statetest.Council
	self    certificate.MemberID
	voter   *consensus.Core
	clock   time.Duration

	sent      []sentMessage
	pending   []*Job
	penalized []certificate.MemberID
	// blocks has the built blocks by height, and cutHeight is that of the test's last cut.
	blocks           map[uint64]*certificate.Block
	cutHeight        uint64
	hasDiscontinuity bool
}

type sentMessage struct {
	to      certificate.MemberID
	message wire.Message
}

func startHarness(t *testing.T, self certificate.MemberID) *harness {
	t.Parallel()
	h := &harness{t: t, council: statetest.New(t, memberCount, 2, certificate.LatestRules), self: self, clock: time.Second, blocks: map[uint64]*certificate.Block{}}
	councilID, machine, disk, options := h.council.Council.ID(), h.council.NewMachine(), memdisk.New(1), wal.Options{FileSize: 4 << 20}
	require.NoError(t, signer.InitializeWith(disk, "data", options))
	opened, stored, err := signer.Open(disk, "data", signer.NewKeyring(councilID, self, []ed25519.PrivateKey{h.getKey(self)}), 0, options)
	require.NoError(t, err)
	h.voter = consensus.New(consensus.Config{
		CouncilID: councilID, Self: self, Machine: machine, Signer: opened, Stored: stored, Logger: slog.New(slog.DiscardHandler), Verify: certificate.VerifyBatch,
	}, h, h)
	h.Orderer = New(Config{CouncilID: councilID, Self: self, Machine: machine, Verify: certificate.VerifyBatch, Core: h.voter, Pool: mempool.New(machine, h), Host: h})
	h.SetTiming(Timing{Delay: delay, Late: late, UsualLate: late})
	var frontier merkle.Frontier
	frontier.AppendEntries(h.council.Entries)
	tip := h.council.Certify(certificate.KindCommit, h.council.Tip)
	h.voter.Resume(&tip, frontier, &tip.Header)
	h.takeEvents()
	h.voter.MarkSealStored(1)
	for _, id := range h.listPeers() {
		h.voter.Receive(id, &wire.RecoveryReply{Position: &wire.SignerPosition{Epoch: 1, IsFirstProcess: true}})
	}
	h.advance()
	return h
}

// startFollower returns member 1 after a view of one second, whose last cut has just been committed.
func startFollower(t *testing.T) *harness {
	h := startHarness(t, 1)
	h.clock += time.Second
	h.sendCut()
	h.commit(1)
	h.sent = nil
	return h
}

func (h *harness) listPeers() []certificate.MemberID {
	return slices.DeleteFunc([]certificate.MemberID{0, 1, 2, 3}, func(id certificate.MemberID) bool { return id == h.self })
}

func (h *harness) getKey(id certificate.MemberID) ed25519.PrivateKey {
	member, _ := h.council.Council.Membership().Find(id)
	return h.council.PrivateKey(member.SigningKey)
}

func (h *harness) sign(id certificate.MemberID, hash certificate.Hash) certificate.Signature {
	return certificate.Signature(ed25519.Sign(h.getKey(id), wire.GetOrderingBytes(h.council.Council.ID(), hash)))
}

func (h *harness) getTime() certificate.Timestamp { return chaintest.GenesisTime.Add(h.clock) }

func (h *harness) ReadClocks() (time.Duration, certificate.Timestamp) { return h.clock, h.getTime() }

func (h *harness) ReadOrderingClocks() (time.Duration, certificate.Timestamp) { return h.ReadClocks() }

func (h *harness) OrderLeaders(*certificate.Membership, *certificate.Header) []certificate.MemberID {
	return []certificate.MemberID{0, 1, 2, 3}
}

func (h *harness) Send(to certificate.MemberID, message wire.Message) {
	h.sent = append(h.sent, sentMessage{to, message})
}

func (h *harness) signCutAs(id certificate.MemberID, cut *wire.Cut) certificate.Signature {
	return certificate.Signature(ed25519.Sign(h.getKey(id), new(cut.GetStatement(cut.Hash())).SigningBytes(h.council.Council.ID())))
}

func (h *harness) SignCut(cut *wire.Cut) (certificate.Signature, bool) {
	return h.signCutAs(h.self, cut), true
}

func (h *harness) SignOrdering(hash certificate.Hash) (certificate.Signature, bool) {
	return h.sign(h.self, hash), true
}

func (h *harness) Penalize(peer certificate.MemberID, _ string) {
	h.penalized = append(h.penalized, peer)
}

// SendCut reaches member 3 through a relay.
func (h *harness) SendCut(cut *wire.Cut) []certificate.MemberID {
	h.Broadcast(cut)
	return []certificate.MemberID{1, 2}
}

func (h *harness) RelayCut(from certificate.MemberID, _ *wire.Cut) bool {
	return from != h.voter.Leader()
}

func (h *harness) Broadcast(message wire.Message)                   { h.Send(everyone, message) }
func (h *harness) StartJob(job *Job)                                { h.pending = append(h.pending, job) }
func (h *harness) MayRedeem() bool                                  { return !h.hasDiscontinuity }
func (*harness) IsIgnoring(certificate.MemberID) bool               { return false }
func (*harness) IsBehindPeers() bool                                { return false }
func (*harness) TakePadding(uint64) bool                            { return false }
func (*harness) ObserveEvidence(*certificate.Evidence)              {}
func (*harness) ObserveWait(bool, time.Duration)                    {}
func (*harness) Refuse(*state.Input, error)                         {}
func (*harness) StartPreverify(*certificate.Block)                  {}
func (*harness) Append([]*certificate.Block, *certificate.QC) error { return nil }

func (h *harness) takeEvents() {
	for event, found := h.voter.TakeEvent(); found; event, found = h.voter.TakeEvent() {
		switch event.Kind {
		case consensus.EventExecution:
			h.blocks[event.Block.Height] = event.Block
		case consensus.EventCommit:
			h.ObserveCommit(event.Commit)
		case consensus.EventView, consensus.EventEpoch, consensus.EventResumedEpoch:
			h.StartView()
		case consensus.EventPenalty, consensus.EventQC:
		}
	}
}

// advance runs the member and its jobs until neither has work.
func (h *harness) advance() {
	for hasWork := true; hasWork; {
		h.voter.Settle()
		h.takeEvents()
		h.Advance()
		h.voter.Vote()
		h.takeEvents()
		jobs := h.pending
		h.pending, hasWork = nil, len(jobs) > 0 || h.voter.HasWork()
		for _, job := range jobs {
			job.Run(h.config.Machine)
			h.FinishJob(job)
		}
	}
}

func (h *harness) runFor(duration time.Duration) {
	for end := h.clock + duration; h.clock < end; {
		h.clock += peers.TickInterval
		h.Tick()
		h.advance()
		h.observe()
	}
}

func (h *harness) observe() pacemaker.Observation { return h.Observe(pacemaker.Watch{Until: h.clock}) }

func (h *harness) deliver(from certificate.MemberID, messages ...wire.Message) {
	for _, message := range messages {
		h.Receive(from, require.Value(wire.Decode(wire.Encode(message))))
	}
	h.advance()
}

func (h *harness) commit(height uint64) {
	h.voter.Receive(2, &wire.QC{QC: h.council.Certify(certificate.KindCommit, h.blocks[height].Header).QC})
	h.advance()
}

func (h *harness) makeInputs(count int) (inputs wire.Inputs) {
	for range count {
		inputs = append(inputs, h.council.NewRequest(statetest.RequestSpec{Time: h.getTime()}).Bytes())
	}
	return inputs
}

// makeBatch returns a batch of origin, and the QC of a manifest that lists only that.
func (h *harness) makeBatch(origin certificate.MemberID, sequence uint64, inputs wire.Inputs) (*wire.Batch, *wire.ManifestQC) {
	batch := wire.NewBatch(h.view.id, origin, inputs)
	qc := &wire.ManifestQC{Manifest: wire.Manifest{ViewID: h.view.id, Origin: origin, Sequence: sequence, Batches: []wire.BatchID{batch.GetID()}}}
	for _, id := range h.listPeers() {
		qc.Signatures = append(qc.Signatures, wire.MemberSignature{Signer: id, Signature: h.sign(id, qc.Hash())})
	}
	return batch, qc
}

// spread delivers all that an honest origin sends for a batch, and returns the entry that names it.
func (h *harness) spread(origin certificate.MemberID, sequence uint64, inputs wire.Inputs) wire.Entry {
	batch, qc := h.makeBatch(origin, sequence, inputs)
	h.deliver(origin, &qc.Manifest, batch, qc)
	return qc.GetEntry()
}

func (h *harness) makeCut(entries ...wire.Entry) *wire.Cut {
	h.cutHeight++
	return h.signCut(&wire.Cut{ViewID: h.view.id, Height: h.cutHeight, Time: h.getTime(), Entries: entries})
}

func (h *harness) signCut(cut *wire.Cut) *wire.Cut {
	cut.Signature = h.signCutAs(h.voter.Leader(), cut)
	return cut
}

func (h *harness) sendCut(entries ...wire.Entry) { h.deliver(h.voter.Leader(), h.makeCut(entries...)) }

// takeSent removes and returns the messages of type M to the recipient.
func takeSent[M wire.Message](h *harness, to certificate.MemberID) (messages []M) {
	h.sent = slices.DeleteFunc(h.sent, func(sent sentMessage) bool {
		message, isMatch := sent.message.(M)
		if isMatch && sent.to == to {
			messages = append(messages, message)
		}
		return isMatch && sent.to == to
	})
	return messages
}

func (h *harness) requireOnTime() {
	h.t.Helper()
	if observed := h.observe(); observed.Wait > late || observed.Fault != "" {
		h.t.Fatalf("the observation is %+v, expected no cause for a complaint", observed)
	}
}

func (h *harness) requireLate(cause string) {
	h.t.Helper()
	if observed := h.observe(); observed.Wait <= late || observed.WaitCause != cause {
		h.t.Fatalf("the observation is %+v, expected a wait above %s because %s", observed, late, cause)
	}
}

// requireLateAfter expects the first cause for a complaint after timeout, give or take two ticks.
func (h *harness) requireLateAfter(timeout time.Duration, cause string) {
	h.t.Helper()
	h.runFor(timeout - 2*peers.TickInterval)
	h.requireOnTime()
	h.runFor(4 * peers.TickInterval)
	h.requireLate(cause)
}
