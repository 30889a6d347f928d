package apitest

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/api"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// Fault describes how a member misbehaves. The zero value is an honest member.
type Fault struct {
	// BrokenLinkCount lowers the number of live peers in the status, which lists none.
	BrokenLinkCount int
	// IsFrozen stops its traffic without closing connections.
	IsFrozen      bool
	ResponseDelay time.Duration
	// IsSyncing makes it report that it has not caught up.
	IsSyncing bool
	// IsBusy makes it report a demand above that of an incident, as colluding principals can.
	IsBusy bool
	// DropsRequests makes it order nothing, but answer when others do.
	DropsRequests bool
	// CensoredPrincipal is DropsRequests for one principal.
	CensoredPrincipal string
	// ShedPrincipal is refused for its own backlog.
	ShedPrincipal string
	// ReplaysOldHeader opens each stream with the council's first header, and then stays silent.
	ReplaysOldHeader bool
	// ForwardInterval holds submissions until the next multiple of it.
	ForwardInterval time.Duration
	// Capacity, unless nil, sheds the submissions above its rate.
	Capacity *rate.Limiter
	// Refusal refuses every submission.
	Refusal error
	// WrongIndex, unless zero, answers every submission with that entry.
	WrongIndex uint64
	// CorruptsResponses alters a byte of every entry that names an engineer.
	CorruptsResponses bool
	// Handler answers in place of the server: every call, or only those to HandlerPath.
	Handler     http.Handler
	HandlerPath string
	// QueryHandler answers query frames in place of the server.
	QueryHandler func(query []byte, send func(answer []byte))
}

// Member is one API server.
type Member struct {
	ID     certificate.MemberID
	Site   string
	Server *api.Server
	// Stop ends the server, and closes its connections.
	Stop context.CancelFunc

	council  *Council
	listener *listener
	registry *prometheus.Registry
	log      lineLog
	fault    atomic.Pointer[Fault]
}

// SetFault replaces the member's behaviour.
func (m *Member) SetFault(fault Fault) { m.fault.Store(&fault) }

func (m *Member) getFault() Fault {
	if fault := m.fault.Load(); fault != nil {
		return *fault
	}
	return Fault{}
}

// Submit implements api.Backend.
func (m *Member) Submit(inputs []*state.Input) {
	fault := m.getFault()
	if interval := fault.ForwardInterval; interval > 0 {
		m.council.group.Go(func() {
			time.Sleep(time.Until(time.Now().Truncate(interval).Add(interval)))
			m.forwardInputs(inputs, fault)
		})
		return
	}
	m.forwardInputs(inputs, fault)
}

// SubmitStatement implements api.Backend.
func (m *Member) SubmitStatement(_ *state.Directory, statement certificate.Statement) {
	m.council.mutex.Lock()
	signed := m.council.chain.Sign(m.ID, statement)
	m.council.mutex.Unlock()
	m.Submit([]*state.Input{state.NewStatementInput(signed)})
}

func (m *Member) forwardInputs(inputs []*state.Input, fault Fault) {
	for _, input := range inputs {
		err := fault.Refusal
		if fault.Capacity != nil && !fault.Capacity.Allow() {
			err = mempool.ErrOverloaded
		}
		if isRequestOf(input, fault.ShedPrincipal) {
			err = mempool.ErrBacklog
		}
		if fault.WrongIndex != 0 {
			err = &state.OrderedError{Index: fault.WrongIndex}
		}
		if err == nil && !fault.DropsRequests && !isRequestOf(input, fault.CensoredPrincipal) {
			err = m.council.Enqueue(input)
		}
		if err != nil {
			m.Server.Submissions.Refuse(input, err)
		}
	}
}

func isRequestOf(input *state.Input, principal string) bool {
	return input.Request() != nil && input.Principal() == principal
}

// Status implements api.Backend.
func (m *Member) Status() replica.Status {
	tip := m.council.store.Tip().Header
	status := replica.Status{State: wire.StateVoting, Epoch: tip.Epoch, Height: tip.Height, LogSize: tip.LogSize, BlockTime: tip.Time}
	status.IsBusy = m.council.isBusy() || m.getFault().IsBusy
	status.LivePeerCount = len(m.council.Pinned.Membership().Members()) - 1 - m.getFault().BrokenLinkCount
	if m.getFault().IsSyncing {
		status.State = wire.StateSyncing
	}
	return status
}

