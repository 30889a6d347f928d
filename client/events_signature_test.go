package client

import "context"

// Callers of release 263f522 may have an interface with this method.
var _ interface {
	ListEvents(ctx context.Context, signer Signer, startIndex, endIndex uint64) ([]*Result, error)
} = (*Client)(nil)
