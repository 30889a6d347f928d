package export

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
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// TileDirectory is the root of a static log. It implements tlog.TileReader.
type TileDirectory string

// GetPath returns the file of name, which is a slash-separated URL path.
func (d TileDirectory) GetPath(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

// ListMissingLeaves returns the ranges of a log of logSize entries whose bundle
// or level-0 tile is absent or does not match the other.
func (d TileDirectory) ListMissingLeaves(ctx context.Context, logSize uint64, workerCount int) (missing []logrecord.Range, err error) {
	const batchSize = 1 << 20
	for start := uint64(0); start < logSize && ctx.Err() == nil; start += batchSize {
		isIntact := make([]bool, (min(batchSize, logSize-start)+segment.TileWidth-1)/segment.TileWidth)
		getRange := func(i int) logrecord.Range {
			first := start + uint64(i)*segment.TileWidth
			return logrecord.Range{FromIndex: first, ToIndex: min(first+segment.TileWidth, logSize)}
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

func (d TileDirectory) hasLeafTile(leaves logrecord.Range) bool {
	tile := tlog.Tile{H: segment.TileHeight, N: int64(leaves.FromIndex / segment.TileWidth), W: int(leaves.ToIndex - leaves.FromIndex)}
	hashes, hashErr := codec.ReadFile(d.GetPath(segment.FormatTilePath(tile)), codec.MaxInputSize)
	tile.L = segment.BundleLevel
	data, bundleErr := codec.ReadFile(d.GetPath(segment.FormatTilePath(tile)), codec.MaxInputSize)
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

// WriteFile replaces the file of name atomically.
func (d TileDirectory) WriteFile(name string, data []byte) error {
	path := d.GetPath(name)
	root, err := os.Stat(string(d))
	if err != nil {
		return err
	}
	fileSystem := inheritingFS{directoryMode: root.Mode()}
	if err := CreateDirectories(fileSystem, filepath.Dir(path)); err != nil {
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

// CreateDirectories durably creates path and its missing ancestors.
func CreateDirectories(fileSystem disk.FS, path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := CreateDirectories(fileSystem, filepath.Dir(path)); err != nil {
		return err
	}
	return disk.CreateDirectory(fileSystem, path)
}

// WriteTile writes a tile. A full one makes its partial versions unnecessary:
// the specification tells readers to fall back to it.
func (d TileDirectory) WriteTile(tile tlog.Tile, data []byte) error {
	name := segment.FormatTilePath(tile)
	if err := d.WriteFile(name, data); err != nil || tile.W < segment.TileWidth {
		return err
	}
	return os.RemoveAll(d.GetPath(name + ".p"))
}

// WriteLeafTile writes the bundle and the level-0 tile of entries.
func (d TileDirectory) WriteLeafTile(number int64, entries [][]byte) error {
	hashes := make([]certificate.Hash, len(entries))
	for i, entry := range entries {
		hashes[i] = merkle.HashLeaf(entry)
	}
	if err := d.WriteTile(tlog.Tile{H: segment.TileHeight, L: segment.BundleLevel, N: number, W: len(entries)}, segment.EncodeBundle(entries)); err != nil {
		return err
	}
	return d.WriteTile(tlog.Tile{H: segment.TileHeight, N: number, W: len(entries)}, segment.EncodeHashTile(hashes))
}

// ComputeTile returns the hashes of the full tiles below tile or, at level 0, its own.
func (d TileDirectory) ComputeTile(tile tlog.Tile) ([]byte, error) {
	if tile.L == 0 {
		return d.ReadTile(tile)
	}
	return HashChildTiles(tile, d.ReadTile)
}

// HashChildTiles returns the content of tile, from the tiles below it that ReadTile returns.
func HashChildTiles(tile tlog.Tile, readTile func(tlog.Tile) ([]byte, error)) ([]byte, error) {
	hashes := make([]certificate.Hash, tile.W)
	for i := range hashes {
		data, err := readTile(GetChildTile(tile, i))
		if err != nil {
			return nil, err
		}
		var frontier merkle.Frontier
		for ; len(data) > 0; data = data[tlog.HashSize:] {
			frontier.Append(certificate.Hash(data))
		}
		hashes[i] = frontier.Root()
	}
	return segment.EncodeHashTile(hashes), nil
}

// GetChildTile returns the full tile whose root is the hash at offset in tile.
func GetChildTile(tile tlog.Tile, offset int) tlog.Tile {
	return tlog.Tile{H: segment.TileHeight, L: tile.L - 1, N: tile.N*segment.TileWidth + int64(offset), W: segment.TileWidth}
}

// ReadTile falls back from a partial tile to the full one.
func (d TileDirectory) ReadTile(tile tlog.Tile) ([]byte, error) {
	size := tile.W * tlog.HashSize
	data, err := codec.ReadFile(d.GetPath(segment.FormatTilePath(tile)), codec.MaxInputSize)
	if errors.Is(err, fs.ErrNotExist) {
		tile.W = segment.TileWidth
		data, err = codec.ReadFile(d.GetPath(segment.FormatTilePath(tile)), codec.MaxInputSize)
	}
	if err != nil {
		return nil, err
	}
	if len(data) != tile.W*tlog.HashSize {
		return nil, fmt.Errorf("%s has %d bytes, expected %d", d.GetPath(segment.FormatTilePath(tile)), len(data), tile.W*tlog.HashSize)
	}
	return data[:size], nil
}

// Height implements tlog.TileReader.
func (TileDirectory) Height() int { return segment.TileHeight }

// SaveTiles implements tlog.TileReader.
func (TileDirectory) SaveTiles([]tlog.Tile, [][]byte) {}

// ReadTiles implements tlog.TileReader.
func (d TileDirectory) ReadTiles(tiles []tlog.Tile) (data [][]byte, err error) {
	data = make([][]byte, len(tiles))
	for i := 0; i < len(tiles) && err == nil; i++ {
		data[i], err = d.ReadTile(tiles[i])
	}
	return data, err
}
