package submit

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/listener"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// targetResponseSize is the size in bytes at which a stream's message is sent.
const targetResponseSize = 256 << 10

// Submit orders one request, and returns its certificate.
func (s *Service) Submit(ctx context.Context, message *bulwarkv1.SubmitRequest) (*bulwarkv1.SubmitResponse, error) {
	box := newOutbox()
	defer box.close()
	listener.GetCall(ctx).IsAnswering.Store(true)
	if err := s.admitSubmissions(ctx, box, []*bulwarkv1.Submission{{Request: message.GetRequest()}}); err != nil {
		return nil, err
	}
	for {
		select {
		case <-box.posted:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		for _, o := range box.take() {
			// Even the commit that this call has waited for may be that of an earlier call, and a later voted block may hold the decision.
			o.isRetry = o.isRetry || o.certificate == nil && o.refusal == nil
			proved, refusal := s.resolveOutcome(ctx, o)
			if refusal != nil {
				return nil, refusal.AsError()
			}
			if proved != nil {
				return s.buildSubmitResponse(ctx, message, proved)
			}
		}
	}
}

func (s *Service) buildSubmitResponse(ctx context.Context, message *bulwarkv1.SubmitRequest, proved *certificate.Certificate) (*bulwarkv1.SubmitResponse, error) {
	request, requestErr := certificate.ParseRequest(message.GetRequest())
	entry, entryErr := certificate.ParseEntry(proved.Entry)
	if err := errors.Join(requestErr, entryErr); err != nil {
		return nil, s.ConvertStoreError(err).AsError()
	}
	if entry.Request != nil && entry.Request.Digest() != request.Digest() {
		return nil, s.Refusef(bulwarkv1.Reason_REASON_CONFLICT,
			"request ID %s of %s was already used for other content, at index %d", request.ID, request.Principal, proved.Index)
	}
	// The request has paid for its entry and proof, but transitions can be a thousand times its size.
	encoded := s.EncodeCertificate(proved, message.GetOmitTransitions())
	if size := len(encoded) - len(proved.Encode()); size > 0 {
		if err := listener.GetCall(ctx).Connection.Spend(ctx, size); err != nil {
			return nil, err
		}
	}
	return &bulwarkv1.SubmitResponse{Certificate: encoded, Summary: prover.BuildSummary(proved, entry)}, nil
}

type submitStream = connect.BidiStream[bulwarkv1.SubmitStreamRequest, bulwarkv1.SubmitStreamResponse]

// streamSession is one SubmitStream call. One goroutine receives, and the
// handler's own sends.
type streamSession struct {
	*Service
	stream *submitStream
	box    *outbox
	// unansweredCount counts the submissions that have not been answered.
	unansweredCount atomic.Int64
	// isCapacityDue has the sender report spare capacity, and isReportDue the load.
	isCapacityDue, isReportDue atomic.Bool
	// congestionEnded is nil unless the last load report showed a stall or an overload.
	congestionEnded <-chan struct{}
	// lagChanged is closed once the lag of that report is out of date.
	lagChanged <-chan struct{}

	// sequence is the latest membership that the client knows.
	sequence uint64
	// response is the message being built, with its size and the height of its header.
	response *bulwarkv1.SubmitStreamResponse
	size     int
	height   uint64
}

// SubmitStream orders many requests, and answers each as soon as it is committed or refused.
func (s *Service) SubmitStream(ctx context.Context, stream *submitStream) error {
	first, err := stream.Receive()
	if err != nil {
		return listener.IgnoreEOF(err)
	}
	if refusal := s.CheckVoting(); refusal != nil {
		return s.ReportRefusal(refusal)
	}
	session := &streamSession{Service: s, stream: stream, box: newOutbox(), sequence: first.GetMembershipSequence()}
	defer session.box.close()
	session.response = &bulwarkv1.SubmitStreamResponse{CertifiedHeader: s.EncodeRecentHeader()}
	session.addLoadReport()
	if err := session.flushResponse(); err != nil {
		return err
	}
	listener.GetCall(ctx).IsAnswering.Store(true)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	received := make(chan error, 1)
	go func() { received <- session.runReceiver(ctx, first) }()
	return session.runSender(ctx, received)
}

func (s *streamSession) runReceiver(ctx context.Context, message *bulwarkv1.SubmitStreamRequest) (err error) {
	for ; err == nil && ctx.Err() == nil; message, err = s.stream.Receive() {
		submissions := message.GetSubmissions()
		if len(submissions) > bulwarkv1.MaxSubmissionCount {
			return s.Refusef(bulwarkv1.Reason_REASON_MALFORMED, "message has %d submissions, the limit is %d", len(submissions), bulwarkv1.MaxSubmissionCount)
		}
		if message.GetQueriesCapacity() && s.hasSpareCapacity() {
			s.isCapacityDue.Store(true)
			s.box.posted.Notify()
		}
		if message.GetQueriesLoad() {
			s.isReportDue.Store(true)
			s.box.posted.Notify()
		}
		s.unansweredCount.Add(int64(len(submissions)))
		if err := s.admitSubmissions(ctx, s.box, submissions); err != nil {
			return err
		}
		if err := s.box.waitForCapacity(ctx); err != nil {
			return err
		}
	}
	return listener.IgnoreEOF(err)
}

// runSender answers until the client has closed its side and has every answer.
func (s *streamSession) runSender(ctx context.Context, received <-chan error) error {
	ticker := time.NewTicker(listener.CallTimeout / 4)
	defer ticker.Stop()
	for received != nil || s.unansweredCount.Load() > 0 {
		select {
		case <-s.box.posted:
			if err := s.sendOutcomes(ctx, s.box.take()); err != nil {
				return err
			}
		case <-s.congestionEnded:
			s.congestionEnded = nil
			s.isReportDue.Store(true)
			s.box.posted.Notify()
		case <-s.lagChanged:
			s.lagChanged = nil
			s.isReportDue.Store(true)
			s.box.posted.Notify()
		case err := <-received:
			if received = nil; err != nil {
				return err
			}
		case now := <-ticker.C:
			// A client that does not read blocks Send, and then the deadlines pass.
			controller, deadline := http.NewResponseController(listener.GetCall(ctx)), now.Add(listener.CallTimeout)
			_, _ = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline) // without them, the client reconnects
		case <-ctx.Done():
			return ctx.Err()
		}
		if refusal := s.CheckVoting(); refusal != nil {
			return refusal.AsError()
		}
	}
	return nil
}

