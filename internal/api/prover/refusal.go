package prover

import (
	"cmp"
	"errors"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/listener"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// These refusals are shared, so that shedding allocates no message.
var (
	OverloadedRefusal = bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_OVERLOADED, "%v", mempool.ErrOverloaded)
	OverBudgetRefusal = bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_OVERLOADED, "the principal is over its rate limit; retry with backoff")
)

// ExplainError returns the refusal for an input that cannot be ordered.
func ExplainError(err error) *bulwarkv1.Refusal {
	reason := bulwarkv1.Reason_REASON_MALFORMED
	switch {
	case errors.Is(err, mempool.ErrOverloaded):
		return OverloadedRefusal
	case errors.Is(err, state.ErrBadSignature):
		reason = bulwarkv1.Reason_REASON_BAD_SIGNATURE
	case errors.Is(err, certificate.ErrRequestTooLarge), errors.Is(err, state.ErrTooCostly):
		reason = bulwarkv1.Reason_REASON_TOO_LARGE
	case errors.Is(err, state.ErrUnknownPrincipal):
		reason = bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL
	case errors.Is(err, state.ErrInactiveKey):
		reason = bulwarkv1.Reason_REASON_REVOKED
	case errors.Is(err, state.ErrExpired), errors.Is(err, state.ErrIDBeforeActivation):
		reason = bulwarkv1.Reason_REASON_EXPIRED
	case errors.Is(err, state.ErrUnprovenApproval), errors.Is(err, state.ErrUncheckedProposal), errors.Is(err, replica.ErrNotReady):
		reason = bulwarkv1.Reason_REASON_NOT_READY
	}
	return bulwarkv1.NewRefusal(reason, "%v", err)
}

// ConvertStoreError returns the refusal for a failed read of the log. It logs an unexpected error.
func (p *Prover) ConvertStoreError(err error) *bulwarkv1.Refusal {
	switch {
	case errors.Is(err, logstore.ErrOutOfRange):
		return cmp.Or(p.CheckCurrent(), notFoundRefusal)
	case errors.Is(err, listener.ErrNoSlot):
		return OverloadedRefusal
	case errors.Is(err, logstore.ErrDeleted): // not NOT_FOUND, which a client takes for proof that the request was never decided
		return bulwarkv1.NewDeletionRefusal(int(p.Self), p.Store.GetStart().LogSize)
	case logstore.IsMissing(err):
		return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY, "member %d lacks this part of the log; try another member", p.Self)
	}
	p.Logger.Error("cannot read the log for a client", "error", err)
	return bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_INTERNAL, "member %d cannot read its log; try another member", p.Self)
}

var notFoundRefusal = bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_FOUND, "the log has no such entry")

// CountRefusal records a refusal in the metrics, and returns it.
func (p *Prover) CountRefusal(refusal *bulwarkv1.Refusal) *bulwarkv1.Refusal {
	p.refusals.WithLabelValues(refusal.GetReason().Label()).Inc()
	return refusal
}

// ReportRefusal counts refusal and returns it as an RPC error.
func (p *Prover) ReportRefusal(refusal *bulwarkv1.Refusal) error {
	return p.CountRefusal(refusal).AsError()
}

// Refusef is ReportRefusal for a new refusal.
func (p *Prover) Refusef(reason bulwarkv1.Reason, format string, arguments ...any) error {
	return p.ReportRefusal(bulwarkv1.NewRefusal(reason, format, arguments...))
}
