package statesync

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
)

// maxRebuiltSummaryCount bounds the objects of one gap that a pass downloads only to compute their summaries.
const maxRebuiltSummaryCount = 4

// restoreCertifiedObject restores the last segment of gap that archive has and a search root authenticates, unless it ends by minTime.
// It computes a summary that the archive lacks, which needs the earlier entries that the segment cites.
func (c *Client) restoreCertifiedObject(ctx context.Context, archive logstore.Source, gap logstore.Gap, minTime certificate.Timestamp) error {
	if c.config.ListArchivedSegments == nil {
		return errUnavailable
	}
	segments, err := c.config.ListArchivedSegments(ctx, gap.FirstHeight, gap.LastHeight)
	if err != nil {
		return err
	}
	certified := c.ledger.Machine.Directory().ListSearchRoots()
	failures, rebuiltCount := []error{errUnavailable}, 0
	for _, candidate := range slices.Backward(segments) {
		isCertified := slices.ContainsFunc(certified, func(root state.SearchRoot) bool {
			return root.EndHeight == candidate.End.BlockCount && root.Root != (certificate.Hash{})
		})
		if !isCertified || candidate.End.Time <= minTime {
			continue
		}
		last, err := c.verifyArchivedSummary(ctx, certified, candidate, c.config.ReadArchivedSummary)
		if err != nil && rebuiltCount < maxRebuiltSummaryCount {
			rebuiltCount++
			last, err = c.verifyArchivedSummary(ctx, certified, candidate, func(ctx context.Context, segmentRange segment.SegmentRange) ([]byte, error) {
				return c.config.BuildSummary(ctx, segmentRange, archive)
			})
		}
		if err == nil {
			err = c.ledger.Store.RestoreUpTo(ctx, last, archive, c.ledger.VerifyLinkedQC)
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		c.config.Logger.Warn("the archive has a held segment that cannot be restored; keep its object", "name", candidate.FileName(), "error", err)
		if failures = append(failures, err); len(failures) > maxSummarySearchCount {
			break
		}
	}
	return errors.Join(failures...)
}

// verifyArchivedSummary returns the authentic last header of segmentRange.
func (c *Client) verifyArchivedSummary(
	ctx context.Context, certified []state.SearchRoot, segmentRange segment.SegmentRange, readSummary func(context.Context, segment.SegmentRange) ([]byte, error),
) (*certificate.Header, error) {
	encoded, err := readSummary(ctx, segmentRange)
	if err != nil {
		return nil, err
	}
	last, err := c.config.VerifySummary(certified, encoded)
	if err == nil && segment.PositionAfter(last) != segmentRange.End {
		return nil, fmt.Errorf("the summary of %s ends at height %d: %w", segmentRange.FileName(), last.Height, segment.ErrDamaged)
	}
	return last, err
}
