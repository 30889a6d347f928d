package sim

import (
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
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

// These are the values of package api, with four threads.
const (
	apiWorkerCount     = 2
	maxSubmissionCount = 256
	principalUnitRate  = 4000
	shedDuration       = 200 * time.Millisecond
)

// maxUnreadCount is the submissions of a colluding principal that a connection and its sender hold. Further ones are lost.
const maxUnreadCount = 1024

// apiPort is the API server of one process in a stress run. It serves its streams in round-robin order.
type apiPort struct {
	run     *stressRun
	process *process
	// streams is indexed by client: a site's gateway, or a colluding principal.
	streams map[string]*apiStream
	// ready holds the streams that have unread submissions and no worker.
	ready           []*apiStream
	busyWorkerCount int
	// waiters holds the stream of each submission that the replica has.
	waiters map[certificate.RequestKey]*apiStream
	// budgets and shedUntil are indexed by principal.
	budgets   map[string]*rate.Limiter
	shedUntil map[string]time.Duration
}

type apiStream struct {
	unread []*state.Input
	// isReading is true while the stream is in apiPort.ready, or has a worker.
	isReading bool
	// unsent holds the answers that wait for the message in progress, if isSending.
	unsent    []apiAnswer
	isSending bool
}

// apiAnswer is a certificate, or a refusal.
type apiAnswer struct {
	key       certificate.RequestKey
	size      int
	isRefusal bool
}

func (r *stressRun) getPort(member *process) *apiPort {
	port := r.ports[member.node.index]
	if port == nil || port.process != member {
		port = &apiPort{
			run: r, process: member, streams: make(map[string]*apiStream), waiters: make(map[certificate.RequestKey]*apiStream),
			budgets: make(map[string]*rate.Limiter), shedUntil: make(map[string]time.Duration),
		}
		r.ports[member.node.index] = port
	}
	return port
}

// receiveSubmission adds input to the stream of client.
func (a *apiPort) receiveSubmission(client string, input *state.Input) {
	stream := a.streams[client]
	if stream == nil {
		stream = new(apiStream)
		a.streams[client] = stream
	}
	if client == input.Principal() && len(stream.unread) >= maxUnreadCount {
		return
	}
	if stream.unread = append(stream.unread, input); !stream.isReading {
		stream.isReading, a.ready = true, append(a.ready, stream)
		a.run.scheduleAfter(0, a.readMessage) // after the rest of the client's message
	}
}

// readMessage admits the next message, if a worker is free.
func (a *apiPort) readMessage() {
	p := a.process
	if len(a.ready) == 0 || a.busyWorkerCount == apiWorkerCount || p.node.process != p {
		return
	}
	if p.isPaused {
		p.handleEvent(func() { a.run.scheduleAfter(0, a.readMessage) })
		return
	}
	stream := a.ready[0]
	count := min(len(stream.unread), maxSubmissionCount)
	inputs := stream.unread[:count]
	a.ready, stream.unread = a.ready[1:], stream.unread[count:]
	a.busyWorkerCount++
	var admitted, refused []*state.Input
	cost := streamMessageCost
	for _, input := range inputs {
		isAdmitted, inputCost := a.admitInput(input)
		if cost += inputCost; isAdmitted {
			admitted = append(admitted, input)
		} else {
			refused = append(refused, input)
		}
	}
	if len(admitted) > 0 {
		cost += batchCost
	}
	p.node.host.runTask(cost, func() {
		for _, input := range refused {
			a.queueAnswer(stream, apiAnswer{key: input.Key(), isRefusal: true})
		}
		a.submitInputs(stream, admitted)
		if stream.isReading = len(stream.unread) > 0; stream.isReading {
			a.ready = append(a.ready, stream)
		}
		a.busyWorkerCount--
		a.readMessage()
	})
}

// admitInput refuses, before it verifies a signature, a principal that was just shed or is over its budget.
func (a *apiPort) admitInput(input *state.Input) (isAdmitted bool, cost time.Duration) {
	principal, bytesCost := input.Principal(), byteCost*time.Duration(len(input.Bytes()))
	if cost = parseCost + 2*bytesCost; !input.Request().Urgent && a.run.now < a.shedUntil[principal] {
		return false, cost
	}
	if a.budgets[principal] == nil {
		a.budgets[principal] = rate.NewLimiter(principalUnitRate, principalUnitRate)
	}
	if cost += admissionCost; !a.budgets[principal].AllowN(a.run.getTrueTime().Time(), a.process.machine.GetCost(input)) {
		return false, cost
	}
	return true, cost + signatureCost + 2*bytesCost
}

func (a *apiPort) submitInputs(stream *apiStream, inputs []*state.Input) {
	if len(inputs) == 0 {
		return
	}
	p := a.process
	p.machine.Authenticate(inputs)
	p.handleEvent(func() {
		for _, input := range inputs {
			a.waiters[input.Key()] = stream
		}
		a.run.chargeCost((itemCost + inputCost) * time.Duration(len(inputs)))
		p.replica.Submit(p.readClocks(), inputs)
	})
}

func (a *apiPort) resolveCommit(commit *consensus.Commit) {
	size := 0
	for _, block := range commit.Blocks {
		for _, entry := range block.Entries {
			size += len(entry)
		}
	}
	for i := range commit.Ordered {
		a.finishWaiter(apiAnswer{key: commit.Ordered[i].Key, size: size / len(commit.Ordered)})
	}
}

func (a *apiPort) resolveRefusal(input *state.Input, err error) {
	if errors.Is(err, mempool.ErrBacklog) {
		a.shedUntil[input.Principal()] = a.run.now + shedDuration
	}
	_, isOrdered := errors.AsType[*state.OrderedError](err)
	a.finishWaiter(apiAnswer{key: input.Key(), size: len(input.Bytes()), isRefusal: !isOrdered})
}

func (a *apiPort) finishWaiter(answer apiAnswer) {
	if stream := a.waiters[answer.key]; stream != nil {
		delete(a.waiters, answer.key)
		a.queueAnswer(stream, answer)
	}
}

func (a *apiPort) queueAnswer(stream *apiStream, answer apiAnswer) {
	if stream.unsent = append(stream.unsent, answer); !stream.isSending {
		stream.isSending = true
		a.run.scheduleAfter(0, func() { a.sendAnswers(stream) })
	}
}

func (a *apiPort) sendAnswers(stream *apiStream) {
	p, answers, cost := a.process, stream.unsent, streamMessageCost
	if stream.isSending = len(answers) > 0 && p.node.process == p; !stream.isSending {
		return
	}
	if p.isPaused {
		p.handleEvent(func() { a.run.scheduleAfter(0, func() { a.sendAnswers(stream) }) })
		return
	}
	stream.unsent = nil
	for _, answer := range answers {
		if answer.isRefusal {
			cost += refusalCost
		} else {
			cost += certificateCost + 2*byteCost*time.Duration(answer.size)
		}
	}
	p.node.host.runTask(cost, func() {
		for _, answer := range answers {
			a.run.deliverAnswer(p, answer)
		}
		a.sendAnswers(stream)
	})
}
