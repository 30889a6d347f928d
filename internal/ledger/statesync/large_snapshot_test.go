package statesync

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// syncMeter is the operating system's file system, whose writes allocate nothing. It records the most bytes that one fsync has covered.
type syncMeter struct {
	disk.OS
	maxSyncedSize int
	// onSync, unless nil, is called before each fsync of a snapshot.
	onSync func()
}

type meteredFile struct {
	disk.File
	meter        *syncMeter
	unsyncedSize int
}

func (m *syncMeter) OpenFile(path string, flag int) (disk.File, error) {
	file, err := m.OS.OpenFile(path, flag)
	if err != nil || !strings.HasSuffix(filepath.Base(path), "snapshot.tmp") {
		return file, err
	}
	return &meteredFile{File: file, meter: m}, nil
}

func (f *meteredFile) WriteAt(data []byte, offset int64) (int, error) {
	f.unsyncedSize += len(data)
	return f.File.WriteAt(data, offset)
}

func (f *meteredFile) Sync() error {
	f.meter.maxSyncedSize = max(f.meter.maxSyncedSize, f.unsyncedSize)
	f.unsyncedSize = 0
	if f.meter.onSync != nil {
		f.meter.onSync()
	}
	return f.File.Sync()
}

// openLargeLedger returns a ledger with a certified snapshot of over 3 MiB, which it has not stored.
func openLargeLedger(t *testing.T, meter *syncMeter) *ledger.Ledger {
	h := ledgertest.NewHistoryWithPolicy(t, 4, `@reviewers("2 engineer") @review_period("1h") permit (principal, action, resource);`)
	largeContext := require.Value(certificate.NewContext(map[string]any{"data": strings.Repeat("x", 32000)}))
	for index := range 120 {
		h.CommitBlock(&certificate.Request{
			Kind: certificate.RequestAction, Principal: []string{"admin", "reviewer"}[index%2], Action: "firmware.push", Context: largeContext,
			Resources: require.Value(certificate.NewResourceSet([]string{"unit/a", fmt.Sprint("unit/b", index)})),
		})
	}
	for range 40 {
		h.CommitBlockAfter(10 * time.Second)
	}
	local := require.Value(ledger.Open(meter, t.TempDir(), h.Genesis, h.GenesisEntries, ledger.Options{Store: h.Source.Options().Store, SnapshotLag: ledgertest.NoSnapshotLag}))
	for _, run := range h.Runs {
		require.NoError(t, local.Apply(run))
	}
	require.Value(local.Sync())
	return local
}

// A large allocation or fsync stalls the consensus goroutine, on all members at the same time.
func TestSnapshotTasksHoldOnlyASmallPartOfTheState(t *testing.T) {
	const minStateSize, maxAllocatedSize = 3 << 20, 3 << 19
	meter := new(syncMeter)
	local := openLargeLedger(t, meter)
	_, digestIndex := local.Machine.LatestSnapshot()
	server := NewServer(local, DefaultServeRate)
	for _, task := range []struct {
		name string
		run  func() error
	}{
		{"digest", func() error { local.Machine.Directory().ComputeDigest(); return nil }},
		{"save", local.SaveSnapshot},
		{"keep", local.KeepSnapshot},
		{"scrub", func() error {
			return local.Store.ScrubSnapshots(t.Context(), func(context.Context, int) error { return nil })
		}},
		{"serve", func() error { return server.answerRequest(t.Context(), request{kind: requestSnapshot}, io.Discard) }},
		{"serve the kept one", func() error { return server.writeKeptSnapshot(t.Context(), digestIndex, io.Discard) }},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.NoError(t, task.run())
		runtime.ReadMemStats(&after)
		if size := after.TotalAlloc - before.TotalAlloc; size > maxAllocatedSize {
			t.Errorf("the task %q allocated %d bytes, expected at most %d", task.name, size, maxAllocatedSize)
		}
	}
	if size := len(require.Value(local.ReadSnapshot()).Data); size < minStateSize {
		t.Errorf("the snapshot has %d bytes, expected at least %d", size, minStateSize)
	}
	if meter.maxSyncedSize == 0 || meter.maxSyncedSize > segment.MaxUnsyncedBytes {
		t.Errorf("the largest fsync of a snapshot covered %d bytes, expected 1 to %d", meter.maxSyncedSize, segment.MaxUnsyncedBytes)
	}
}

func TestCanceledSnapshotWriteEndsWithinOnePart(t *testing.T) {
	for name, write := range map[string]func(*ledger.Ledger) error{
		"save": (*ledger.Ledger).SaveSnapshot,
		"keep": (*ledger.Ledger).KeepSnapshot,
		"keep a peer's": func(local *ledger.Ledger) error {
			snapshot, digestIndex := local.Machine.LatestSnapshot()
			return local.PutKeptSnapshot(&ledger.SnapshotFile{DigestIndex: digestIndex, Data: snapshot.Encode()})
		},
	} {
		t.Run(name, func(t *testing.T) {
			meter, syncCount := new(syncMeter), 0
			local := openLargeLedger(t, meter)
			meter.onSync = func() { syncCount++; local.CancelSnapshotWrites() }
			if err := write(local); !errors.Is(err, context.Canceled) {
				t.Errorf("the write returned %v, expected context.Canceled", err)
			}
			require.Equal(t, "the number of fsyncs", syncCount, 1)
			require.Equal(t, "the number of kept snapshots", len(local.Store.ListSnapshots()), 0)
			if _, err := local.ReadSnapshot(); err == nil {
				t.Error("the canceled write has stored a snapshot")
			}
		})
	}
}
