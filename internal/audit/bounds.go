package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// maxTipAge is the age at which a source is stale. An idle council also commits blocks.
const maxTipAge = 30 * time.Second

// Coverage says how recent the source of a result was.
type Coverage struct {
	// TipTime is the time of the newest block that the source had. Nothing is known of later entries.
	TipTime time.Time `json:"tip_time"`
	// IsStale means that the range reaches beyond a tip that is older than maxTipAge, or whose age is unknown.
	IsStale bool `json:"stale"`
	// committedAt is the wall time of the block at TipTime, or zero if that is unknown.
	committedAt time.Time
}

// checkCoverage also warns if tip was stale when it was fetched.
func (r *Reader) checkCoverage(ctx context.Context, tip *certificate.Header, selection Range) Coverage {
	coverage := Coverage{TipTime: tip.Time.Time()}
	if selection.isEndedBy(tip.LogSize, tip.Time) {
		return coverage
	}
	r.mutex.Lock()
	fetchedAt := r.tipFetchedAt
	r.mutex.Unlock()
	age, err := r.measureAge(ctx, coverage.TipTime, fetchedAt, maxTipAge)
	if err == nil {
		coverage.committedAt = fetchedAt.Add(-age).Round(0).UTC()
	}
	coverage.IsStale = err != nil || age > maxTipAge
	if coverage.IsStale && ctx.Err() == nil {
		verdict, description := "is stale", fmt.Sprintf(", %s ago", age.Round(time.Second))
		if age <= maxTipAge {
			description = fmt.Sprintf(" (%v)", err)
		}
		if age <= maxTipAge && errors.Is(err, errUndatedSource) {
			verdict = "may be stale"
		}
		r.staleWarning.Do(func() {
			r.config.OnWarning(fmt.Errorf("the source %s: it ends before index %d at %s%s, and any later entries are missing from this result",
				verdict, tip.LogSize, coverage.TipTime.Format(time.RFC3339), description))
		})
	}
	return coverage
}

// findBounds returns the positions between which the selected blocks lie.
func (r *Reader) findBounds(ctx context.Context, tip *certificate.Header, selection Range) (start, end position, err error) {
	if selection.FromIndex != 0 || !selection.Since.IsZero() {
		start, err = r.searchBlocks(ctx, tip, 0, func(block *certificate.Block) bool { return selection.isStartedBy(block.LogSize, block.Time) })
		if err == nil && start.LogSize > 0 {
			err = r.confirmBoundary(ctx, tip, start.LogSize-1, func(at certificate.Timestamp) bool { return !selection.isStartedBy(start.LogSize, at) })
		}
	}
	if err != nil || selection.ToIndex == 0 && selection.Until.IsZero() {
		return start, getPositionAfter(tip), err
	}
	end, err = r.searchBlocks(ctx, tip, start.Height, func(block *certificate.Block) bool { return selection.isEndedBy(block.FirstIndex(), block.Time) })
	if err == nil && end.LogSize < tip.LogSize {
		err = r.confirmBoundary(ctx, tip, end.LogSize, func(at certificate.Timestamp) bool { return selection.isEndedBy(end.LogSize, at) })
	}
	return start, end, err
}

// confirmBoundary checks with the entry's own time that the entry at index lies
// outside a range. Retired keys can forge the heights and times of headers, by
// which the boundary was found, but not an entry.
func (r *Reader) confirmBoundary(ctx context.Context, tip *certificate.Header, index uint64, isOutside func(certificate.Timestamp) bool) error {
	if transitions := r.config.Council().Transitions(); len(transitions) == 0 || index > transitions[len(transitions)-1].Header.LogSize {
		return nil
	}
	data, err := r.readEntry(ctx, tip, index)
	if err != nil {
		return err
	}
	summary, err := certificate.PeekEntry(data)
	if err == nil && !isOutside(summary.Time) {
		err = fmt.Errorf("%w: they hide the entry at index %d", errRetiredForgery, index)
	}
	return err
}

// readEntry returns the verified entry at index.
func (r *Reader) readEntry(ctx context.Context, tip *certificate.Header, index uint64) (entry []byte, err error) {
	if index >= tip.LogSize {
		return nil, newBeyondTipError(tip, index)
	}
	_, err = r.searchBlocks(ctx, tip, 0, func(block *certificate.Block) bool {
		if block.FirstIndex() <= index && index < block.LogSize {
			entry = block.Entries[index-block.FirstIndex()]
		}
		return index < block.LogSize
	})
	if entry != nil {
		return entry, nil // the block before it may be unreadable
	}
	return nil, cmp.Or(err, fmt.Errorf("%w: they hide the entry at index %d", errRetiredForgery, index))
}

// authenticateChain checks that header, if retired keys certified it, is an
// ancestor of the seal that retired them.
func (r *Reader) authenticateChain(ctx context.Context, tip, header *certificate.Header) error {
	seal := r.config.Council().FindRetiringSeal(header)
	if seal == nil {
		return nil
	}
	return r.verifyChain(ctx, tip, getPositionAfter(header), getPositionAfter(seal))
}

// verifyChain checks that parent hashes link start to end.
func (r *Reader) verifyChain(ctx context.Context, tip *certificate.Header, start, end position) error {
	return r.scanBlocks(ctx, tip, start, end, discardBlocks, func(context.Context, *chunk) func() error {
		return func() error { return nil }
	})
}
