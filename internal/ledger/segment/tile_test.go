package segment

import (
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestTilePathAtSevenYears(t *testing.T) {
	const logSize int64 = 66_000_000_001
	tile := tlog.Tile{H: TileHeight, L: BundleLevel, N: logSize / TileWidth, W: int(logSize % TileWidth)}
	if path := FormatTilePath(tile); path != "tile/entries/x257/x812/500.p/1" || require.Value(ParseTilePath(path)) != tile {
		t.Errorf("path %s does not match %+v", path, tile)
	}
}

func FuzzParseTilePath(f *testing.F) {
	f.Add("tile/entries/x001/x234/067.p/8")
	f.Add("tile/3/000")
	f.Fuzz(func(t *testing.T, path string) {
		if tile, err := ParseTilePath(path); err == nil && (tile.W < 1 || tile.W > TileWidth || tile.L < BundleLevel || tile.N*TileWidth < 0) {
			t.Fatalf("%q parses as %+v", path, tile)
		}
	})
}
