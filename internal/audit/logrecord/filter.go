package logrecord

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// Filter selects entries. An empty field matches every entry. A field that is set matches entries with a request.
// Principal and Resource also match the state with which the council began: its genesis, and what it inherited.
type Filter struct {
	Range
	// Principal matches the requester, the reviewers, the author of a cited
	// request, and a principal that a governance request changes.
	Principal string `json:"principal,omitzero"`
	// Action and Resource are patterns of path.Match, for a request or the one that
	// it cites. As in a policy, a resource also matches through its ancestors. It
	// also matches a fleet that includes it, a governance request that changes it or an
	// ancestor, and the approval of a lease or freeze operation on an ancestor.
	Action   string              `json:"action,omitzero"`
	Resource string              `json:"resource,omitzero"`
	Outcome  certificate.Outcome `json:"outcome,omitzero"`
	// BreakGlass matches a break-glass request, and one that cites it.
	BreakGlass bool `json:"break_glass,omitzero"`
}

// Validate checks the patterns.
func (f *Filter) Validate() error {
	for _, pattern := range []string{f.Action, f.Resource} {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("pattern %q: %w", pattern, err)
		}
	}
	return nil
}

// SelectsAll reports whether f has no condition other than its range.
func (f *Filter) SelectsAll() bool {
	return f.Principal == "" && f.Action == "" && f.Resource == "" && f.Outcome == 0 && !f.BreakGlass
}

// SelectRecords returns the records for which SelectsRecord is true.
func (f *Filter) SelectRecords(records []Record) []Record {
	return slices.DeleteFunc(records, func(record Record) bool { return !f.SelectsRecord(&record) })
}

// SelectsRecord reports whether record is in the range of f, and matches it.
func (f *Filter) SelectsRecord(record *Record) bool {
	return f.Contains(record.Index, record.Time) && f.Matches(record)
}

// Matches reports whether record meets every condition of f other than its range.
func (f *Filter) Matches(record *Record) bool {
	if f.SelectsAll() {
		return true
	}
	if !record.Kind.HasRequest() {
		return f.matchesInitialState(record)
	}
	if record.IsUnlinked && record.HasUnreadableTarget { // its target may meet any other condition
		return f.Outcome == 0 || f.Outcome == record.Decision.Outcome
	}
	subject := record.Subject
	if subject == nil {
		subject = record.NewOwnSubject()
	}
	// A denied result or use of a fleet may name another action or resource than its subject.
	hasOwnNames := record.Request.Kind == certificate.RequestResult || record.Request.IsFleetUse() && !describe.NeedsLookup(record.Request)
	matchesNames := f.matchesSubject(subject) || describe.NewOperation(record.Entry) != nil && f.MatchesAncestor(record) ||
		hasOwnNames && f.matchesSubject(describe.NewSubject(record.Request, nil))
	return matchesNames && (f.Outcome == 0 || f.Outcome == record.Decision.Outcome) && (!f.BreakGlass || subject.BreakGlass) &&
		(f.Principal == "" || record.Involves(f.Principal) || f.IsPrincipalChanged(subject.ListChanges()))
}

func (f *Filter) matchesSubject(subject *describe.Subject) bool {
	return matchesPattern(f.Action, subject.Action) && (f.matchesAnyResource(subject) || slices.ContainsFunc(subject.ListChanges(), f.matchesResourceChange))
}

// MatchesAncestor reports whether the request of record is a matching action on an ancestor of a matching resource, other than its UnoperatedAncestors.
func (f *Filter) MatchesAncestor(record *Record) bool {
	request := record.Request
	if f.Resource == "" || request.Kind != certificate.RequestAction || !matchesPattern(f.Action, request.Action) {
		return false
	}
	for resource := range request.AllResources() {
		if IsAncestorOfPattern(f.Resource, resource) && !slices.Contains(record.UnoperatedAncestors, resource) {
			return true
		}
	}
	return false
}

// matchesResourceChange includes the change of an ancestor, whose attributes a resource inherits.
func (f *Filter) matchesResourceChange(change certificate.Change) bool {
	return isResourceChange(&change) && matchesLineage(f.Resource, change.Name)
}

func (f *Filter) matchesPrincipalChange(change certificate.Change) bool {
	return change.Name == f.Principal && !isResourceChange(&change)
}

