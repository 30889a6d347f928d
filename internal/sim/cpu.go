package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// CPU times on one AMD EPYC core. journal/simulated-hosts.md gives the source of each.
const (
	signCost = 31 * time.Microsecond
	// A batch of signatures costs batchCost, and signatureCost for each. If one is
	// invalid, each is then verified alone.
	batchCost     = 25 * time.Microsecond
	signatureCost = 21 * time.Microsecond
	// frameCost covers the socket, TLS and decoding, on a connection's reader.
	frameCost = 20 * time.Microsecond
	// eventCost and sendCost are on the consensus goroutine. itemCost is added for
	// each input or statement in a message.
	eventCost = 3 * time.Microsecond
	sendCost  = 2 * time.Microsecond
	itemCost  = 500 * time.Nanosecond
	// blockCost and requestCost cover execution, hashing and storage.
	blockCost   = 100 * time.Microsecond
	requestCost = 10 * time.Microsecond
	// A selection takes runCost for each run of its sources, and candidateCost for each check of a candidate.
	runCost       = 80 * time.Nanosecond
	candidateCost = 400 * time.Nanosecond
	// unitCost is the most that a unit of metered cost may take on the consensus goroutine.
	unitCost = 50 * time.Microsecond
	// byteCost is for each pass over a byte: decryption, or a hash.
	byteCost = time.Nanosecond
)

const (
	// workerCoreCount is the cores of a four-core member that the consensus goroutine leaves.
	workerCoreCount = 3
	// A turn of the consensus goroutine that takes longTurnDuration is traced.
	longTurnDuration = 60 * time.Millisecond
	// wakeUpDelay is from an event to the turn of an idle consensus goroutine.
	wakeUpDelay = 100 * time.Microsecond
	// eventQueueLength is that of the member.
	eventQueueLength = 256
)

// processor is the CPU of an honest member: its consensus goroutine, and the cores
// on which its readers and its workers verify signatures.
type processor struct {
	events []func()
	// busyUntil ends the last turn of the consensus goroutine.
	busyUntil       time.Duration
	isTurnScheduled bool

	coresBusyUntil [workerCoreCount]time.Duration
	workers        [workerKindCount]workerPool
	lastSentCut    certificate.Rank
}

// measureCost runs work and returns the CPU time charged during it. The simulated time
// advances with each charge, so that what work sends or schedules is that much later.
func (s *simulation) measureCost(work func()) time.Duration { return s.measureScaledCost(100, work) }

func (s *simulation) measureScaledCost(percent int, work func()) time.Duration {
	startedAt := s.now
	s.chargePercent = percent
	work()
	cost := s.now - startedAt
	s.now, s.chargePercent = startedAt, 0
	return cost
}

func (s *simulation) chargeCost(cost time.Duration) {
	s.now += cost * time.Duration(s.chargePercent) / 100
}

// verifyAndCharge is the certificate.VerifyFunc of a member.
func (s *simulation) verifyAndCharge(checks []certificate.SignatureCheck) []bool {
	results, count := s.verifySignatures(checks), time.Duration(len(checks))
	cost := batchCost + count*signatureCost
	if count > 1 && slices.Contains(results, false) {
		cost += count * (batchCost + signatureCost)
	}
	for i := range checks {
		cost += 2 * byteCost * time.Duration(len(checks[i].Message))
	}
	s.chargeCost(cost)
	return results
}

// verifyInputs is the state.Options.Verify of a member.
func (s *simulation) verifyInputs(checks []certificate.SignatureCheck) []bool {
	s.verifiedInputCount += len(checks)
	return s.verifyAndCharge(checks)
}

// chargeExecution is the state.Options.ObserveExecution of a member. An honest request takes its
// measured time, and a colluding principal's takes all that its metered cost allows. On a host,
// which is slower already, only a request with a set does.
func (p *process) chargeExecution(inputs []*state.Input) {
	if p.sim.chargePercent == 0 {
		return
	}
	var cost time.Duration
	for _, input := range inputs {
		if strings.HasPrefix(input.Principal(), colluderPrefix) && (p.node.host == nil || input.Request().Action == costlyAction) {
			cost += unitCost * time.Duration(p.machine.GetCost(input))
		} else {
			cost += requestCost
		}
	}
	p.sim.chargeCost(blockCost + min(cost, unitCost*state.MaxBlockCost))
}

