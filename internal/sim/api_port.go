package sim

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// CPU times of the API port. journal/simulated-hosts.md gives the source of each.
const (
	// streamMessageCost covers the socket, TLS, HTTP/2 and protobuf for one message in either direction.
	streamMessageCost = 40 * time.Microsecond
	parseCost         = 2 * time.Microsecond
	// admissionCost covers the lookups, the cost estimate and the waiter of a submission that is not shed.
	admissionCost   = 6 * time.Microsecond
	refusalCost     = time.Microsecond
	certificateCost = 5 * time.Microsecond
)

// apiWorkerCount is the number of signature batches that package api verifies at once, with four threads.
const apiWorkerCount = 2

var errWaitTimeout = errors.New("the request was not committed within admission.WaitTimeout")

// apiPort drives package admission for one process of a liveness run, as package api does.
type apiPort struct {
	run     *livenessRun
	process *process
	gate    admission.Gate
	waiters *admission.Table[apiTicket]
	// The connections share these, by whether they have shown a valid signature.
	signedBudget, unsignedBudget sharedBudget
	// floods holds the stream of each colluding principal.
	floods map[string]*apiStream
	// jobs wait for one of apiWorkerCount workers.
	jobs            []authenticationJob
	busyWorkerCount int
	// congestedStreams get a load report at the end of the stall or the overload.
	congestedStreams []*apiStream
	// clientStreams get one at each change of lag.
	clientStreams []*apiStream
	lag           admission.LagFilter
}

// authenticationJob is the candidates of one message.
type authenticationJob struct {
	stream     *apiStream
	candidates []apiCandidate
}

// sharedBudget is a rate limit that its owners share equally.
type sharedBudget struct {
	limiter *rate.Limiter
	turns   admission.FairQueue[string]
}

func newSharedBudget(costPerSecond int) sharedBudget {
	return sharedBudget{rate.NewLimiter(rate.Limit(costPerSecond), costPerSecond/4), admission.FairQueue[string]{FreeCount: 1}}
}

// draw calls finish when owner has been given admission.TurnCost.
func (b *sharedBudget) draw(s *simulation, owner string, usage int, finish func()) {
	grant := func() {
		now := s.getTime()
		s.scheduleAfter(b.limiter.ReserveN(now, admission.TurnCost).DelayFrom(now), func() {
			b.turns.Release()
			finish()
		})
	}
	if b.turns.TryAcquire() {
		grant()
	} else {
		b.turns.Enqueue(owner, &admission.Turn{Usage: usage, Grant: grant})
	}
}

func (r *livenessRun) getPort(member *process) *apiPort {
	port := r.load.ports[member.node.index]
	if port != nil && port.process == member {
		return port
	}
	port = &apiPort{
		run: r, process: member, waiters: admission.NewTable[apiTicket](), floods: make(map[string]*apiStream),
		signedBudget: newSharedBudget(admission.SignedRate), unsignedBudget: newSharedBudget(admission.UnsignedRate),
	}
	port.gate = admission.Gate{Machine: member.machine, Accounts: admission.NewAccounts(), Waiters: port.waiters}
	r.load.ports[member.node.index] = port
	r.repeatEvery(admission.SweepInterval, func() {
		for _, expired := range port.waiters.Expire(r.getTime()) {
			expired.answer(apiAnswer{err: errWaitTimeout})
		}
	})
	r.repeatEvery(admission.ReportInterval, port.observeLag)
	return port
}

func (a *apiPort) observeLag() {
	if a.hasEnded() || a.process.isPaused || a.isWithholding() || !a.lag.Update(a.process.replica.GetLag(), a.run.getTime()) {
		return
	}
	a.run.tracef("%s reports a lag of %s", a.process.node, a.lag.GetLag())
	a.clientStreams = slices.DeleteFunc(a.clientStreams, func(stream *apiStream) bool { return stream.client.isClosed })
	for _, stream := range a.clientStreams {
		stream.isReportDue = true
		stream.wakeSender()
	}
}

func (a *apiPort) hasEnded() bool { return a.process.node.process != a.process }

// keepsStreams is false for a member that does not vote, whose streams package api refuses or ends.
func (a *apiPort) keepsStreams() bool { return !a.hasEnded() && a.process.replica.IsVoting() }

// runTask calls finish after work of the given cost, once the process is not paused. Only an honest member on a host pays.
func (a *apiPort) runTask(cost time.Duration, finish func()) {
	switch p := a.process; {
	case a.hasEnded():
	case p.isPaused:
		p.handleEvent(func() { a.run.scheduleAfter(0, func() { a.runTask(cost, finish) }) })
	case p.node.host != nil && p.node.isHonest():
		p.node.host.runTask(cost, finish)
	default:
		finish()
	}
}

// receiveSubmission adds input to the stream of a sender that reads no answers.
func (a *apiPort) receiveSubmission(sender string, input *state.Input) {
	stream := a.floods[sender]
	if stream == nil {
		stream = a.openStream(nil)
		a.floods[sender] = stream
	}
	stream.appendSubmission(input, sender == input.Principal())
}

