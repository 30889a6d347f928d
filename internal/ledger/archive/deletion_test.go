package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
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
	require.NoError(f.t, f.store.PutSnapshot(kept, disk.WriteBytes(data)))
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

// newDeletionFixture returns an archiver whose store has deleted its first three segments. onDelete gets the name of
// each object that is to be deleted, and returns a status that refuses the request, or 0.
func newDeletionFixture(t *testing.T, onDelete func(name string) int) (*fixture, *Archiver, []logstore.SealedSegment) {
	f := newProxiedFixture(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Method != http.MethodDelete {
			return false
		}
		status := onDelete(path.Base(request.URL.Path))
		if status != 0 {
			writer.WriteHeader(status)
		}
		return status != 0
	})
	f.appendDays(4, 100)
	archiver, sealed := f.newArchiver(Config{}), f.store.ListSealed()
	require.NoError(t, archiver.Synchronize(t.Context()))
	f.deleteLocallyBefore(sealed[3])
	return f, archiver, sealed
}

func (f *fixture) deleteLocallyBefore(first logstore.SealedSegment) {
	ctx := f.t.Context()
	require.NoError(f.t, errors.Join(f.store.SetMinIndex(first.Start.LogSize), f.store.DeleteExpired(ctx, f.store.NewReader(ctx, nil).ReadEdgeHashes)))
}

func (f *fixture) requireObjects(expected ...logstore.SealedSegment) {
	f.t.Helper()
	var names []string
	for _, sealed := range expected {
		names = append(names, sealed.FileName())
	}
	require.Equal(f.t, "the objects", fmt.Sprint(f.listObjectNames()), fmt.Sprint(names))
}

func TestEachDeletionOfAnObjectChecksTheLimitInForce(t *testing.T) {
	t.Parallel()
	var limit atomic.Int64
	var placesHold atomic.Bool
	f, archiver, sealed := newDeletionFixture(t, func(string) int {
		if placesHold.Swap(false) {
			limit.Store(0)
		}
		return 0
	})
	f.store.SetDeletionLimit(func() certificate.Timestamp { return certificate.Timestamp(limit.Load()) })
	limit.Store(int64(f.Tip.Time))
	placesHold.Store(true)
	require.NoError(t, archiver.DeleteExpired(t.Context(), time.Now(), 0))
	f.requireObjects(sealed[1:]...)

	limit.Store(int64(sealed[2].End.Time - 1)) // the hold is released under a longer retention
	require.NoError(t, archiver.DeleteExpired(t.Context(), time.Now(), 0))
	f.requireObjects(sealed[2:]...)
	limit.Store(int64(f.Tip.Time))
	require.NoError(t, archiver.DeleteExpired(t.Context(), time.Now(), 0))
	f.requireObjects(sealed[3:]...)
}

func TestLockedObjectDelaysNoOtherDeletion(t *testing.T) {
	t.Parallel()
	var lockedName atomic.Value
	f, archiver, sealed := newDeletionFixture(t, func(name string) int {
		if name == lockedName.Load() {
			return http.StatusForbidden
		}
		return 0
	})
	lockedName.Store(sealed[0].FileName())
	for _, firstOrdinal := range []int{3, 4} {
		f.deleteLocallyBefore(sealed[firstOrdinal])
		if err := archiver.DeleteExpired(t.Context(), time.Now(), 0); err == nil || !strings.Contains(err.Error(), sealed[0].FileName()) {
			t.Fatalf("DeleteExpired = %v, expected an error that names the locked object", err)
		}
		f.requireObjects(slices.Concat(sealed[:1], sealed[firstOrdinal:])...)
	}
	lockedName.Store("")
	require.NoError(t, archiver.DeleteExpired(t.Context(), time.Now(), 0))
	f.requireObjects(sealed[4:]...)
}

func TestCertificateOfTheNewestSnapshotFollowsADeletion(t *testing.T) {
	t.Parallel()
	f, archiver, _ := newDeletionFixture(t, func(string) int { return 0 })
	kept, ctx := f.keepSnapshot(f.Tip.LogSize-1), t.Context()
	require.NoError(t, archiver.UploadExpiryCertificate(ctx))
	name := path.Join(logstore.SnapshotsDirectory, kept.CertificateName())
	object := require.Value(f.archive.client.Client.GetObject(ctx, f.archive.bucket, f.archive.prefix+name, minio.GetObjectOptions{}))
	defer object.Close()
	proof := require.Value(certificate.ParseCertificate(require.Value(io.ReadAll(object))))
	require.NoError(t, certificate.NewVerifier(f.Council).Verify(proof))
	require.Equal(t, "the certified index", proof.Index, kept.DigestIndex)

	f.appendDays(4, 100)
	sealed := f.store.ListSealed()
	f.deleteLocallyBefore(sealed[len(sealed)-1])
	require.NoError(t, archiver.DeleteExpired(ctx, time.Now(), 0))
	require.Equal(t, "whether the certificate outlasts its snapshot", slices.Contains(f.listObjectNames(), name), false)
}

func TestHoldCancelsAStalledDeletionBeforeItIsRepeated(t *testing.T) {
	t.Parallel()
	var isHeld atomic.Bool
	f := newProxiedFixture(t, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method != http.MethodDelete || isHeld.Swap(true) {
			return false
		}
		<-request.Context().Done() // the first request stalls, and is never applied
		return true
	})
	archiver, sealed := f.newArchiver(Config{}), f.store.ListSealed()
	require.NoError(t, archiver.Synchronize(t.Context()))
	f.deleteLocallyBefore(sealed[2])
	f.store.SetDeletionLimit(func() certificate.Timestamp {
		if isHeld.Load() {
			return 0
		}
		return f.Tip.Time
	})
	require.NoError(t, archiver.DeleteExpired(t.Context(), time.Now(), 0))
	require.Equal(t, "whether a deletion was requested", isHeld.Load(), true)
	f.requireObjects(sealed...)
}
