package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/mirror"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
)

// A mirror stores the frames of retired memberships before it has reached the header that authenticates
// them. Forged ones have valid QCs, so only the parent hashes from an authentic header tell them apart.

// storedFile is a segment or the active file, with the bounds of its valid frames.
type storedFile struct {
	path       string
	start, end position
}

// discardUnconfirmed removes what an update has written after the manifest's tail.
func (m *Mirror) discardUnconfirmed() error {
	if m.manifest.LastFrame == nil {
		return nil
	}
	return mirror.TruncateCopy(m.directory, m.manifest.LastFrame.FirstHeight())
}

// discardForgedFiles removes each file that ends with a forged header, once a source has served the authentic blocks of its heights.
func (m *Mirror) discardForgedFiles(ctx context.Context) error {
	if err := m.discardUnconfirmed(); err != nil {
		return err
	}
	files, err := m.listStoredFiles(ctx)
	if err != nil {
		return err
	}
	tip, err := m.reader.FetchTip(ctx)
	if err != nil {
		return err
	}
	chain := m.reader.newAuthenticChain(tip)
	if tail := m.manifest.LastFrame; tail != nil {
		chain.positions = append(chain.positions, getPositionAfterCopy(&tail.Parent))
	}
	for _, file := range slices.Backward(files) {
		expected := file.end
		if file.end.Height <= chain.sealHeight {
			if expected, err = chain.fetchPosition(ctx, file.end.Height); err != nil {
				return err
			}
		}
		if file.end == expected {
			chain.positions = append(chain.positions, file.start)
			continue
		}
		if _, err := chain.fetchPosition(ctx, file.start.Height); err != nil {
			return err
		}
		if err := os.Remove(file.path); err != nil {
			return err
		}
	}
	return nil
}

// listStoredFiles omits the damaged segments, which repairFiles replaces.
func (m *Mirror) listStoredFiles(ctx context.Context) (files []storedFile, err error) {
	ranges, err := logstore.ListSegmentFiles(logstore.GetSegmentsPath(m.directory))
	if err != nil {
		return nil, err
	}
	checks, err := m.checkSegments(ctx, ranges, nil)
	if err != nil {
		return nil, err
	}
	for _, segment := range checks {
		if segment.err == nil {
			path := filepath.Join(logstore.GetSegmentsPath(m.directory), segment.FileName())
			files = append(files, storedFile{path, getPositionAfterCopy(&segment.Parent), getPositionAfter(&segment.Last)})
		}
	}
	parent, last, err := mirror.ReadActiveBounds(m.directory, m.reader.layout, m.verifyQC)
	if last != (certificate.Header{}) {
		files = append(files, storedFile{logstore.GetActivePath(m.directory), getPositionAfterCopy(&parent), getPositionAfter(&last)})
	}
	return files, err
}

// explainConflict adds errRetiredForgery to err, a conflict between two files, if retired keys can have caused it at height.
func (m *Mirror) explainConflict(height uint64, err error) error {
	if m.reader.isUnderRetiredKeys(height) {
		return fmt.Errorf("%w: %w", errRetiredForgery, err)
	}
	return err
}

// authenticChain holds positions that are known to be in the log of tip.
type authenticChain struct {
	reader    *Reader
	tip       *certificate.Header
	positions []position
	// sealHeight is that of the last membership change, or 0. Only lower headers can be forged.
	sealHeight uint64
}

func (r *Reader) newAuthenticChain(tip *certificate.Header) *authenticChain {
	chain := &authenticChain{reader: r, tip: tip, positions: []position{getPositionAfter(tip)}}
	for _, transition := range r.config.Council().Transitions() {
		chain.positions, chain.sealHeight = append(chain.positions, getPositionAfter(&transition.Header)), transition.Header.Height
	}
	return chain
}

// fetchPosition returns the authentic position at height, which must not exceed sealHeight. It reads the blocks from there to the next known position.
func (c *authenticChain) fetchPosition(ctx context.Context, height uint64) (position, error) {
	later := slices.DeleteFunc(slices.Clone(c.positions), func(known position) bool { return known.Height < height })
	end := slices.MinFunc(later, func(a, b position) int { return cmp.Compare(a.Height, b.Height) })
	if end.Height == height {
		return end, nil
	}
	for attemptCount := 1; ; attemptCount++ {
		first, err := c.reader.readChunk(ctx, c.tip, height, height+1, discardBlocks)
		if err != nil {
			return position{}, err
		}
		if err = c.reader.verifyChain(ctx, c.tip, first.start, end); err == nil {
			c.positions = append(c.positions, first.start)
			return first.start, nil
		}
		if !errors.Is(err, errRetiredForgery) || attemptCount > c.reader.config.Council().Membership().FaultLimit() {
			return position{}, err
		}
		c.reader.countFailure(first.source)
	}
}
