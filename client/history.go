package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// maxHistoryBatchSize is the number of requests that a member takes in one call.
const maxHistoryBatchSize = 64

// Use says what became of an approval. It is a string type.
type Use = describe.Use

// The uses. A fleet's is UseRedeemed if every resource was redeemed, UsePartlyRedeemed
// if some were, and UseRevoked if every resource was revoked. The approval of a lease or
// freeze operation is UseApplied where another would be UseUnused or UseExpired.
const (
	UseUnused         = describe.UseUnused
	UseRedeemed       = describe.UseRedeemed
	UsePartlyRedeemed = describe.UsePartlyRedeemed
	UseRevoked        = describe.UseRevoked
	UseExpired        = describe.UseExpired
	UseApplied        = describe.UseApplied
)

// FleetUse has the sorted lists Redeemed, Revoked and Unused of a fleet's resources, their
// lengths RedeemedCount, RevokedCount and UnusedCount, and the list Blocked of the unused ones under a lease.
// SucceededCount, FailedCount and UnreportedCount divide the redeemed ones. Failures and Unreported list the last two kinds.
type FleetUse = describe.FleetUse

// History is what the log holds about one request. Each entry is verified, and no Byzantine
// member can hide one. It includes every entry that was certified before the call. An approval
// can be used at any moment after that, so only a redemption proves that it was unused.
type History struct {
	// Entries holds, in log order, the request's own entries and its accepted
	// reviews, cancellation, redemptions, results, revocation and acknowledgment. It leaves out the uses
	// and results of single resources of a fleet.
	Entries []*Result
	// Current is the decision, or else the pending entry.
	Current *Result
	// Use is empty unless Current is an approval.
	Use Use
	// Result is nil unless Current is an approval that has been redeemed. For a fleet, f + 1 members agree on it.
	Result *ActionResult
	// Acknowledgment is nil unless Current is an approval by break-glass under rules version 5.
	Acknowledgment *Acknowledgment
	// Operation is nil unless Current is an approval that changed a lease or a freeze. f + 1 members agree on its state.
	Operation *Operation
	// Fleet is nil unless Current approves a fleet. UsedResourceCount is the number of
	// its resources that were redeemed or revoked singly. f + 1 members agree on both.
	Fleet             *FleetUse
	UsedResourceCount int
	// BlockingReason, if not 0, is the reason with which the council would now deny the redemption
	// of an unused approval, or a pending request. f + 1 members agree on it. For a redemption it ignores the policy.
	BlockingReason certificate.Reason
	// Cause, unless nil, has the details of BlockingReason, of the first of Fleet.Blocked, or of
	// the denial Current, if that concerns a lease or a resource of a fleet. f + 1 members agree on it.
	Cause *Cause
	// Remaining are the reviewers that a pending request still needs, and
	// AwaitsSigner says that a review by the signer would count. f + 1 members agree on both.
	Remaining    []certificate.Requirement
	AwaitsSigner bool

	// isUseOpen means that the approval has an unused resource or an attempt left, and has not expired.
	isUseOpen bool
	// awaitsResult means that a redemption can still get a result.
	awaitsResult bool
	// awaitsAcknowledgment means that the council would accept one.
	awaitsAcknowledgment bool
	// uncountedReviews is keyed by those whose review of a pending request does not count now. f + 1 members agree on it.
	uncountedReviews map[string]*Cause
}

// IsFinal reports whether the history can no longer change.
func (h *History) IsFinal() bool {
	return !h.Current.IsPending() && !h.isUseOpen && !h.awaitsResult && !h.awaitsAcknowledgment && !h.Operation.IsActive()
}

// FormatRemaining names the reviewers that a pending request still needs. It is empty for any other request,
// and for a blocked one that no review would decide.
func (h *History) FormatRemaining() string {
	if !h.Current.IsPending() || h.BlockingReason != 0 && len(h.Remaining) == 0 {
		return ""
	}
	// The council decides some requests whose reviews are enough only at the next one.
	return cmp.Or(certificate.FormatRequirements(h.Remaining), "any review")
}

// ListCitations returns the entries whose requests cite this one and are of one of kinds.
func (h *History) ListCitations(kinds ...certificate.RequestKind) []*Result {
	return slices.DeleteFunc(slices.Clone(h.Entries), func(result *Result) bool {
		return result.Entry.Request.Key() == h.Current.Entry.Request.Key() || !slices.Contains(kinds, result.Entry.Request.Kind)
	})
}

// ListCountedReviews returns the latest review of each reviewer. For a pending request it omits
// those that do not count now, as after the revocation of their key or the loss of a role.
func (h *History) ListCountedReviews() (counted []*Result) {
	for _, review := range h.ListCitations(certificate.RequestReview) {
		reviewer := review.Entry.Request.Principal
		counted = slices.DeleteFunc(counted, func(earlier *Result) bool { return earlier.Entry.Request.Principal == reviewer })
		if h.uncountedReviews[reviewer] == nil {
			counted = append(counted, review)
		}
	}
	return counted
}

