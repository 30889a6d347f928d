package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (f *fixture) listObjectNames() (names []string) {
	for info := range f.archive.client.ListObjectsIter(f.t.Context(), f.archive.bucket, minio.ListObjectsOptions{Prefix: f.archive.prefix, Recursive: true}) {
		require.NoError(f.t, info.Err)
		names = append(names, strings.TrimPrefix(info.Key, f.archive.prefix))
	}
	return names
}

func (f *fixture) keepSnapshot(digestIndex uint64) logstore.KeptSnapshot {
	data := fmt.Append(nil, "state ", digestIndex)
	kept := logstore.KeptSnapshot{DigestIndex: digestIndex, Time: certificate.Timestamp(digestIndex), Digest: sha256.Sum256(data)}
	require.NoError(f.t, f.store.PutSnapshot(kept, data))
	return kept
}

func TestArchiveFollowsTheDeletionsOfTheStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, os.Getenv(serverVariable), 100)
	f.appendDays(4, 100)
	archiver, reader := f.newArchiver(Config{RetentionDays: 1}), f.newArchiver(Config{IsReadOnly: true})
	sealed, ctx, now := f.store.ListSealed(), t.Context(), time.Now()
	minIndex := sealed[2].Start.LogSize + 5
	f.keepSnapshot(20)
	base := f.keepSnapshot(minIndex + 50)
	require.NoError(t, errors.Join(archiver.Synchronize(ctx), archiver.UploadSnapshots(ctx), archiver.DeleteExpired(ctx, now, 0)))
	require.Equal(t, "the number of objects", len(f.listObjectNames()), len(sealed)+2)
	require.Equal(t, "whether the segment before the start is evicted", f.store.ListSealed()[1].IsEvicted, true)

	require.NoError(t, errors.Join(f.store.SetMinIndex(minIndex), f.store.DeleteExpired(ctx, f.store.NewReader(ctx, nil).ReadEdgeHashes), f.store.RemoveSnapshotsBefore(base.DigestIndex)))
	require.NoError(t, errors.Join(archiver.DeleteExpired(ctx, now, time.Minute), reader.DeleteExpired(ctx, now, 0)))
	require.Equal(t, "the number of objects within the delay", len(f.listObjectNames()), len(sealed)+2)
	require.NoError(t, archiver.DeleteExpired(ctx, now.Add(time.Minute), time.Minute))
	require.NoError(t, errors.Join(archiver.Synchronize(ctx), archiver.UploadSnapshots(ctx), archiver.CheckReachability(ctx), archiver.Scrub(ctx, now)))
	var expected []string
	for _, segment := range sealed[2:] {
		expected = append(expected, segment.FileName())
	}
	require.Equal(t, "the objects", fmt.Sprint(f.listObjectNames()), fmt.Sprint(append(expected, getSnapshotObjectName(base))))
	require.Equal(t, "the unavailable entries and unarchived segments", f.store.CountUnavailableEntries()+uint64(archiver.CountUnarchived()+len(f.store.Gaps())), 0)
	require.NoError(t, certificate.NewVerifier(f.Council).Verify(require.Value(f.store.Prove(minIndex))))
	if _, err := f.archive.FindSegment(ctx, f.Tip.Height); !errors.Is(err, logstore.ErrOutOfRange) {
		t.Fatalf("a search past the segments gives %v, expected ErrOutOfRange", err)
	}
}
