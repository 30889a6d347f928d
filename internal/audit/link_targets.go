package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
)

// typicalLoggingDelay covers the distance between the time in most requests' IDs and that of their entries.
const typicalLoggingDelay = 10 * time.Second

// linkTargets sets the subjects that linkRecord could not find. A refusal such as not_pending
// names no related entry, but the ID of its target gives the time near which that was logged.
func (l *linker) linkTargets(ctx context.Context, tip *certificate.Header, records []logrecord.Record) error {
	if len(records) > 0 && l.budget.startTime.IsZero() {
		l.budget.startTime = records[0].BlockTime
	}
	var candidates []*logrecord.Record
	for i := range records {
		if l.needsTarget(&records[i]) {
			candidates = append(candidates, &records[i])
		}
	}
	slices.SortStableFunc(candidates, func(a, b *logrecord.Record) int { return getTargetTime(a).Compare(getTargetTime(b)) })
	for len(candidates) > 0 {
		count := 1
		for count < len(candidates) && getTargetTime(candidates[count]).Sub(getTargetTime(candidates[count-1])) <= 2*typicalLoggingDelay {
			count++
		}
		if err := l.linkGroup(ctx, tip, candidates[:count], records[0].BlockTime); err != nil {
			return err
		}
		candidates = candidates[count:]
	}
	return nil
}

// linkGroup looks for the targets of group, whose cited times are sorted and close. chunkTime is that of the first record of their chunk.
func (l *linker) linkGroup(ctx context.Context, tip *certificate.Header, group []*logrecord.Record, chunkTime time.Time) error {
	for _, radius := range []time.Duration{typicalLoggingDelay, certificate.RequestWindow} {
		unlinked := make(map[certificate.RequestKey][]*logrecord.Record)
		var windows []logrecord.Range
		for _, record := range l.admitLookups(group, radius) {
			key, idTime := record.Request.Target.Key(), getTargetTime(record)
			unlinked[key] = append(unlinked[key], record)
			windows = append(windows, logrecord.Range{Since: idTime.Add(-radius), Until: idTime.Add(radius + time.Microsecond), ToIndex: record.Index})
		}
		for _, window := range mergeWindows(windows) {
			link := l.linkWindow
			if chunkTime.Sub(window.Until) > certificate.MaxReviewPeriod {
				link = l.linkOldWindow
			}
			if err := link(ctx, tip, window, unlinked); err != nil {
				return err
			}
		}
		group = slices.DeleteFunc(slices.Clone(group), func(record *logrecord.Record) bool { return !l.needsTarget(record) })
	}
	l.budget.chargeMisses(group)
	return nil
}

// needsTarget reports whether record lacks a target that can be in the log, and the filter can select it.
func (l *linker) needsTarget(record *logrecord.Record) bool {
	if !record.IsUnlinked || record.HasUnreadableTarget {
		return false
	}
	idTime, genesisTime := getTargetTime(record), l.reader.config.Council().Genesis().Time.Time()
	canExist := record.BlockTime.Sub(idTime) >= -certificate.RequestWindow && genesisTime.Sub(idTime) <= certificate.RequestWindow
	return canExist && l.filter.Contains(record.Index, record.Time) && (l.filter.Outcome == 0 || l.filter.Outcome == record.Decision.Outcome)
}

// linkOldWindow is linkWindow for targets that cannot have been pending. Any principal can cite such an ID, so a part of the log that is
// unreadable must not fail the reads of later entries. Their records are marked instead. A failure takes a timeout, so no earlier window is tried after it.
func (l *linker) linkOldWindow(ctx context.Context, tip *certificate.Header, window logrecord.Range, unlinked map[certificate.RequestKey][]*logrecord.Record) error {
	if window.Until.After(l.unreadableEnd) {
		err := l.linkWindow(ctx, tip, window, unlinked)
		if !isUnreadable(err) || ctx.Err() != nil {
			return err
		}
		l.unreadableEnd = window.Until
		l.reader.config.OnWarning(fmt.Errorf("refused requests that cite an ID from before %s are shown without their targets, and match every name: %w",
			window.Until.UTC().Format(time.RFC3339), err))
	}
	for _, records := range unlinked {
		for _, record := range records {
			record.HasUnreadableTarget = record.HasUnreadableTarget || getTargetTime(record).Before(window.Until)
		}
	}
	return nil
}

// mergeWindows joins the ranges whose times overlap, so that no entry is read twice.
func mergeWindows(windows []logrecord.Range) (merged []logrecord.Range) {
	slices.SortFunc(windows, func(a, b logrecord.Range) int { return cmp.Or(a.Since.Compare(b.Since), a.Until.Compare(b.Until)) })
	for _, window := range windows {
		if last := len(merged) - 1; last >= 0 && !window.Since.After(merged[last].Until) {
			merged[last].Until, merged[last].ToIndex = window.Until, max(merged[last].ToIndex, window.ToIndex)
		} else {
			merged = append(merged, window)
		}
	}
	return merged
}

// linkWindow gives the records of unlinked the requests in window that precede them.
func (l *linker) linkWindow(ctx context.Context, tip *certificate.Header, window logrecord.Range, unlinked map[certificate.RequestKey][]*logrecord.Record) error {
	return l.reader.visitRecords(ctx, tip, window, func(summary *certificate.EntrySummary) bool {
		isSubject := summary.RequestKind == certificate.RequestAction || summary.RequestKind == certificate.RequestGovernance
		return summary.Kind == certificate.EntryRequest && isSubject && unlinked[summary.Key()] != nil
	}, func(target *logrecord.Record) (err error) {
		if len(target.Request.Parts) > 0 {
			target.Changes, err = l.assembleChanges(ctx, tip, target)
		}
		for _, record := range unlinked[target.Request.Key()] {
			if target.Index < record.Index {
				record.SetTarget(target.NewOwnSubject())
			}
		}
		return err
	})
}

// visitRecords calls visit, in log order, for the selected entries of the blocks of a range.
func (r *Reader) visitRecords(ctx context.Context, tip *certificate.Header, selection logrecord.Range, isSelected func(*certificate.EntrySummary) bool, visit func(*logrecord.Record) error) error {
	start, end, err := r.findBounds(ctx, tip, selection)
	if err != nil {
		return err
	}
	mode := readMode{selectEntry: func(entry []byte) bool {
		summary, err := certificate.PeekEntry(entry)
		return err == nil && isSelected(&summary)
	}}
	return r.scanBlocks(ctx, tip, start, end, mode, func(_ context.Context, next *chunk) func() error {
		return func() error {
			records, err := parseRecords(next.entries)
			for i := 0; i < len(records) && err == nil; i++ {
				err = visit(&records[i])
			}
			return err
		}
	})
}
