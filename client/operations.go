package client

import (
	"context"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// ActiveOperation is a lease or a freeze in force. It also covers the descendants of Resource.
type ActiveOperation struct {
	Resource string `json:"resource"`
	// Holder is empty for a freeze.
	Holder string `json:"holder,omitzero"`
	// StartIndex is that of the approval since which it has been in force, or 0 if that is in a predecessor or before rules version 5.
	StartIndex uint64    `json:"start_index,omitzero"`
	ExpiresAt  time.Time `json:"expires_at"`
}

// ListLeases returns the leases on the resources whose names start with prefix, sorted by name. A quorum agrees on each page of the list.
func (c *Client) ListLeases(ctx context.Context, signer Signer, prefix string) ([]ActiveOperation, error) {
	return c.listOperations(ctx, signer, prefix, false)
}

// ListFreezes is ListLeases for freezes.
func (c *Client) ListFreezes(ctx context.Context, signer Signer, prefix string) ([]ActiveOperation, error) {
	return c.listOperations(ctx, signer, prefix, true)
}

func (c *Client) listOperations(ctx context.Context, signer Signer, prefix string, listsFreezes bool) ([]ActiveOperation, error) {
	operations := []ActiveOperation{}
	for startName := ""; ; {
		message := &bulwarkv1.ListOperationsRequest{StartName: startName, Prefix: prefix, ListsFreezes: listsFreezes}
		response, err := readAgreed(ctx, c, signer, func(ctx context.Context, e *endpoint) (*bulwarkv1.ListOperationsResponse, error) {
			return e.getService().ListOperations(ctx, message)
		})
		if err != nil {
			return nil, err
		}
		wait.ReportProgress(ctx)
		for _, listed := range response.GetOperations() {
			expiresAt := certificate.Timestamp(listed.GetExpiresAtUs()).Time().UTC()
			operations = append(operations, ActiveOperation{listed.GetResource(), listed.GetHolder(), listed.GetStartIndex(), expiresAt})
		}
		startName = response.GetNextName()
		if startName == "" {
			return operations, nil
		}
	}
}
