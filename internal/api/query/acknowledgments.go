package query

import (
	"context"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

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
	return &bulwarkv1.ListUnacknowledgedResponse{Certificates: certificates, NextIndex: nextIndex}, err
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
