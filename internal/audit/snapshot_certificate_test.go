package audit

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestCopyOfTheArchiveProvesItsStartWithACertificate(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, testMemberCount)
	h.GrowUntilExpiry()
	h.DeleteExpired(h.Source)
	store, directory := h.Source.Store, exportMemberLog(t, h, "segments/", "snapshots/")
	snapshots := store.ListSnapshots()
	newest := snapshots[len(snapshots)-1]
	// The copy ends before every snapshot that has an expiry.
	firstExpiring, _ := snapshots.FindLastAt(h.Chain.Tip.Time.Add(-9 * ledgertest.Day))
	for _, sealed := range store.ListSealed() {
		if sealed.End.LogSize > firstExpiring.DigestIndex {
			require.NoError(t, os.Remove(filepath.Join(directory, sealed.FileName())))
		}
	}
	replay := func() error {
		_, err := openHistorySource(t, h, directory, nil).Replay(t.Context(), ReplayOptions{Full: true})
		return err
	}
	writeCertificate := func(index uint64) {
		path := filepath.Join(directory, logstore.SnapshotsDirectory, newest.CertificateName())
		require.NoError(t, os.WriteFile(path, require.Value(store.Prove(index)).Encode(), 0o600))
	}
	require.Equal(t, "whether a replay without the certificate fails", replay() != nil, true)
	writeCertificate(snapshots[1].DigestIndex)
	require.Equal(t, "whether a replay with the certificate of another snapshot fails", replay() != nil, true)
	writeCertificate(newest.DigestIndex)
	require.NoError(t, replay())
	records := searchRecords(t, openHistorySource(t, h, directory, nil), logrecord.Filter{})
	require.Equal(t, "the first index of a search", records[0].Index, store.GetStart().LogSize)
	mirrorOfCopy := t.TempDir()
	require.Value(updateMirror(t.Context(), openHistorySource(t, h, directory, nil), mirrorOfCopy, nil))
	require.Equal(t, "the first index of a replay of its mirror", replayMirror(t, h, mirrorOfCopy), replayMirror(t, h, directory))

	h.RotateKeys(testMemberCount)
	_, err := (&sourceVersion{council: h.Chain.Council}).readCertifiedSnapshot(directory, newest)
	require.Equal(t, "whether the certificate of retired keys is refused", errors.Is(err, certificate.ErrSupersededMembership), true)
}
