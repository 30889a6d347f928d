package audit

import (
	"os"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func replayMirror(t *testing.T, h *ledgertest.History, directory string) (firstIndex uint64) {
	t.Helper()
	result, err := openHistorySource(t, h, directory, nil).Replay(t.Context(), ReplayOptions{Full: true})
	require.NoError(t, err)
	return result.FirstIndex
}

// The members have deleted that base since, so the mirror's file is the last copy.
func TestMirrorUsesItsBaseAgainOnceTheFileIsReadable(t *testing.T) {
	t.Parallel()
	h, _ := newDeletedHistory(t)
	directory := t.TempDir()
	update := func() { require.Value(updateMirror(t.Context(), newHistoryReader(t, h, Config{}), directory, nil)) }
	update()
	basePath := mirror.GetSnapshotPath(directory, h.Source.Store.ListSnapshots()[0].DigestIndex)
	expected, base := replayMirror(t, h, directory), require.Value(os.ReadFile(basePath))
	h.RunFor(70 * ledgertest.Day)
	update()
	h.DeleteExpired(h.Source)
	require.NoError(t, os.WriteFile(basePath, base[:len(base)-1], 0o600))
	update()
	require.Equal(t, "whether a replay without the base starts later", replayMirror(t, h, directory) > expected, true)
	require.NoError(t, os.WriteFile(basePath, base, 0o600))
	update()
	require.Equal(t, "the first index of a replay", replayMirror(t, h, directory), expected)
}

func TestMirrorRepairsItsBaseFromMembersThatStartEarlier(t *testing.T) {
	t.Parallel()
	h, _ := newDeletedHistory(t)
	keeperDisk := h.RunFor(70 * ledgertest.Day).SourceDisk.Clone(1)
	keeper := h.OpenLedger(keeperDisk, ledgertest.NoSnapshotLag)
	h.DeleteExpired(h.Source)
	directory := t.TempDir()
	require.Value(updateMirror(t.Context(), newHistoryReader(t, h, Config{}), directory, nil))
	expected := replayMirror(t, h, directory)
	require.NoError(t, os.Remove(mirror.GetSnapshotPath(directory, h.Source.Store.ListSnapshots()[0].DigestIndex)))
	reader := newHistoryReader(t, h, Config{Member: new(certificate.MemberID)}, serveLedger(t, h, keeper).newHandler())
	require.Value(updateMirror(t.Context(), reader, directory, nil))
	require.Equal(t, "the first index of a replay", replayMirror(t, h, directory), expected)
}
