package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// initialPageTimeout is the time for which members keep the leases of a block.
const initialPageTimeout = 5 * time.Second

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
		response, err := c.fetchOperations(ctx, signer, message)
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

// fetchOperations reads a page as of one recent block, since leases can change with every block and a quorum
// is seldom at one height. Members that no longer have that block's version answer from their tips, so a timeout selects a later block.
func (c *Client) fetchOperations(ctx context.Context, signer Signer, message *bulwarkv1.ListOperationsRequest) (*bulwarkv1.ListOperationsResponse, error) {
	for timeout := initialPageTimeout; ; timeout *= 2 {
		tip, err := c.fetchCertifiedTip(ctx, signer)
		if err != nil {
			return nil, err
		}
		pinned := proto.CloneOf(message)
		pinned.BlockTimeUs = int64(tip.Time)
		pageCtx, cancel := context.WithTimeout(ctx, timeout)
		response, err := readAgreed(pageCtx, c, signer, func(ctx context.Context, e *endpoint) (*bulwarkv1.ListOperationsResponse, error) {
			return e.getService().ListOperations(ctx, pinned)
		})
		hasTimedOut := err != nil && pageCtx.Err() != nil && ctx.Err() == nil
		cancel()
		if !hasTimedOut {
			return response, err
		}
	}
}
