package audit

import (
	"errors"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestEntryWithoutACheckpointIsProvedUnderTheTip(t *testing.T) {
	halted := newTestLog(t).grow(300)
	lastNote := halted.Cosign()
	halted.grow(400).setNote(lastNote)
	for name, log := range map[string]*testLog{"after the last checkpoint": halted, "at a membership change": newTestLog(t).grow(400).rotateKeys()} {
		reader := newTestReader(t, log, Config{})
		if proof, err := reader.Prove(t.Context(), log.Entries[350], 350); err != nil || proof.Root != log.Tip.Root {
			t.Errorf("%s: error %v, expected a proof under the tip", name, err)
		}
		if _, err := reader.Prove(t.Context(), log.Entries[4], 350); !errors.Is(err, ErrNotInLog) {
			t.Errorf("%s: a wrong entry has the error %v, expected ErrNotInLog", name, err)
		}
	}
}

func TestTileExportAcceptsRetiredKeysOnlyForTheirSeal(t *testing.T) {
	log := newTestLog(t).grow(300)
	forged := log.Fork()
	forged.Append(time.Second, newTestEntry(7, forged.Tip.Time))
	log.grow(301).rotateKeys()
	if checkpoint := require.Value(exportTiles(t.Context(), newTestReader(t, log, Config{}), t.TempDir(), nil)); checkpoint.Root != log.Tip.Root {
		t.Errorf("the export has the root %s, expected %s", checkpoint.Root, log.Tip.Root)
	}
	log.setNote(forged.Cosign())
	if _, err := exportTiles(t.Context(), newTestReader(t, log, Config{}), t.TempDir(), nil); !errors.Is(err, errInvalidCheckpoint) {
		t.Errorf("a checkpoint forged with retired keys has the error %v, expected errInvalidCheckpoint", err)
	}
}
