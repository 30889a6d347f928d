package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/describe"
)

// typicalLoggingDelay covers the distance between the time in most requests' IDs and that of their entries.
const typicalLoggingDelay = 10 * time.Second

// linkTargets sets the subjects that linkRecord could not find. A refusal such as not_pending
// names no related entry, but the ID of its target gives the time near which that was logged.
func (l *linker) linkTargets(ctx context.Context, tip *certificate.Header, records []logrecord.Record) error {
	for _, radius := range []time.Duration{typicalLoggingDelay, certificate.RequestWindow} {
		unlinked := make(map[certificate.RequestKey][]*logrecord.Record)
		var windows []logrecord.Range
		for i := range records {
			if record := &records[i]; record.IsUnlinked {
				key, idTime := record.Request.Target.Key(), record.Request.Target.ID.Time().Time()
				unlinked[key] = append(unlinked[key], record)
				windows = append(windows, logrecord.Range{Since: idTime.Add(-radius), Until: idTime.Add(radius + time.Microsecond), ToIndex: record.Index})
			}
		}
		for _, window := range mergeWindows(windows) {
			if window.Since.After(tip.Time.Time()) || window.Until.Before(l.reader.config.Council().Genesis().Time.Time()) {
				continue
			}
			link := l.linkWindow
			if records[0].BlockTime.Sub(window.Until) > certificate.MaxReviewPeriod {
				link = l.linkOldWindow
			}
			if err := link(ctx, tip, window, unlinked); err != nil {
				return err
			}
		}
	}
	return nil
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
			record.HasUnreadableTarget = record.HasUnreadableTarget || record.Request.Target.ID.Time().Time().Before(window.Until)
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
				record.SetTarget(describe.NewSubject(target.Request, target.Changes))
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
