package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// ExportTiles brings a static C2SP tlog-tiles directory up to a current
// checkpoint, which it returns. The checkpoint file is written last, so the
// directory is always a valid log. Full tiles are written in order and are the
// cursor: a later call resumes after them.
func (r *Reader) ExportTiles(ctx context.Context, path string, onProgress ProgressFunc) (*certificate.Checkpoint, error) {
	directory := tileDirectory(path)
	oldSize, err := directory.readCheckpointSize(r.config.Council())
	if err != nil {
		return nil, err
	}
	// The first tip rules out a stale checkpoint, and the second covers the checkpoint.
	tip, err := r.FetchTip(ctx)
	if err != nil {
		return nil, err
	}
	checkpoint, err := r.fetchFinalCheckpoint(ctx, oldSize, tip)
	if err != nil {
		return nil, err
	}
	if tip, err = r.FetchTip(ctx); err != nil {
		return nil, err
	}
	if tip.LogSize < checkpoint.LogSize {
		return nil, fmt.Errorf("%w: the tip has %d entries, and the checkpoint %d", ErrNoSource, tip.LogSize, checkpoint.LogSize)
	}
	if err := r.writeLeafTiles(ctx, tip, directory, checkpoint.LogSize, onProgress); err != nil {
		return nil, err
	}
	tree := newTree(checkpoint.LogSize, checkpoint.Root)
	for _, tile := range tlog.NewTiles(tileHeight, int64(oldSize), tree.N) { // lowest level first
		if tile.L > 0 {
			if err := directory.writeParentTile(tile); err != nil {
				return nil, err
			}
		}
	}
	if _, err := tlog.TileHashReader(tree, directory).ReadHashes([]int64{tlog.StoredHashIndex(0, tree.N-1)}); err != nil {
		return nil, fmt.Errorf("the tiles in %s do not match the checkpoint; export to an empty directory: %w", path, err)
	}
	return checkpoint, directory.writeFile("checkpoint", checkpoint.Note)
}

// fetchFinalCheckpoint returns a checkpoint that covers tip. The last blocks of
// a halted council never get one, so it then returns the largest available.
func (r *Reader) fetchFinalCheckpoint(ctx context.Context, minLogSize uint64, tip *certificate.Header) (*certificate.Checkpoint, error) {
	checkpoint, err := r.FetchCheckpoint(ctx, max(minLogSize, tip.LogSize))
	if !errors.Is(err, ErrNoSource) {
		return checkpoint, err
	}
	checkpoints, pollErr := pollMembers(ctx, r, r.listMembers, r.fetchCheckpointFrom)
	if pollErr != nil {
		return nil, pollErr
	}
	checkpoint = slices.MaxFunc(checkpoints, func(a, b *certificate.Checkpoint) int { return cmp.Compare(a.LogSize, b.LogSize) })
	if checkpoint.LogSize < minLogSize {
		return nil, err
	}
	if checkpoint.LogSize < tip.LogSize {
		r.config.OnWarning(fmt.Errorf("no checkpoint covers the entries from index %d to %d; export them as jsonl", checkpoint.LogSize, tip.LogSize-1))
	}
	return checkpoint, nil
}

// writeLeafTiles writes the missing entry bundles and level-0 tiles of a log of logSize entries.
func (r *Reader) writeLeafTiles(ctx context.Context, tip *certificate.Header, directory tileDirectory, logSize uint64, onProgress ProgressFunc) error {
	fullTileCount := sort.Search(int(logSize/tileWidth), func(i int) bool {
		_, err := os.Stat(directory.getPath(formatTilePath(tlog.Tile{H: tileHeight, N: int64(i), W: tileWidth})))
		return err != nil
	})
	selection := Range{FromIndex: uint64(fullTileCount) * tileWidth, ToIndex: logSize}
	start, end, err := r.findBounds(ctx, tip, selection)
	if err != nil {
		return err
	}
	var bundle [][]byte
	return r.scanBlocks(ctx, tip, start, end, keepBlocks, func(next *chunk) func() error {
		return func() error {
			for index, entry := range selection.selectEntries(next.blocks) {
				if bundle = append(bundle, entry); len(bundle) == tileWidth || index+1 == logSize {
					if err := directory.writeLeafTile(int64(index/tileWidth), bundle); err != nil {
						return err
					}
					bundle = nil
				}
			}
			onProgress.report(start, end, &next.last)
			return nil
		}
	})
}