// chargeSelection is the state.Options.ObserveSelection of a member.
func (s *simulation) chargeSelection(work state.SelectionWork) {
	s.chargeCost(runCost*time.Duration(work.RunCount) + candidateCost*time.Duration(work.CheckCount))
}

func countInputs(message wire.Message) (count int) {
	switch message := message.(type) {
	case *wire.Forward:
		return len(message.Inputs)
	case *wire.Batch:
		return len(message.Inputs)
	case *wire.Cut:
		for _, group := range message.Inline {
			count += len(group.Inputs)
		}
	}
	return count
}

// chargeMessage charges the consensus goroutine for a message that it receives. It hashes a cut, and parses no input.
func (p *process) chargeMessage(message wire.Message) {
	p.sim.chargeCost(itemCost * time.Duration(len(listStatements(message))))
	if _, isCut := message.(*wire.Cut); isCut {
		p.sim.chargeCost(2 * byteCost * time.Duration(wire.EstimateSize(message)))
	}
}

// queueEvent passes handler to the consensus goroutine.
func (p *process) queueEvent(handler func()) {
	p.cpu.events = append(p.cpu.events, handler)
	p.scheduleTurn(p.sim.now + wakeUpDelay)
}

func (p *process) scheduleTurn(at time.Duration) {
	if !p.cpu.isTurnScheduled {
		p.cpu.isTurnScheduled = true
		p.sim.scheduleAt(max(at, p.cpu.busyUntil), p.runTurn)
	}
}

// runTurn is one iteration of the member's loop: the queued events, and then Advance.
func (p *process) runTurn() {
	s, cpu := p.sim, p.cpu
	if p.node.process == p && !p.isPaused {
		count := min(len(cpu.events), eventQueueLength)
		cost := p.measureTurn(func() {
			for i := 0; i < count && p.node.process == p; i++ {
				s.chargeCost(eventCost)
				cpu.events[i]()
			}
			if s.chargeCost(eventCost); p.node.process == p {
				p.advance()
			}
		})
		if cost > longTurnDuration {
			s.tracef("%s is busy for %s with %d events", p.node, roundDuration(cost), count)
		}
		cpu.events, cpu.busyUntil = slices.Delete(cpu.events, 0, count), s.now+cost
	}
	cpu.isTurnScheduled = false
	if len(cpu.events) > 0 && p.node.process == p && !p.isPaused {
		p.scheduleTurn(s.now)
	}
}

// workerKind selects a group of a member's goroutines.
type workerKind int

const (
	preverifiers workerKind = iota
	jobWorkers
	workerKindCount
)

// workerCounts are those of package member.
var workerCounts = [workerKindCount]int{preverifiers: 1, jobWorkers: 2}

// backgroundWork is a task outside the consensus goroutine.
type backgroundWork struct {
	// run returns the time that the work takes in a run without CPU times.
	run    func() time.Duration
	finish func()
}

type workerPool struct {
	queue     []backgroundWork
	busyCount int
}

func (p *process) queueWork(kind workerKind, work backgroundWork) {
	pool := &p.cpu.workers[kind]
	pool.queue = append(pool.queue, work)
	p.sim.scheduleAfter(0, func() { p.runWorker(kind) })
}

func (p *process) runWorker(kind workerKind) {
	pool := &p.cpu.workers[kind]
	if len(pool.queue) == 0 || pool.busyCount == workerCounts[kind] {
		return
	}
	work := pool.queue[0]
	pool.queue = pool.queue[1:]
	pool.busyCount++
	p.runTask(p.sim.measureCost(func() { work.run() }), func() {
		pool.busyCount--
		p.handleEvent(work.finish)
		p.runWorker(kind)
	})
}

// chargeSignature charges for the signature of an acknowledgement, or of a leader's new cut.
func (p *process) chargeSignature(message wire.Message) {
	switch message := message.(type) {
	case *wire.Ack:
		p.sim.chargeCost(signCost)
	case *wire.Cut:
		if rank := (certificate.Rank{Epoch: message.Epoch, View: message.View, Height: message.Height}); p.cpu != nil && rank.Compare(p.cpu.lastSentCut) > 0 {
			p.cpu.lastSentCut = rank
			p.sim.chargeCost(signCost)
		}
	}
}
