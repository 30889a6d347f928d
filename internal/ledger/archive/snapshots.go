package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// snapshotListingPassCount calls of UploadSnapshots, which is an hour for a member, separate two listings of all snapshots.
const snapshotListingPassCount = 180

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

// ReadSnapshot returns, unverified, the first archived snapshot whose digest index is in [firstIndex, endIndex), or with isLast the last.
// It reads at most maxSize bytes. If there is none, the error is logstore.ErrUnavailable.
func (a *Archive) ReadSnapshot(ctx context.Context, firstIndex, endIndex uint64, isLast bool, maxSize int64) (digestIndex uint64, data []byte, err error) {
	var selected *logstore.KeptSnapshot
	for kept, err := range a.listSnapshots(ctx, firstIndex) {
		if err != nil {
			return 0, nil, err
		}
		if kept.DigestIndex >= endIndex || selected != nil && !isLast {
			break
		}
		selected = &kept
	}
	if selected == nil {
		return 0, nil, fmt.Errorf("the archive has no snapshot of the indexes [%d, %d): %w", firstIndex, endIndex, segment.ErrUnavailable)
	}
	// The transport bounds the response to any request without a range.
	var options minio.GetObjectOptions
	if err := options.SetRange(0, maxSize-1); err != nil {
		return 0, nil, err
	}
	body, _, _, err := a.client.GetObject(ctx, a.bucket, a.prefix+getSnapshotObjectName(*selected), options)
	if err != nil {
		return 0, nil, err
	}
	defer body.Close()
	data, err = io.ReadAll(io.LimitReader(body, maxSize))
	return selected.DigestIndex, data, err
}

// ReadLastSnapshot is Archive.ReadSnapshot for the last one in the range. It is safe for concurrent use.
func (a *Archiver) ReadLastSnapshot(ctx context.Context, firstIndex, endIndex uint64) (digestIndex uint64, data []byte, err error) {
	return a.archive.ReadSnapshot(ctx, firstIndex, endIndex, true, codec.MaxStateSize)
}

// UploadSnapshots uploads the store's kept snapshots that the archive lacks, so that a copy of the archive can be
// replayed from any of them. Between two listings it makes no request unless the store has a new one. It must not run concurrently with Synchronize.
func (a *Archiver) UploadSnapshots(ctx context.Context) error {
	a.snapshotPassCount++
	if a.snapshotPassCount%snapshotListingPassCount == 0 {
		clear(a.archivedSnapshots)
	}
	current := a.store.ListSnapshots()
	missing := slices.DeleteFunc(slices.Clone(current), func(kept logstore.KeptSnapshot) bool {
		return a.archivedSnapshots[kept.DigestIndex] || a.isPossiblyDeleted(kept.Time.Time())
	})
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
		snapshot, err := a.store.OpenVerifiedSnapshot(ctx, kept, nil)
		if err == nil {
			err = a.archive.putObject(ctx, getSnapshotObjectName(kept), throttledReader{ctx, snapshot, a.throttle}, snapshot.Size(), false)
			_ = snapshot.Close() // nothing is written
		}
		if err != nil && !errors.Is(err, errObjectExists) {
			return fmt.Errorf("upload the snapshot %s: %w", kept.FileName(), err)
		}
		a.archivedSnapshots[kept.DigestIndex] = true
	}
	return nil
}

// certifiedSnapshot identifies the certificate of a snapshot's digest entry.
type certifiedSnapshot struct {
	kept           logstore.KeptSnapshot
	membershipHash segment.Hash
}

// UploadExpiryCertificate uploads the certificate of the newest snapshot, if the store has deleted entries and that snapshot's digest
// entry is in no sealed segment. A copy of the archive cannot prove its start otherwise. A membership change makes it upload another.
// It must not run concurrently with Synchronize.
func (a *Archiver) UploadExpiryCertificate(ctx context.Context) error {
	snapshots, sealed, tip := a.store.ListSnapshots(), a.store.ListSealed(), a.store.Tip().Header
	if a.config.IsReadOnly || !a.isCurrent() || a.store.GetStart().BlockCount == 0 || len(snapshots) == 0 || len(sealed) == 0 {
		return nil
	}
	current := certifiedSnapshot{snapshots[len(snapshots)-1], tip.MembershipHash}
	if current == a.certified || current.kept.DigestIndex < sealed[len(sealed)-1].End.LogSize {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	proof, err := a.store.NewReader(ctx, nil).Prove(current.kept.DigestIndex)
	if err == nil {
		data := proof.Encode()
		err = a.archive.putObject(ctx, path.Join(logstore.SnapshotsDirectory, current.kept.CertificateName()), bytes.NewReader(data), int64(len(data)), true)
	}
	if err != nil {
		return fmt.Errorf("upload the certificate of the snapshot %s: %w", current.kept.FileName(), err)
	}
	a.certified = current
	return nil
}

// listCertificates returns the snapshots before endIndex that have a certificate in the archive.
func (a *Archive) listCertificates(ctx context.Context, endIndex uint64) (snapshots logstore.KeptSnapshots, _ error) {
	for info, err := range a.listKeys(ctx, logstore.SnapshotsDirectory+"/", "0", maxListedCount) {
		if err != nil {
			return nil, err
		}
		name, isCertificate := strings.CutSuffix(path.Base(info.Key), logstore.CertificateExtension)
		kept, isSnapshot := logstore.ParseSnapshotName(name)
		if isSnapshot && kept.DigestIndex >= endIndex {
			break
		}
		if isSnapshot && isCertificate {
			snapshots = append(snapshots, kept)
		}
	}
	return snapshots, nil
}
