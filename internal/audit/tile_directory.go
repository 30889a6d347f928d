package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// tileDirectory is the root of a static log. It implements tlog.TileReader.
type tileDirectory string

func (d tileDirectory) getPath(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

// readCheckpoint returns one of size 0 if there is none yet.
func (d tileDirectory) readCheckpoint(council *certificate.Council) (*certificate.Checkpoint, error) {
	note, err := codec.ReadFile(d.getPath("checkpoint"), codec.MaxInputSize)
	if errors.Is(err, fs.ErrNotExist) {
		return new(certificate.Checkpoint), nil
	}
	if err != nil {
		return nil, err
	}
	checkpoint, err := verifyPastCheckpoint(council, string(note))
	if err != nil {
		return nil, fmt.Errorf("%s: %w; if the directory holds this council's log, remove that file", d.getPath("checkpoint"), err)
	}
	return checkpoint, nil
}

// listMissingLeaves returns the ranges of a log of logSize entries whose bundle
// or level-0 tile is absent or does not match the other.
func (d tileDirectory) listMissingLeaves(ctx context.Context, logSize uint64, workerCount int) (missing []Range, err error) {
	const batchSize = 1 << 20
	for start := uint64(0); start < logSize && ctx.Err() == nil; start += batchSize {
		isIntact := make([]bool, (min(batchSize, logSize-start)+logstore.TileWidth-1)/logstore.TileWidth)
		getRange := func(i int) Range {
			first := start + uint64(i)*logstore.TileWidth
			return Range{FromIndex: first, ToIndex: min(first+logstore.TileWidth, logSize)}
		}
		var group errgroup.Group
		group.SetLimit(workerCount)
		for i := range isIntact {
			group.Go(func() error { isIntact[i] = d.hasLeafTile(getRange(i)); return nil })
		}
		_ = group.Wait() // no task fails
		for i := range isIntact {
			switch next := getRange(i); {
			case isIntact[i]:
			case len(missing) > 0 && missing[len(missing)-1].ToIndex == next.FromIndex:
				missing[len(missing)-1].ToIndex = next.ToIndex
			default:
				missing = append(missing, next)
			}
		}
	}
	return missing, context.Cause(ctx)
}

func (d tileDirectory) hasLeafTile(leaves Range) bool {
	tile := tlog.Tile{H: logstore.TileHeight, N: int64(leaves.FromIndex / logstore.TileWidth), W: int(leaves.ToIndex - leaves.FromIndex)}
	hashes, hashErr := codec.ReadFile(d.getPath(logstore.FormatTilePath(tile)), codec.MaxInputSize)
	tile.L = logstore.BundleLevel
	data, bundleErr := codec.ReadFile(d.getPath(logstore.FormatTilePath(tile)), codec.MaxInputSize)
	if hashErr != nil || bundleErr != nil || len(hashes) != tile.W*tlog.HashSize {
		return false
	}
	bundle := cryptobyte.String(data)
	for hash := range slices.Chunk(hashes, tlog.HashSize) {
		var entry cryptobyte.String
		if !bundle.ReadUint16LengthPrefixed(&entry) || merkle.HashLeaf(entry) != certificate.Hash(hash) {
			return false
		}
	}
	return bundle.Empty()
}

func (d tileDirectory) writeFile(name string, data []byte) error {
	path := d.getPath(name)
	root, err := os.Stat(string(d))
	if err != nil {
		return err
	}
	fileSystem := inheritingFS{directoryMode: root.Mode()}
	if err := createDirectories(fileSystem, filepath.Dir(path)); err != nil {
		return err
	}
	return disk.WriteFileAtomically(fileSystem, path, data)
}

// inheritingFS creates files and directories with the permissions of a
// directory, so that a web server that may read an export can read its updates.
type inheritingFS struct {
	disk.OS
	directoryMode fs.FileMode
}

func (f inheritingFS) OpenFile(path string, flag int) (disk.File, error) {
	file, err := f.OS.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, f.directoryMode&0o644); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f inheritingFS) MkdirAll(path string) error {
	if err := f.OS.MkdirAll(path); err != nil {
		return err
	}
	return os.Chmod(path, f.directoryMode&(0o755|fs.ModeSetgid))
}

