package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/wire"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// maxLookupCount bounds the retries that wait for a search of the log, and the requests of unknown or suspended keys that wait for a commit.
	maxLookupCount = 1024
	// recentEntryCount entries at the end of the log are in the store's memory.
	recentEntryCount = 4096
)

// resolveOutcome turns an outcome into a certificate or a refusal. It returns neither if
// it has started a lookup or a wait, which will post another outcome for the ticket.
func (s *Server) resolveOutcome(ctx context.Context, o outcome) (*certificate.Certificate, *bulwarkv1.Refusal) {
	switch {
	case o.certificate != nil || o.refusal != nil:
	case o.isRetry && o.index+recentEntryCount < s.config.Store.Tip().Header.LogSize:
		// Reading the disk here would delay the stream's other outcomes.
		o.needsLookup = true
	default:
		o.certificate, o.refusal = s.proveEntry(ctx, o.index)
		o.needsLookup = o.isRetry && o.certificate != nil && isPending(o.certificate)
	}
	if o.needsLookup || o.keyRefusal != nil {
		// Anyone can send an unknown signer's request, so those must not take the slots of retries.
		slots, finish := s.lookupSlots, s.lookUpRetry
		if o.keyRefusal != nil {
			slots, finish = s.keyRefusalSlots, s.confirmKeyRefusal
		}
		if slots.tryAcquire() {
			go func() {
				defer slots.release()
				o.post(finish(ctx, o))
			}()
			return nil, nil
		}
		if o.keyRefusal != nil {
			o.post(s.checkKeyRefusal(o))
			return nil, nil
		}
		o.certificate, o.refusal = nil, overloadedRefusal
	}
	if o.refusal == nil {
		o.refusal = o.inactiveSubmission.checkEntry(o.certificate)
	}
	elapsed := time.Since(o.receivedAt)
	s.metrics.stages.recordAnswer(&o.ticket, o.refusal, elapsed)
	if o.refusal != nil {
		return nil, s.countRefusal(o.refusal)
	}
	s.metrics.responseSeconds.Observe(elapsed.Seconds())
	return o.certificate, nil
}

// lookUpRetry returns the request's latest entry, or else the refusal of o.
func (s *Server) lookUpRetry(ctx context.Context, o outcome) outcome {
	if !s.handlers.TryRLock() {
		return outcome{refusal: timeoutRefusal}
	}
	defer s.handlers.RUnlock()
	tipTime := s.config.Store.Tip().Header.Time
	proved, refusal := s.proveLatest(ctx, o.key, o.id.Time())
	if refusal.GetReason() != bulwarkv1.Reason_REASON_NOT_FOUND || o.refusal == nil {
		return outcome{certificate: proved, refusal: refusal}
	}
	// Only the log's time is final: by it, a block in flight may still hold the request.
	if o.refusal.GetReason() == bulwarkv1.Reason_REASON_EXPIRED && tipTime.Sub(o.id.Time()).Abs() <= certificate.RequestWindow {
		return outcome{refusal: timeoutRefusal}
	}
	return outcome{refusal: o.refusal}
}

// proveLatest proves the decision for a request, or else its pending entry. Only a decision is returned
// without waiting for the blocks that the member has voted for.
func (s *Server) proveLatest(ctx context.Context, key certificate.RequestKey, idTime certificate.Timestamp) (*certificate.Certificate, *bulwarkv1.Refusal) {
	height := s.config.Backend.GetVotedHeight()
	isSettled := s.hasCommitted(height)
	proved, refusal := s.proveCommitted(ctx, key, idTime)
	if isUndecided := refusal == notFoundRefusal || refusal == nil && isPending(proved); isSettled || !isUndecided {
		return proved, refusal
	}
	if refusal := s.waitForHeight(ctx, height); refusal != nil {
		return nil, refusal
	}
	return s.proveCommitted(ctx, key, idTime)
}

func (s *Server) proveCommitted(ctx context.Context, key certificate.RequestKey, idTime certificate.Timestamp) (*certificate.Certificate, *bulwarkv1.Refusal) {
	ctx, release, hasSlot := s.readSlots.acquire(ctx)
	if !hasSlot {
		return nil, overloadedRefusal
	}
	defer release()
	notCurrent := s.checkCurrent() // first, because the member may catch up during the lookup
	indexes, err := s.getStore(ctx).Lookup(key, idTime)
	if err != nil {
		return nil, s.convertStoreError(err)
	}
	if len(indexes) == 0 {
		return nil, cmp.Or(notCurrent, notFoundRefusal)
	}
	proved, refusal := s.proveEntry(ctx, indexes[len(indexes)-1])
	if refusal == nil && notCurrent != nil && isPending(proved) {
		return nil, notCurrent
	}
	return proved, refusal
}

// proveEntry returns the certificate of the entry at index, without transitions.
func (s *Server) proveEntry(ctx context.Context, index uint64) (*certificate.Certificate, *bulwarkv1.Refusal) {
	proved, err := s.getStore(ctx).Prove(index)
	if err == nil && !isAcceptable(&proved.Header) {
		nextCommit := s.waiters.watchNextCommit()
		if tip := s.config.Store.Tip(); !isAcceptable(&tip.Header) {
			select {
			case <-nextCommit:
			case <-time.After(maxCommitAge):
			case <-ctx.Done():
			}
		}
		proved, err = s.getStore(ctx).Prove(index)
	}
	switch {
	case err != nil:
		return nil, s.convertStoreError(err)
	case !isAcceptable(&proved.Header):
		return nil, bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY, "the current membership has not committed a block yet")
	}
	return proved, nil
}

