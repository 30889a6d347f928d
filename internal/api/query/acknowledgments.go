package query

import (
	"context"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// maxDisplacedPrincipalCount keeps a response within the limits of released clients.
const maxDisplacedPrincipalCount = 256

// ListUnacknowledged returns a page of the break-glass uses that await an acknowledgment.
func (s *Service) ListUnacknowledged(ctx context.Context, message *bulwarkv1.ListUnacknowledgedRequest) (*bulwarkv1.ListUnacknowledgedResponse, error) {
	caller, err := s.startCurrentRead(ctx)
	if err != nil {
		return nil, err
	}
	_, release, hasSlot := s.ReadSlots.Acquire(ctx)
	if !hasSlot {
		return nil, s.ReportRefusal(prover.OverloadedRefusal)
	}
	uses := caller.directory.ListUnacknowledged(message.GetStartIndex())
	var displaced []*bulwarkv1.DisplacedUses
	if message.GetStartIndex() == 0 {
		displaced = listDisplacedUses(caller)
	}
	release()
	var indexes []uint64
	for i := 0; i < len(uses) && len(indexes) <= maxPageLength; i++ {
		isReadable := uses[i].GetPrincipal() == caller.Name
		if !isReadable && uses[i].HasAcknowledgingRole(caller.Principal) {
			if isReadable, err = s.mayReadBreakGlassUse(ctx, caller, uses[i].Index); err != nil {
				return nil, err
			}
		}
		if isReadable {
			indexes = append(indexes, uses[i].Index)
		}
	}
	certificates, nextIndex, err := s.provePageUpToSize(ctx, indexes, maxPendingPageSize)
	return &bulwarkv1.ListUnacknowledgedResponse{Certificates: certificates, NextIndex: nextIndex, Displaced: displaced}, err
}

// listDisplacedUses gives other principals only their own, since the forbids on reviews cannot be evaluated without the requests.
func listDisplacedUses(caller reader) (listed []*bulwarkv1.DisplacedUses) {
	readsAll := caller.HasRole(certificate.RoleAdministrator) || caller.HasRole(certificate.RoleAuditor)
	for _, uses := range caller.directory.ListDisplacedUses() {
		if len(listed) < maxDisplacedPrincipalCount && (readsAll || uses.Principal == caller.Name) {
			listed = append(listed, &bulwarkv1.DisplacedUses{Principal: uses.Principal, Count: uses.Count, FirstIndex: uses.FirstIndex, LastIndex: uses.LastIndex})
		}
	}
	return listed
}

// mayReadBreakGlassUse is for a caller with a role to acknowledge the entry at index, whom a forbid on reviews may exclude.
func (s *Service) mayReadBreakGlassUse(ctx context.Context, caller reader, index uint64) (bool, error) {
	if caller.HasRole(certificate.RoleAuditor) || !caller.directory.Policy().HasReviewRules() {
		return true, nil
	}
	entry, err := s.readEntry(ctx, index)
	if err != nil {
		return false, err
	}
	return s.mayAccess(ctx, caller, entry)
}
