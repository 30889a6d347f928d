package query

import (
	"context"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// waitForCitedFleet returns caller with a state that is dated after the call, if request uses a fleet approval
// that its state lacks. An older state cannot tell an expired approval from one that it has not received yet.
func (s *Service) waitForCitedFleet(ctx context.Context, caller reader, request *certificate.Request) (reader, error) {
	calledAt := certificate.TimestampOf(time.Now())
	for height := s.Store.Tip().Header.Height; request.IsFleetUse(); height++ {
		if refusal := s.WaitForHeight(ctx, height); refusal != nil {
			return caller, s.ReportRefusal(refusal)
		}
		caller.directory = s.Machine.Directory()
		if caller.directory.HasFleetApproval(&request.Target) || caller.directory.Time() >= calledAt {
			break
		}
	}
	return caller, nil
}
