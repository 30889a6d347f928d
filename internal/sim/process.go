package sim

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/ordering"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	storeSyncInterval = time.Second
	// maxAdvanceDelay lets events accumulate before Advance, as on a busy member.
	maxAdvanceDelay = 300 * time.Microsecond
)

// process is one run of a member, from start to crash. It takes the place of
// package member, and is the replica's replica.Host.
type process struct {
	sim       *simulation
	node      *node
	startedAt time.Duration
	nonce     certificate.Hash

	ledger       *ledger.Ledger
	store        *logstore.Store
	machine      *state.Machine
	keyring      *signer.Keyring
	signer       *signer.Signer
	replica      *replica.Replica
	storedHeight uint64
	// route is that of the last heartbeat that the replica sent.
	route wire.Route
	// verifiedAt is when the verifier finishes its work, if the process has no cpu.
	verifiedAt time.Duration

	// advanceAt is the time of the earliest scheduled Advance, or 0.
	advanceAt time.Duration
	isPaused  bool
	backlog   []func()
	// connections holds, by member ID, the peer's process as last reported to the replica.
	connections [MaxMemberCount + 1]*process
	history     processHistory

	// cpu is nil, and readers are unused, if computation takes the process no time.
	cpu     *processor
	readers [maxNodeCount]*reader
}

// open restores the member from its disk.
func (p *process) open() (err error) {
	s, node, logger := p.sim, p.node, slog.New(logHandler{p.node})
	if s.network.links != nil && node.isHonest() {
		p.cpu = new(processor)
	}
	if err := disk.CreateDirectory(node.disk, dataPath); err != nil {
		return err
	}
	p.ledger, err = ledger.Open(node.disk, dataPath, s.council, s.genesisEntries, ledger.Options{
		Store: logstore.Options{Layout: s.layout}, Logger: logger,
		State: state.Options{Verify: s.verifyInputs, ObserveExecution: p.chargeExecution, ObserveSelection: s.chargeSelection},
	})
	if err != nil {
		return err
	}
	if err := p.repairActiveSegment(); err != nil {
		return err
	}
	if !p.ledger.HasState() {
		return errors.New("the ledger cannot rebuild its state, although no sealed segment is damaged")
	}
	p.store, p.machine = p.ledger.Store, p.ledger.Machine
	p.storedHeight = p.store.Tip().Header.Height
	p.keyring = signer.NewKeyring(s.council.ID(), node.id, node.keys)
	var stored *signer.Stored
	p.signer, stored, err = signer.Open(node.disk, dataPath, p.keyring, p.storedHeight, s.walOptions)
	if err != nil {
		return err
	}
	s.checker.observeRestored(node, stored, p.signer.Current().Commit)
	p.checkRestoredState(stored)
	p.replica, err = replica.New(replica.Config{Store: p.store, Host: p, Config: consensus.Config{
		CouncilID: s.council.ID(), Self: node.id, Nonce: p.nonce, Machine: p.machine,
		Signer: p.signer, Stored: stored, Logger: logger, Verify: s.verifyAndCharge,
	}}, p.readClocks())
	if err != nil {
		return err
	}
	p.post(s.drawDuration(0, storeSyncInterval), p.syncStore)
	p.scheduleAdvance(s.now)
	return nil
}

func (p *process) readClocks() clock.Reading {
	elapsed := p.sim.now - p.startedAt
	drift := elapsed * p.node.driftPPM / 1e6
	return clock.Reading{Monotonic: time.Millisecond + elapsed + drift, Wall: p.sim.getTrueTime().Add(p.node.wallOffset + drift)}
}

// post runs handler after delay, if the process still exists and once it is not paused.
func (p *process) post(delay time.Duration, handler func()) {
	p.sim.scheduleAfter(delay, func() { p.handleEvent(handler) })
}

func (p *process) handleEvent(handler func()) {
	switch {
	case p.node.process != p:
	case p.isPaused:
		p.backlog = append(p.backlog, handler)
	case p.cpu != nil:
		p.queueEvent(handler)
	default:
		handler()
		p.scheduleAdvance(p.sim.now + p.sim.drawDuration(0, maxAdvanceDelay))
	}
}

