package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// Under Rules2, two checks keep a governance request from undoing a change that its
// proposer did not see. Change.Previous covers the time from the proposer's read
// to the governance request. The table Directory.changed covers the review period, also
// for a governance request without Previous and for a value that changed and changed back.

// ErrStaleChange means that the state which a change replaces has changed.
var ErrStaleChange = errors.New("the value that it replaces has changed")

// untrackedSubject is marked at the switch from Rules1, which recorded no subjects.
const untrackedSubject = ""

// listSubjects names the values that change writes. Revocations and added keys
// are permanent, so nothing can undo them; a membership has its sequence number.
func listSubjects(change *certificate.Change) (subjects []string) {
	switch change.Kind {
	case certificate.ChangePutResource, certificate.ChangeDeleteResource:
		return []string{"resource " + change.Name}
	case certificate.ChangePutPrincipal:
		return []string{"principal " + change.Name}
	case certificate.ChangePlaceHold, certificate.ChangeReleaseHold:
		return []string{"hold " + change.LegalHold}
	case certificate.ChangeSetPeriod, certificate.ChangeSetGrants:
		return []string{change.Kind.String() + " " + change.Name}
	case certificate.ChangeSetKeyPeriod, certificate.ChangeSetKeyClass, certificate.ChangeSetReviewStart:
		for _, key := range change.Keys {
			subjects = append(subjects, fmt.Sprintf("%s %s %08x", change.Kind, change.Name, uint32(key.ID())))
		}
	case certificate.ChangeSuspend, certificate.ChangeResume:
		for _, key := range change.Keys {
			subjects = append(subjects, fmt.Sprintf("key %s %08x", change.Name, uint32(key.ID())))
		}
		if len(subjects) == 0 {
			subjects = []string{"status " + change.Name}
		}
	default:
		if change.Kind.ReplacesValue() {
			subjects = []string{change.Kind.String()}
		}
	}
	return subjects
}

// findPrevious returns the value that change would replace.
func (d *Directory) findPrevious(change *certificate.Change) (previous certificate.Previous) {
	switch change.Kind {
	case certificate.ChangeSetPolicy:
		return certificate.Previous{Exists: true, Policy: d.Policy().Text()}
	case certificate.ChangeSetThreshold:
		return certificate.Previous{Exists: true, Value: uint32(d.Threshold())}
	case certificate.ChangeSetSnapshotPeriod:
		return certificate.Previous{Exists: true, Value: uint32(d.SnapshotPeriod().Milliseconds())}
	case certificate.ChangeSetHelpdeskThreshold:
		return certificate.Previous{Exists: true, Value: uint32(d.HelpdeskThreshold())}
	case certificate.ChangeSetEnrollmentDelay:
		return certificate.Previous{Exists: true, Value: uint32(d.EnrollmentDelay().Seconds())}
	case certificate.ChangeSetRetention:
		return certificate.Previous{Exists: true, Value: d.registry.retention.dayCount}
	case certificate.ChangeSetLeaderOrder:
		return certificate.Previous{Exists: true, Sites: d.LeaderOrder()}
	case certificate.ChangePutPrincipal:
		if principal, ok := d.FindPrincipal(change.Name); ok {
			return certificate.Previous{Exists: true, Roles: principal.PermanentRoles, Attributes: principal.Attributes}
		}
	case certificate.ChangeSetPeriod:
		if principal, ok := d.FindPrincipal(change.Name); ok {
			return certificate.Previous{Exists: true, Period: principal.Period}
		}
	case certificate.ChangeSetKeyPeriod:
		if principal, ok := d.FindPrincipal(change.Name); ok && change.Previous != nil && len(change.Keys) > 0 {
			if key := principal.findKey(change.Keys[0].ID()); key != nil {
				return certificate.Previous{Exists: true, Period: key.Period}
			}
		}
	case certificate.ChangeSetGrants:
		if principal, ok := d.FindPrincipal(change.Name); ok {
			return certificate.Previous{Exists: true, Grants: principal.Grants}
		}
	case certificate.ChangePutResource, certificate.ChangeDeleteResource:
		if resource, ok := d.FindResource(change.Name); ok {
			return certificate.Previous{Exists: true, Attributes: resource.Attributes}
		}
	}
	return previous
}

