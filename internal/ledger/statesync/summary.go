package statesync

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/state"
)

// The state has the root of each segment's search index, which covers the segment's last header. So one peer
// can prove a segment that no hash links to the stored log, even if the keys that certified it are retired.

// maxSummarySearchCount bounds the segments that one request for a summary examines.
const maxSummarySearchCount = 64

// fetchCertifiedEnd returns the authentic last header of the last intact segment that source has in gap.
func (c *Client) fetchCertifiedEnd(ctx context.Context, source *peer, gap logstore.Gap) (*certificate.Header, error) {
	isInGap := func(height uint64) bool { return gap.FirstHeight <= height && height <= gap.LastHeight }
	certified := c.ledger.Machine.Directory().ListSearchRoots()
	if c.config.VerifySummary == nil || !slices.ContainsFunc(certified, func(root state.SearchRoot) bool { return isInGap(root.EndHeight - 1) }) {
		return nil, fmt.Errorf("no search root ends within heights [%d, %d]: %w", gap.FirstHeight, gap.LastHeight, errUnavailable)
	}
	encoded, err := source.fetchValue(ctx, request{kind: requestSummary, first: gap.FirstHeight, last: gap.LastHeight})
	if err != nil {
		return nil, err
	}
	last, err := c.config.VerifySummary(certified, encoded)
	if err == nil && !isInGap(last.Height) {
		return nil, fmt.Errorf("member %d sent the summary up to height %d, outside [%d, %d]", source.id, last.Height, gap.FirstHeight, gap.LastHeight)
	}
	return last, err
}

// restoreCertifiedSegment restores the segment of fetchCertifiedEnd from source, unless it ends by minTime.
func (c *Client) restoreCertifiedSegment(ctx context.Context, source *peer, gap logstore.Gap, minTime certificate.Timestamp) error {
	last, err := c.fetchCertifiedEnd(ctx, source, gap)
	if err != nil {
		return err
	}
	if last.Time <= minTime {
		return fmt.Errorf("the segment up to height %d may be deleted: %w", last.Height, errUnavailable)
	}
	return c.ledger.Store.RestoreUpTo(ctx, last, source, c.ledger.VerifyLinkedQC)
}

func (s *Server) writeSummary(firstHeight, lastHeight uint64, output io.Writer) error {
	if s.ReadSummary == nil {
		return errUnavailable
	}
	certified := s.ledger.Machine.Directory().ListSearchRoots()
	for _, intact := range s.ledger.Store.ListIntactBefore(lastHeight+1, maxSummarySearchCount) {
		if intact.Start.BlockCount < firstHeight {
			break
		}
		if encoded, err := s.ReadSummary(certified, intact.Start.BlockCount); err == nil {
			return writeChunk(output, chunkData, encoded)
		}
	}
	return errUnavailable
}
