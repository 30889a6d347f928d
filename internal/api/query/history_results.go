package query

import (
	"context"
	"math"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// approvalHistory is what a member has read of the citations of one approval.
type approvalHistory struct {
	status *describe.Status
	// lastIndex is that of the approval, or of the last citation that was read.
	lastIndex uint64
	// resultEndIndex is the index from which results and acknowledgments are ignored.
	resultEndIndex uint64
	// indexes omits the uses and the results of single resources of a fleet, because 2,000 certificates are 5 MB.
	indexes []uint64
	isFleet bool
	// acknowledgment is nil unless the approval needs one. awaitsAcknowledgment is from the state.
	acknowledgment       *describe.Acknowledgment
	awaitsAcknowledgment bool
}

// getSearchDeadline returns the time up to which the log may hold a citation of approval that is not applied yet, or 0.
func (h *approvalHistory) getSearchDeadline(approval *certificate.Entry) (deadline certificate.Timestamp) {
	if h.status.AwaitsResult() {
		deadline = h.status.GetResultDeadline()
	}
	if h.acknowledgment.IsMissing() && !h.awaitsAcknowledgment {
		deadline = max(deadline, approval.Time.Add(certificate.AcknowledgmentPeriod))
	}
	return deadline
}

// readCitations applies those of citations that follow the approval.
func (s *Service) readCitations(ctx context.Context, history *approvalHistory, citations []uint64) error {
	for _, index := range citations {
		if index > history.lastIndex {
			citation, err := s.readEntry(ctx, index)
			if err != nil {
				return err
			}
			history.lastIndex = index
			if citation.Request.Kind > certificate.RequestEvidence && index >= history.resultEndIndex {
				continue
			}
			if citation.Request.Kind == certificate.RequestAcknowledge {
				history.acknowledgment.Apply(citation, index)
			}
			if history.status.Apply(citation); history.isFleet && citation.Request.Resource != "" {
				continue
			}
		}
		history.indexes = append(history.indexes, index)
	}
	return nil
}

// readApprovalHistory applies citations, which hold every use of the approval at index, and the results and
// the acknowledgment below resultEndIndex. It searches for those that follow the approval's expiry. tipTime precedes the search.
func (s *Service) readApprovalHistory(ctx context.Context, caller reader, approval *certificate.Entry, index uint64, citations []uint64,
	resultEndIndex uint64, tipTime certificate.Timestamp,
) (*approvalHistory, error) {
	status := describe.NewApprovalStatus(approval, nil)
	status.IsExpired = tipTime >= approval.ExpiresAt()
	history := &approvalHistory{status: status, lastIndex: index, resultEndIndex: resultEndIndex, isFleet: approval.Request.IsFleet()}
	history.acknowledgment, history.awaitsAcknowledgment = describe.NewAcknowledgment(approval), caller.directory.AwaitsAcknowledgment(approval.Request)
	if err := s.readCitations(ctx, history, citations); err != nil {
		return nil, err
	}
	for startIndex := history.lastIndex + 1; status.IsExpired && history.getSearchDeadline(approval) != 0 && startIndex < resultEndIndex; {
		var end segment.Position
		later, err := s.findCitations(ctx, approval.Request.Key(), startIndex, func(position segment.Position) bool {
			end = position
			return true
		})
		if err == nil {
			err = s.readCitations(ctx, history, later)
		}
		if err != nil {
			return nil, err
		}
		if end.LogSize == 0 || end.Time >= history.getSearchDeadline(approval) {
			break
		}
		startIndex = end.LogSize
	}
	status.IsResultPeriodOver = status.AwaitsResult() && tipTime >= status.GetResultDeadline()
	history.acknowledgment.Advance(tipTime.Time())
	return history, nil
}

func getResultEndIndex(message *bulwarkv1.GetHistoryRequest, approval *certificate.Entry) uint64 {
	switch {
	case !message.GetIncludesRules5Requests():
		return 0
	case approval.Request.IsFleet() && message.GetFleetEndIndex() != 0:
		return message.GetFleetEndIndex()
	}
	return math.MaxUint64
}

// describeResults adds to progress what the certificates of history do not prove.
func describeResults(history *approvalHistory, progress *bulwarkv1.Progress) {
	progress.IsResultPeriodOver = history.status.IsResultPeriodOver
	if history.acknowledgment.IsMissing() {
		progress.AwaitsAcknowledgment = history.awaitsAcknowledgment
		progress.IsAcknowledgmentOverdue = history.acknowledgment.State == describe.AcknowledgmentOverdue
	}
	if history.isFleet {
		progress.AttemptStates, progress.AttemptsLeft, progress.ExitCodes = history.status.EncodeAttempts()
	}
}