// GetHistory returns the history of the request that known holds.
func (c *Client) GetHistory(ctx context.Context, signer Signer, known *Result) (*History, error) {
	history, err := takeFirst(c.GetHistories(ctx, signer, []*Result{known}))
	if err == nil && history == nil {
		err = &RefusalError{Reason: bulwarkv1.Reason_REASON_PERMISSION_DENIED, Message: fmt.Sprintf("the signer may not read entry %d", known.Certificate.Index)}
	}
	return history, err
}

// GetWithHistory is Get and GetHistory, but asks several members only once. If only
// the history fails, it returns the result of Get together with that error.
func (c *Client) GetWithHistory(ctx context.Context, signer Signer, principal string, id certificate.RequestID) (*Result, *History, error) {
	c.prepareAgreement()
	known, err := c.getDecision(ctx, signer, principal, id, false, claimNothing)
	if err != nil {
		return nil, nil, err
	}
	history, historyErr := c.GetHistory(ctx, signer, known)
	if historyErr == nil {
		return history.Current, history, nil
	}
	if known.IsPending() { // on the word of one member
		if ctx.Err() != nil {
			return nil, nil, historyErr
		}
		if known, err = c.Get(ctx, signer, principal, id); err != nil {
			return nil, nil, err
		}
	}
	return known, nil, historyErr
}

// GetHistories is GetHistory for each of known. A history is nil if the signer may not read it.
func (c *Client) GetHistories(ctx context.Context, signer Signer, known []*Result) (histories []*History, err error) {
	if slices.ContainsFunc(known, func(result *Result) bool { return result.Entry.Request == nil }) {
		return nil, errors.New("an entry without a request has no history")
	}
	for batch := range slices.Chunk(known, maxHistoryBatchSize) {
		wait.ReportProgress(ctx)
		answers, err := c.queryHistories(ctx, signer, batch)
		if err != nil {
			return nil, err
		}
		for i, result := range batch {
			histories = append(histories, mergeHistory(result, i, answers))
		}
	}
	return histories, nil
}

// queryHistories returns answers with the same progress: those of f + 1 members if every history is final, and
// otherwise those of a quorum. Honest members differ while a fleet is being redeemed. So if the quorum's answers
// differ, it asks f + 1 members again, for the states at the highest log size that one of the quorum has proved.
func (c *Client) queryHistories(ctx context.Context, signer Signer, batch []*Result) ([]historyAnswer, error) {
	mayBeOpen := slices.ContainsFunc(batch, func(known *Result) bool {
		return known.IsPending() || known.Entry.IsApproval() && c.Now().Before(known.Entry.ExpiresAt().Time())
	})
	query := func(fleetEndIndex uint64) ([]historyAnswer, error) {
		plan := queryPlan{needsAgreement: true, expectsAbsence: mayBeOpen && fleetEndIndex == 0, hedgeDelay: scanHedgeDelay}
		return runRead(ctx, c, signer, plan, func(ctx context.Context, e *endpoint) (historyAnswer, claim, error) {
			answer, err := c.fetchHistories(ctx, signer, e, batch, fleetEndIndex)
			if err == nil && fleetEndIndex == 0 && !answer.isFinal(batch) {
				return answer, claimAbsence, nil
			}
			return answer, answer.getClaim(), err
		})
	}
	answers, err := query(0)
	if err != nil || !slices.ContainsFunc(answers, func(answer historyAnswer) bool { return answer.getClaim() != answers[0].getClaim() }) {
		return answers, err
	}
	logSize, err := c.findLatestLogSize(ctx, answers)
	if err != nil {
		return nil, err
	}
	return query(logSize)
}

// findLatestLogSize returns the highest log size in a valid header of answers. GetLatestHeader comes
// first, since it follows the membership changes that those headers may need.
func (c *Client) findLatestLogSize(ctx context.Context, answers []historyAnswer) (uint64, error) {
	latest, err := c.GetLatestHeader(ctx)
	if err != nil {
		return 0, err
	}
	logSize := latest.Header.LogSize
	for _, answer := range answers {
		header, err := certificate.ParseCertifiedHeader(answer.header)
		if err == nil && header.Header.LogSize > logSize && c.verifier.VerifyHeader(&header) == nil {
			logSize = header.Header.LogSize
		}
	}
	return logSize, nil
}

// ListPendingHistories is ListPending with the history of each request.
func (c *Client) ListPendingHistories(ctx context.Context, signer Signer) ([]*History, error) {
	pending, err := c.ListPending(ctx, signer)
	if err != nil {
		return nil, err
	}
	histories, err := c.GetHistories(ctx, signer, pending)
	return slices.DeleteFunc(histories, func(history *History) bool { return history == nil || !history.Current.IsPending() }), err
}

// historyAnswer is one member's answer for a batch of requests.
type historyAnswer struct {
	// entries is keyed by the request whose history they are part of.
	entries  map[certificate.RequestKey][]*Result
	progress []*bulwarkv1.Progress
	// header is the member's encoded tip, which is not verified yet, or empty.
	header []byte
}