func (p *process) resume() {
	p.isPaused = false
	for _, handler := range p.backlog {
		p.post(0, handler)
	}
	p.backlog = nil
	p.scheduleAdvance(p.sim.now)
}

func (p *process) scheduleAdvance(at time.Duration) {
	at = max(at, 1)
	if p.advanceAt != 0 && p.advanceAt <= at {
		return
	}
	p.advanceAt = at
	p.sim.scheduleAt(at, func() {
		if p.advanceAt == at && p.node.process == p {
			p.advanceAt = 0
			if p.cpu != nil {
				p.scheduleTurn(p.sim.now)
			} else {
				p.advance()
			}
		}
	})
}

func (p *process) advance() {
	if p.isPaused {
		return
	}
	now := p.readClocks()
	batch, err := p.replica.Advance(now)
	if err != nil {
		p.node.handleFailure(err)
		return
	}
	p.checkSigner()
	if batch != nil {
		for _, block := range batch.Blocks() {
			p.sim.checker.addBlock(block)
		}
		p.sim.chargeCost(signCost * time.Duration(len(batch.Votes())))
		delay := p.sim.drawDuration(0, p.node.fsyncDelay) + max(p.node.walStalledUntil-p.sim.now, 0)
		p.post(delay, func() { p.writeBatch(batch, delay) })
	}
	p.scheduleAdvance(p.sim.now + max(p.replica.Deadline()-now.Monotonic, 0) + 50*time.Microsecond)
}

// writeBatch leaves time between the fsync and the release, for a crash to fall in.
func (p *process) writeBatch(batch *signer.Batch, duration time.Duration) {
	if err := batch.Write(p.storedHeight); err != nil {
		p.node.handleFailure(err)
		return
	}
	releaseDelay := p.sim.drawDuration(0, p.node.fsyncDelay)
	p.post(releaseDelay, func() {
		if p.node.isHonest() { // A relay may use its own vote in a QC without ever sending it.
			p.sim.checker.observeOwnStatements(p.node, batch.Votes())
		}
		p.replica.FinishBatch(p.readClocks(), batch, duration+releaseDelay)
	})
}

func (p *process) syncStore() {
	if p.sim.now < p.node.storeStalledUntil {
		p.post(p.node.storeStalledUntil-p.sim.now, p.syncStore)
		return
	}
	var err error
	p.storedHeight, err = p.ledger.Sync()
	if err == nil {
		err = p.ledger.SaveSnapshot()
	}
	if err != nil {
		p.node.handleFailure(err)
		return
	}
	p.post(storeSyncInterval, p.syncStore)
}

// Send implements replica.Host.
func (p *process) Send(to certificate.MemberID, message wire.Message) {
	p.Multicast([]certificate.MemberID{to}, message)
}

// Multicast implements replica.Host.
func (p *process) Multicast(to []certificate.MemberID, message wire.Message) {
	if len(to) > 0 {
		p.transmit(message, filter(p.sim.nodes, func(target *node) bool { return slices.Contains(to, target.id) }))
	}
}

// Broadcast implements replica.Host.
func (p *process) Broadcast(message wire.Message) { p.transmit(message, p.sim.nodes) }

func (p *process) transmit(message wire.Message, targets []*node) {
	p.chargeSignature(message)
	if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat {
		p.route = heartbeat.Route
	}
	if p.node.isByzantine && p.sim.adversary.intercept(p.node, message, targets) {
		return
	}
	p.sim.send(p.node, message, targets...)
}

// SendSeal implements replica.Host.
func (p *process) SendSeal(to certificate.MemberID, epoch uint64) {
	p.post(p.node.fsyncDelay, func() {
		if seal, err := p.store.ReadSeal(epoch); err == nil {
			p.Send(to, &wire.QC{QC: seal.QC})
		}
	})
}