// tileDirectory is the root of a static log. It implements tlog.TileReader.
type tileDirectory string

func (d tileDirectory) getPath(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

// readCheckpointSize returns 0 if there is no checkpoint yet.
func (d tileDirectory) readCheckpointSize(council *certificate.Council) (uint64, error) {
	note, err := os.ReadFile(d.getPath("checkpoint"))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	checkpoint, err := verifyPastCheckpoint(council, string(note))
	if err != nil {
		return 0, fmt.Errorf("%s: %w", d.getPath("checkpoint"), err)
	}
	return checkpoint.LogSize, nil
}

func (d tileDirectory) writeFile(name string, data []byte) error {
	path := d.getPath(name)
	if err := createDirectories(disk.OS{}, filepath.Clean(string(d))); err != nil {
		return err
	}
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
	name := formatTilePath(tile)
	if err := d.writeFile(name, data); err != nil || tile.W < tileWidth {
		return err
	}
	return os.RemoveAll(d.getPath(name + ".p"))
}

// writeLeafTile writes the bundle first, because the hash tile marks both as done.
func (d tileDirectory) writeLeafTile(number int64, entries [][]byte) error {
	hashes := make([]certificate.Hash, len(entries))
	for i, entry := range entries {
		hashes[i] = merkle.HashLeaf(entry)
	}
	if err := d.writeTile(tlog.Tile{H: tileHeight, L: bundleLevel, N: number, W: len(entries)}, encodeBundle(entries)); err != nil {
		return err
	}
	return d.writeTile(tlog.Tile{H: tileHeight, N: number, W: len(entries)}, encodeHashes(hashes))
}

// writeParentTile computes a tile from the full tiles below it.
func (d tileDirectory) writeParentTile(tile tlog.Tile) error {
	hashes := make([]certificate.Hash, tile.W)
	for i := range hashes {
		child := tlog.Tile{H: tileHeight, L: tile.L - 1, N: tile.N*tileWidth + int64(i), W: tileWidth}
		data, err := d.readTile(child)
		if err != nil {
			return err
		}
		var frontier merkle.Frontier
		for ; len(data) > 0; data = data[tlog.HashSize:] {
			frontier.Append(certificate.Hash(data))
		}
		hashes[i] = frontier.Root()
	}
	return d.writeTile(tile, encodeHashes(hashes))
}

// readTile falls back from a partial tile to the full one.
func (d tileDirectory) readTile(tile tlog.Tile) ([]byte, error) {
	size := tile.W * tlog.HashSize
	data, err := os.ReadFile(d.getPath(formatTilePath(tile)))
	if errors.Is(err, fs.ErrNotExist) {
		tile.W = tileWidth
		data, err = os.ReadFile(d.getPath(formatTilePath(tile)))
	}
	if err != nil {
		return nil, err
	}
	if len(data) != tile.W*tlog.HashSize {
		return nil, fmt.Errorf("%s has %d bytes, expected %d", d.getPath(formatTilePath(tile)), len(data), tile.W*tlog.HashSize)
	}
	return data[:size], nil
}

func (tileDirectory) Height() int { return tileHeight }

func (tileDirectory) SaveTiles([]tlog.Tile, [][]byte) {}

func (d tileDirectory) ReadTiles(tiles []tlog.Tile) (data [][]byte, err error) {
	data = make([][]byte, len(tiles))
	for i := 0; i < len(tiles) && err == nil; i++ {
		data[i], err = d.readTile(tiles[i])
	}
	return data, err
}
