package state

import (
	"encoding/binary"

	"github.com/bulwark-council/bulwark/certificate"
)

// Under Rules3, two tables keep a stolen key from taking effect after its principal
// is resumed. Directory.keyDeactivations ends the approvals that the key may have
// reviewed. Directory.pendingRevocations makes the result of a resumption
// independent of whether the key's revocation is decided before or after it.

// severalRevocations is the value in pendingRevocations once two proposals were pending
// for one key. Either may be cancelled, so the row then counts until the later deadline.
// From Rules6 that takes more than maxRevocationRowCount proposals.
const severalRevocations = 0

// maxRevocationRowCount bounds the rows of single proposals for one key, and so the work of searching them.
const maxRevocationRowCount = 8

// makeKeyRowKey puts a principal's keys next to each other; no name has a space.
func makeKeyRowKey(principal string, id certificate.KeyID) string {
	return string(binary.BigEndian.AppendUint32([]byte(principal+" "), uint32(id)))
}

// getKeyStatus returns StatusRevoked for a key that is not registered.
func (r *registry) getKeyStatus(name string, id certificate.KeyID) Status {
	if principal, ok := r.principals.Get(name); ok {
		if key := principal.findKey(id); key != nil {
			return key.Status
		}
	}
	return StatusRevoked
}

func (r *registry) isKeyActive(name string, id certificate.KeyID) bool {
	return r.getKeyStatus(name, id) == StatusActive
}

// installRegistry replaces the registry by that of result.
func (e *executor) installRegistry(result *changeResult) {
	previous := e.registry
	e.registry = result.registry
	if e.Rules() >= certificate.Rules2 {
		e.markChangeSet(result)
	}
	if e.Rules() >= certificate.Rules3 {
		for i := range result.changes {
			e.recordDeactivations(previous, &result.changes[i])
		}
	}
	if e.Rules() >= certificate.Rules5 {
		e.recordActivations(previous, result)
	}
}

func (e *executor) recordDeactivations(previous *registry, change *certificate.Change) {
	switch change.Kind {
	case certificate.ChangeRevoke, certificate.ChangeSuspend, certificate.ChangeResume, certificate.ChangeSetKeyPeriod:
	default:
		return
	}
	for _, key := range change.Keys {
		id := key.ID()
		if isActive := e.registry.isKeyActive(change.Name, id); isActive || previous.isKeyActive(change.Name, id) {
			e.recordDeactivation(change.Name, id, !isActive)
		}
	}
}

// recordDeactivation records that a key of the principal name becomes inactive at the next entry, or else removes that record.
func (e *executor) recordDeactivation(name string, id certificate.KeyID, isInactive bool) {
	if isInactive {
		e.keyDeactivations.put(makeKeyRowKey(name, id), e.logSize, e.time.Add(certificate.MaxValidity))
	} else {
		e.keyDeactivations.remove(makeKeyRowKey(name, id))
	}
}

// isReviewerInactive reports whether the principal name is inactive, or a key with which
// they could have reviewed the approval at approvalIndex. A decision names no keys.
func (d *Directory) isReviewerInactive(name string, approvalIndex uint64) bool {
	for _, deactivation := range d.keyDeactivations.scan(name + " ") {
		if deactivation.value > approvalIndex {
			return true
		}
	}
	principal, ok := d.FindPrincipal(name)
	return !ok || !principal.canSign() || approvalIndex < d.rules4Index && d.hasUndatedDeactivation(principal)
}

// mayBecomeActive reports whether a key is active or, from Rules4, is not revoked.
func (r *registry) mayBecomeActive(name string, id certificate.KeyID) bool {
	status := r.getKeyStatus(name, id)
	return status == StatusActive || status != StatusRevoked && r.rules >= certificate.Rules4
}

// recordPendingRevocations records the keys that the changes of pending would revoke.
func (e *executor) recordPendingRevocations(pending *Pending, changes certificate.ChangeSet) {
	for i := range changes {
		if change := &changes[i]; change.Kind == certificate.ChangeRevoke {
			for _, key := range change.Keys {
				if !e.registry.mayBecomeActive(change.Name, key.ID()) {
					continue
				}
				rowKey, index := makeKeyRowKey(change.Name, key.ID()), pending.Index
				if e.Rules() >= certificate.Rules6 {
					rowKey, index = e.allocateRevocationRow(rowKey, index)
				} else if earlier, ok := e.findPendingRevocation(rowKey); ok && earlier != index {
					index = severalRevocations
				}
				e.pendingRevocations.put(rowKey, index, pending.Deadline)
			}
		}
	}
}

// allocateRevocationRow returns the row for the proposal at index to revoke the key of keyRowKey. It removes the rows of decided proposals.
func (e *executor) allocateRevocationRow(keyRowKey string, index uint64) (rowKey string, value uint64) {
	var decided []string
	pendingCount := 0
	for earlierKey, earlier := range e.pendingRevocations.scan(keyRowKey) {
		if e.isRevocationPending(earlier) {
			pendingCount++
		} else {
			decided = append(decided, earlierKey)
		}
	}
	for _, earlierKey := range decided {
		e.pendingRevocations.remove(earlierKey)
	}
	if pendingCount >= maxRevocationRowCount {
		return keyRowKey, severalRevocations
	}
	return string(binary.BigEndian.AppendUint64([]byte(keyRowKey), index)), index
}

