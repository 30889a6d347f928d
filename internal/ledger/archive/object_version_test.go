package archive

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// unprobedIndex is a segment whose footer the first check of an archiver does not read.
const unprobedIndex = rotatingProbeCount + 1

// evictManySegments returns the evicted segment at unprobedIndex.
func (f *fixture) evictManySegments() segment.SegmentRange {
	f.appendDays(8, 10)
	require.NoError(f.t, f.newArchiver(Config{RetentionDays: 1}).Synchronize(f.t.Context()))
	sealed := f.store.ListSealed()
	require.Equal(f.t, "a later segment is evicted", sealed[unprobedIndex+1].IsEvicted, true)
	return sealed[unprobedIndex].SegmentRange
}

func TestFirstCheckFindsAnObjectThatChangedDuringARestart(t *testing.T) {
	for _, name := range []string{"truncated", "frame", "QC signature", "Merkle node"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, os.Getenv(serverVariable), 10)
			segment := f.evictManySegments()
			f.alterSegmentObject(segment, objectFaults[name])
			f.store = f.openStore(f.fileSystem)
			require.NoError(t, f.newArchiver(Config{}).CheckReachability(t.Context()))
			expected := logstore.Gap{FirstHeight: segment.Start.BlockCount, LastHeight: segment.End.BlockCount - 1, IsDamaged: true}
			if gaps := f.store.Gaps(); len(gaps) != 1 || gaps[0] != expected {
				t.Errorf("the gaps are %v, expected %v", gaps, expected)
			}
			require.Equal(t, "known damage is downloaded again", f.detectDownloadInCheck(), false)
		})
	}
}

// detectDownloadInCheck reports whether a check verifies an object. The log must not count as whole meanwhile.
func (f *fixture) detectDownloadInCheck() (hasDownloaded bool) {
	archiver := f.newArchiver(Config{})
	f.store.SetArchiveReachable(true)
	archiver.throttle = func(context.Context, int) error {
		hasDownloaded = true
		require.Equal(f.t, "entries are unavailable during a verification", f.store.CountUnavailableEntries() > 0, true)
		return nil
	}
	require.NoError(f.t, archiver.CheckReachability(f.t.Context()))
	require.Equal(f.t, "the number of unavailable entries after a check", f.store.CountUnavailableEntries(), 0)
	return hasDownloaded
}

func TestCheckDownloadsOnlyUnverifiedVersions(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 10)
	require.NoError(t, f.newArchiver(Config{RetentionDays: 1}).Synchronize(t.Context()))
	require.Equal(t, "a download after the eviction", f.detectDownloadInCheck(), false)
	f.store = f.openStore(f.fileSystem)
	require.Equal(t, "a download after a restart", f.detectDownloadInCheck(), false)
	require.NoError(t, f.fileSystem.Remove("/log/verified-copies"))
	f.store = f.openStore(f.fileSystem)
	require.Equal(t, "a download without stored versions", f.detectDownloadInCheck(), true)
	require.Equal(t, "a second download", f.detectDownloadInCheck(), false)
	require.Equal(t, "the number of gaps", len(f.store.Gaps()), 0)
}

func TestChangedObjectIsUnavailableWhileItIsRefused(t *testing.T) {
	var refusedName atomic.Value
	refusedName.Store("none")
	f := newProxiedFixture(t, func(writer http.ResponseWriter, request *http.Request) bool {
		isRefused := strings.HasSuffix(request.URL.Path, refusedName.Load().(string))
		if isRefused {
			writer.WriteHeader(http.StatusForbidden)
		}
		return isRefused
	})
	segment := f.evictManySegments()
	f.alterSegmentObject(segment, objectFaults["frame"])
	refusedName.Store(segment.FileName())
	archiver := f.newArchiver(Config{})
	if err := archiver.CheckReachability(t.Context()); err == nil || f.store.CountUnavailableEntries() == 0 || len(f.store.Gaps()) > 0 {
		t.Errorf("CheckReachability = %v with %d unavailable entries and the gaps %v, expected an error, some and none", err, f.store.CountUnavailableEntries(), f.store.Gaps())
	}
	refusedName.Store("none")
	require.NoError(t, archiver.CheckReachability(t.Context()))
	require.Equal(t, "the number of damaged segments", f.store.CountDamagedSegments(), 1)
}

func TestEvictionMovesTheFirstLocalIndex(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 10)
	getIndexes := func() [2]uint64 { return [2]uint64{f.store.FindFirstLocalIndex(), f.store.FindEvictedEndIndex()} }
	require.Equal(t, "the indexes before an eviction", getIndexes(), [2]uint64{})
	require.NoError(t, f.newArchiver(Config{RetentionDays: 1}).Synchronize(t.Context()))
	expected := f.store.ListSealed()[2].Start.LogSize
	require.Equal(t, "the indexes after two evictions", getIndexes(), [2]uint64{expected, expected})
}

// firstSegmentAssignment assigns only the segment at height 0.
type firstSegmentAssignment struct{}

func (firstSegmentAssignment) IsAssigned(firstHeight uint64) bool { return firstHeight == 0 }
func (firstSegmentAssignment) CanEvict(firstHeight uint64) bool   { return firstHeight != 0 }

// No periodic check can see this damage, so a member must not vouch for a segment by its object.
func TestDamageWithAnUnchangedListingFailsTheVerification(t *testing.T) {
	var damagedObjects sync.Map
	f := newProxiedFixture(t, func(writer http.ResponseWriter, request *http.Request) bool {
		data, isDamaged := damagedObjects.Load(path.Base(request.URL.Path))
		if isDamaged {
			http.ServeContent(writer, request, "", time.Now(), bytes.NewReader(data.([]byte)))
		}
		return isDamaged
	})
	require.NoError(t, f.newArchiver(Config{}).Synchronize(t.Context()))
	var damaged []byte
	f.alterObject(func(data []byte) []byte { damaged = objectFaults["frame"](bytes.Clone(data)); return data })
	archiver, segmentRange := f.newArchiver(Config{RetentionDays: 1}), f.store.ListSealed()[0].SegmentRange
	require.NoError(t, archiver.Synchronize(t.Context()))
	damagedObjects.Store(segmentRange.FileName(), damaged)
	require.NoError(t, archiver.CheckReachability(t.Context()))
	require.Equal(t, "the damaged segments that the periodic check finds", f.store.CountDamagedSegments(), 0)

	verifyLog := func() (hasEvicted bool, err error) {
		return f.store.VerifyLocal(t.Context(), 1, f.store.Tip().Header.Height, archiver.throttle)
	}
	require.Equal(t, "the verification disclaims the evicted segments", require.Value(verifyLog()), true)
	f.store.SetAssignment(firstSegmentAssignment{})
	gap, verifyQC := f.store.ListEvictedAssigned()[0], certificate.NewVerifier(f.Council).VerifyHeader
	if f.store.Restore(t.Context(), gap, archiver.archive, verifyQC) == nil {
		t.Error("Restore accepted the damaged object")
	}
	if _, err := verifyLog(); !errors.Is(err, segment.ErrUnavailable) {
		t.Fatalf("the holder's verification gave %v, expected ErrUnavailable", err)
	}
	require.NoError(t, f.store.Restore(t.Context(), gap, f.openPeer(), verifyQC))
	require.Value(verifyLog())
}
