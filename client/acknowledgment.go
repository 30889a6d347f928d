package client

import (
	"context"
	"maps"
	"slices"
	"sync"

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
	uses, _, err := c.ListUnacknowledgedAndDisplaced(ctx, signer)
	return uses, err
}

// DisplacedUses describes the unacknowledged uses of break-glass of one principal for which the council's list has had no room.
type DisplacedUses struct {
	Principal string `json:"principal"`
	Count     uint64 `json:"count"`
	// FirstIndex and LastIndex are the lowest and the highest index of those uses. A FirstIndex of 0 means that Count omits
	// any that were displaced before rules version 6.
	FirstIndex uint64 `json:"first_index"`
	LastIndex  uint64 `json:"last_index"`
}

// ListUnacknowledgedAndDisplaced is ListUnacknowledged, and also says what that omits: of the signer's own uses, or
// for an administrator or an auditor of everybody's. No f members can hide or invent a principal's row.
func (c *Client) ListUnacknowledgedAndDisplaced(ctx context.Context, signer Signer) ([]*Result, []DisplacedUses, error) {
	var mutex sync.Mutex
	claims := map[certificate.MemberID][]*bulwarkv1.DisplacedUses{}
	needsAcknowledgment := func(result *Result) bool { return result.Entry.Decision.Acknowledgment != nil }
	isOpen := func(history *History) bool { return history.awaitsAcknowledgment }
	uses, err := c.listOpenRequests(ctx, signer, needsAcknowledgment, isOpen, func(ctx context.Context, e *endpoint, start uint64) (page, error) {
		response, err := e.getService().ListUnacknowledged(ctx, &bulwarkv1.ListUnacknowledgedRequest{StartIndex: start})
		if err == nil && start == 0 {
			mutex.Lock()
			defer mutex.Unlock()
			claims[e.member.ID] = response.GetDisplaced()
		}
		return response, err
	})
	mutex.Lock()
	defer mutex.Unlock()
	return uses, mergeDisplacedUses(claims, c.Council().Membership().FaultLimit()), err
}

// mergeDisplacedUses returns a row for each principal that more than faultLimit members name. Each field is
// the (faultLimit + 1)-th most inclusive claim, which an honest member has reached.
func mergeDisplacedUses(claims map[certificate.MemberID][]*bulwarkv1.DisplacedUses, faultLimit int) (merged []DisplacedUses) {
	byPrincipal := map[string]map[certificate.MemberID]*bulwarkv1.DisplacedUses{}
	for id, rows := range claims {
		for _, row := range rows {
			if byPrincipal[row.GetPrincipal()] == nil {
				byPrincipal[row.GetPrincipal()] = map[certificate.MemberID]*bulwarkv1.DisplacedUses{}
			}
			byPrincipal[row.GetPrincipal()][id] = row
		}
	}
	for _, principal := range slices.Sorted(maps.Keys(byPrincipal)) {
		var counts, firstIndexes, lastIndexes []uint64
		for _, row := range byPrincipal[principal] {
			counts, firstIndexes, lastIndexes = append(counts, row.GetCount()), append(firstIndexes, row.GetFirstIndex()), append(lastIndexes, row.GetLastIndex())
		}
		if highRank := len(counts) - 1 - faultLimit; highRank >= 0 {
			slices.Sort(counts)
			slices.Sort(firstIndexes)
			slices.Sort(lastIndexes)
			merged = append(merged, DisplacedUses{principal, counts[highRank], firstIndexes[faultLimit], lastIndexes[highRank]})
		}
	}
	return merged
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