func (d *Directory) isRevocationPending(found row[uint64]) bool {
	_, isPending := d.pendingByIndex.Get(found.value)
	return d.time < found.expiry && (isPending || found.value == severalRevocations)
}

// findPendingRevocation returns the index of a pending proposal to revoke a key, or severalRevocations.
func (d *Directory) findPendingRevocation(keyRowKey string) (index uint64, ok bool) {
	for _, found := range d.pendingRevocations.scan(keyRowKey) {
		if d.isRevocationPending(found) {
			return found.value, true
		}
	}
	return 0, false
}

// suspendKeysPendingRevocation suspends each key whose revocation is pending, if its
// principal is suspended or has not started, and changes revoke or suspend anything of that principal.
// It needs no reviewer, because it takes no right that the principal has now.
func (e *executor) suspendKeysPendingRevocation(changes certificate.ChangeSet) error {
	var suspensions certificate.ChangeSet
	isVisited := map[string]bool{}
	for i := range changes {
		change := &changes[i]
		if change.Kind != certificate.ChangeRevoke && change.Kind != certificate.ChangeSuspend || isVisited[change.Name] {
			continue
		}
		isVisited[change.Name] = true
		if keys := e.listKeysPendingRevocation(change.Name); len(keys) > 0 {
			suspensions = append(suspensions, certificate.Change{Kind: certificate.ChangeSuspend, Name: change.Name, Keys: keys})
		}
	}
	return e.applyKeySuspensions(suspensions)
}

// suspendRestoredKeys suspends, from Rules6, each key whose revocation is pending, if changes
// give it or its principal a new period, and the period in previous did not let it sign.
func (e *executor) suspendRestoredKeys(previous *registry, changes certificate.ChangeSet) error {
	var suspensions certificate.ChangeSet
	isVisited := map[string]bool{}
	for i := range changes {
		change := &changes[i]
		if e.Rules() < certificate.Rules6 || change.Kind != certificate.ChangeSetPeriod && change.Kind != certificate.ChangeSetKeyPeriod || isVisited[change.Name] {
			continue
		}
		isVisited[change.Name] = true
		earlier, wasRegistered := previous.principals.Get(change.Name)
		current, _ := e.FindPrincipal(change.Name) // the change has applied
		if !wasRegistered || current.Status == StatusRevoked {
			continue
		}
		var keys []certificate.PrincipalKey
		for index, earlierKey := range earlier.Keys {
			key := &current.Keys[index]
			isRestored := earlier.Status.isOutsidePeriod() && earlier.Period != current.Period || earlierKey.Status.isOutsidePeriod() && earlierKey.Period != key.Period
			if _, isPending := e.findPendingRevocation(makeKeyRowKey(change.Name, key.ID)); isRestored && isPending && key.registeredStatus == StatusActive {
				keys = append(keys, key.PublicKey)
			}
		}
		if len(keys) > 0 {
			suspensions = append(suspensions, certificate.Change{Kind: certificate.ChangeSuspend, Name: change.Name, Keys: keys})
		}
	}
	return e.applyKeySuspensions(suspensions)
}

func (s Status) isOutsidePeriod() bool { return s == StatusNotStarted || s == StatusExpired }

// applyKeySuspensions applies suspensions that no entry records, unless they would lock governance out. That can be so only for
// restored keys, if the change set that restored them has also removed other administrators.
func (e *executor) applyKeySuspensions(suspensions certificate.ChangeSet) error {
	if len(suspensions) == 0 {
		return nil
	}
	next := e.cloneRegistry()
	for i := range suspensions {
		if err := next.applyChange(&suspensions[i]); err != nil {
			return err
		}
	}
	if isLockout := next.checkLockout() != nil && e.registry.checkLockout() == nil; isLockout {
		return nil
	}
	e.installRegistry(&changeResult{registry: next, changes: suspensions, onlySuspends: true})
	return nil
}

// listKeysPendingRevocation returns the active keys of the principal name whose
// revocation waits for reviewers, if the principal is suspended or, from Rules6, if it or the key has not started.
func (d *Directory) listKeysPendingRevocation(name string) (keys []certificate.PrincipalKey) {
	principal, ok := d.FindPrincipal(name)
	if !ok || principal.Status == StatusRevoked {
		return nil
	}
	for _, key := range principal.Keys {
		awaitsStart := d.Rules() >= certificate.Rules6 && (principal.Status == StatusNotStarted || key.Status == StatusNotStarted)
		if principal.Status != StatusSuspended && !awaitsStart {
			continue
		}
		if _, isPending := d.findPendingRevocation(makeKeyRowKey(name, key.ID)); isPending && key.registeredStatus == StatusActive {
			keys = append(keys, key.PublicKey)
		}
	}
	return keys
}
