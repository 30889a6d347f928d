package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
)

// maxTipAge is the age at which a source is stale. An idle council also commits blocks.
const maxTipAge = 30 * time.Second

// Coverage says how recent the source of a result was.
type Coverage struct {
	// TipTime is the time of the newest block that the source had. Nothing is known of later entries.
	TipTime time.Time `json:"tip_time"`
	// IsStale means that the range reaches beyond a tip that is older than maxTipAge, or whose age is unknown.
	IsStale bool `json:"stale"`
	// RetainedFromIndex and RetainedSince describe the source's first entry if the council has deleted the earlier ones.
	RetainedFromIndex uint64    `json:"retained_from_index,omitzero"`
	RetainedSince     time.Time `json:"retained_since,omitzero"`
	// committedAt is the wall time of the block at TipTime, or zero if that is unknown.
	committedAt time.Time
}

func (r *Reader) newCoverage(tip *certificate.Header) Coverage {
	coverage := Coverage{TipTime: tip.Time.Time()}
	if start := r.getStart(); start.Height > 0 {
		coverage.RetainedFromIndex, coverage.RetainedSince = start.LogSize, start.firstTime.Time()
	}
	return coverage
}

// checkCoverage also warns if tip was stale when it was fetched.
func (r *Reader) checkCoverage(ctx context.Context, tip *certificate.Header, selection logrecord.Range) Coverage {
	coverage := r.newCoverage(tip)
	if selection.IsEndedBy(tip.LogSize, tip.Time) {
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

// findBounds returns the positions between which the selected blocks lie. It warns if some of them are deleted.
func (r *Reader) findBounds(ctx context.Context, tip *certificate.Header, selection logrecord.Range) (start, end position, err error) {
	retained, err := r.findStart(ctx, tip)
	if err != nil {
		return start, end, err
	}
	r.warnIfDeleted(retained, selection)
	start = retained.position
	if selection.FromIndex != 0 || !selection.Since.IsZero() {
		start, err = r.searchBlocks(ctx, tip, 0, func(block *certificate.Block) bool { return selection.IsStartedBy(block.LogSize, block.Time) })
		if err == nil && start.LogSize > retained.LogSize {
			err = r.confirmBoundary(ctx, tip, start.LogSize-1, func(at certificate.Timestamp) bool { return !selection.IsStartedBy(start.LogSize, at) })
		}
	}
	if err != nil {
		return start, end, err
	}
	end, err = r.findEnd(ctx, tip, start.Height, selection)
	return start, end, err
}

// findEnd returns the position, at or above minHeight, at which selection ends. It ignores where that starts.
func (r *Reader) findEnd(ctx context.Context, tip *certificate.Header, minHeight uint64, selection logrecord.Range) (position, error) {
	if selection.ToIndex == 0 && selection.Until.IsZero() {
		return getPositionAfter(tip), nil
	}
	end, err := r.searchBlocks(ctx, tip, minHeight, func(block *certificate.Block) bool { return selection.IsEndedBy(block.FirstIndex(), block.Time) })
	if err == nil && end.LogSize < tip.LogSize {
		err = r.confirmBoundary(ctx, tip, end.LogSize, func(at certificate.Timestamp) bool { return selection.IsEndedBy(end.LogSize, at) })
	}
	return end, err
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
func (r *Reader) readEntry(ctx context.Context, tip *certificate.Header, index uint64) ([]byte, error) {
	start, err := r.findStart(ctx, tip)
	if err != nil {
		return nil, err
	}
	if index < start.LogSize {
		return nil, start.newDeletedError(fmt.Sprintf("entry %d", index))
	}
	return r.readEntryFrom(ctx, tip, start.Height, index)
}

// readEntryFrom is readEntry for an entry that is in no block below minHeight.
func (r *Reader) readEntryFrom(ctx context.Context, tip *certificate.Header, minHeight, index uint64) (entry []byte, err error) {
	if index >= tip.LogSize {
		return nil, newBeyondTipError(tip, index)
	}
	_, err = r.searchBlocksFrom(ctx, tip, minHeight, func(block *certificate.Block) bool {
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
