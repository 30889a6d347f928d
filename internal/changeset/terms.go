package changeset

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/keys"
)

// isTermsKind reports whether a change of kind sets a period, the role grants or the class of a key.
func isTermsKind(kind certificate.ChangeKind) bool {
	return kind >= certificate.ChangeSetPeriod && kind <= certificate.ChangeSetReviewStart
}

// formatTerms is formatFields if isTermsKind.
func formatTerms(change *certificate.Change) string {
	text := strconv.Quote(change.Name)
	for _, key := range change.Keys {
		text += " key " + key.Describe()
	}
	switch change.Kind {
	case certificate.ChangeSetGrants:
		if change.Previous == nil && len(change.Grants) == 0 {
			text += " to none"
		}
	case certificate.ChangeSetKeyClass:
		text += " to " + change.KeyClass.String() + describeAttestation(change)
	case certificate.ChangeSetReviewStart:
		if change.Period.StartsAt == 0 {
			return text + " is confirmed, and counts for reviews at once"
		}
		text += " counts for reviews " + change.Period.String()
	default:
		text += " valid " + change.Period.String()
		if change.Kind == certificate.ChangeSetPeriod && hasPreviousRecord(change) {
			text += " (before: " + change.Previous.Period.String() + ")"
		}
	}
	return text
}

// describeAttestation verifies the attestation, so that a reviewer need not trust the proposer's command.
func describeAttestation(change *certificate.Change) string {
	if !change.IsAttested {
		return ", not attested"
	}
	if len(change.Attestation) == 0 {
		return ", attested WITHOUT A VALID PROOF: it has none, or the proposal was denied and its proof is not verified"
	}
	if len(change.Keys) != 1 {
		return fmt.Sprintf(", attested WITHOUT A VALID PROOF: an attestation proves one key, not %d", len(change.Keys))
	}
	root, err := keys.VerifyAttestation(change.Keys[0], change.Attestation)
	if err != nil {
		return fmt.Sprintf(", attested WITHOUT A VALID PROOF: %.300q", err)
	}
	return fmt.Sprintf(", attested under the root %.200q with SHA-256 %x", root.Subject, sha256.Sum256(root.Raw))
}

// OmitAttestations returns a copy of changes whose description verifies nothing. It is for a denied
// proposal: any principal can log one with dozens of attestations, each of which takes milliseconds.
func OmitAttestations(changes certificate.ChangeSet) certificate.ChangeSet {
	changes = slices.Clone(changes)
	for i := range changes {
		changes[i].Attestation = nil
	}
	return changes
}

// compareGrants is listDifferences for a certificate.ChangeSetGrants.
func compareGrants(change *certificate.Change) (differences []string) {
	var previous []certificate.RoleGrant
	if change.Previous != nil {
		previous = change.Previous.Grants
	}
	addMissing := func(mark string, from, in []certificate.RoleGrant) {
		for _, grant := range certificate.SortGrants(from) {
			if !slices.Contains(in, grant) {
				differences = append(differences, fmt.Sprintf("%s role %q %s", mark, grant.Role, grant.Period))
			}
		}
	}
	addMissing("-", previous, change.Grants)
	addMissing("+", change.Grants, previous)
	return differences
}

// findTermsGain is the part of listGains for a change of kind isTermsKind. It returns "" if there is no gain of role.
func findTermsGain(change *certificate.Change, role string) GainKind {
	previous := change.Previous
	if change.Kind == certificate.ChangeSetGrants {
		isNew := func(grant certificate.RoleGrant) bool {
			return grant.Role == role && (previous == nil || !slices.ContainsFunc(previous.Grants, func(held certificate.RoleGrant) bool {
				return held.Role == role && containsPeriod(held.Period, grant.Period)
			}))
		}
		if slices.ContainsFunc(change.Grants, isNew) {
			return GainRole
		}
		return ""
	}
	isExtension := change.Kind == certificate.ChangeSetKeyPeriod ||
		change.Kind == certificate.ChangeSetPeriod && previous != nil && !containsPeriod(previous.Period, change.Period)
	if isExtension && mayHaveHeldRole(previous, role) {
		return GainPeriod
	}
	return ""
}

func containsPeriod(outer, inner certificate.Period) bool {
	return outer.StartsAt <= inner.StartsAt && (outer.ExpiresAt == 0 || inner.HasExpired(outer.ExpiresAt))
}

// mayHaveHeldRole accepts nil.
func mayHaveHeldRole(previous *certificate.Previous, role string) bool {
	return previous != nil && (&client.Principal{Roles: previous.Roles, Grants: previous.Grants}).MayHoldRole(role)
}

// GetPreviousTerms returns the value of principal that a certificate.ChangeSetPeriod or a certificate.ChangeSetGrants replaces.
// principal is the zero value if it is not registered.
func GetPreviousTerms(kind certificate.ChangeKind, principal *client.Principal) *certificate.Previous {
	previous := &certificate.Previous{Exists: principal.Name != ""}
	if kind == certificate.ChangeSetPeriod {
		previous.Period = principal.Period
	} else {
		previous.Grants = slices.Clone(principal.Grants)
	}
	return previous
}

// GetPreviousKeyPeriod is GetPreviousTerms for a certificate.ChangeSetKeyPeriod of key.
func GetPreviousKeyPeriod(principal *client.Principal, key certificate.PrincipalKey) *certificate.Previous {
	for _, held := range principal.Keys {
		if held.PublicKey == key {
			return &certificate.Previous{Exists: true, Period: held.Period}
		}
	}
	return new(certificate.Previous)
}

// completeTerms is Complete for a certificate.ChangeSetPeriod or a certificate.ChangeSetGrants.
func (c *Current) completeTerms(change certificate.Change) (completed certificate.Change, isRedundant bool) {
	principal := c.principals[change.Name]
	change.Previous = GetPreviousTerms(change.Kind, &principal)
	isUnchanged := change.Period == change.Previous.Period && slices.Equal(certificate.SortGrants(change.Grants), change.Previous.Grants)
	return change, isUnchanged || c.OmitsRevoked && principal.Status == client.PrincipalRevoked
}

// undoTerms is undoChange for the kinds of completeTerms.
func (c *Current) undoTerms(change certificate.Change) {
	principal, exists := c.principals[change.Name]
	if !exists || change.Previous == nil {
		return
	}
	if change.Kind == certificate.ChangeSetPeriod {
		principal.Period = change.Previous.Period
	} else {
		principal.Grants = change.Previous.Grants
	}
	c.principals[change.Name] = principal
}
