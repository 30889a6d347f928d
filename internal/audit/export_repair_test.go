package audit

import (
	"os"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestTileExportRepairsABundleThatChangedWithItsTile(t *testing.T) {
	log, path := newTestLog(t).grow(1000), t.TempDir()
	directory, warningCount := tileDirectory(path), 0
	reader := newTestReader(t, log, Config{OnWarning: func(error) { warningCount++ }})
	logSize := require.Value(exportTiles(t.Context(), reader, path, nil)).LogSize
	readFiles := func() (contents string) {
		for _, tile := range tlog.NewTiles(logstore.TileHeight, 0, int64(logSize)) {
			if contents += string(require.Value(directory.readTile(tile))); tile.L == 0 {
				tile.L = logstore.BundleLevel
				contents += string(require.Value(os.ReadFile(directory.getPath(logstore.FormatTilePath(tile)))))
			}
		}
		return contents
	}
	expected, parent := readFiles(), tlog.Tile{H: logstore.TileHeight, L: 1, W: 3}
	for _, test := range []struct {
		number, width int
		changesParent bool
	}{{1, logstore.TileWidth, false}, {1, logstore.TileWidth, true}, {3, int(logSize % logstore.TileWidth), false}} {
		require.NoError(t, directory.writeLeafTile(int64(test.number), log.Entries[:test.width]))
		if hashes := require.Value(directory.readTile(parent)); test.changesParent {
			copy(hashes[tlog.HashSize:], hashes[:tlog.HashSize])
			require.NoError(t, directory.writeTile(parent, hashes))
		}
		warningCount = 0
		if _, err := exportTiles(t.Context(), reader, path, nil); err != nil || readFiles() != expected || warningCount == 0 {
			t.Fatalf("%+v: got the error %v and %d warnings, expected a warning and the original files", test, err, warningCount)
		}
	}
}
