package audit

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	cachedSubjectCount = 1 << 17
	cachedUploadCount  = 4 * certificate.MaxPartCount
	// uploadLifetime is the longest time from an upload to the governance request that uses it.
	uploadLifetime = time.Hour
)

// linker completes records from earlier entries: a review with its subject, and
// a governance request with the changes in its uploads. It remembers what it has passed, and
// reads from the log what precedes its first record.
type linker struct {
	reader *Reader
	// subjects holds the requests that were pending.
	subjects *lru.Cache[certificate.RequestKey, *Subject]
	uploads  *lru.Cache[certificate.Hash, []byte]
}

func (r *Reader) newLinker() *linker {
	subjects, _ := lru.New[certificate.RequestKey, *Subject](cachedSubjectCount) // the sizes are positive
	uploads, _ := lru.New[certificate.Hash, []byte](cachedUploadCount)
	return &linker{r, subjects, uploads}
}

// scanRecords is scanBlocks for the linked records of the selected entries. It
// parses and handles chunks in parallel, and links them in log order.
func (l *linker) scanRecords(ctx context.Context, tip *certificate.Header, start, end position, mode readMode,
	handle func(records []Record, next *chunk) (finish func() error),
) error {
	// The channel of a height is closed once every block below it is linked.
	var turns sync.Map
	getTurn := func(height uint64) chan struct{} {
		turn, _ := turns.LoadOrStore(height, make(chan struct{}))
		return turn.(chan struct{})
	}
	close(getTurn(start.Height))
	return l.reader.scanBlocks(ctx, tip, start, end, mode, func(ctx context.Context, next *chunk) func() error {
		var unparsed []indexedEntry
		if mode.leavesActions {
			unparsed = make([]indexedEntry, 0, len(next.entries))
			next.entries = slices.DeleteFunc(next.entries, func(entry indexedEntry) bool {
				summary, _ := certificate.PeekEntry(entry.data) // parseRecords reports a malformed entry
				if !isSettledAction(&summary) {
					return false
				}
				unparsed = append(unparsed, entry)
				return true
			})
		}
		records, err := parseRecords(next.entries)
		if next.entries = unparsed; err == nil {
			select {
			case <-getTurn(next.start.Height):
				turns.Delete(next.start.Height)
				err = l.linkRecords(ctx, tip, records)
			case <-ctx.Done():
				err = context.Cause(ctx)
			}
		}
		if err != nil {
			return func() error { return err }
		}
		close(getTurn(next.last.Height + 1))
		return handle(records, next)
	})
}

// isSettledAction reports whether an entry decides an action at once, and so needs no link.
func isSettledAction(summary *certificate.EntrySummary) bool {
	return summary.Kind == certificate.EntryRequest && summary.RequestKind == certificate.RequestAction && summary.Outcome != certificate.OutcomePending
}

func parseRecords(entries []indexedEntry) (records []Record, err error) {
	records = make([]Record, len(entries))
	for i := 0; i < len(entries) && err == nil; i++ {
		records[i], err = ParseRecord(entries[i].index, entries[i].data)
	}
	return records, err
}

func (l *linker) linkRecords(ctx context.Context, tip *certificate.Header, records []Record) error {
	var genesis []byte
	for i := range records {
		if record := &records[i]; record.Kind == certificate.EntryGenesis {
			genesis = append(genesis, record.Payload...)
		} else if err := l.linkRecord(ctx, tip, record); err != nil {
			return fmt.Errorf("read what entry %d refers to: %w", record.Index, err)
		}
	}
	if genesis != nil {
		records[0].Changes, _ = certificate.ParseChangeSet(genesis) // a full replay reports a malformed genesis
	}
	return nil
}

func (l *linker) linkRecord(ctx context.Context, tip *certificate.Header, record *Record) (err error) {
	request, decision := record.Request, &record.Decision
	switch {
	case request == nil:
		return nil
	case request.Kind == certificate.RequestUpload && decision.Outcome == certificate.OutcomeAccepted:
		l.uploads.Add(certificate.HashPart(request.Payload), bytes.Clone(request.Payload))
	case request.Kind == certificate.RequestReview || request.Kind == certificate.RequestCancel:
		record.Subject, err = l.findSubject(ctx, tip, request.Target.Key(), decision.RelatedIndex)
	case request.IsFleetUse() && request.Resource == "":
		record.Subject, err = l.findFleet(ctx, tip, record)
	case len(request.Parts) > 0 && record.Kind == certificate.EntryDecision:
		var subject *Subject
		if subject, err = l.findSubject(ctx, tip, request.Key(), decision.RelatedIndex); subject != nil {
			record.Changes = subject.changes
		}
	case len(request.Parts) > 0:
		record.Changes, err = l.assembleChanges(ctx, tip, record)
	}
	record.DescribeChanges(l.reader.config.Council())
	if decision.Outcome == certificate.OutcomePending {
		l.subjects.Add(request.Key(), newSubject(request, record.Changes))
	}
	return err
}

