package archive

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (f *fixture) removeObjects(names ...string) {
	for _, name := range names {
		require.NoError(f.t, f.archive.client.RemoveObject(f.t.Context(), f.archive.bucket, f.archive.prefix+name, minio.RemoveObjectOptions{}))
	}
}

func TestLostObjectsAreNoticedWithoutEvictedSegments(t *testing.T) {
	t.Parallel()
	f := newFixture(t, os.Getenv(serverVariable), 100)
	f.appendDays(4, 100)
	f.keepSnapshot(20)
	archiver := f.newArchiver(Config{})
	archiver.pageLength = 2
	runPasses := func(passCount int) (err error) {
		for range passCount {
			err = errors.Join(err, archiver.Synchronize(t.Context()), archiver.UploadSnapshots(t.Context()))
		}
		return err
	}
	require.NoError(t, runPasses(5))
	names := f.listObjectNames()
	for description, loss := range map[string]struct {
		names     []string
		passCount int
	}{"an emptied bucket": {names, 1}, "one lost object": {names[3:4], 3}} {
		f.removeObjects(loss.names...)
		hasFailure := false
		for passCount := 0; passCount < loss.passCount && !hasFailure; passCount++ {
			hasFailure = runPasses(1) != nil
		}
		require.Equal(t, "whether a pass reports "+description, hasFailure, true)
		require.Equal(t, "whether segments are unarchived after "+description, archiver.CountUnarchived() > 0, true)
		require.NoError(t, runPasses(1))
		require.Equal(t, "the objects after "+description, fmt.Sprint(f.listObjectNames()), fmt.Sprint(names))
	}
	f.removeObjects(names[len(names)-1])
	require.NoError(t, runPasses(snapshotListingPassCount))
	require.Equal(t, "the objects after the loss of a snapshot", fmt.Sprint(f.listObjectNames()), fmt.Sprint(names))
}

func TestRemovedMachineDoesNotUndoADeletionInTheArchive(t *testing.T) {
	t.Parallel()
	f := newFixture(t, os.Getenv(serverVariable), 100)
	f.appendDays(4, 100)
	archiver, sealed := f.newArchiver(Config{}), f.store.ListSealed()
	require.NoError(t, archiver.Synchronize(t.Context()))
	archiver.IsCurrent = func() bool { return false }
	archiver.MayBeDeleted = func(time.Time) bool { return true }
	f.removeObjects(sealed[0].FileName(), sealed[1].FileName(), sealed[3].FileName())
	require.Equal(t, "whether the pass reports the objects", archiver.Synchronize(t.Context()) != nil, true)
	require.NoError(t, archiver.Synchronize(t.Context()))
	f.requireObjects(sealed[2:]...)

	archiver.MayBeDeleted = func(time.Time) bool { return false } // as in a halted council without a retention
	require.NoError(t, archiver.Synchronize(t.Context()))
	f.requireObjects(sealed...)
}
