package submit

import (
	"context"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/prover"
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
func (s *Service) resolveOutcome(ctx context.Context, o outcome) (*certificate.Certificate, *bulwarkv1.Refusal) {
	switch {
	case o.certificate != nil || o.refusal != nil:
	case o.isRetry && o.index+recentEntryCount < s.Store.Tip().Header.LogSize:
		// Reading the disk here would delay the stream's other outcomes.
		o.needsLookup = true
	default:
		o.certificate, o.refusal = s.ProveEntry(ctx, o.index)
		o.needsLookup = o.isRetry && o.certificate != nil && prover.IsPending(o.certificate)
	}
	if o.needsLookup || o.keyRefusal != nil {
		// Anyone can send an unknown signer's request, so those must not take the slots of retries.
		slots, finish := s.lookupSlots, s.lookUpRetry
		if o.keyRefusal != nil {
			slots, finish = s.keyRefusalSlots, s.confirmKeyRefusal
		}
		if slots.TryAcquire() {
			go func() {
				defer slots.Release()
				o.post(finish(ctx, o))
			}()
			return nil, nil
		}
		if o.keyRefusal != nil {
			o.post(s.checkKeyRefusal(o))
			return nil, nil
		}
		o.certificate, o.refusal = nil, prover.OverloadedRefusal
	}
	if o.refusal == nil {
		o.refusal = o.inactiveSubmission.checkEntry(o.certificate)
	}
	elapsed := time.Since(o.receivedAt)
	s.metrics.stages.recordAnswer(&o.ticket, o.refusal, elapsed)
	if o.refusal != nil {
		return nil, s.CountRefusal(o.refusal)
	}
	s.metrics.responseSeconds.Observe(elapsed.Seconds())
	return o.certificate, nil
}

// lookUpRetry returns the request's latest entry, or else the refusal of o.
func (s *Service) lookUpRetry(ctx context.Context, o outcome) outcome {
	if !s.StoreUsers.TryRLock() {
		return outcome{refusal: timeoutRefusal}
	}
	defer s.StoreUsers.RUnlock()
	tipTime := s.Store.Tip().Header.Time
	proved, refusal := s.ProveLatest(ctx, o.key, o.id.Time())
	if refusal.GetReason() != bulwarkv1.Reason_REASON_NOT_FOUND || o.refusal == nil {
		return outcome{certificate: proved, refusal: refusal}
	}
	// Only the log's time is final: by it, a block in flight may still hold the request.
	if o.refusal.GetReason() == bulwarkv1.Reason_REASON_EXPIRED && tipTime.Sub(o.id.Time()).Abs() <= certificate.RequestWindow {
		return outcome{refusal: timeoutRefusal}
	}
	return outcome{refusal: o.refusal}
}
