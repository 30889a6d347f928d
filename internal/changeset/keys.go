package changeset

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// HasOnlyKeyChanges reports whether HasUnchangedKeys can be true for changes. It is false for a
// suspension and a revocation, which no read may delay, and which also make a pending resumption stale.
func HasOnlyKeyChanges(changes certificate.ChangeSet) bool {
	for _, change := range changes {
		switch change.Kind {
		case certificate.ChangeAddKeys, certificate.ChangeResume, certificate.ChangeSetKeyPeriod, certificate.ChangeSetKeyClass, certificate.ChangeSetReviewStart:
		default:
			return false
		}
	}
	return true
}

// HasUnchangedKeys reports whether changes only add keys, set their terms or resume, and all equal the current state.
// These kinds have no Previous. A change that the council would deny, as for a revoked key, is not unchanged.
func (c *Current) HasUnchangedKeys(changes certificate.ChangeSet) bool {
	if !HasOnlyKeyChanges(changes) {
		return false
	}
	for _, change := range changes {
		principal, exists := c.principals[change.Name]
		if !exists || len(change.Keys) == 0 && (change.Kind != certificate.ChangeResume || principal.Status != client.PrincipalActive) {
			return false
		}
		for _, key := range change.Keys {
			index := slices.IndexFunc(principal.Keys, func(held client.RegisteredKey) bool { return held.PublicKey == key })
			if index < 0 || !isKeyUnchanged(&change, &principal.Keys[index]) {
				return false
			}
		}
	}
	return true
}

func isKeyUnchanged(change *certificate.Change, key *client.RegisteredKey) bool {
	if key.Status == client.PrincipalRevoked {
		return false
	}
	switch change.Kind {
	case certificate.ChangeResume:
		return key.Status == client.PrincipalActive
	case certificate.ChangeSetKeyPeriod:
		return key.Period == change.Period
	case certificate.ChangeSetKeyClass:
		return key.Class == change.KeyClass && key.IsAttested == change.IsAttested
	case certificate.ChangeSetReviewStart:
		return key.ReviewPeriod == change.Period
	}
	return true
}
