package sim

import (
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// maxUnreadCount is the submissions of a colluding principal that a connection and its sender hold. Further ones are lost.
const maxUnreadCount = 1024

// streamMessage is a SubmitStreamRequest.
type streamMessage struct {
	submissions []submission
	queriesLoad bool
}

type submission struct {
	tag   uint64
	input *state.Input
}

type apiCandidate struct {
	apiTicket
	admission.Candidate
}

// apiStream is a member's end of a stream with its connection, and an admission.Connection.
type apiStream struct {
	port *apiPort
	// client is nil if the sender reads no answers.
	client *clientStream
	call   admission.Call

	credit admission.Credit
	// owner is the first principal that has paid for work of the connection.
	owner    string
	isSigned bool
	// drawnCost is the total from the shared budgets.
	drawnCost int

	unread                     []streamMessage
	unreadCount, receivedCount int
	// isReading is true from a message's arrival until its submissions are admitted or refused.
	isReading bool
	// current holds the submissions of that message which are yet to be screened.
	current    []submission
	receivedAt time.Time

	// unsent holds the answers that wait for the message in progress, if isSending.
	unsent                 []apiAnswer
	isSending, isReportDue bool
	// isCongested reports that the stream is in apiPort.congestedStreams.
	isCongested bool
}

func (a *apiPort) openStream(client *clientStream) *apiStream {
	stream := &apiStream{port: a, client: client, credit: admission.NewCredit(a.run.getTime())}
	if client != nil {
		a.clientStreams = append(a.clientStreams, stream)
	}
	return stream
}

func (s *apiStream) IsSigned() bool       { return s.isSigned }
func (s *apiStream) MarkSigned()          { s.isSigned = true }
func (s *apiStream) AddCredit(amount int) { s.credit.Add(amount, s.port.run.getTime()) }

func (s *apiStream) TrySpend(cost int) bool {
	budget, now := &s.port.signedBudget, s.port.run.getTime()
	if budget.turns.FreeCount > 0 && budget.limiter.AllowN(now, cost) || s.credit.Add(-cost, now) >= 0 {
		return true
	}
	s.AddCredit(cost)
	return false
}

func (s *apiStream) Transfer(payer *admission.Account, cost int) {
	s.isSigned = true
	if s.owner == "" {
		s.owner = payer.GetPrincipal()
	}
	s.AddCredit(cost)
}

// spend charges cost, and calls finish once the connection has no debt.
func (s *apiStream) spend(cost int, finish func()) {
	r, budget := s.port.run, &s.port.unsignedBudget
	if s.credit.Add(-cost, r.getTime()) >= 0 {
		finish()
		return
	}
	if s.isSigned {
		budget = &s.port.signedBudget
	}
	s.drawnCost += admission.TurnCost
	budget.draw(r.simulation, s.owner, s.drawnCost, func() { s.spend(-admission.TurnCost, finish) })
}

// appendSubmission adds input to the last unread message. With isLossy it drops what exceeds maxUnreadCount.
func (s *apiStream) appendSubmission(input *state.Input, isLossy bool) {
	if isLossy && s.unreadCount >= maxUnreadCount {
		return
	}
	if len(s.unread) == 0 || len(s.unread[len(s.unread)-1].submissions) == bulwarkv1.MaxSubmissionCount {
		s.unread = append(s.unread, streamMessage{})
	}
	last := &s.unread[len(s.unread)-1]
	last.submissions = append(last.submissions, submission{input: input})
	s.unreadCount++
	if !s.isReading {
		s.isReading = true
		s.port.run.scheduleAfter(0, s.readMessage) // after the rest of the sender's message
	}
}

func (s *apiStream) receiveMessage(message streamMessage) {
	s.unread, s.unreadCount = append(s.unread, message), s.unreadCount+len(message.submissions)
	if !s.isReading {
		s.readMessage()
	}
}

func (s *apiStream) readMessage() {
	s.isReading = len(s.unread) > 0
	if !s.isReading {
		return
	}
	a, message, size := s.port, s.unread[0], 0
	s.unread, s.unreadCount = s.unread[1:], s.unreadCount-len(message.submissions)
	for _, next := range message.submissions {
		size += len(next.input.Bytes())
	}
	cost := streamMessageCost + parseCost*time.Duration(len(message.submissions)) + 2*byteCost*time.Duration(size)
	s.spend(admission.FrameOverhead+size, func() {
		a.runTask(cost, func() {
			s.current, s.receivedAt = message.submissions, a.run.getTime()
			if message.queriesLoad {
				s.isReportDue = true
				s.wakeSender()
			}
			if len(s.current) == 0 {
				s.AddCredit(-admission.MessageCost)
			}
			s.screenSubmissions()
		})
	})
}

// screenSubmissions refuses or queues for authentication the next submissions of the current message.
func (s *apiStream) screenSubmissions() {
	a, count := s.port, len(s.current)
	if count == 0 {
		s.readMessage()
		return
	}
	if !s.isSigned {
		count = 1
	}
	var candidates []apiCandidate
	cost, earlierCosts := 0, map[string]int{}
	for _, received := range s.current[:count] {
		input := received.input
		next := apiCandidate{apiTicket{s, received.tag, input, s.receivedAt}, admission.NewCandidate(input, len(input.Bytes()))}
		isRefused := a.gate.Screen(s, &next.Candidate, earlierCosts, a.process.readClocks().Wall, a.run.getTime()) != admission.Admitted
		s.receivedCount++
		isRefused = isRefused || a.isWithholding() && a.run.strategy.ByzantineAPI == apiRefuse && s.receivedCount%2 == 1
		cost += next.GetConnectionCost(s, isRefused)
		if isRefused {
			next.answer(apiAnswer{err: mempool.ErrOverloaded})
		} else {
			candidates = append(candidates, next)
		}
	}
	s.current = s.current[count:]
	s.spend(cost, func() {
		if len(candidates) == 0 {
			s.screenSubmissions()
			return
		}
		a.jobs = append(a.jobs, authenticationJob{s, candidates})
		a.authenticateJobs()
	})
}

// submitAuthentic takes verified candidates. The keys of a liveness run are all active.
func (s *apiStream) submitAuthentic(candidates []apiCandidate) {
	var accepted []*state.Input
	isCharged := false
	for i := range candidates {
		next := &candidates[i]
		if s.addWaiter(next) {
			accepted = append(accepted, next.Input)
		} else {
			next.answer(apiAnswer{err: mempool.ErrOverloaded})
		}
		isCharged = isCharged || next.IsCharged
	}
	if isCharged {
		s.AddCredit(admission.FrameOverhead)
	}
	s.port.submitInputs(accepted)
	s.screenSubmissions()
}

func (s *apiStream) addWaiter(next *apiCandidate) bool {
	a, now := s.port, s.port.run.getTime()
	if !a.gate.CheckFullCost(s, &next.Candidate, now) {
		return false
	}
	payment, isAffordable := a.gate.Charge(s, &next.Candidate, now)
	if !isAffordable || !a.waiters.Add(next.Input.Key(), admission.Waiter[apiTicket]{Ticket: next.apiTicket, Payment: payment}) {
		return false
	}
	payment.Collect(now)
	return true
}

func (s *apiStream) wakeSender() {
	if !s.isSending {
		s.isSending = true
		s.port.run.scheduleAfter(0, s.sendAnswers)
	}
}

// makeFirstReport returns what a client that has long been connected knows about the member. s is nil if that is not running.
func (s *apiStream) makeFirstReport() *bulwarkv1.LoadReport {
	report := new(bulwarkv1.LoadReport)
	if s != nil {
		report.SetLag(s.port.lag.GetLag())
	}
	return report
}

// takeLoadReport returns a report, and has another follow a congested one.
func (s *apiStream) takeLoadReport() *bulwarkv1.LoadReport {
	a, report := s.port, s.port.makeLoadReport()
	if report.IsCongested() && !s.isCongested {
		s.isCongested, a.congestedStreams = true, append(a.congestedStreams, s)
		if len(a.congestedStreams) == 1 {
			a.watchCongestion()
		}
	}
	message := bulwarkv1.NewLoadReport(report.Delay, report.IsStalled, report.IsOverloaded)
	message.SetLag(a.lag.GetLag())
	return message
}

func (s *apiStream) sendAnswers() {
	answers, isReportDue, cost := s.unsent, s.isReportDue, streamMessageCost
	s.unsent, s.isReportDue, s.isSending = nil, false, len(answers) > 0 || isReportDue
	if !s.isSending {
		return
	}
	for _, answer := range answers {
		if answer.err == nil {
			cost += certificateCost + 2*byteCost*time.Duration(answer.size)
			continue
		}
		cost += refusalCost
		isReportDue = isReportDue || errors.Is(answer.err, mempool.ErrOverloaded) && !s.isCongested
	}
	var report *bulwarkv1.LoadReport
	if isReportDue && s.client != nil {
		report = s.takeLoadReport()
	}
	s.port.runTask(cost, func() {
		if s.client != nil {
			s.client.receiveResponse(answers, report)
		}
		s.sendAnswers()
	})
}
