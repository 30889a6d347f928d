package audit

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMirrorKeepsItsLatestCheckpoint(t *testing.T) {
	log := newTestLog(t).grow(50)
	smaller, earlier := log.Cosign(), log.grow(100).Cosign()
	log.commit(log.Append(2 * time.Second))
	directory := newMirror(t, log)
	updateCheckpoint := func() string {
		require.Value(updateMirror(t.Context(), newTestReader(t, log, Config{}), directory, nil))
		return require.Value(mirror.LoadManifest(directory, log.Council)).Checkpoint
	}
	expected := updateCheckpoint()
	for name, note := range map[string][]byte{"smaller": smaller, "earlier": earlier} {
		log.setNote(note)
		require.Equal(t, "checkpoint kept beside a source's "+name+" one", updateCheckpoint() == expected, true)
	}
	log.rotateKeys().grow(120)
	require.Equal(t, "log size", require.Value(log.Council.VerifyCheckpoint([]byte(updateCheckpoint()))).LogSize, 120)
}