func (s *streamSession) sendOutcomes(ctx context.Context, outcomes []outcome) error {
	for _, o := range outcomes {
		proved, refusal := s.resolveOutcome(ctx, o)
		if proved == nil && refusal == nil {
			continue
		}
		s.unansweredCount.Add(-1)
		hasOtherHeader := proved != nil && len(s.response.GetEntries()) > 0 && proved.Header.Height != s.height
		if hasOtherHeader || s.size > targetResponseSize {
			if err := s.flushResponse(); err != nil {
				return err
			}
		}
		if proved != nil {
			s.addEntry(o.tag, proved)
		} else {
			if refusal.GetReason() == bulwarkv1.Reason_REASON_OVERLOADED && s.congestionEnded == nil {
				s.isReportDue.Store(true)
			}
			s.response.Refusals = append(s.response.Refusals, &bulwarkv1.TaggedRefusal{Tag: o.tag, Refusal: refusal})
			s.size += len(refusal.GetMessage())
		}
	}
	s.response.HasSpareCapacity = s.isCapacityDue.Swap(false)
	if s.isReportDue.Swap(false) {
		s.addLoadReport()
	}
	if s.size == 0 && !s.response.GetHasSpareCapacity() && s.response.GetLoadReport() == nil {
		return nil
	}
	return s.flushResponse()
}

func (s *streamSession) addEntry(tag uint64, proved *certificate.Certificate) {
	if len(s.response.GetEntries()) == 0 {
		s.response.CertifiedHeader, s.height = proved.CertifiedHeader.Encode(), proved.Header.Height
	}
	proof := make([]byte, 0, len(proved.Proof)*len(certificate.Hash{}))
	for i := range proved.Proof {
		proof = append(proof, proved.Proof[i][:]...)
	}
	s.response.Entries = append(s.response.Entries, &bulwarkv1.ProvenEntry{Tag: tag, Index: proved.Index, Entry: proved.Entry, Proof: proof})
	s.size += len(proved.Entry) + len(proof)
}

func (s *streamSession) flushResponse() error {
	response := s.response
	response.Transitions = s.EncodeTransitions(s.sequence)
	s.sequence += uint64(len(response.GetTransitions()))
	s.response, s.size = new(bulwarkv1.SubmitStreamResponse), 0
	return s.stream.Send(response)
}
