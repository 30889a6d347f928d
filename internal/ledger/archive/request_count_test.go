package archive

import (
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func skipThrottle(context.Context, int) error { return nil }

func newCountingFixture(t *testing.T) (f *fixture, requestCount *atomic.Int64) {
	requestCount = new(atomic.Int64)
	return newProxiedFixture(t, func(http.ResponseWriter, *http.Request) bool { requestCount.Add(1); return false }), requestCount
}

// countProofRequests returns the most requests that a proof of an entry of the first segment takes with an empty cache.
func (f *fixture) countProofRequests(requestCount *atomic.Int64) (maxCount int64) {
	// These entries are in the last two of the frames that a tile has. The frames of the default layout are larger than a tile.
	for _, index := range []uint64{200, 255, 450} {
		store := f.openStore(f.fileSystem.Clone(1))
		store.SetArchive(f.archive, f.Council.VerifyQC)
		requestCount.Store(0)
		require.NoError(f.t, certificate.NewVerifier(f.Council).Verify(require.Value(store.Prove(index))))
		require.Equal(f.t, "the number of gaps", len(store.Gaps()), 0)
		maxCount = max(maxCount, requestCount.Load())
	}
	return maxCount
}

// uploadWithFewerQCs replaces the first object with that of a member which has stored other QCs, so that its frames have other offsets.
func (f *fixture) uploadWithFewerQCs() {
	other := f.openStore(memdisk.New(2))
	for blocks := range slices.Chunk(f.blocks, 12) {
		require.NoError(f.t, other.Append(blocks, new(f.Certify(certificate.KindCommit, blocks[len(blocks)-1].Header).QC)))
	}
	require.Value(other.Sync())
	uploader := *f
	uploader.store = other
	require.NoError(f.t, uploader.newArchiver(Config{}).uploadSegment(f.t.Context(), other.ListSealed()[0].SegmentRange, true))
}

func TestProofOfAnEvictedEntryTakesTwoRequests(t *testing.T) {
	f, requestCount := newCountingFixture(t)
	f.uploadWithFewerQCs()
	require.NoError(t, f.newArchiver(Config{RetentionDays: 2}).Synchronize(t.Context()))
	f.requireEvicted(true, false, false)
	require.Equal(t, "the requests of a proof", f.countProofRequests(requestCount), 2)
}

func TestVerificationLearnsTheOffsetsOfAReplacedObject(t *testing.T) {
	f, requestCount := newCountingFixture(t)
	archiver := f.newArchiver(Config{RetentionDays: 2})
	require.NoError(t, archiver.Synchronize(t.Context()))
	f.uploadWithFewerQCs()
	if count := f.countProofRequests(requestCount); count <= 2 {
		t.Fatalf("a proof takes %d requests, expected wrong offsets", count)
	}
	require.NoError(t, archiver.CheckReachability(t.Context()))
	require.Equal(t, "the requests of a proof", f.countProofRequests(requestCount), 2)
}

func TestScrubOfAVerifiedObjectComparesItsDigest(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 100)
	require.NoError(t, f.newArchiver(Config{RetentionDays: 2}).Synchronize(t.Context()))
	f.store = f.openStore(f.fileSystem.Clone(1))
	archiver, segment := f.newArchiver(Config{}), f.store.ListSealed()[0].SegmentRange
	archiver.verifyQC = func(*certificate.CertifiedHeader) error { return errors.New("no QC must be verified") }
	require.NoError(t, archiver.verifyObject(t.Context(), segment))

	// A fault of the server's disk changes no version.
	object := require.Value(f.archive.findObject(t.Context(), 0))
	for name, alter := range objectFaults {
		f.uploadWithFewerQCs()
		f.alterObject(alter)
		if archiver.hasVerifiedDigest(t.Context(), segment, object) {
			t.Errorf("an object with the fault %q has the verified digest", name)
		}
	}
}

func TestCheckListsOnePageUnlessItFindsALoss(t *testing.T) {
	const pageLength = 4
	f := newFixture(t, os.Getenv(serverVariable), 100)
	f.appendDays(120, 10)
	archiver := f.newArchiver(Config{RetentionDays: 2})
	archiver.pageLength = pageLength
	require.NoError(t, archiver.Synchronize(t.Context()))
	require.NoError(t, archiver.CheckReachability(t.Context()))
	sealed := f.store.ListSealed()
	for _, index := range []int{60, 80} { // no probe reaches these
		f.alterSegmentObject(sealed[index].SegmentRange, func([]byte) []byte { return nil })
	}
	archiver.listing.nextHeight.Store(sealed[60-3*pageLength].Start.BlockCount)
	for _, expected := range []int{0, 0, 0, 2} {
		require.NoError(t, archiver.CheckReachability(t.Context()))
		require.Equal(t, "the number of known losses", f.store.CountDamagedSegments(), expected)
	}
	var listed []logstore.SealedSegment
	evicted := selectSegments(sealed, isEvicted)
	for range (len(sealed) + pageLength - 1) / pageLength {
		listed = append(listed, archiver.selectNextPage(sealed, evicted)...)
	}
	for _, segment := range evicted {
		require.Equal(t, "whether a round lists "+segment.FileName(), slices.Contains(listed, segment), true)
	}
}

// openNewMember replaces the store with one that has only the last segments.
func (f *fixture) openNewMember() {
	height := f.store.ListSealed()[2].Start.BlockCount
	var firstFrame *segment.Frame
	for data, err := range f.store.ReadFrames(f.t.Context(), height, height) {
		require.NoError(f.t, err)
		firstFrame = require.Value(segment.ParseFrame(data))
	}
	f.fileSystem = memdisk.New(3)
	f.store = f.openStore(f.fileSystem)
	require.NoError(f.t, f.store.AppendAfterGap(firstFrame, f.blocks[height-1:], new(f.Certify(certificate.KindCommit, f.Tip).QC)))
}

func TestBackfillStoresOnlyTheIndexOfAnExpiredSegment(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 100)
	require.NoError(t, f.newArchiver(Config{}).Synchronize(t.Context()))
	f.openNewMember()
	backfill := func(config Config) bool {
		return require.Value(f.newArchiver(config).BackfillEvicted(t.Context(), f.store.Gaps()[0], skipThrottle))
	}
	require.Equal(t, "whether a segment within the retention is evicted", backfill(Config{RetentionDays: 2}) || backfill(Config{}), false)
	for range 2 {
		require.Equal(t, "whether an expired segment is evicted", backfill(Config{RetentionDays: 1}), true)
	}
	f.store = f.openStore(f.fileSystem.Clone(1))
	archiver := f.newArchiver(Config{})
	f.requireEvicted(true, true, false)
	archiver.verifyQC = nil // both versions are verified
	require.NoError(t, archiver.CheckReachability(t.Context()))
	f.requireAllEntries(f.store)
	require.Equal(t, "the unavailable entries", f.store.CountUnavailableEntries(), 0)
}

func TestBackfillStoresNoIndexOfAWrongObject(t *testing.T) {
	f := newFixture(t, os.Getenv(serverVariable), 100)
	original, segment := f.store, f.store.ListSealed()[1].SegmentRange
	uploader := f.newArchiver(Config{})
	f.openNewMember()
	requireRefusal := func(name string) {
		isRestored, err := f.newArchiver(Config{RetentionDays: 1}).BackfillEvicted(t.Context(), f.store.Gaps()[0], skipThrottle)
		if isRestored || err != nil || len(f.store.ListSealed()) != 1 {
			t.Fatalf("the backfill of an object with the fault %q gives %v and %v", name, isRestored, err)
		}
	}
	for name, alter := range objectFaults {
		require.NoError(t, uploader.uploadSegment(t.Context(), segment, true))
		f.alterSegmentObject(segment, alter)
		requireRefusal(name)
	}
	// A fork with valid QCs has the same name, and only the link to the next segment shows it.
	fork := newFixture(t, os.Getenv(serverVariable), 100)
	fork.archive = f.archive
	require.Equal(t, "the fork's segment", fork.store.ListSealed()[1], original.ListSealed()[1])
	require.Equal(t, "the fork's council", fork.Council.ID(), f.Council.ID())
	require.NoError(t, fork.newArchiver(Config{}).uploadSegment(t.Context(), segment, true))
	requireRefusal("fork")
}
