package audit

import (
	"errors"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/checkpoint"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// damageFrameOfEntry flips a bit of the frame that holds the entry at index.
func damageFrameOfEntry(t *testing.T, log *testLog, directory string, index uint64) {
	height := require.Value(log.store.FindHeight(index))
	for _, frame := range require.Value(logstore.FindIntactFrames(logstore.GetActivePath(directory))) {
		if frame.FirstHeight <= height && height <= frame.LastHeight {
			require.NoError(t, flipFileBit(frame.Path, int(frame.Offset)+100))
		}
	}
}

func TestLostFrameBlocksNoDistantSearchUnderRetiredKeys(t *testing.T) {
	directory := t.TempDir()
	log := newTestLog(t).openOnDisk(directory).grow(1200).rotateKeys().grow(2480).rotateKeys().grow(2500)
	const tileEnd = 8 * segment.TileWidth
	damageFrameOfEntry(t, log, directory, tileEnd-1)
	if _, err := log.openOnDisk(directory).store.ReadHashes(segment.TileHeight, 0, tileEnd/segment.TileWidth); err == nil {
		t.Fatal("the store serves the tile of level 1, expected a lost node")
	}
	for _, reader := range []*Reader{newTestReader(t, log, Config{}), require.Value(newSourceReader(t, directory, log.Council, nil))} {
		for _, index := range []uint64{100, 1100, 2420} {
			checkRangeIsReadable(t, reader, log, index)
		}
		proof := require.Value(reader.Prove(t.Context(), log.Entries[2200], 2200))
		require.NoError(t, certificate.NewVerifier(log.Council).Verify(require.Value(certificate.ParseCertificate(proof.Encoded))))
		if _, err := reader.Prove(t.Context(), log.Entries[2201], 2200); !errors.Is(err, ErrNotInLog) {
			t.Errorf("a wrong entry: error %v, expected ErrNotInLog", err)
		}
	}
}

func TestFramesWithoutTilesProveNoForgedEntry(t *testing.T) {
	log, forged := newTestLog(t).grow(1200).rotateKeys().grow(1300), newTestLog(t).growAltered(1200, 500).rotateKeys()
	for source, isAuthentic := range map[*testLog]bool{log: true, forged: false} {
		handler := routeByPath("tile/", http.NotFoundHandler(), routeByPath("frames", source.newHandler(), log.newHandler()))
		height := require.Value(source.store.FindHeight(500))
		_, err := newTestReader(t, log, Config{}, handler, handler, handler, handler).readChunk(t.Context(), &log.Tip, height, height+1, discardBlocks)
		if (err == nil) != isAuthentic {
			t.Errorf("error %v with isAuthentic = %t", err, isAuthentic)
		}
	}
}

func TestLostFrameBlocksNoDistantCursor(t *testing.T) {
	directory := t.TempDir()
	log := newTestLog(t).openOnDisk(directory).grow(2300)
	var progress cursor
	progress.advance(&log.Tip, 0)
	damageFrameOfEntry(t, log.grow(2500), directory, 8*segment.TileWidth-1)
	forked := cursor{Next: progress.Next, Root: log.Tip.Root}
	for _, reader := range []*Reader{newTestReader(t, log.openOnDisk(directory), Config{}), require.Value(newSourceReader(t, directory, log.Council, nil))} {
		require.NoError(t, reader.checkCursorRoot(t.Context(), &log.Tip, &progress))
		if reader.checkCursorRoot(t.Context(), &log.Tip, &forked) == nil {
			t.Error("a cursor with another root was accepted")
		}
	}
}

func TestLostFrameBlocksNoDistantMonitorOrTileExport(t *testing.T) {
	for _, isLocal := range []bool{false, true} {
		dataPath, exportPath, expectedPath := t.TempDir(), t.TempDir(), t.TempDir()
		directory, statePath, forkedPath := filepath.Join(dataPath, "log"), filepath.Join(dataPath, "monitor"), filepath.Join(dataPath, "forked")
		log := newTestLog(t).openOnDisk(directory).grow(2320)
		reader := newTestReader(t, log, Config{})
		_, _, err := reader.Monitor(t.Context(), statePath)
		require.NoError(t, err)
		_, _, err = newTestReader(t, newTestLog(t).growAltered(2320, 2310), Config{}).Monitor(t.Context(), forkedPath)
		require.NoError(t, err)
		require.Value(exportTiles(t.Context(), reader, exportPath, nil))
		require.NoError(t, os.CopyFS(expectedPath, os.DirFS(exportPath)))
		require.Value(exportTiles(t.Context(), newTestReader(t, log.grow(2500), Config{}), expectedPath, nil))

		damageFrameOfEntry(t, log, directory, 8*segment.TileWidth-1)
		require.NoError(t, os.WriteFile(filepath.Join(dataPath, checkpoint.FileName), log.Cosign(), 0o600))
		if reader = newTestReader(t, log.openOnDisk(directory), Config{}); isLocal {
			reader = require.Value(newSourceReader(t, directory, log.Council, nil))
		}
		if newest, _, err := reader.Monitor(t.Context(), statePath); err != nil || newest.LogSize != 2500 {
			t.Errorf("isLocal %t: Monitor returned %v and %v, expected 2500 entries", isLocal, newest, err)
		}
		if _, _, err := reader.Monitor(t.Context(), forkedPath); err == nil {
			t.Errorf("isLocal %t: Monitor accepted the checkpoint of another log", isLocal)
		}
		if _, err := exportTiles(t.Context(), reader, exportPath, nil); err != nil || !maps.Equal(readFiles(t, exportPath), readFiles(t, expectedPath)) {
			t.Errorf("isLocal %t: error %v, expected the same tiles as from an intact log", isLocal, err)
		}
	}
}