// isAcceptable reports whether verifiers accept certificates under header. They
// refuse the genesis, which has no QC, and the last header of a membership.
func isAcceptable(header *certificate.Header) bool {
	return header.Height > 0 && header.NextMembershipHash == header.MembershipHash
}

func isPending(proved *certificate.Certificate) bool {
	summary, err := certificate.PeekEntry(proved.Entry)
	return err == nil && summary.Outcome == certificate.OutcomePending
}

func (s *Server) convertStoreError(err error) *bulwarkv1.Refusal {
	switch {
	case errors.Is(err, logstore.ErrOutOfRange):
		return cmp.Or(s.checkCurrent(), notFoundRefusal)
	case errors.Is(err, errNoSlot):
		return overloadedRefusal
	case errors.Is(err, logstore.ErrDeleted): // not NOT_FOUND, which a client takes for proof that the request was never decided
		return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY, "member %d has deleted the entries before index %d after the council's retention; a mirror may have them",
			s.config.Self, s.config.Store.GetStart().LogSize)
	case logstore.IsMissing(err):
		return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY, "member %d lacks this part of the log; try another member", s.config.Self)
	}
	s.config.Logger.Error("cannot read the log for a client", "error", err)
	return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_INTERNAL, "member %d cannot read its log; try another member", s.config.Self)
}

var notFoundRefusal = bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_FOUND, "the log has no such entry")

// checkVoting returns a refusal unless the member has caught up and votes.
func (s *Server) checkVoting() *bulwarkv1.Refusal {
	if refusal := checkLoaded(s.config.Machine.Directory()); refusal != nil {
		return refusal
	}
	if status := s.config.Backend.Status(); status.State != wire.StateVoting {
		return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY, "member %d is in the state %s; try another member", s.config.Self, status.State)
	}
	return nil
}

// checkCurrent is checkVoting for answers that no certificate proves, which a
// member that is cut off from the quorum could get wrong. So could one that is
// committing old blocks after a pause, which only the tip shows.
func (s *Server) checkCurrent() *bulwarkv1.Refusal {
	if !s.waiters.hasRecentCommit() || !s.isTipRecent() {
		return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY, "member %d has no block of the last %s; try another member", s.config.Self, maxCommitAge)
	}
	return s.checkVoting()
}

// encodeCertificate returns a certificate file that verifies from the genesis, unless omitsTransitions.
func (s *Server) encodeCertificate(proved *certificate.Certificate, omitsTransitions bool) []byte {
	complete, council := *proved, s.config.Council()
	if membership, found := council.FindMembership(proved.Header.MembershipHash); found && !omitsTransitions {
		complete.Transitions = council.Transitions()[:membership.Sequence()]
	}
	return complete.Encode()
}

// encodeTransitions returns the membership changes after sequence.
func (s *Server) encodeTransitions(sequence uint64) (encoded [][]byte) {
	transitions := s.config.Council().Transitions()
	for _, transition := range transitions[min(sequence, uint64(len(transitions))):] {
		encoded = append(encoded, transition.Encode())
	}
	return encoded
}

// encodeRecentHeader returns the tip if clients can take the time from it, or else nil.
func (s *Server) encodeRecentHeader() []byte {
	tip := s.config.Store.Tip()
	if !s.isRecentHeader(&tip.Header) {
		return nil
	}
	return tip.Encode()
}

func (s *Server) isRecentHeader(tip *certificate.Header) bool {
	return s.checkCurrent() == nil && isAcceptable(tip)
}

func buildSummary(proved *certificate.Certificate, entry *certificate.Entry) *bulwarkv1.Summary {
	summary := &bulwarkv1.Summary{Index: proved.Index, SignerCount: uint32(len(proved.QC.Signers))}
	if entry.Request != nil {
		summary.Principal, summary.Id = entry.Request.Principal, entry.Request.ID.String()
		summary.Outcome, summary.Reason = entry.Decision.Outcome.String(), entry.Decision.Reason.String()
	}
	if entry.IsApproval() {
		summary.Approval = proved.Encode()
	}
	return summary
}

// countRefusal records a refusal in the metrics, and returns it.
func (s *Server) countRefusal(refusal *bulwarkv1.Refusal) *bulwarkv1.Refusal {
	s.metrics.refusals.WithLabelValues(refusal.GetReason().Label()).Inc()
	return refusal
}

// reportRefusal counts refusal and returns it as an RPC error.
func (s *Server) reportRefusal(refusal *bulwarkv1.Refusal) error {
	return s.countRefusal(refusal).AsError()
}

// refuse is reportRefusal for a new refusal.
func (s *Server) refuse(reason bulwarkv1.Reason, format string, arguments ...any) error {
	return s.reportRefusal(bulwarkv1.NewRefusal(reason, format, arguments...))
}
