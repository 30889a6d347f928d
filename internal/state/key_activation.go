package state

import (
	"cmp"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// A member may keep a request that it has refused for its key, and submit it once the key is registered or resumed.
// From Rules5 a key is therefore valid only for IDs from ActivationTolerance before its last activation on, and
// a member refuses a request for its key only when no later activation could make it valid (GetRefusalTime).

// ActivationTolerance is certificate.ActivationTolerance.
const ActivationTolerance = certificate.ActivationTolerance

var keyActivationSection = newTableSection("key_activations", func(d *Directory) *table[certificate.Timestamp] { return &d.keyActivations },
	writeTimestamp, readTimestamp)

// clientDataRowKey has the time of the switch to Rules6, which activates the passkeys that checkClientData refuses.
const clientDataRowKey = " client-data"

// makeMemberKeyRowKey differs from every result of makeKeyRowKey, since no principal's name is empty.
func makeMemberKeyRowKey(key certificate.PublicKey) string { return " " + string(key[:]) }

// recordActivations records the keys that result adds or resumes. previous is the registry that result has replaced.
func (e *executor) recordActivations(previous *registry, result *changeResult) {
	for i := range result.changes {
		change := &result.changes[i]
		if change.Kind == certificate.ChangeSuspend || change.Kind == certificate.ChangeRevoke {
			continue
		}
		for _, key := range change.Keys {
			id := key.ID()
			if !previous.isKeyActive(change.Name, id) && e.registry.isKeyActive(change.Name, id) {
				e.recordActivation(makeKeyRowKey(change.Name, id))
			}
		}
	}
	if result.membership == nil {
		return
	}
	for _, member := range result.membership.Members() {
		if !e.members.hasHeldKey(member.ID, member.SigningKey) {
			e.recordActivation(makeMemberKeyRowKey(member.SigningKey))
		}
	}
}

func (e *executor) recordActivation(rowKey string) {
	// An ID from before the activation has expired by then.
	e.keyActivations.put(rowKey, e.time, e.time.Add(certificate.RequestWindow))
}

// checkActivations returns ErrIDBeforeActivation if the ID of input is too
// old for its signing key, or for the member key that its evidence accuses.
func (d *Directory) checkActivations(input *Input) error {
	request := &input.request
	latestActivation := request.ID.Time().Add(ActivationTolerance)
	if latestActivation >= d.time || d.keyActivations.countRows() == 0 {
		return nil
	}
	found, _ := d.keyActivations.get(makeKeyRowKey(request.Principal, request.KeyID), d.time)
	activation := found.value
	if input.evidence != nil {
		found, _ = d.keyActivations.get(makeMemberKeyRowKey(input.evidence.Key), d.time)
		activation = max(activation, found.value)
	}
	if request.Assertion.NeedsRules6() {
		found, _ = d.keyActivations.get(clientDataRowKey, d.time)
		activation = max(activation, found.value)
	}
	if activation <= latestActivation {
		return nil
	}
	return fmt.Errorf("%w: the time in ID %s is %s before the key was added, resumed or due to start; make the request again with a new ID, and check this machine's clock",
		ErrIDBeforeActivation, request.ID, activation.Sub(request.ID.Time()).Round(time.Millisecond))
}

// CheckIDActivation returns ErrIDBeforeActivation if the ID of request is too old for its signing key.
func (d *Directory) CheckIDActivation(request *certificate.Request) error {
	return d.checkActivations(&Input{request: *request})
}

// CheckKeys returns ErrUnknownPrincipal, ErrInactiveKey, ErrUnknownMemberKey or ErrUnsupportedClientData if
// a member must not admit the request in input for a key that it names. It verifies no signature.
func (d *Directory) CheckKeys(input *Input) error {
	return cmp.Or(d.CheckSigningKey(&input.request), d.checkClientData(&input.request), d.checkAccusedKey(input.evidence))
}

func (d *Directory) checkClientData(request *certificate.Request) error {
	if d.Rules() < certificate.Rules6 && request.Assertion.NeedsRules6() {
		return fmt.Errorf("%w, and the council uses version %d", ErrUnsupportedClientData, d.Rules())
	}
	return nil
}

// GetRefusalTime returns the log time from which an error of CheckKeys for request is
// final: no later block can approve the request. It is 0 before Rules5, which gives no such guarantee.
func (d *Directory) GetRefusalTime(request *certificate.Request) certificate.Timestamp {
	if d.Rules() < certificate.Rules5 {
		return 0
	}
	return request.ID.Time().Add(ActivationTolerance)
}
