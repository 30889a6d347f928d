package logrecord

import (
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
	// IsUnlinked means that the linker has not found the request that the entry cites.
	IsUnlinked bool `json:"-"`
	// HasUnreadableTarget means that the request may be in blocks that the linker has not read.
	HasUnreadableTarget bool `json:"-"`
	// UnoperatedAncestors are the resources of an approved fleet that are ancestors of the filter's, and had no lease or freeze operation.
	UnoperatedAncestors []string `json:"-"`
	// Council, if set, is the one with which Expand describes the changes.
	Council *certificate.Council `json:"-"`
}

// SetTarget records the cited request, or nil if it was not found. The use of one resource of a fleet has that as its subject,
// unless it was denied and target does not cover it: its signer chose the action and the resource.
func (r *Record) SetTarget(target *describe.Subject) {
	r.IsUnlinked = target == nil
	switch request := r.Request; {
	case (request.IsFleetUse() || request.Kind == certificate.RequestResult) && target != nil && target.Action == request.Action && target.Resources.Contains(request.Resource):
		r.Subject = &describe.Subject{Kind: target.Kind, Action: target.Action, Resource: request.Resource, BreakGlass: target.BreakGlass}
	case describe.NeedsLookup(request) || r.Decision.Outcome == certificate.OutcomeDenied:
		r.Subject = target
	}
}

// ParseRecord returns the record of the entry at index, with what the entry alone tells.
func ParseRecord(index uint64, data []byte) (Record, error) {
	record, err := ParseCompactRecord(index, data)
	if err == nil {
		record = record.Expand()
	}
	return record, err
}

// ParseCompactRecord is ParseRecord for a caller that holds many records. Any principal can log
// a governance request that is denied, so it leaves the changes of one to Expand.
func ParseCompactRecord(index uint64, data []byte) (Record, error) {
	entry, err := certificate.ParseEntry(data)
	if err != nil {
		return Record{}, fmt.Errorf("certified entry at index %d: %w", index, err)
	}
	record := Record{Index: index, BlockTime: entry.Time.Time(), Entry: entry, Subject: describe.ReadCitedSubject(entry)}
	switch request := entry.Request; {
	case request == nil:
	case request.Kind == certificate.RequestReview:
		record.Verdict = request.Verdict()
	case request.Kind == certificate.RequestGovernance && len(request.Parts) == 0 && entry.Decision.Outcome != certificate.OutcomeDenied:
		record.Changes, _ = certificate.ParseChangeSet(request.Payload) // the council has denied a malformed one
	}
	return record, nil
}

// hasEncodedChanges reports whether the changes of r are only in the payload of its request.
func (r *Record) hasEncodedChanges() bool {
	return r.Changes == nil && r.Request != nil && r.Request.Kind == certificate.RequestGovernance && len(r.Request.Parts) == 0
}

// NewOwnSubject describes the request of r, and parses no changes.
func (r *Record) NewOwnSubject() *describe.Subject {
	subject := describe.NewSubject(r.Request, r.Changes)
	if r.hasEncodedChanges() {
		subject.EncodedChanges = r.Request.Payload
	}
	return subject
}

// Expand returns a copy of r with its Changes and, if Council is set, its Diff.
func (r *Record) Expand() Record {
	expanded := *r
	expanded.Changes = r.ListOwnChanges()
	if r.Council != nil {
		expanded.DescribeChanges(r.Council)
	}
	return expanded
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
		return r.Subject.ListChanges()
	}
	return r.ListOwnChanges()
}

// ProposesDeniedChanges reports whether the result of ListChanges is that of a governance request which was denied at once.
func (r *Record) ProposesDeniedChanges() bool {
	if r.Subject != nil {
		return r.Subject.EncodedChanges != nil
	}
	return r.Kind == certificate.EntryRequest && r.Decision.Outcome == certificate.OutcomeDenied
}

// ListOwnChanges returns the Changes of Expand.
func (r *Record) ListOwnChanges() certificate.ChangeSet {
	if r.hasEncodedChanges() {
		return r.NewOwnSubject().ListChanges()
	}
	return r.Changes
}
