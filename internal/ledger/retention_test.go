package ledger_test

import (
	"context"
	"errors"
	"path"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestStorageStaysConstantUnderARetention(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4).Govern(certificate.Change{Kind: certificate.ChangeSetRetention, Value: 90})
	h.RunFor(90 * ledgertest.Day).DeleteExpired(h.Source)
	h.CheckEntries(h.Source)
	limit := h.SourceDisk.UsedBytes() * 3 / 2
	for range 6 {
		h.RunFor(20 * ledgertest.Day).DeleteExpired(h.Source)
		if usedBytes := h.SourceDisk.UsedBytes(); usedBytes > limit {
			t.Fatalf("the ledger has %d bytes, expected at most %d", usedBytes, limit)
		}
		require.Value(h.Source.Store.FindPosition(h.Chain.Tip.Time.Add(-90 * ledgertest.Day)))
	}
	h.CheckRetained(h.Source, require.Value(h.Source.Store.FindPosition(h.Chain.Tip.Time.Add(-90*ledgertest.Day))).LogSize)
}

func TestLedgerRestartsAfterACrashAtEveryStepOfADeletion(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4)
	retainedIndex := h.GrowUntilExpiry()
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		fileSystem := h.SourceDisk.Clone(uint64(operationCount))
		local := h.OpenLedger(fileSystem, ledgertest.TestSnapshotLag)
		fileSystem.FailAfter(operationCount)
		isComplete = local.DeleteExpired(t.Context(), h.Source.Store.NewReader(t.Context(), nil).ReadEdgeHashes) == nil
		fileSystem.Crash(memdisk.TearUnsynced)
		local = h.OpenLedger(fileSystem, ledgertest.TestSnapshotLag)
		h.CheckState(local)
		require.Value(local.Store.ReadEntries(retainedIndex, h.Chain.Tip.LogSize))
		h.DeleteExpired(local)
		if isComplete || operationCount%10 == 0 {
			h.CheckRetained(local, retainedIndex)
		}
	}
}

func TestStateIsRebuiltFromAnyKeptSnapshotOnceTheGenesisIsDeleted(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4)
	retainedIndex := h.GrowUntilExpiry()
	h.DeleteExpired(h.Source)
	require.NoError(t, h.SourceDisk.Remove(path.Join(ledgertest.DataDirectory, ledger.SnapshotName)))
	for _, kept := range slices.Backward(h.Source.Store.ListSnapshots()) {
		local := h.OpenLedger(h.SourceDisk, ledgertest.NoSnapshotLag)
		h.CheckState(local)
		damageSnapshot(t, h.SourceDisk, kept)
	}
	if base := h.Source.Store.ListSnapshots()[0]; base.DigestIndex > retainedIndex || h.OpenLedger(h.SourceDisk, ledgertest.NoSnapshotLag).HasState() {
		t.Fatalf("the base is at index %d, after %d, or a damaged snapshot gave a state", base.DigestIndex, retainedIndex)
	}
}

func damageSnapshot(t *testing.T, fileSystem disk.FS, kept logstore.KeptSnapshot) {
	filePath := path.Join(ledgertest.DataDirectory, ledger.LogDirectory, logstore.SnapshotsDirectory, kept.FileName())
	require.NoError(t, disk.WriteFileAtomically(fileSystem, filePath, []byte("damaged")))
}

func TestDamagedBaseJustifiesNoDeletion(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4)
	retainedIndex := h.GrowUntilExpiry()
	expired, _ := h.Source.Store.ListSnapshots().Split(retainedIndex)
	damageSnapshot(t, h.SourceDisk, expired[len(expired)-1])
	if err := h.Source.DeleteExpired(t.Context(), nil); !errors.Is(err, segment.ErrDamaged) {
		t.Fatalf("the deletion gives %v, expected damage", err)
	}
	h.CheckEntries(h.Source)
	h.DeleteExpired(h.Source)
	h.CheckRetained(h.Source, expired[len(expired)-2].DigestIndex)
}

