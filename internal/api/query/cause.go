package query

import (
	"context"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

func encodeCause(cause state.Cause) *bulwarkv1.Cause {
	if cause.Reason == 0 {
		return nil
	}
	return &bulwarkv1.Cause{
		Reason: uint32(cause.Reason), PolicyIds: cause.PolicyIDs, Resource: strings.ToValidUTF8(cause.Resource, "\uFFFD"),
		LeaseHolder: cause.LeaseHolder, LeaseIndex: cause.LeaseIndex, InactiveReviewers: cause.InactiveReviewers,
	}
}

// describeApproval adds to progress what the state has about the approval at index. status is its use.
func describeApproval(caller reader, approval *certificate.Entry, index uint64, status *describe.Status, progress *bulwarkv1.Progress) {
	if !status.IsOpen() {
		return
	}
	cause, isWhole, isBlocked := caller.directory.ExplainBlockedUse(approval, index)
	progress.Cause = encodeCause(cause)
	if isWhole {
		progress.BlockingReason = uint32(cause.Reason)
	}
	for _, isResourceBlocked := range isBlocked {
		flag := byte(0)
		if isResourceBlocked {
			flag = 1
		}
		progress.BlockedResources = append(progress.BlockedResources, flag)
	}
}

// explainDenial returns the lease or the resource of a fleet for which the entry at index was denied, or nil.
// An entry has no field for either, so the details come from its related entry, or else from the current state.
func (s *Service) explainDenial(ctx context.Context, caller reader, denial *certificate.Entry, index uint64) (*bulwarkv1.Cause, error) {
	if !describe.HasUnloggedCause(denial) {
		return nil, nil
	}
	decision := &denial.Decision
	if decision.Reason == certificate.ReasonLeaseHeld && denial.Kind == certificate.EntryRequest && decision.RelatedIndex != 0 {
		// The denial is known without its details, so a gap in the log does not fail the call.
		if lease, err := s.readEntry(ctx, decision.RelatedIndex); err == nil && lease.IsApproval() {
			return encodeCause(state.Cause{
				Reason: decision.Reason, LeaseHolder: lease.Request.Principal, LeaseIndex: decision.RelatedIndex, Resource: findLeasedResource(denial.Request, lease.Request),
			}), nil
		}
	}
	if denial.Request.Kind != certificate.RequestAction {
		return nil, nil
	}
	_, release, hasSlot := s.ReadSlots.Acquire(ctx)
	if !hasSlot {
		return nil, s.ReportRefusal(prover.OverloadedRefusal)
	}
	defer release()
	cause := caller.directory.ExplainAction(denial.Request)
	if cause.Reason != decision.Reason || !slices.Equal(cause.PolicyIDs, decision.PolicyIDs) || cause.LeaseIndex > index || cause.Resource == "" && cause.LeaseHolder == "" {
		return nil, nil
	}
	return encodeCause(cause), nil
}

// findLeasedResource returns the first resource of fleet that is a resource of lease, or an ancestor or a descendant of one.
// It returns "" unless fleet is one.
func findLeasedResource(fleet, lease *certificate.Request) string {
	leased := slices.Collect(lease.AllResources()) // sorted
	for resource := range fleet.Resources.All() {
		offset, _ := slices.BinarySearch(leased, resource+"/")
		if offset < len(leased) && strings.HasPrefix(leased[offset], resource+"/") {
			return resource
		}
		for name := range policy.ResourceLineage(resource) {
			if _, isLeased := slices.BinarySearch(leased, name); isLeased {
				return resource
			}
		}
	}
	return ""
}