// createDirectories durably creates path and its missing ancestors.
func createDirectories(fileSystem disk.FS, path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createDirectories(fileSystem, filepath.Dir(path)); err != nil {
		return err
	}
	return disk.CreateDirectory(fileSystem, path)
}

// writeTile writes a tile. A full one makes its partial versions unnecessary:
// the specification tells readers to fall back to it.
func (d tileDirectory) writeTile(tile tlog.Tile, data []byte) error {
	name := logstore.FormatTilePath(tile)
	if err := d.writeFile(name, data); err != nil || tile.W < logstore.TileWidth {
		return err
	}
	return os.RemoveAll(d.getPath(name + ".p"))
}

func (d tileDirectory) writeLeafTile(number int64, entries [][]byte) error {
	hashes := make([]certificate.Hash, len(entries))
	for i, entry := range entries {
		hashes[i] = merkle.HashLeaf(entry)
	}
	if err := d.writeTile(tlog.Tile{H: logstore.TileHeight, L: logstore.BundleLevel, N: number, W: len(entries)}, logstore.EncodeBundle(entries)); err != nil {
		return err
	}
	return d.writeTile(tlog.Tile{H: logstore.TileHeight, N: number, W: len(entries)}, logstore.EncodeHashTile(hashes))
}

// computeTile returns the hashes of the full tiles below tile or, at level 0, its own.
func (d tileDirectory) computeTile(tile tlog.Tile) ([]byte, error) {
	if tile.L == 0 {
		return d.readTile(tile)
	}
	return hashChildTiles(tile, d.readTile)
}

// hashChildTiles returns the content of tile, from the tiles below it that readTile returns.
func hashChildTiles(tile tlog.Tile, readTile func(tlog.Tile) ([]byte, error)) ([]byte, error) {
	hashes := make([]certificate.Hash, tile.W)
	for i := range hashes {
		data, err := readTile(getChildTile(tile, i))
		if err != nil {
			return nil, err
		}
		var frontier merkle.Frontier
		for ; len(data) > 0; data = data[tlog.HashSize:] {
			frontier.Append(certificate.Hash(data))
		}
		hashes[i] = frontier.Root()
	}
	return logstore.EncodeHashTile(hashes), nil
}

func getChildTile(tile tlog.Tile, offset int) tlog.Tile {
	return tlog.Tile{H: logstore.TileHeight, L: tile.L - 1, N: tile.N*logstore.TileWidth + int64(offset), W: logstore.TileWidth}
}

// readTile falls back from a partial tile to the full one.
func (d tileDirectory) readTile(tile tlog.Tile) ([]byte, error) {
	size := tile.W * tlog.HashSize
	data, err := codec.ReadFile(d.getPath(logstore.FormatTilePath(tile)), codec.MaxInputSize)
	if errors.Is(err, fs.ErrNotExist) {
		tile.W = logstore.TileWidth
		data, err = codec.ReadFile(d.getPath(logstore.FormatTilePath(tile)), codec.MaxInputSize)
	}
	if err != nil {
		return nil, err
	}
	if len(data) != tile.W*tlog.HashSize {
		return nil, fmt.Errorf("%s has %d bytes, expected %d", d.getPath(logstore.FormatTilePath(tile)), len(data), tile.W*tlog.HashSize)
	}
	return data[:size], nil
}

func (tileDirectory) Height() int { return logstore.TileHeight }

func (tileDirectory) SaveTiles([]tlog.Tile, [][]byte) {}

func (d tileDirectory) ReadTiles(tiles []tlog.Tile) (data [][]byte, err error) {
	data = make([][]byte, len(tiles))
	for i := 0; i < len(tiles) && err == nil; i++ {
		data[i], err = d.readTile(tiles[i])
	}
	return data, err
}
