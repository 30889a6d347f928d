package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/policy"
)

const (
	cachedSubjectCount = 1 << 17
	cachedFleetCount   = 1 << 10
	cachedUploadCount  = 4 * certificate.MaxPartCount
	// uploadLifetime is the longest time from an upload to the governance request that uses it.
	uploadLifetime = time.Hour
)

// unreadReasons deny a governance request before the council reads its uploads, or because the
// proposer is over its budget. A request of 8 KiB can cite 7.5 MiB, so an auditor does not read them either.
var unreadReasons = []certificate.Reason{
	certificate.ReasonPrincipalInactive, certificate.ReasonKeyInactive, certificate.ReasonNotAdministrator,
	certificate.ReasonCapacityExceeded, certificate.ReasonMissingPart,
}

// linker completes records from earlier entries: a review with its subject, and
// a governance request with the changes in its uploads. It remembers what it has passed, and
// reads from the log what precedes its first record.
type linker struct {
	reader *Reader
	// subjects holds the requests that were pending or need an acknowledgment, and fleets the recent fleet approvals, which are large.
	subjects, fleets *lru.Cache[certificate.RequestKey, *describe.Subject]
	uploads          *lru.Cache[certificate.Hash, []byte]
	// filter will test the records. With BreakGlass, the linker looks up the approval of each fleet use, which does not repeat that flag.
	filter logrecord.Filter
	// resourcePattern is the one for which linkOperation examines fleets, and policy that of the last state which it has built.
	resourcePattern string
	policy          *policy.Set
	// skipsRefusals is for a caller that ignores the refused requests that cite another.
	skipsRefusals bool
	budget        lookupBudget
	// unreadableEnd is the latest end of an old window that linkTargets has failed to read, or zero.
	unreadableEnd time.Time
}

// newLinker returns a linker of the records that filter will test.
func (r *Reader) newLinker(filter *logrecord.Filter) *linker {
	subjects, _ := lru.New[certificate.RequestKey, *describe.Subject](cachedSubjectCount) // the sizes are positive
	fleets, _ := lru.New[certificate.RequestKey, *describe.Subject](cachedFleetCount)
	uploads, _ := lru.New[certificate.Hash, []byte](cachedUploadCount)
	return &linker{reader: r, subjects: subjects, fleets: fleets, uploads: uploads, filter: *filter, resourcePattern: filter.Resource, budget: newLookupBudget()}
}

