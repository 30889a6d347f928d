package audit

import (
	"context"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// verifiedTiles supplies the tiles of one update of an export, authenticated against tree. A source that
// has lost one frame refuses a whole tile, which a resumed export can compute from its own files.
type verifiedTiles struct {
	reader    *Reader
	directory export.TileDirectory
	tree      tlog.Tree
	// exportedSize is the log size of the previous update.
	exportedSize uint64
	// usesDirectory is false in a new export, and once the files have failed to match tree.
	usesDirectory bool
}

func newVerifiedTiles(reader *Reader, directory export.TileDirectory, tree tlog.Tree, exportedSize uint64) *verifiedTiles {
	return &verifiedTiles{reader, directory, tree, exportedSize, exportedSize > 0}
}

func (v *verifiedTiles) readTile(ctx context.Context, tile tlog.Tile) ([]byte, error) {
	readData := func(hashes tlog.HashReader) ([]byte, error) { return tlog.ReadTileData(tile, hashes) }
	if v.usesDirectory {
		if data, err := readData(v.reader.newTileHashReader(ctx, v, v.tree)); err == nil {
			return data, nil
		}
		v.usesDirectory = false
	}
	return readTree(ctx, v.reader, v.tree, readData)
}

// fetchTile implements tileSource. It computes the tiles above level 0 that the previous update did not write.
func (v *verifiedTiles) fetchTile(ctx context.Context, tile tlog.Tile) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if end := (uint64(tile.N)*segment.TileWidth + uint64(tile.W)) << (tile.L * segment.TileHeight); tile.L == 0 || end <= v.exportedSize {
		return v.directory.ReadTile(tile)
	}
	return export.HashChildTiles(tile, func(child tlog.Tile) ([]byte, error) { return v.fetchTile(ctx, child) })
}
