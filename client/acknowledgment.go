package client

import (
	"context"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/describe"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// Acknowledgment has the State "unacknowledged", "overdue" or "acknowledged" of a use of break-glass, the time
// DueAt from which it is overdue and, once it is acknowledged, the Principal, Reason, Index and Time of that.
type Acknowledgment = describe.Acknowledgment

// Acknowledge logs that the signer has examined approved, which another principal has had approved by break-glass.
func (c *Client) Acknowledge(ctx context.Context, signer Signer, approved *certificate.Request, justification string) (*Result, error) {
	return c.SubmitUnchecked(ctx, signer, certificate.Request{Kind: certificate.RequestAcknowledge, Target: approved.AsTarget(), Justification: justification})
}

// ListUnacknowledged returns, in log order, the approvals by break-glass that can still be acknowledged, and
// that the signer made or may acknowledge. No member can hide one. Entry.GetAcknowledgmentDeadline says which are overdue.
func (c *Client) ListUnacknowledged(ctx context.Context, signer Signer) ([]*Result, error) {
	needsAcknowledgment := func(result *Result) bool { return result.Entry.Decision.Acknowledgment != nil }
	isOpen := func(history *History) bool { return history.awaitsAcknowledgment }
	return c.listOpenRequests(ctx, signer, needsAcknowledgment, isOpen, func(ctx context.Context, e *endpoint, start uint64) (page, error) {
		return e.getService().ListUnacknowledged(ctx, &bulwarkv1.ListUnacknowledgedRequest{StartIndex: start})
	})
}

// setAcknowledgment sets what progress and the entries say about the approval Current.
func (h *History) setAcknowledgment(progress *bulwarkv1.Progress) {
	h.Acknowledgment = describe.NewAcknowledgment(h.Current.Entry)
	if h.Acknowledgment == nil {
		return
	}
	if progress.GetIsAcknowledgmentOverdue() {
		h.Acknowledgment.State = describe.AcknowledgmentOverdue
	}
	for _, logged := range h.ListCitations(certificate.RequestAcknowledge) {
		h.Acknowledgment.Apply(logged.Entry, logged.Certificate.Index)
	}
	h.awaitsAcknowledgment = h.Acknowledgment.IsMissing() && progress.GetAwaitsAcknowledgment()
}