// scanRecords is scanBlocks for the linked records of the selected entries. It
// parses and handles chunks in parallel, and links them in log order.
func (l *linker) scanRecords(ctx context.Context, tip *certificate.Header, start, end position, mode readMode,
	handle func(records []logrecord.Record, next *chunk) (finish func() error),
) error {
	// The channel of a height is closed once every block below it is linked.
	var turns sync.Map
	getTurn := func(height uint64) chan struct{} {
		turn, _ := turns.LoadOrStore(height, make(chan struct{}))
		return turn.(chan struct{})
	}
	close(getTurn(start.Height))
	mode.parsesEntries = !mode.leavesActions
	return l.reader.scanBlocks(ctx, tip, start, end, mode, func(ctx context.Context, next *chunk) func() error {
		var unparsed []indexedEntry
		if mode.leavesActions {
			unparsed = make([]indexedEntry, 0, len(next.entries))
			next.entries = slices.DeleteFunc(next.entries, func(entry indexedEntry) bool {
				summary, _ := certificate.PeekEntry(entry.data)                // parseRecords reports a malformed entry
				if !logrecord.IsSettledAction(&summary) || summary.IsFleet() { // a later entry may cite a fleet
					return false
				}
				unparsed = append(unparsed, entry)
				return true
			})
		}
		records, err := parseRecords(next.entries)
		next.entries = unparsed
		if err == nil {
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

func parseRecords(entries []indexedEntry) (records []logrecord.Record, err error) {
	records = make([]logrecord.Record, len(entries))
	for i := 0; i < len(entries) && err == nil; i++ {
		records[i], err = logrecord.ParseCompactRecord(entries[i].index, entries[i].data)
	}
	return records, err
}

func (l *linker) linkRecords(ctx context.Context, tip *certificate.Header, records []logrecord.Record) error {
	var genesis []byte
	for i := range records {
		if record := &records[i]; record.Kind == certificate.EntryGenesis {
			genesis = append(genesis, record.Payload...)
		} else if err := l.linkRecord(ctx, tip, record); err != nil {
			return fmt.Errorf("read what entry %d refers to: %w", record.Index, err)
		} else if record.IsApproval() {
			if err := l.linkOperation(ctx, tip, record); err != nil {
				return err
			}
		}
	}
	if genesis != nil {
		records[0].Changes, _ = certificate.ParseChangeSet(genesis) // a full replay reports a malformed genesis
	}
	logrecord.LinkInheritance(records)
	return l.linkTargets(ctx, tip, records)
}

func (l *linker) linkRecord(ctx context.Context, tip *certificate.Header, record *logrecord.Record) (err error) {
	request, decision := record.Request, &record.Decision
	switch {
	case request == nil, l.skipsRefusals && request.Kind.HasTarget() && decision.Outcome == certificate.OutcomeDenied:
		return nil
	case request.Kind == certificate.RequestUpload && decision.Outcome == certificate.OutcomeAccepted:
		l.uploads.Add(certificate.HashPart(request.Payload), bytes.Clone(request.Payload))
	case describe.NeedsLookup(request) || describe.IsRefusedUse(record.Entry) || request.IsFleetUse() && l.filter.BreakGlass:
		var target *describe.Subject
		target, err = l.findSubject(ctx, tip, request.Target.Key(), decision.RelatedIndex)
		record.SetTarget(target)
	case len(request.Parts) > 0 && record.Kind == certificate.EntryDecision:
		var subject *describe.Subject
		if subject, err = l.findSubject(ctx, tip, request.Key(), decision.RelatedIndex); subject != nil {
			record.Changes = subject.Changes
		}
	case len(request.Parts) > 0:
		record.Changes, err = l.assembleChanges(ctx, tip, record)
	}
	record.Council = l.reader.config.Council()
	if decision.Outcome == certificate.OutcomePending || decision.Acknowledgment != nil && !request.IsFleet() {
		l.subjects.Add(request.Key(), describe.NewSubject(request, record.Changes))
	} else if record.IsApproval() && request.IsFleet() {
		l.fleets.Add(request.Key(), describe.NewSubject(request, nil))
	}
	return err
}

// findSubject returns the request with key, or nil if the linker has not passed it and
// relatedIndex is 0. That is its pending entry, its approval or an earlier use of that.
func (l *linker) findSubject(ctx context.Context, tip *certificate.Header, key certificate.RequestKey, relatedIndex uint64) (*describe.Subject, error) {
	if subject := l.getCachedSubject(key); subject != nil || relatedIndex == 0 {
		return subject, nil
	}
	data, err := l.reader.readEntry(ctx, tip, relatedIndex)
	if errors.Is(err, ErrDeleted) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	related, err := logrecord.ParseRecord(relatedIndex, data)
	if err != nil || related.Request == nil {
		return nil, err
	}
	if related.Request.Key() != key {
		return l.findSubject(ctx, tip, key, related.Decision.RelatedIndex)
	}
	if err := l.linkRecord(ctx, tip, &related); err != nil {
		return nil, err
	}
	return l.getCachedSubject(key), nil
}

func (l *linker) getCachedSubject(key certificate.RequestKey) *describe.Subject {
	pending, _ := l.subjects.Get(key)
	fleet, _ := l.fleets.Get(key)
	return cmp.Or(pending, fleet)
}

// assembleChanges returns the changes in the uploads of a governance request. It searches
// the log for them only if the council found them, so that a governance request with
// invented parts costs nothing.
func (l *linker) assembleChanges(ctx context.Context, tip *certificate.Header, record *logrecord.Record) (certificate.ChangeSet, error) {
	if slices.Contains(unreadReasons, record.Decision.Reason) {
		return nil, nil
	}
	parts := make(map[certificate.Hash][]byte)
	for _, hash := range record.Request.Parts {
		parts[hash], _ = l.uploads.Get(hash)
	}
	isPartMissing := func() bool {
		return slices.ContainsFunc(record.Request.Parts, func(hash certificate.Hash) bool { return parts[hash] == nil })
	}
	for _, age := range []time.Duration{10 * time.Second, uploadLifetime} {
		if isPartMissing() {
			if err := l.collectUploads(ctx, tip, logrecord.Range{Since: record.BlockTime.Add(-age), ToIndex: record.Index}, parts); err != nil {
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
func (l *linker) collectUploads(ctx context.Context, tip *certificate.Header, selection logrecord.Range, parts map[certificate.Hash][]byte) error {
	return l.reader.visitRecords(ctx, tip, selection, func(summary *certificate.EntrySummary) bool {
		return summary.RequestKind == certificate.RequestUpload && summary.Outcome == certificate.OutcomeAccepted
	}, func(upload *logrecord.Record) error {
		hash := certificate.HashPart(upload.Request.Payload)
		if _, isNeeded := parts[hash]; isNeeded {
			parts[hash] = upload.Request.Payload
		}
		return nil
	})
}
