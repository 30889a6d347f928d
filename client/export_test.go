package client

import (
	"context"

	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// CountLeasesWithoutBlockTime reads the first page of the leases as earlier releases do.
func (c *Client) CountLeasesWithoutBlockTime(ctx context.Context, signer Signer) (int, error) {
	response, err := readAgreed(ctx, c, signer, func(ctx context.Context, e *endpoint) (*bulwarkv1.ListOperationsResponse, error) {
		return e.getService().ListOperations(ctx, &bulwarkv1.ListOperationsRequest{})
	})
	return len(response.GetOperations()), err
}
