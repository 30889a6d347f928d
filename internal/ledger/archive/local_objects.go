package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// checkLocalObjects lists one page of the archive, in turn, for the objects of the segments that are also on the local disk.
// CheckReachability covers the others. If one is missing, the error says so, and the whole archive is listed again.
func (a *Archiver) checkLocalObjects(ctx context.Context, sealed []logstore.SealedSegment) error {
	page := a.selectNextLocalPage(sealed)
	if len(page) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancel()
	isListed := make(map[segment.SegmentRange]bool)
	err := a.visitListed(ctx, page, func(object Object) { isListed[object.SegmentRange] = true })
	if response, _ := errors.AsType[minio.ErrorResponse](err); err != nil && response.Code != minio.NoSuchBucket {
		return err
	}
	missing := selectSegments(page, func(local logstore.SealedSegment) bool {
		return !isListed[local.SegmentRange] && local.End.BlockCount > a.store.GetStart().BlockCount
	})
	if len(missing) == 0 {
		return nil
	}
	a.forgetListing()
	return fmt.Errorf("%d objects have disappeared from the archive, the first %s", len(missing), missing[0].FileName())
}

// selectNextLocalPage returns the local segments that have been seen in the archive, among the next pageLength of sealed that start with one.
func (a *Archiver) selectNextLocalPage(sealed []logstore.SealedSegment) []logstore.SealedSegment {
	isArchivedLocal := func(candidate logstore.SealedSegment) bool {
		return !candidate.IsEvicted && a.archived[candidate.Start.BlockCount]
	}
	next := sort.Search(len(sealed), func(i int) bool { return sealed[i].Start.BlockCount >= a.nextLocalHeight })
	for _, rest := range [][]logstore.SealedSegment{sealed[next:], sealed} {
		if first := slices.IndexFunc(rest, isArchivedLocal); first >= 0 {
			page := rest[first:min(first+a.pageLength, len(rest))]
			a.nextLocalHeight = page[len(page)-1].End.BlockCount
			return selectSegments(page, isArchivedLocal)
		}
	}
	return nil
}

// skipPossiblyDeleted omits the first of sealed, as long as the archive lacks them and a retention may have ended for them.
// It does so only on a machine that is not current, such as a removed one, which would undo the members' deletions.
func (a *Archiver) skipPossiblyDeleted(sealed []logstore.SealedSegment) []logstore.SealedSegment {
	for len(sealed) > 0 && !sealed[0].IsEvicted && !a.archived[sealed[0].Start.BlockCount] && a.isPossiblyDeleted(sealed[0].End.Time.Time()) {
		sealed = sealed[1:]
	}
	return sealed
}

// isPossiblyDeleted reports whether the council may have deleted data of blockTime without this machine's knowledge.
func (a *Archiver) isPossiblyDeleted(blockTime time.Time) bool {
	return !a.isCurrent() && a.MayBeDeleted(blockTime)
}

func (a *Archiver) isCurrent() bool { return a.IsCurrent == nil || a.IsCurrent() }