// selectChanges returns the changes of the filter's principal and resources.
func (f *Filter) selectChanges(changes certificate.ChangeSet) (selected certificate.ChangeSet) {
	for _, change := range changes {
		if f.Principal != "" && f.matchesPrincipalChange(change) || f.Resource != "" && f.matchesResourceChange(change) {
			selected = append(selected, change)
		}
	}
	return selected
}

func (f *Filter) matchesAnyResource(subject *describe.Subject) bool {
	for resource := range subject.Resources.All() {
		if MatchesResource(f.Resource, resource) {
			return true
		}
	}
	return subject.Resources.IsZero() && MatchesResource(f.Resource, subject.Resource)
}

// IsPrincipalChanged reports whether changes affect the principal of f.
func (f *Filter) IsPrincipalChanged(changes certificate.ChangeSet) bool {
	return slices.ContainsFunc(changes, f.matchesPrincipalChange)
}

func isResourceChange(change *certificate.Change) bool {
	return change.Kind == certificate.ChangePutResource || change.Kind == certificate.ChangeDeleteResource
}

func matchesPattern(pattern, name string) bool {
	isMatch, _ := path.Match(pattern, name) // Validate has checked the pattern
	return pattern == "" || pattern == name || isMatch
}

// MatchesResource reports whether a filter with pattern selects resource.
func MatchesResource(pattern, resource string) bool {
	if pattern == "" {
		return true
	}
	for name := range policy.ResourceLineage(resource) {
		if matchesPattern(pattern, name) {
			return true
		}
	}
	return false
}

// IsAncestorOfPattern reports whether a descendant of resource can match pattern. No wildcard matches a slash.
func IsAncestorOfPattern(pattern, resource string) bool {
	for prefix := range policy.ResourceLineage(pattern) {
		if prefix != pattern && prefix != "" && matchesPattern(prefix, resource) {
			return true
		}
	}
	return false
}

// matchesLineage reports whether resource matches pattern, or is a descendant or an ancestor of a resource that does.
func matchesLineage(pattern, resource string) bool {
	return MatchesResource(pattern, resource) || IsAncestorOfPattern(pattern, resource)
}

// NewSelector returns a test of an encoded entry that passes every match and
// everything that the linker needs. It spares a scan the parsing of most others.
func (f *Filter) NewSelector() func(entry []byte) bool {
	if f.SelectsAll() {
		return func([]byte) bool { return true }
	}
	principal, action, resource := []byte(f.Principal), findLiteral(f.Action), findLiteral(f.Resource)
	return func(entry []byte) bool {
		summary, err := certificate.PeekEntry(entry)
		// A fleet's names are compressed, and a report needs all of its uses.
		if err != nil || !IsSettledAction(&summary) && !IsSelfDescribing(&summary) || summary.IsFleet() {
			return true
		}
		if summary.RequestKind == certificate.RequestAction && (f.BreakGlass && !summary.BreakGlass || f.Outcome != 0 && f.Outcome != summary.Outcome) {
			return false
		}
		if summary.RequestKind == certificate.RequestResult && summary.Outcome == certificate.OutcomeDenied { // it may cite other names than its own
			return bytes.Contains(entry, principal)
		}
		// The lease or the freeze of an ancestor lacks the rest of the resource's name.
		return bytes.Contains(entry, principal) && bytes.Contains(entry, action) && (summary.HasEffects || bytes.Contains(entry, resource))
	}
}

// IsSelfDescribing reports whether an entry that cites an approval of one resource holds its requester, action and resource as text.
func IsSelfDescribing(summary *certificate.EntrySummary) bool {
	return summary.RequestKind.HasCertificate() || summary.RequestKind == certificate.RequestResult
}

// findLiteral returns text that every name which matches pattern contains.
func findLiteral(pattern string) (longest []byte) {
	if strings.ContainsAny(pattern, `[\`) {
		return nil
	}
	for literal := range strings.FieldsFuncSeq(pattern, func(character rune) bool { return character == '*' || character == '?' }) {
		if len(literal) > len(longest) {
			longest = []byte(literal)
		}
	}
	return longest
}

// IsSettledAction reports whether an entry decides an action at once, and so needs no link.
func IsSettledAction(summary *certificate.EntrySummary) bool {
	return summary.Kind == certificate.EntryRequest && summary.RequestKind == certificate.RequestAction && summary.Outcome != certificate.OutcomePending
}
