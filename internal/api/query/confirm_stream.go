package query

import (
	"context"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/api/listener"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// ConfirmStream ends at CallTimeout, like any call.
func (s *Service) ConfirmStream(ctx context.Context, stream *connect.BidiStream[bulwarkv1.GetCouncilRequest, bulwarkv1.GetCouncilResponse]) error {
	for {
		message, err := stream.Receive()
		if err != nil {
			return listener.IgnoreEOF(err)
		}
		// The connection has paid for its reads, but one read can hold many messages that each cause a write.
		if err := listener.GetCall(ctx).Connection.Spend(ctx, 2*admission.MessageCost); err != nil {
			return err
		}
		if err := stream.Send(s.describeCouncil(message)); err != nil {
			return err
		}
	}
}
