package audit

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
)

// An export can be the last copy of entries that the council has deleted. So it never replaces
// a part with one of fewer entries, and the cursor keeps the digests of a damaged part until it is written again.

// fileFailure is a file that does not have the digest in the cursor.
type fileFailure struct {
	// name is the path in the export.
	name  string
	cause error
}

// checkNoGap fails if the council has deleted entries of the range that follow exported ones, and are not exported.
func (e *ParquetExport) checkNoGap(ctx context.Context, tip *certificate.Header) error {
	var exportedEnd uint64
	for i, number := range slices.Sorted(maps.Keys(e.cursor.Parts)) {
		if i > 0 && e.getFirstIndex(number) > exportedEnd {
			break
		}
		exportedEnd = e.cursor.Parts[number].ToIndex
	}
	if rangeEnd := cmp.Or(e.cursor.EndIndex, e.filter.ToIndex); exportedEnd == 0 || rangeEnd != 0 && exportedEnd >= rangeEnd {
		return nil
	}
	return e.reader.checkNotDeleted(ctx, tip, exportedEnd)
}

// getFirstIndex returns the index from which the written part with number covers the log.
func (e *ParquetExport) getFirstIndex(number uint64) uint64 {
	return max(e.cursor.Parts[number].FromIndex, number<<e.reader.layout.SegmentBits, e.filter.FromIndex)
}

// findDamagedFiles returns the files that are missing, changed or unreadable, by the number of their part.
func (e *ParquetExport) findDamagedFiles(ctx context.Context) (map[uint64][]fileFailure, error) {
	failures := make(map[uint64][]fileFailure)
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(e.reader.config.WorkerCount)
	for number, part := range e.cursor.Parts {
		group.Go(func() error {
			for _, name := range slices.Sorted(maps.Keys(part.Files)) {
				if ctx.Err() != nil {
					return context.Cause(ctx)
				}
				if err := verifyFileDigest(filepath.Join(e.directory, name), part.Files[name]); err != nil {
					mutex.Lock()
					failures[number] = append(failures[number], fileFailure{name, err})
					mutex.Unlock()
				}
			}
			return nil
		})
	}
	return failures, group.Wait()
}

// classifyDamage returns the numbers of the damaged parts that the source can supply again, and an error for each other file.
// A missing file of a day before the retained log gives only a warning, since its owner may apply the retention too.
func (e *ParquetExport) classifyDamage(failures map[uint64][]fileFailure) (isRepairable map[uint64]bool, lossErr error) {
	r := e.reader
	retained := r.getStart()
	firstRetainedDay := "day=" + retained.firstTime.Time().Format(time.DateOnly)
	isRepairable = make(map[uint64]bool)
	var removedNames []string
	for _, number := range slices.Sorted(maps.Keys(failures)) {
		if e.getFirstIndex(number) >= retained.LogSize {
			isRepairable[number] = true
			r.config.OnWarning(fmt.Errorf("%s is missing or changed; writing the part from index %d again",
				filepath.Join(e.directory, failures[number][0].name), number<<r.layout.SegmentBits))
			continue
		}
		for _, failure := range failures[number] {
			if errors.Is(failure.cause, fs.ErrNotExist) && failure.name < firstRetainedDay {
				removedNames = append(removedNames, failure.name)
				continue
			}
			lossErr = errors.Join(lossErr, fmt.Errorf("%w; restore that file, or export from a mirror that has its part; %w",
				failure.cause, retained.newDeletedError(fmt.Sprintf("the start of part %d", number))))
		}
	}
	if len(removedNames) > 0 {
		e.removalWarning.Do(func() {
			r.config.OnWarning(fmt.Errorf("%d files of entries that the council has deleted are missing, first %s; only a backup or a mirror can restore them",
				len(removedNames), filepath.Join(e.directory, removedNames[0])))
		})
	}
	return isRepairable, lossErr
}

func verifyFileDigest(path string, expected certificate.Hash) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close() //nolint:errcheck // read-only
	digest := sha256.New()
	if _, err := io.Copy(digest, file); err != nil {
		return err
	}
	if certificate.Hash(digest.Sum(nil)) != expected {
		return fmt.Errorf("%s does not have the SHA-256 in %s", path, parquetCursorName)
	}
	return nil
}
