package query

import (
	"context"
	"math"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// maxPageLength bounds the certificates in one response.
	maxPageLength = 64
	// maxPendingPageSize ends a page of ListPending, in bytes. A client's timeout applies to
	// each page, and a client at another site gets only this member's part of remoteRate.
	maxPendingPageSize = 256 << 10
)

// ListPending returns a page of the pending requests that the caller may read.
func (s *Service) ListPending(ctx context.Context, message *bulwarkv1.ListPendingRequest) (*bulwarkv1.ListPendingResponse, error) {
	caller, err := s.startCurrentRead(ctx)
	if err != nil {
		return nil, err
	}
	indexes, ok := s.findPendingPage(ctx, caller, message)
	if !ok {
		return nil, s.ReportRefusal(prover.OverloadedRefusal)
	}
	certificates, nextIndex, err := s.provePageUpToSize(ctx, indexes, maxPendingPageSize)
	return &bulwarkv1.ListPendingResponse{Certificates: certificates, NextIndex: nextIndex}, err
}

// findPendingPage returns the indexes of a page and of the entry after it. It
// holds a slot, because finding whether the caller can review may evaluate the policy.
func (s *Service) findPendingPage(ctx context.Context, caller reader, message *bulwarkv1.ListPendingRequest) (indexes []uint64, ok bool) {
	_, release, hasSlot := s.ReadSlots.Acquire(ctx)
	if !hasSlot {
		return nil, false
	}
	defer release()
	for pending := range caller.directory.IteratePending(message.GetStartIndex()) {
		if len(indexes) > maxPageLength || ctx.Err() != nil {
			break
		}
		if pending.Request.IsFleet() && !message.GetIncludesFleets() || pending.Request.NeedsRules5() && !message.GetIncludesRules5Requests() {
			continue
		}
		if caller.HasRole(certificate.RoleAuditor) || pending.Request.Principal == caller.Name || caller.directory.CanReview(caller.Principal, pending) ||
			caller.mayReadHelpdeskProposal(pending.Request, pending.Requirements) {
			indexes = append(indexes, pending.Index)
		}
	}
	return indexes, ctx.Err() == nil
}

// ListEvidence returns a page of the entries that convicted members. The state keeps the evidence of a deleted one.
func (s *Service) ListEvidence(ctx context.Context, message *bulwarkv1.ListEvidenceRequest) (*bulwarkv1.ListEvidenceResponse, error) {
	caller, err := s.startCurrentRead(ctx)
	if err != nil {
		return nil, err
	}
	var indexes []uint64
	response, retainedIndex := new(bulwarkv1.ListEvidenceResponse), s.Store.GetStart().LogSize
	for _, conviction := range caller.directory.ListConvictions() {
		if conviction.Index >= max(message.GetStartIndex(), retainedIndex) {
			indexes = append(indexes, conviction.Index)
		}
		if message.GetIncludesDeleted() {
			response.DeletedEvidence = append(response.DeletedEvidence, &bulwarkv1.DeletedEvidence{
				Index: conviction.Index, Evidence: conviction.Evidence.Encode(), IsRetained: conviction.Index >= retainedIndex,
			})
		}
	}
	response.Certificates, response.NextIndex, err = s.provePage(ctx, indexes)
	return response, err
}

// provePage proves the first maxPageLength of indexes. It also returns the one
// after them, or 0. It refuses a reader whose key has become inactive while the indexes were found.
func (s *Service) provePage(ctx context.Context, indexes []uint64) (certificates [][]byte, nextIndex uint64, err error) {
	return s.provePageUpToSize(ctx, indexes, math.MaxInt)
}

// provePageUpToSize is provePage, but ends the page with the certificate that reaches maxSize bytes.
func (s *Service) provePageUpToSize(ctx context.Context, indexes []uint64, maxSize int) (certificates [][]byte, nextIndex uint64, err error) {
	if _, err := s.reloadReader(ctx); err != nil {
		return nil, 0, err
	}
	size := 0
	for _, index := range indexes {
		if len(certificates) == maxPageLength || size >= maxSize {
			return certificates, index, nil
		}
		proved, err := s.proveOld(ctx, index)
		if err != nil {
			return nil, 0, err
		}
		encoded := proved.Encode()
		certificates, size = append(certificates, encoded), size+len(encoded)
	}
	return certificates, 0, nil
}