func TestLegalHoldAlsoKeepsWhatHasExpiredBeforeIt(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4)
	retainedIndex := h.GrowUntilExpiry()
	h.Govern(certificate.Change{Kind: certificate.ChangePlaceHold, LegalHold: "case"}).DeleteExpired(h.Source)
	h.CheckEntries(h.Source)
	h.Govern(certificate.Change{Kind: certificate.ChangeReleaseHold, LegalHold: "case"}).RunFor(state.DeletionNotice - ledgertest.Day).DeleteExpired(h.Source)
	h.CheckEntries(h.Source)
	h.RunFor(2 * ledgertest.Day).DeleteExpired(h.Source)
	h.CheckRetained(h.Source, retainedIndex)
}

func TestSnapshotsOfAnEarlierReleasesLogAreComputed(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4).Grow(1000).GrowKept(20)
	intervalCount := int(h.Source.Store.ListSnapshots()[0].DigestIndex>>logstore.GetSnapshotIntervalBits(h.Source.Options().Store.Layout)) + 1
	skipThrottle := func(context.Context, int) error { return nil }
	require.Value(h.Source.ComputeSnapshots(t.Context(), 0, skipThrottle))
	require.Equal(t, "the number of snapshots", len(h.Source.Store.ListSnapshots()), intervalCount)
	for _, kept := range h.Source.Store.ListSnapshots() {
		snapshot := ledger.SnapshotFile{Data: require.Value(h.Source.Store.ReadSnapshot(kept))}
		require.Value(snapshot.Verify(h.Chain.Entries[kept.DigestIndex]))
	}
	require.Equal(t, "the end of the next range", require.Value(h.Source.ComputeSnapshots(t.Context(), 0, skipThrottle)), 0)
}

func TestRaisedRetentionKeepsWhatAnEarlierOneLetExpire(t *testing.T) {
	t.Parallel()
	setRetention := func(dayCount uint32) certificate.Change {
		return certificate.Change{Kind: certificate.ChangeSetRetention, Value: dayCount}
	}
	for name, changes := range map[string][]certificate.Change{
		"raised":           {setRetention(180)},
		"ended and raised": {setRetention(0), setRetention(180)},
		"raised under a hold": {
			{Kind: certificate.ChangePlaceHold, LegalHold: "case"}, setRetention(180), {Kind: certificate.ChangeReleaseHold, LegalHold: "case"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := ledgertest.NewHistory(t, 4)
			retainedIndex := h.GrowUntilExpiry()
			for _, change := range changes {
				h.Govern(change)
			}
			// The first entries are now 138 days old.
			h.RunFor(state.DeletionNotice + 8*ledgertest.Day).DeleteExpired(h.Source)
			h.CheckEntries(h.Source)
			h.RunFor(6 * ledgertest.Day).DeleteExpired(h.Source)
			h.CheckRetained(h.Source, retainedIndex)
		})
	}
}

func TestHoldDuringTheFetchOfTheEdgeKeepsEveryEntry(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4)
	h.GrowUntilExpiry()
	snapshots, store := h.Source.Store.ListSnapshots(), h.Source.Store
	require.NoError(t, store.SetMinIndex(1000))
	require.NoError(t, store.DeleteExpired(t.Context(), func(logSize uint64) ([]segment.Hash, error) {
		h.Govern(certificate.Change{Kind: certificate.ChangePlaceHold, LegalHold: "case"})
		return store.NewReader(t.Context(), nil).ReadEdgeHashes(logSize)
	}))
	require.NoError(t, store.RemoveSnapshotsBefore(1000))
	h.CheckEntries(h.Source)
	require.Equal(t, "the minimum index and the start", store.GetMinIndex()+store.GetStart().LogSize, 0)
	require.Equal(t, "the number of snapshots", len(store.ListSnapshots()), len(snapshots))
}
