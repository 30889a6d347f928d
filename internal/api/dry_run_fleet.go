package api

import (
	"context"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// waitForCitedFleet returns caller with a state that is dated after the call, if request uses a fleet approval
// that its state lacks. An older state cannot tell an expired approval from one that it has not received yet.
func (s *Server) waitForCitedFleet(ctx context.Context, caller reader, request *certificate.Request) (reader, error) {
	calledAt := certificate.TimestampOf(time.Now())
	for height := s.config.Store.Tip().Header.Height; request.IsFleetUse(); height++ {
		if refusal := s.waitForHeight(ctx, height); refusal != nil {
			return caller, s.reportRefusal(refusal)
		}
		caller.directory = s.config.Machine.Directory()
		if caller.directory.HasFleetApproval(&request.Target) || caller.directory.Time() >= calledAt {
			break
		}
	}
	return caller, nil
}