// checkPreconditions checks changes that were proposed at the index proposedAt.
func (d *Directory) checkPreconditions(changes certificate.ChangeSet, proposedAt uint64) error {
	newerChangeSets := d.listLargeChangesAfter(proposedAt)
	for i := range changes {
		if err := d.checkPrecondition(&changes[i], proposedAt, newerChangeSets); err != nil {
			return &ChangeError{i, &changes[i], err}
		}
	}
	return nil
}

func (d *Directory) checkPrecondition(change *certificate.Change, proposedAt uint64, newerChangeSets []largeChangeSet) error {
	if d.Rules() < certificate.Rules2 {
		if change.Previous != nil {
			return fmt.Errorf("a previous value needs rules version %d", certificate.Rules2)
		}
		return nil
	}
	current := d.findPrevious(change)
	if change.Previous != nil && !change.Previous.Equal(&current) {
		return ErrStaleChange
	}
	if change.Kind == certificate.ChangeSuspend {
		return nil // it only withdraws rights, and must not be delayed
	}
	subjects := listSubjects(change)
	if current.Exists || change.Kind == certificate.ChangeResume {
		subjects = append(subjects, untrackedSubject)
	}
	for _, subject := range subjects {
		if last, ok := d.changed.get(subject, d.time); ok && last.value > proposedAt {
			return newStaleChangeError(last.value)
		}
		for _, newer := range newerChangeSets {
			if _, ok := slices.BinarySearch(newer.subjects, subject); ok {
				return newStaleChangeError(newer.index)
			}
		}
	}
	return nil
}

func newStaleChangeError(index uint64) error {
	return fmt.Errorf("%w: entry %d is newer than the proposal", ErrStaleChange, index)
}

// maxMarkedChangeCount is, from Rules4, the length up to which a change set gets a row of Directory.changed for
// each subject. The rows hold the entry's index, so only the consensus goroutine can write them, and a leader
// that wrote thousands would miss its heartbeats. A longer one gets one row of Directory.largeChanges.
const maxMarkedChangeCount = 256

type largeChangeSet struct {
	index    uint64
	subjects []string // sorted
}

// listLargeSubjects returns the sorted subjects of result if they belong in Directory.largeChanges, or else nil.
// Suspensions do not, since one administrator could repeat them until that table filled the memory.
func (d *Directory) listLargeSubjects(result *changeResult) (subjects []string) {
	if d.Rules() < certificate.Rules4 || len(result.changes) <= maxMarkedChangeCount || result.onlySuspends {
		return nil
	}
	for i := range result.changes {
		subjects = append(subjects, listSubjects(&result.changes[i])...)
	}
	slices.Sort(subjects)
	return subjects
}

func (d *Directory) listLargeChangesAfter(proposedAt uint64) (changeSets []largeChangeSet) {
	for key, found := range d.largeChanges.scan("") {
		if index := binary.BigEndian.Uint64([]byte(key)); index > proposedAt {
			changeSets = append(changeSets, largeChangeSet{index, found.value})
		}
	}
	return changeSets
}

func (d *Directory) countLargeSubjects() (count int) {
	for _, found := range d.largeChanges.scan("") {
		count += len(found.value)
	}
	return count
}

// markChangeSet records that the next entry applies the changes of result.
func (e *executor) markChangeSet(result *changeResult) {
	if result.largeSubjects == nil {
		result.largeSubjects = e.listLargeSubjects(result)
	}
	if result.largeSubjects != nil {
		e.largeChanges.put(string(binary.BigEndian.AppendUint64(nil, e.logSize)), result.largeSubjects, e.time.Add(governanceReviewPeriod))
		return
	}
	for i := range result.changes {
		e.markChanged(listSubjects(&result.changes[i])...)
	}
}

// markChanged records that the next entry writes subjects. A row outlives every
// governance request that is pending now.
func (e *executor) markChanged(subjects ...string) {
	for _, subject := range subjects {
		e.changed.put(subject, e.logSize, e.time.Add(governanceReviewPeriod))
	}
}
