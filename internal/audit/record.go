package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/describe"
)

// Record is a verified log entry with its index, and what it refers to.
type Record struct {
	Index     uint64    `json:"index"`
	BlockTime time.Time `json:"time"`
	*certificate.Entry
	// Verdict is "approve" or "deny" for a review. Decision.Outcome says whether it counted.
	Verdict string `json:"verdict,omitzero"`
	// Subject is the request that a review, cancellation, redemption or revocation
	// cites. It is nil if the council found no such request.
	Subject *describe.Subject `json:"subject,omitzero"`
	// Changes are those of a governance request, or in the first entry those of the genesis, or those of Inheritance.
	Changes certificate.ChangeSet `json:"changes,omitzero"`
	// Inheritance is set in the first inheritance entry of a block.
	Inheritance *certificate.InheritancePart `json:"inheritance,omitzero"`
	// Diff is set by DescribeChanges.
	*changeset.Diff
	// isUnlinked means that the linker has not found the request that the entry cites.
	isUnlinked bool
}

// setTarget records the cited request, or nil if it was not found. The use of one resource of a fleet has that as its subject,
// unless it was denied and target does not cover it: its signer chose the action and the resource.
func (r *Record) setTarget(target *describe.Subject) {
	r.isUnlinked = target == nil
	switch request := r.Request; {
	case request.IsFleetUse() && target != nil && target.Action == request.Action && target.Resources.Contains(request.Resource):
		r.Subject = &describe.Subject{Kind: target.Kind, Action: target.Action, Resource: request.Resource, BreakGlass: target.BreakGlass}
	case describe.NeedsLookup(request) || r.Decision.Outcome == certificate.OutcomeDenied:
		r.Subject = target
	}
}

// ParseRecord returns the record of the entry at index, with what the entry alone tells.
func ParseRecord(index uint64, data []byte) (Record, error) {
	entry, err := certificate.ParseEntry(data)
	if err != nil {
		return Record{}, fmt.Errorf("certified entry at index %d: %w", index, err)
	}
	record := Record{Index: index, BlockTime: entry.Time.Time(), Entry: entry, Subject: describe.ReadCitedSubject(entry)}
	switch request := entry.Request; {
	case request == nil:
	case request.Kind == certificate.RequestReview:
		record.Verdict = request.Verdict()
	case request.Kind == certificate.RequestGovernance && len(request.Parts) == 0:
		record.Changes, _ = certificate.ParseChangeSet(request.Payload) // the council has denied a malformed one
	}
	return record, nil
}

// DescribeChanges sets the diff of a governance request whose Changes are known.
func (r *Record) DescribeChanges(council *certificate.Council) {
	if r.Request != nil && r.Changes != nil {
		r.Diff = changeset.DescribeLogged(r.Entry, r.Changes, council)
	}
}

// ListChanges returns the changes of the record or of its subject.
func (r *Record) ListChanges() certificate.ChangeSet {
	if r.Subject != nil {
		return r.Subject.Changes
	}
	return r.Changes
}

// Council returns the trust root with every membership change that the reader knows.
func (r *Reader) Council() *certificate.Council { return r.config.Council() }

var errScanStopped = errors.New("scan stopped")

// Search calls yield for each matching entry in log order, until it returns
// false. It verifies every block in the filter's range, or the certified search
// index of its segment, so no source can leave a match out.
func (r *Reader) Search(ctx context.Context, filter Filter, yield func(Record) bool) (Coverage, error) {
	tip, err := r.fetchTipForRange(ctx, filter.Range)
	if err != nil {
		return Coverage{}, err
	}
	start, end, err := r.findBounds(ctx, tip, filter.Range)
	if err != nil {
		return Coverage{}, err
	}
	coverage := r.checkCoverage(ctx, tip, filter.Range)
	err = r.newLinker(&filter).scanRecords(ctx, tip, start, end, filter.newReadMode(), func(records []Record, _ *chunk) func() error {
		records = filter.selectRecords(records)
		return func() error {
			for _, record := range records {
				if !yield(record) {
					return errScanStopped
				}
			}
			return nil
		}
	})
	if errors.Is(err, errScanStopped) {
		err = nil
	}
	return coverage, err
}
