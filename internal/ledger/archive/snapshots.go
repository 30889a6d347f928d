package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"path"
	"slices"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

func getSnapshotObjectName(kept logstore.KeptSnapshot) string {
	return path.Join(logstore.SnapshotsDirectory, kept.FileName())
}

// listSnapshots yields, in order, the archived snapshots from the digest index firstIndex on.
func (a *Archive) listSnapshots(ctx context.Context, firstIndex uint64) iter.Seq2[logstore.KeptSnapshot, error] {
	return func(yield func(logstore.KeptSnapshot, error) bool) {
		for info, err := range a.listKeys(ctx, logstore.SnapshotsDirectory+"/", fmt.Sprintf("%012d", firstIndex), maxListedCount) {
			kept, isSnapshot := logstore.ParseSnapshotName(path.Base(info.Key))
			if (isSnapshot || err != nil) && !yield(kept, err) {
				return
			}
		}
	}
}

// UploadSnapshots uploads the store's kept snapshots that the archive lacks, so that a copy of the archive can be
// replayed from any of them. It makes no request unless the store has a new one. It must not run concurrently with Synchronize.
func (a *Archiver) UploadSnapshots(ctx context.Context) error {
	current := a.store.ListSnapshots()
	missing := slices.DeleteFunc(slices.Clone(current), func(kept logstore.KeptSnapshot) bool { return a.archivedSnapshots[kept.DigestIndex] })
	if a.config.IsReadOnly || len(missing) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	maps.DeleteFunc(a.archivedSnapshots, func(index uint64, _ bool) bool { return index < current[0].DigestIndex })
	for kept, err := range a.archive.listSnapshots(ctx, missing[0].DigestIndex) {
		if err != nil {
			return err
		}
		if _, rest := missing.Split(kept.DigestIndex); len(rest) > 0 && rest[0] == kept {
			a.archivedSnapshots[kept.DigestIndex] = true
		}
	}
	for _, kept := range missing {
		if a.archivedSnapshots[kept.DigestIndex] {
			continue
		}
		data, err := a.store.ReadSnapshot(kept)
		if err == nil {
			err = a.archive.putObject(ctx, getSnapshotObjectName(kept), throttledReader{ctx, bytes.NewReader(data), a.throttle}, int64(len(data)), false)
		}
		if err != nil && !errors.Is(err, errObjectExists) {
			return fmt.Errorf("upload the snapshot %s: %w", kept.FileName(), err)
		}
		a.archivedSnapshots[kept.DigestIndex] = true
	}
	return nil
}