// GetLoad implements api.Backend. The blocks are full while the queue holds half of maxQueueDelay, and for a member that sheds everything.
func (m *Member) GetLoad() admission.Load {
	c := m.council
	c.mutex.Lock()
	defer c.mutex.Unlock()
	load := admission.Load{IsOverloaded: errors.Is(m.getFault().Refusal, mempool.ErrOverloaded) || time.Until(c.busyUntil) > maxQueueDelay/2}
	if len(c.queue) > 0 {
		load.Delay = time.Since(c.queue[0].queuedAt)
	}
	return load
}

// GetTimes implements api.Backend.
func (m *Member) GetTimes() replica.Times {
	wall := certificate.TimestampOf(time.Now())
	steady := wall.Add(-time.Duration(m.council.ClockStep.Load()))
	return replica.Times{Wall: wall.Add(-time.Duration(m.council.WallClockLag.Load())), Steady: steady, Council: steady.Add(time.Duration(m.council.LogLead.Load())), SteppedAt: certificate.Timestamp(m.council.steppedAt.Load())}
}

// SuspendHosts lets duration pass on every wall clock, and none in the council's time.
func (c *Council) SuspendHosts(duration time.Duration) {
	c.IsHalted.Store(true)
	defer c.IsHalted.Store(false)
	c.steppedAt.Store(int64(c.Members[0].GetTimes().Steady))
	c.ClockStep.Add(int64(duration))
	time.Sleep(duration)
}

// ReportTimeLag has every member log the step of its wall clock.
func (c *Council) ReportTimeLag() {
	for _, member := range c.Members {
		if statement, isDue := c.machine.Directory().FindDueTimeLag(member.ID, time.Duration(c.ClockStep.Load())); isDue {
			c.mutex.Lock()
			signed := c.chain.Sign(member.ID, statement)
			c.mutex.Unlock()
			c.checkError(c.Enqueue(state.NewStatementInput(signed)))
		}
	}
	time.Sleep(time.Second)
}

// isBusy reports whether submissions are queued at Capacity.
func (c *Council) isBusy() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Now().Before(c.busyUntil)
}

// GetHealth implements api.Backend.
func (m *Member) GetHealth() replica.Health { return replica.Health{State: m.Status().State} }

// ListUndialablePeers implements api.Backend.
func (*Member) ListUndialablePeers() []certificate.MemberID { return nil }

// MeasureDiskWait implements api.Backend.
func (*Member) MeasureDiskWait() time.Duration { return 0 }

// ListPublicKeys implements api.Backend. The council signs for its members, so they report none.
func (m *Member) ListPublicKeys() []certificate.PublicKey { return nil }

// GetVotedHeight implements api.Backend.
func (m *Member) GetVotedHeight() uint64 {
	height := m.council.store.Tip().Header.Height
	if m.council.HasVotedAhead.Load() {
		height++
	}
	return height
}

func (m *Member) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if fault := m.getFault(); fault.Handler != nil && (fault.HandlerPath == "" || fault.HandlerPath == request.URL.Path) {
			fault.Handler.ServeHTTP(writer, request)
			return
		}
		if m.getFault().ReplaysOldHeader {
			connect.NewBidiStreamHandler(bulwarkv1connect.CouncilServiceSubmitStreamProcedure, m.replayOldHeader).ServeHTTP(writer, request)
			return
		}
		next.ServeHTTP(&corruptingWriter{writer, m}, request)
	})
}

func (m *Member) replayOldHeader(ctx context.Context, stream *connect.BidiStream[bulwarkv1.SubmitStreamRequest, bulwarkv1.SubmitStreamResponse]) error {
	err := stream.Send(&bulwarkv1.SubmitStreamResponse{CertifiedHeader: m.council.firstHeader})
	<-ctx.Done()
	return err
}

type corruptingWriter struct {
	http.ResponseWriter
	member *Member
}

func (w *corruptingWriter) Write(data []byte) (int, error) {
	if w.member.getFault().CorruptsResponses {
		data = bytes.ReplaceAll(data, []byte("eng-"), []byte("eng_"))
	}
	return w.ResponseWriter.Write(data)
}

func (w *corruptingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *corruptingWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }
