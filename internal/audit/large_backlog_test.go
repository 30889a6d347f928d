package audit

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/ledger/statesync"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// A member that is restarted during a stall of its log's disk appends its backlog under one QC.
// Here that is 48 MiB and four further blocks, in one segment, of entries that do not compress.
func TestEveryReaderAcceptsABacklogUnderOneQC(t *testing.T) {
	const blockCount, blockEntryCount, entrySize = 28, 64, 32 << 10
	log, layout, ctx := newTestLog(t), segment.Layout{FrameBits: 6, SegmentBits: 11}, t.Context()
	openStore := func() *logstore.Store {
		return require.Value(logstore.Open(memdisk.New(1), "/log", log.Council, log.Entries[:1], logstore.Options{Layout: layout}))
	}
	log.store = openStore()
	random := rand.NewChaCha8([32]byte{})
	var backlog []*certificate.Block
	for range blockCount {
		data := make([]byte, blockEntryCount*entrySize)
		require.Value(random.Read(data))
		backlog = append(backlog, log.Append(time.Second, slices.Collect(slices.Chunk(data, entrySize))...))
	}
	log.commit(backlog...)
	for len(log.Entries) < 2200 {
		log.grow(len(log.Entries) + 10)
	}
	sealed := log.store.ListSealed()[0].SegmentRange
	require.Equal(t, "whether one segment has the backlog", sealed.End.BlockCount > blockCount, true)

	t.Run("catch-up", func(t *testing.T) {
		verifier := statesync.NewFrameVerifier(log.Council, new(statesync.RetiredChain), 1)
		for data, err := range log.store.ReadFrames(ctx, 1, log.Tip.Height) {
			require.Value(verifier.Verify(require.Value(data, err)))
		}
	})
	t.Run("backfill", func(t *testing.T) {
		store, first := openStore(), sealed.End.BlockCount
		verifier := statesync.NewFrameVerifier(log.Council, new(statesync.RetiredChain), first)
		for data, err := range log.store.ReadFrames(ctx, first, first) {
			run := require.Value(verifier.Verify(require.Value(data, err)))
			require.NoError(t, store.AppendAfterGap(require.Value(segment.ParseFrame(data)), run.Blocks, run.QC))
		}
		require.NoError(t, store.Restore(ctx, store.Gaps()[0], log.store, log.Council.VerifyQC))
		require.Equal(t, "whether the segment is restored", slices.Contains(store.ListSealed(), logstore.SealedSegment{SegmentRange: sealed}), true)
	})
	t.Run("archived copy", func(t *testing.T) {
		readIndex := func(_ context.Context, _ segment.SegmentRange, offset, maxSize int64) (index []byte, err error) {
			err = log.store.ExportSegment(sealed, func(file *io.SectionReader) (err error) {
				index, err = io.ReadAll(io.NewSectionReader(file, offset, maxSize))
				return err
			})
			return index, err
		}
		_, err := log.store.VerifyCopy(ctx, sealed, logstore.ArchivedCopy{
			Source: log.store, ReadIndex: readIndex, VerifyQC: log.Council.VerifyQC, Throttle: func(context.Context, int) error { return nil },
		})
		require.NoError(t, err)
	})
	t.Run("mirror", func(t *testing.T) {
		directory := t.TempDir()
		reader := newTestReader(t, log, Config{OnWarning: func(err error) { t.Errorf("unexpected warning: %v", err) }})
		reader.layout, reader.chunkEntryCount = layout, defaultChunkEntryCount
		_, err := updateMirror(ctx, reader, directory, nil)
		require.NoError(t, err)
		_, err = mirror.VerifySegmentFile(directory, sealed, layout, log.Council.VerifyQC)
		require.NoError(t, err)
	})
}
