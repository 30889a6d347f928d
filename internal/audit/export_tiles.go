package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/export"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// recheckCostRatio keeps the checks of the existing files of a following export
// or mirror below a twentieth of its time.
const recheckCostRatio = 20

// recheckSchedule says when existing files are checked again. The zero value is due.
type recheckSchedule struct{ dueAt time.Time }

// runIfDue calls check, unless it has run recently.
func (s *recheckSchedule) runIfDue(check func() error) error {
	startedAt := time.Now()
	if startedAt.Before(s.dueAt) {
		return nil
	}
	err := check()
	if err == nil {
		s.dueAt = time.Now().Add(recheckCostRatio * time.Since(startedAt))
	}
	return err
}

// TileExport is a static C2SP tlog-tiles directory, locked against other exports.
type TileExport struct {
	reader    *Reader
	directory export.TileDirectory
	schedule  recheckSchedule
	*fileLock
}

// OpenTileExport creates and locks the directory at path. The caller must close the result.
func (r *Reader) OpenTileExport(path string) (*TileExport, error) {
	if err := export.CreateDirectories(disk.OS{}, filepath.Clean(path)); err != nil {
		return nil, err
	}
	lock, err := lockFile(filepath.Join(path, lockExtension))
	return &TileExport{reader: r, directory: export.TileDirectory(path), fileLock: lock}, err
}

// Update brings the directory up to a current checkpoint, which it returns. The
// checkpoint file is written last, so the directory is always a valid log. The
// first call, and later ones from time to time, check every file and write
// those that are missing or changed again.
func (e *TileExport) Update(ctx context.Context, onProgress ProgressFunc) (*certificate.Checkpoint, error) {
	r, directory := e.reader, e.directory
	old, err := readTileCheckpoint(directory, r.config.Council())
	if err != nil {
		return nil, err
	}
	tip, err := r.FetchTip(ctx)
	if err != nil {
		return nil, err
	}
	earlierSize := tip.LogSize
	if err := e.checkResumable(ctx, tip, old.LogSize); err != nil {
		return nil, err
	}
	checkpoint, laterTip, err := r.fetchCheckpointAndTip(ctx, old.LogSize, tip)
	if err != nil {
		return nil, err
	}
	if tip = &laterTip.Header; checkpoint.LogSize < earlierSize {
		r.config.OnWarning(fmt.Errorf("no checkpoint covers the entries from index %d to %d; export them as jsonl", checkpoint.LogSize, earlierSize-1))
	}
	tree := newTree(checkpoint.LogSize, checkpoint.Root)
	if old.LogSize > 0 {
		if isPrefix, err := r.isCheckpointPrefix(ctx, newObservation(old), newObservation(checkpoint)); err != nil || !isPrefix {
			return nil, cmp.Or(err, fmt.Errorf("the checkpoint in %s is not of this log; keep it as evidence, and export to an empty directory", directory))
		}
	}
	missing, intactSize := []logrecord.Range{{FromIndex: old.LogSize &^ (segment.TileWidth - 1), ToIndex: checkpoint.LogSize}}, old.LogSize
	if err := e.schedule.runIfDue(func() (err error) {
		missing, err = directory.ListMissingLeaves(ctx, checkpoint.LogSize, r.config.WorkerCount)
		intactSize = 0
		return err
	}); err != nil {
		return nil, err
	}
	if len(missing) > 0 && min(missing[0].FromIndex+segment.TileWidth, checkpoint.LogSize) <= old.LogSize && intactSize == 0 {
		e.warnOfChange(missing[0].FromIndex)
	}
	for _, selection := range missing {
		if err := r.writeLeafTiles(ctx, tip, directory, selection, onProgress); err != nil {
			e.schedule = recheckSchedule{}
			return nil, err
		}
	}
	verified := newVerifiedTiles(r, directory, tree, old.LogSize)
	for _, tile := range tlog.NewTiles(segment.TileHeight, int64(intactSize), tree.N) { // lowest level first
		// A partial tile has no parent that would reveal a change.
		if isPartial := tile.W < segment.TileWidth; tile.L > 0 || isPartial {
			if err := e.updateTile(ctx, tip, verified, tile, isPartial); err != nil {
				e.schedule = recheckSchedule{}
				return nil, err
			}
		}
	}
	if _, err := tlog.TileHashReader(tree, directory).ReadHashes([]int64{tlog.StoredHashIndex(0, tree.N-1)}); err != nil {
		return nil, fmt.Errorf("the tiles in %s do not match the checkpoint; export to an empty directory: %w", directory, err)
	}
	r.checkCoverage(ctx, tip, logrecord.Range{})
	return checkpoint, directory.WriteFile("checkpoint", checkpoint.Note)
}

// checkResumable fails if the council has deleted entries that an export of exportedSize entries lacks.
func (e *TileExport) checkResumable(ctx context.Context, tip *certificate.Header, exportedSize uint64) error {
	start, err := e.reader.findStart(ctx, tip)
	if index := exportedSize &^ (segment.TileWidth - 1); err == nil && index < start.LogSize {
		err = fmt.Errorf("%w; a tile export holds the whole log, so use another format, or a mirror from the genesis", start.newDeletedError(fmt.Sprintf("entry %d", index)))
	}
	return err
}