// authenticateJobs verifies the oldest jobs as one batch, if a worker is free.
func (a *apiPort) authenticateJobs() {
	if len(a.jobs) == 0 || a.busyWorkerCount == apiWorkerCount {
		return
	}
	var jobs []authenticationJob
	var inputs []*state.Input
	cost := batchCost
	for len(a.jobs) > 0 && len(inputs) < bulwarkv1.MaxSubmissionCount {
		for _, next := range a.jobs[0].candidates {
			inputs = append(inputs, next.Input)
			cost += admissionCost + signatureCost + 2*byteCost*time.Duration(len(next.Input.Bytes()))
		}
		jobs, a.jobs = append(jobs, a.jobs[0]), a.jobs[1:]
	}
	a.busyWorkerCount++
	a.runTask(cost, func() {
		a.busyWorkerCount--
		a.process.machine.Authenticate(inputs)
		for _, job := range jobs {
			job.stream.submitAuthentic(job.candidates)
		}
		a.authenticateJobs()
	})
}

func (a *apiPort) isWithholding() bool {
	return a.process.node.isByzantine && a.run.strategy.ByzantineAPI != apiServe
}

// makeLoadReport has a member that withholds requests invite a copy of every one.
func (a *apiPort) makeLoadReport() admission.Report {
	if a.isWithholding() {
		return admission.Report{}
	}
	progress, now := a.process.replica.GetProgress(), a.process.readClocks().Monotonic
	return a.waiters.MakeReport(admission.Load{Delay: progress.GetDelay(now), IsOverloaded: now < progress.OverloadedUntil}, a.run.getTime())
}

// watchCongestion polls until it can report the end to the congested streams.
func (a *apiPort) watchCongestion() {
	a.run.scheduleAfter(admission.ReportInterval, func() {
		if a.hasEnded() {
			return
		}
		if a.makeLoadReport().IsCongested() {
			a.watchCongestion()
			return
		}
		for _, stream := range a.congestedStreams {
			stream.isCongested, stream.isReportDue = false, true
			stream.wakeSender()
		}
		a.congestedStreams = nil
	})
}

// submitInputs passes admitted inputs to the replica. A member that withholds them still answers those that others get ordered.
func (a *apiPort) submitInputs(inputs []*state.Input) {
	r, p := a.run, a.process
	if len(inputs) == 0 || a.isWithholding() {
		return
	}
	for _, input := range inputs {
		if sent := r.load.waiting[input.Key()]; sent != nil && sent.admittedAt == 0 {
			sent.admittedAt = r.now
		}
	}
	p.handleEvent(func() {
		r.chargeCost(itemCost * time.Duration(len(inputs)))
		p.node.chargeHostCost(inputCost * time.Duration(len(inputs)))
		p.replica.Submit(p.readClocks(), inputs)
	})
}

func (a *apiPort) resolveCommit(commit *consensus.Commit) {
	r, size := a.run, 0
	for _, block := range commit.Blocks {
		for _, entry := range block.Entries {
			size += len(entry)
		}
	}
	header := &commit.Blocks[len(commit.Blocks)-1].Header
	if header.Height > r.load.committedHeight {
		r.load.committedHeight = header.Height
		for i := range commit.Ordered {
			if sent := r.load.waiting[commit.Ordered[i].Key]; sent != nil && sent.committedAt == 0 {
				sent.committedAt = r.now
			}
		}
	}
	a.waiters.Resolve(commit.Ordered, r.getTime(), func(w admission.Waiter[apiTicket], _ uint64) {
		w.Ticket.answer(apiAnswer{header: header, size: size / len(commit.Ordered)})
	})
}

func (a *apiPort) resolveRefusal(input *state.Input, err error) {
	answer := apiAnswer{err: err}
	if _, isOrdered := errors.AsType[*state.OrderedError](err); isOrdered {
		answer = apiAnswer{header: new(a.process.store.Tip().Header), size: len(input.Bytes())}
	}
	a.waiters.Refuse(input, err, a.run.getTime(), func(refused apiTicket) { refused.answer(answer) })
}

// apiTicket is an admission.Ticket.
type apiTicket struct {
	stream     *apiStream
	tag        uint64
	input      *state.Input
	receivedAt time.Time
}

func (t apiTicket) GetCall() *admission.Call  { return &t.stream.call }
func (t apiTicket) IsAbandoned() bool         { return t.stream.client != nil && t.stream.client.isClosed }
func (t apiTicket) GetReceiveTime() time.Time { return t.receivedAt }

func (t apiTicket) answer(answer apiAnswer) {
	answer.tag, answer.key = t.tag, t.input.Key()
	t.stream.unsent = append(t.stream.unsent, answer)
	t.stream.wakeSender()
}

// apiAnswer is an entry of size bytes under header, or else the refusal err.
type apiAnswer struct {
	tag    uint64
	key    certificate.RequestKey
	header *certificate.Header
	size   int
	err    error
}
