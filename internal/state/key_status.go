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
const severalRevocations = 0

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
				if earlier, ok := e.findPendingRevocation(rowKey); ok && earlier != index {
					index = severalRevocations
				}
				e.pendingRevocations.put(rowKey, index, pending.Deadline)
			}
		}
	}
}

// findPendingRevocation returns the index of the pending proposal to revoke a key, or severalRevocations.
func (d *Directory) findPendingRevocation(rowKey string) (index uint64, ok bool) {
	row, ok := d.pendingRevocations.get(rowKey, d.time)
	if ok && row.value != severalRevocations {
		_, ok = d.pendingByIndex.Get(row.value)
	}
	return row.value, ok
}

// suspendKeysPendingRevocation suspends each key whose revocation is pending, if its
// principal is suspended and changes revoke or suspend anything of that principal.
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
	if len(suspensions) == 0 {
		return nil
	}
	next := e.cloneRegistry()
	for i := range suspensions {
		if err := next.applyChange(&suspensions[i]); err != nil {
			return err
		}
	}
	e.installRegistry(&changeResult{registry: next, changes: suspensions, onlySuspends: true})
	return nil
}

// listKeysPendingRevocation returns the active keys of the principal name whose
// revocation waits for reviewers, or nothing unless the principal is suspended.
func (d *Directory) listKeysPendingRevocation(name string) (keys []certificate.PrincipalKey) {
	principal, ok := d.FindPrincipal(name)
	if !ok || principal.Status != StatusSuspended {
		return nil
	}
	for _, key := range principal.Keys {
		if _, isPending := d.findPendingRevocation(makeKeyRowKey(name, key.ID)); isPending && key.registeredStatus == StatusActive {
			keys = append(keys, key.PublicKey)
		}
	}
	return keys
}