// StartPreverify implements replica.Host. The results can come in any order.
func (p *process) StartPreverify(block *certificate.Block) {
	p.sim.count(CounterPreverifiedBlock)
	var body *state.Body
	p.startWork(preverifiers, backgroundWork{
		run: func() time.Duration {
			body = p.machine.Preverify(block.Entries)
			p.node.chargeHostCost(inputCost * time.Duration(len(block.Entries)))
			return time.Duration(len(block.Entries)) * p.node.entryDelay
		},
		finish: func() { p.replica.FinishPreverify(p.readClocks(), block, body) },
	})
}

// StartJob implements replica.Host.
func (p *process) StartJob(job *ordering.Job) {
	p.sim.count(CounterJob)
	p.startWork(jobWorkers, backgroundWork{
		run: func() time.Duration {
			previousCount := p.sim.verifiedCount
			job.Run(p.machine)
			p.sim.chargeCost(parseCost * time.Duration(job.CountParsed()))
			return time.Duration(p.sim.verifiedCount-previousCount)*p.node.entryDelay + time.Duration(len(job.GetWork().ChangeSets))*p.node.changeSetDelay
		},
		finish: func() { p.replica.FinishJob(p.readClocks(), job) },
	})
}

// startWork runs work on one of the workers of kind. Without a cpu, all work waits for one verifier, for the delay that it returns.
func (p *process) startWork(kind workerKind, work backgroundWork) {
	if p.cpu != nil {
		p.queueWork(kind, work)
		return
	}
	p.post(p.sim.drawDuration(0, p.node.fsyncDelay/2), func() {
		p.verifiedAt = max(p.verifiedAt, p.sim.now) + work.run()
		p.post(p.verifiedAt-p.sim.now+p.sim.drawDuration(0, p.node.fsyncDelay/2), work.finish)
	})
}

// StartLogSync implements replica.Host.
func (p *process) StartLogSync(epoch uint64) {
	p.post(p.sim.drawDuration(0, 4*p.node.fsyncDelay)+max(p.node.storeStalledUntil-p.sim.now, 0), func() {
		var err error
		p.storedHeight, err = p.ledger.Sync()
		if err != nil {
			p.node.handleFailure(err)
			return
		}
		p.replica.FinishLogSync(epoch)
	})
}

// StartQCLookup implements replica.Host.
func (p *process) StartQCLookup(height uint64) {
	p.post(p.node.fsyncDelay, func() {
		qc, _ := p.store.ReadCommitQC(context.Background(), height) // a damaged frame has no QC
		p.replica.FinishQCLookup(qc)
	})
}

// GetStoredHeight implements replica.Host.
func (p *process) GetStoredHeight() uint64 { return p.storedHeight }

// Commit implements replica.Host.
func (p *process) Commit(commit *consensus.Commit) {
	if p.node.isHonest() {
		p.sim.checker.checkCommit(p.node, commit)
	}
	if observe := p.sim.clients.observeCommit; observe != nil {
		observe(p, commit)
	}
	last := commit.Blocks[len(commit.Blocks)-1]
	if last.NextMembershipHash == last.MembershipHash {
		return
	}
	transition := certificate.Transition{CertifiedHeader: certificate.CertifiedHeader{Header: last.Header, QC: *commit.QC}, Next: p.machine.Membership()}
	if err := p.ledger.Adopt(transition); err != nil {
		p.post(0, func() { p.node.handleFailure(err) })
	}
	p.sim.refreshConnections()
}

// Refuse implements replica.Host.
func (p *process) Refuse(input *state.Input, err error) {
	if observe := p.sim.clients.observeRefusal; observe != nil {
		observe(p, input, err)
	}
	if errors.Is(err, mempool.ErrOverloaded) {
		p.sim.clients.shedCount++
	}
	if ordered, isOrdered := errors.AsType[*state.OrderedError](err); isOrdered && input.Principal() != "" {
		p.sim.checker.checkAnswer(p.node, input.Key(), ordered.Index)
	}
}

// ObserveLatency implements replica.Host.
func (p *process) ObserveLatency(stage replica.Stage, duration time.Duration) {
	if stage == replica.StageRequest {
		p.sim.clients.longestWait = max(p.sim.clients.longestWait, duration)
	}
}
