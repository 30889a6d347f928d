package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"path"

	"github.com/minio/minio-go/v7"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// The summary of a segment's search index authenticates the segment without its successor. The archive keeps one for each
// object, so that members can fetch an object that a legal hold covers after all later ones were deleted.

const (
	summariesDirectory = "summaries/"
	summaryExtension   = ".summary"
	// maxSummaryBatchCount bounds the summaries that one call of UploadSummaries handles.
	maxSummaryBatchCount = 256
)

func getSummaryObjectName(segmentRange segment.SegmentRange) string {
	return summariesDirectory + segmentRange.FileName() + summaryExtension
}

// listSummaries yields, in order, the segments that hold height or later blocks and have an archived summary.
func (a *Archive) listSummaries(ctx context.Context, height uint64) iter.Seq2[segment.SegmentRange, error] {
	return func(yield func(segment.SegmentRange, error) bool) {
		for info, err := range a.listKeys(ctx, summariesDirectory, segment.FormatNameBound(height), maxListedCount) {
			segmentRange, isSummary := segment.ParseRangeName(path.Base(info.Key), segment.Extension+summaryExtension)
			if (isSummary || err != nil) && !yield(segmentRange, err) {
				return
			}
		}
	}
}

// ReadSummary returns, unverified, the archived summary of segmentRange. It is safe for concurrent use.
func (a *Archiver) ReadSummary(ctx context.Context, segmentRange segment.SegmentRange) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancel()
	if err := a.archive.credentials.refresh(ctx); err != nil {
		return nil, err
	}
	body, _, _, err := a.archive.client.GetObject(ctx, a.archive.bucket, a.archive.prefix+getSummaryObjectName(segmentRange), minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body) // the transport bounds the response
}

// ListSegments returns, in order, the archived segments within the heights [firstHeight, lastHeight]. It is safe for concurrent use.
func (a *Archiver) ListSegments(ctx context.Context, firstHeight, lastHeight uint64) (segments []segment.SegmentRange, _ error) {
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	for object, err := range a.archive.List(ctx, firstHeight) {
		if err != nil {
			return nil, err
		}
		if object.End.BlockCount > lastHeight+1 {
			break
		}
		if object.Start.BlockCount >= firstHeight {
			segments = append(segments, object.SegmentRange)
		}
	}
	return segments, nil
}

// UploadSummaries uploads, oldest first, the missing summaries of the local segments that are archived. readSummary returns the certified
// summary of the segment at height. It makes no request unless it has one that is new. It must not run concurrently with Synchronize.
func (a *Archiver) UploadSummaries(ctx context.Context, readSummary func(height uint64) ([]byte, error)) error {
	if a.config.IsReadOnly {
		return nil
	}
	var due []segment.SegmentRange
	summaries := make(map[segment.SegmentRange][]byte)
	for _, sealed := range a.store.ListSealed() {
		height := sealed.Start.BlockCount
		if len(due) == maxSummaryBatchCount {
			break
		}
		if sealed.IsEvicted || !a.archived[height] || a.archivedSummaries[height] || a.isPossiblyDeleted(sealed.End.Time.Time()) {
			continue
		}
		if summary, err := readSummary(height); err == nil { // otherwise its index is not built or certified yet
			due, summaries[sealed.SegmentRange] = append(due, sealed.SegmentRange), summary
		}
	}
	if len(due) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	for listed, err := range a.archive.listSummaries(ctx, due[0].Start.BlockCount) {
		if err != nil {
			return err
		}
		if listed.End.BlockCount > due[len(due)-1].End.BlockCount {
			break
		}
		delete(summaries, listed)
	}
	for _, segmentRange := range due {
		if summary, isMissing := summaries[segmentRange]; isMissing {
			err := a.archive.putObject(ctx, getSummaryObjectName(segmentRange), bytes.NewReader(summary), int64(len(summary)), false)
			if err != nil && !errors.Is(err, errObjectExists) {
				return fmt.Errorf("upload the summary of %s: %w", segmentRange.FileName(), err)
			}
		}
		a.archivedSummaries[segmentRange.Start.BlockCount] = true
	}
	return nil
}

// listUnusedSummaries returns the summaries before endHeight whose segments have no object.
func (a *Archiver) listUnusedSummaries(ctx context.Context, endHeight uint64) (objects []expiredObject, _ error) {
	if endHeight == 0 {
		return nil, nil
	}
	remaining, err := a.ListSegments(ctx, 0, endHeight-1)
	if err != nil {
		return nil, err
	}
	hasObject := make(map[segment.SegmentRange]bool)
	for _, segmentRange := range remaining {
		hasObject[segmentRange] = true
	}
	for listed, err := range a.archive.listSummaries(ctx, 0) {
		if err != nil {
			return nil, err
		}
		if listed.End.BlockCount > endHeight {
			break
		}
		if !hasObject[listed] {
			objects = append(objects, expiredObject{getSummaryObjectName(listed), listed.End.Time})
		}
	}
	return objects, nil
}