// findSubject returns the request with key. Its pending entry is at index, or
// index is 0 if it was not pending when it was cited.
func (l *linker) findSubject(ctx context.Context, tip *certificate.Header, key certificate.RequestKey, index uint64) (*Subject, error) {
	if subject, isCached := l.subjects.Get(key); isCached || index == 0 {
		return subject, nil
	}
	data, err := l.reader.readEntry(ctx, tip, index)
	if err != nil {
		return nil, err
	}
	pending, err := ParseRecord(index, data)
	if err != nil || pending.Decision.Outcome != certificate.OutcomePending {
		return nil, err
	}
	if err := l.linkRecord(ctx, tip, &pending); err != nil {
		return nil, err
	}
	subject, _ := l.subjects.Get(key)
	return subject, nil
}

// findFleet returns the request that a revocation of a whole fleet cites, if it is known.
func (l *linker) findFleet(ctx context.Context, tip *certificate.Header, revocation *Record) (*Subject, error) {
	if revocation.Decision.Outcome != certificate.OutcomeAccepted {
		return l.findSubject(ctx, tip, revocation.Request.Target.Key(), 0)
	}
	data, err := l.reader.readEntry(ctx, tip, revocation.Decision.RelatedIndex)
	if err != nil {
		return nil, err
	}
	approval, err := ParseRecord(revocation.Decision.RelatedIndex, data)
	if err != nil || approval.Request == nil {
		return nil, err
	}
	return newSubject(approval.Request, nil), nil
}

// assembleChanges returns the changes in the uploads of a governance request. It searches
// the log for them only if the council found them, so that a governance request with
// invented parts costs nothing.
func (l *linker) assembleChanges(ctx context.Context, tip *certificate.Header, record *Record) (certificate.ChangeSet, error) {
	parts := make(map[certificate.Hash][]byte)
	for _, hash := range record.Request.Parts {
		parts[hash], _ = l.uploads.Get(hash)
	}
	isPartMissing := func() bool {
		return slices.ContainsFunc(record.Request.Parts, func(hash certificate.Hash) bool { return parts[hash] == nil })
	}
	for _, age := range []time.Duration{10 * time.Second, uploadLifetime} {
		if isPartMissing() && record.Decision.Outcome != certificate.OutcomeDenied {
			if err := l.collectUploads(ctx, tip, Range{Since: record.BlockTime.Add(-age), ToIndex: record.Index}, parts); err != nil {
				return nil, err
			}
		}
	}
	if isPartMissing() {
		return nil, nil
	}
	var encoded []byte
	for _, hash := range record.Request.Parts {
		encoded = append(encoded, parts[hash]...)
	}
	changes, _ := certificate.ParseChangeSet(encoded) // the council has denied a malformed one
	return changes, nil
}

// collectUploads sets the values of those keys of parts that were uploaded in a range.
func (l *linker) collectUploads(ctx context.Context, tip *certificate.Header, selection Range, parts map[certificate.Hash][]byte) error {
	start, end, err := l.reader.findBounds(ctx, tip, selection)
	if err != nil {
		return err
	}
	mode := readMode{selectEntry: func(entry []byte) bool {
		summary, _ := certificate.PeekEntry(entry) // a malformed entry is no upload
		return summary.RequestKind == certificate.RequestUpload && summary.Outcome == certificate.OutcomeAccepted
	}}
	return l.reader.scanBlocks(ctx, tip, start, end, mode, func(_ context.Context, next *chunk) func() error {
		return func() error {
			uploads, err := parseRecords(next.entries)
			for i := 0; i < len(uploads) && err == nil; i++ {
				hash := certificate.HashPart(uploads[i].Request.Payload)
				if _, isNeeded := parts[hash]; isNeeded {
					parts[hash] = uploads[i].Request.Payload
				}
			}
			return err
		}
	})
}
