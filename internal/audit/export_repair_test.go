package audit

import (
	"os"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestTileExportRepairsABundleThatChangedWithItsTile(t *testing.T) {
	log, path := newTestLog(t).grow(1000), t.TempDir()
	directory, warningCount := export.TileDirectory(path), 0
	reader := newTestReader(t, log, Config{OnWarning: func(error) { warningCount++ }})
	logSize := require.Value(exportTiles(t.Context(), reader, path, nil)).LogSize
	readFiles := func() (contents string) {
		for _, tile := range tlog.NewTiles(segment.TileHeight, 0, int64(logSize)) {
			if contents += string(require.Value(directory.ReadTile(tile))); tile.L == 0 {
				tile.L = segment.BundleLevel
				contents += string(require.Value(os.ReadFile(directory.GetPath(segment.FormatTilePath(tile)))))
			}
		}
		return contents
	}
	expected, parent := readFiles(), tlog.Tile{H: segment.TileHeight, L: 1, W: 3}
	for _, test := range []struct {
		number, width int
		changesParent bool
	}{{1, segment.TileWidth, false}, {1, segment.TileWidth, true}, {3, int(logSize % segment.TileWidth), false}} {
		require.NoError(t, directory.WriteLeafTile(int64(test.number), log.Entries[:test.width]))
		if hashes := require.Value(directory.ReadTile(parent)); test.changesParent {
			copy(hashes[tlog.HashSize:], hashes[:tlog.HashSize])
			require.NoError(t, directory.WriteTile(parent, hashes))
		}
		warningCount = 0
		if _, err := exportTiles(t.Context(), reader, path, nil); err != nil || readFiles() != expected || warningCount == 0 {
			t.Fatalf("%+v: got the error %v and %d warnings, expected a warning and the original files", test, err, warningCount)
		}
	}
}
