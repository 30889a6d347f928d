package query

import (
	"context"
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// fleetAccessTimeout is about 50 times what a policy that reads each name takes for a full fleet.
const fleetAccessTimeout = 500 * time.Millisecond

// mayReadWithoutPolicy reports whether r may read entry under any policy.
func (r reader) mayReadWithoutPolicy(entry *certificate.Entry) bool {
	if r.HasRole(certificate.RoleAuditor) || entry.Involves(r.Name) || entry.Kind == certificate.EntryEvidence {
		return true
	}
	if entry.Request == nil {
		return false
	}
	switch entry.Request.Kind {
	case certificate.RequestEvidence:
		return entry.Decision.Outcome == certificate.OutcomeAccepted
	case certificate.RequestGovernance, certificate.RequestUpload:
		return r.HasRole(certificate.RoleAdministrator) || r.mayReadHelpdeskProposal(entry.Request, entry.Decision.Requirements)
	}
	return false
}

// mayReadHelpdeskProposal reports whether request, which is pending with requirements, is a
// proposal of the help desk, and r is of its staff or owns a key in it. An owner must learn of an enrollment under its name.
func (r reader) mayReadHelpdeskProposal(request *certificate.Request, requirements []certificate.Requirement) bool {
	return request.Kind == certificate.RequestGovernance && certificate.NeedsHelpdesk(requirements) &&
		(r.directory.IsHelpdesk(r.Principal) || request.ChangesKeysOf(r.Name))
}

// mayRead reports whether the entry itself shows that r may read it. It may evaluate the policy.
func (r reader) mayRead(entry *certificate.Entry) bool {
	return r.mayReadWithoutPolicy(entry) || r.directory.CanReviewEntry(r.Principal, entry) || r.directory.CanReadBreakGlassUse(r.Principal, entry)
}

// checkAccess refuses the call's reader unless mayAccess.
func (s *Service) checkAccess(ctx context.Context, entry *certificate.Entry) error {
	mayAccess := func(caller reader) (bool, error) { return s.mayAccess(ctx, caller, entry) }
	return s.authorizeReader(ctx, mayAccess, "%s takes no part in this entry, and lacks the role %s", GetReaderName(ctx), certificate.RoleAuditor)
}

// mayAccess is mayAccessInSlot for a caller that holds no slot. Its error is an RPC error.
func (s *Service) mayAccess(ctx context.Context, caller reader, entry *certificate.Entry) (bool, error) {
	if caller.mayReadWithoutPolicy(entry) {
		return true, nil
	}
	// This may evaluate the policy for each resource, so the caller pays for a slot.
	ctx, release, hasSlot := s.ReadSlots.Acquire(ctx)
	if !hasSlot {
		return false, s.ReportRefusal(prover.OverloadedRefusal)
	}
	defer release()
	isAllowed, refusal := s.mayAccessInSlot(ctx, caller, entry)
	if refusal != nil {
		return false, s.ReportRefusal(refusal)
	}
	return isAllowed, nil
}

// mayAccessInSlot is mayRead with the rules that cost more: whoever
// could review a request may read its decision, and whoever may revoke any resource of an
// approval may fetch it until it expires. So may the devices of a fleet, at any time.
func (s *Service) mayAccessInSlot(ctx context.Context, caller reader, entry *certificate.Entry) (bool, *bulwarkv1.Refusal) {
	isReadable, readErr := s.mayReadEntry(ctx, caller, entry)
	if isReadable {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, fleetAccessTimeout)
	defer cancel()
	switch {
	case entry.IsApproval() && caller.mayUse(ctx, entry):
		return true, nil
	case readErr != nil:
		return false, s.ConvertStoreError(readErr)
	case entry.IsApproval() && entry.Request.IsFleet() && ctx.Err() != nil:
		return false, prover.OverloadedRefusal
	}
	return false, nil
}

// mayReadEntry is mayRead for entry or, if that is a decision, for its pending entry.
// An approver may also read a pending entry itself.
func (s *Service) mayReadEntry(ctx context.Context, caller reader, entry *certificate.Entry) (bool, error) {
	isReadable := caller.mayRead(entry) || caller.directory.CanWithdrawFromEntry(caller.Principal, entry)
	if isReadable || entry.Kind != certificate.EntryDecision {
		return isReadable, nil
	}
	entries, err := s.GetStore(ctx).ReadEntries(entry.Decision.RelatedIndex, entry.Decision.RelatedIndex+1)
	if errors.Is(err, logstore.ErrDeleted) { // nothing shows any more who could review it
		return false, nil
	}
	if err != nil {
		return false, err
	}
	pending, err := certificate.ParseEntry(entries[0])
	return err == nil && pending.Request != nil && pending.Request.Key() == entry.Request.Key() && caller.mayRead(pending), err
}

func (r reader) mayUse(ctx context.Context, approval *certificate.Entry) bool {
	return approval.Request.IsFleet() && r.directory.MayUseAnyResource(ctx, r.Principal, certificate.RequestRedeem, approval.Request) ||
		r.directory.Time() < approval.ExpiresAt() && r.directory.MayUseAnyResource(ctx, r.Principal, certificate.RequestRevoke, approval.Request)
}