func (e *TileExport) warnOfChange(index uint64) {
	e.reader.config.OnWarning(fmt.Errorf("%s has missing or changed files, first at index %d; writing them again", e.directory, index))
}

// updateTile makes tile and the files below it match verified. It writes only hashes from
// there. Unless needsAuthentication is set, it accepts a file that matches the tiles below it.
func (e *TileExport) updateTile(ctx context.Context, tip *certificate.Header, verified *verifiedTiles, tile tlog.Tile, needsAuthentication bool) error {
	computed, err := e.directory.ComputeTile(tile)
	stored, _ := e.directory.ReadTile(tile) // an unreadable file is written again
	if err != nil || !needsAuthentication && bytes.Equal(stored, computed) {
		return err
	}
	expected, err := verified.readTile(ctx, tile)
	if err != nil {
		return err
	}
	if first := uint64(tile.N) * segment.TileWidth; tile.L == 0 && !bytes.Equal(computed, expected) {
		e.warnOfChange(first)
		return e.reader.writeLeafTiles(ctx, tip, e.directory, logrecord.Range{FromIndex: first, ToIndex: first + uint64(tile.W)}, nil)
	}
	for i := range tile.W {
		if offset := i * tlog.HashSize; tlog.Hash(computed[offset:]) != tlog.Hash(expected[offset:]) {
			if err := e.updateTile(ctx, tip, verified, export.GetChildTile(tile, i), true); err != nil {
				return err
			}
		}
	}
	if bytes.Equal(stored, expected) {
		return nil
	}
	return e.directory.WriteTile(tile, expected)
}

// fetchCheckpointAndTip returns the newest checkpoint, and a tip that covers it.
// earlierTip rules out a stale checkpoint.
func (r *Reader) fetchCheckpointAndTip(ctx context.Context, minLogSize uint64, earlierTip *certificate.Header) (*certificate.Checkpoint, *certificate.CertifiedHeader, error) {
	checkpoint, err := r.fetchFinalCheckpoint(ctx, minLogSize, earlierTip)
	if err != nil {
		return nil, nil, err
	}
	tip, err := r.fetchCertifiedTip(ctx, logrecord.Range{})
	if err == nil && tip.Header.LogSize < checkpoint.LogSize {
		err = fmt.Errorf("%w: the tip has %d entries, and the checkpoint %d", ErrNoSource, tip.Header.LogSize, checkpoint.LogSize)
	}
	return checkpoint, tip, err
}

// fetchFinalCheckpoint returns a checkpoint that covers tip. The last blocks of
// a halted council never get one, so it then returns the largest available.
func (r *Reader) fetchFinalCheckpoint(ctx context.Context, minLogSize uint64, tip *certificate.Header) (*certificate.Checkpoint, error) {
	checkpoint, err := r.FetchCheckpoint(ctx, max(minLogSize, tip.LogSize))
	if !isCheckpointMissing(err) {
		return checkpoint, err
	}
	checkpoints, pollErr := pollMembers(ctx, r, r.listMembers, func(ctx context.Context, member logSource) (*certificate.Checkpoint, error) {
		return r.fetchAndVerifyNote(ctx, member, verifyFinalCheckpoint)
	})
	if pollErr != nil {
		return nil, pollErr
	}
	checkpoint = slices.MaxFunc(checkpoints, func(a, b *certificate.Checkpoint) int { return cmp.Compare(a.LogSize, b.LogSize) })
	if checkpoint.LogSize < minLogSize {
		return nil, err
	}
	return checkpoint, nil
}

// writeLeafTiles writes the entry bundles and level-0 tiles of a range that starts at a tile.
func (r *Reader) writeLeafTiles(ctx context.Context, tip *certificate.Header, directory export.TileDirectory, selection logrecord.Range, onProgress ProgressFunc) error {
	if retained := r.getStart(); selection.FromIndex < retained.LogSize {
		return retained.newDeletedError(fmt.Sprintf("entry %d, whose tile is damaged", selection.FromIndex))
	}
	start, end, err := r.findBounds(ctx, tip, selection)
	if err != nil {
		return err
	}
	var bundle [][]byte
	return r.scanBlocks(ctx, tip, start, end, keepBlocks, func(_ context.Context, next *chunk) func() error {
		return func() error {
			for index, entry := range selection.SelectEntries(next.blocks) {
				if bundle = append(bundle, entry); len(bundle) == segment.TileWidth || index+1 == selection.ToIndex {
					if err := directory.WriteLeafTile(int64(index/segment.TileWidth), bundle); err != nil {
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

// readTileCheckpoint returns one of size 0 if d has none yet.
func readTileCheckpoint(d export.TileDirectory, council *certificate.Council) (*certificate.Checkpoint, error) {
	note, err := codec.ReadFile(d.GetPath("checkpoint"), codec.MaxInputSize)
	if errors.Is(err, fs.ErrNotExist) {
		return new(certificate.Checkpoint), nil
	}
	if err != nil {
		return nil, err
	}
	checkpoint, err := verifyPastCheckpoint(council, string(note))
	if err != nil {
		return nil, fmt.Errorf("%s: %w; if the directory holds this council's log, remove that file", d.GetPath("checkpoint"), err)
	}
	return checkpoint, nil
}
