package api

import (
	"context"

	"connectrpc.com/connect"

	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// ConfirmStream ends at callTimeout, like any call.
func (s service) ConfirmStream(ctx context.Context, stream *connect.BidiStream[bulwarkv1.GetCouncilRequest, bulwarkv1.GetCouncilResponse]) error {
	for {
		message, err := stream.Receive()
		if err != nil {
			return ignoreEOF(err)
		}
		// The connection has paid for its reads, but one read can hold many messages that each cause a write.
		if err := getCall(ctx).connection.spend(ctx, 2*messageCost); err != nil {
			return err
		}
		if err := stream.Send(s.describeCouncil(message)); err != nil {
			return err
		}
	}
}
