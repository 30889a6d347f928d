package audit

import (
	"context"
	"math"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/ledger/archive"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

// archivedSnapshotTimeout bounds the search in an archive, whose listing may be endless.
const archivedSnapshotTimeout = time.Minute

// archivedSnapshots is the snapshotSource of an archive. A backward query lists only the last maxDistance indexes.
type archivedSnapshots struct {
	archive     *archive.Archive
	maxDistance uint64
}

func (archivedSnapshots) String() string { return "the archive" }

func (s archivedSnapshots) fetchSnapshot(ctx context.Context, query snapshotQuery) (digestIndex uint64, data []byte, err error) {
	if query.isForward {
		return s.archive.ReadSnapshot(ctx, query.index, math.MaxUint64, false, codec.MaxStateSize)
	}
	return s.archive.ReadSnapshot(ctx, query.index-min(query.index, s.maxDistance), query.index, true, codec.MaxStateSize)
}

// findArchivedSnapshot returns nil if there is no archive, or it serves no snapshot for query. The members then do.
func (r *Reader) findArchivedSnapshot(ctx context.Context, tip *certificate.Header, query snapshotQuery) *verifiedSnapshot {
	bucket, hasArchive := r.config.Archive.(*archive.Archive)
	if !hasArchive {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, archivedSnapshotTimeout)
	defer cancel()
	snapshot, _ := r.findSnapshotIn(ctx, tip, archivedSnapshots{bucket, maxSnapshotAge << logstore.GetSnapshotIntervalBits(r.layout)}, query) // it warns of a wrong one
	return snapshot
}
