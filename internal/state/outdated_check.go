package state

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// ProposedChanges.Check compares the policy, the principals and the resources when an approval is admitted. A recheck could
// decide the proposal days later. From Rules6 it does not if another of those three parts has changed since the proposal,
// which then waits for one more approval.

// checkedParts gives each part's subject in Directory.changed, and the kinds of change that write it.
var checkedParts = [...]struct {
	subject string
	kinds   []certificate.ChangeKind
}{
	{"checked policy", []certificate.ChangeKind{certificate.ChangeSetPolicy}},
	{"checked principals", []certificate.ChangeKind{certificate.ChangePutPrincipal, certificate.ChangeSetGrants}},
	{"checked resources", []certificate.ChangeKind{certificate.ChangePutResource, certificate.ChangeDeleteResource}},
}

// listCheckedSubjects returns the subjects of the parts that changes write.
func listCheckedSubjects(changes certificate.ChangeSet) (subjects []string) {
	for _, part := range checkedParts {
		if changes.HasKind(part.kinds...) {
			subjects = append(subjects, part.subject)
		}
	}
	return subjects
}

// hasOutdatedCheck reports whether pending is a proposal that writes one part, and another has changed since.
func (d *Directory) hasOutdatedCheck(pending *Pending) bool {
	if pending.isAction() {
		return false
	}
	written := pending.input.summarizeChanges(pending.Changes).checkedSubjects
	for _, part := range checkedParts {
		last, isChanged := d.changed.get(part.subject, d.time)
		if isChanged && last.value > pending.Index && slices.ContainsFunc(written, func(subject string) bool { return subject != part.subject }) {
			return true
		}
	}
	return false
}

// markChecksOutdated runs at the switch to Rules6, since no member has checked the approvals that proposals have until then.
func (e *executor) markChecksOutdated() {
	for _, part := range checkedParts {
		e.markChanged(part.subject)
	}
}