func (a historyAnswer) getClaim() claim {
	// The message has been parsed, so it has an encoding.
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(&bulwarkv1.GetHistoryResponse{Progress: a.progress})
	return claim(fmt.Sprintf("progress %x", sha256.Sum256(encoded)))
}

// isFinal reports whether no later entry can change a history in a, or make one readable.
func (a historyAnswer) isFinal(batch []*Result) bool {
	for i, known := range batch {
		if history := mergeHistory(known, i, []historyAnswer{a}); history == nil || !history.IsFinal() {
			return false
		}
	}
	return true
}

func (c *Client) fetchHistories(ctx context.Context, signer Signer, e *endpoint, batch []*Result, fleetEndIndex uint64) (historyAnswer, error) {
	answer, message := historyAnswer{entries: map[certificate.RequestKey][]*Result{}}, &bulwarkv1.GetHistoryRequest{FleetEndIndex: fleetEndIndex, IncludesRules5Requests: true}
	for _, result := range batch {
		message.Indexes = append(message.Indexes, result.Certificate.Index)
		answer.entries[result.Entry.Request.Key()] = nil
	}
	for pageCtx, pageCount := ctx, 1; ; pageCount++ {
		response, err := e.getService().GetHistory(pageCtx, message)
		if err != nil {
			return answer, err
		}
		answer.progress = response.GetProgress()
		if len(answer.progress) != len(batch) {
			return answer, fmt.Errorf("got the progress of %d requests, expected %d", len(answer.progress), len(batch))
		}
		answer.header = response.GetCertifiedHeader()
		for _, encoded := range response.GetCertificates() {
			result, err := c.verifyEncoded(ctx, e, encoded)
			if err != nil {
				return answer, err
			}
			if result.Certificate.Index < message.GetStartIndex() || !answer.addEntry(result) {
				return answer, fmt.Errorf("entry %d is out of order or belongs to no requested history", result.Certificate.Index)
			}
			message.StartIndex = result.Certificate.Index + 1
		}
		if response.GetNextIndex() == 0 || len(response.GetCertificates()) == 0 {
			return answer, answer.checkResourceStates(batch)
		}
		if pageCtx, err = c.startNextPage(ctx, signer, e, pageCount); err != nil {
			return answer, err
		}
	}
}

// checkResourceStates checks that each readable fleet approval has a state for each resource, and that nothing else has any.
func (a historyAnswer) checkResourceStates(batch []*Result) error {
	for i, known := range batch {
		request := known.Entry.Request
		isApproved := known.Entry.IsApproval() || slices.ContainsFunc(a.entries[request.Key()], func(result *Result) bool { return result.Entry.IsApproval() })
		if isApproved && request.IsFleet() && a.progress[i].GetIsReadable() {
			if err := setFleetStates(describe.NewStatus(request, nil), a.progress[i]); err != nil {
				return fmt.Errorf("the fleet at index %d: %w", known.Certificate.Index, err)
			}
		} else if count := len(a.progress[i].GetResourceStates()); count > 0 {
			return fmt.Errorf("got %d resource states for index %d, which is no fleet approval", count, known.Certificate.Index)
		}
	}
	return nil
}

// addEntry reports whether result is an entry or an accepted citation of a requested history.
func (a historyAnswer) addEntry(result *Result) bool {
	request := result.Entry.Request
	if request == nil {
		return false
	}
	key := request.Key()
	if request.Kind.HasTarget() {
		if key = request.Target.Key(); result.Entry.Decision.Outcome != certificate.OutcomeAccepted || request.IsFleetUse() && request.Resource != "" {
			return false
		}
	}
	_, isRequested := a.entries[key]
	if isRequested {
		a.entries[key] = append(a.entries[key], result)
	}
	return isRequested
}

// mergeHistory returns the history of known, which is at offset in the batch.
func mergeHistory(known *Result, offset int, answers []historyAnswer) *History {
	progress := answers[0].progress[offset]
	if !progress.GetIsReadable() {
		return nil
	}
	key, byIndex := known.Entry.Request.Key(), map[uint64]*Result{}
	for _, answer := range answers {
		for _, result := range answer.entries[key] {
			// No honest member sends the result of a fleet's resource.
			if result.Entry.Request.Kind != certificate.RequestResult || !known.Entry.Request.IsFleet() {
				byIndex[result.Certificate.Index] = result
			}
		}
	}
	byIndex[known.Certificate.Index] = known
	history := &History{}
	for _, index := range slices.Sorted(maps.Keys(byIndex)) {
		history.Entries = append(history.Entries, byIndex[index])
		if byIndex[index].Entry.Request.Key() == key {
			history.Current = byIndex[index]
		}
	}
	switch {
	case history.Current.IsPending():
		history.setReviewProgress(progress)
	case history.Current.Entry.IsApproval():
		history.setUse(progress)
		history.setAcknowledgment(progress)
	}
	history.setCause(progress)
	return history
}
