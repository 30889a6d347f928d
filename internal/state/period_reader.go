package state

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// FindReader is FindPrincipalByKey, and also applies the expiries up to now, which is the member's council time. The block time
// stops while the council is halted or the member is cut off, and reads continue. No decision depends on the result.
func (d *Directory) FindReader(publicKey certificate.PrincipalKey, now certificate.Timestamp) (*Principal, *Key, bool) {
	principal, key, ok := d.FindPrincipalByKey(publicKey)
	if !ok || principal.transition == noTransition || now <= d.time {
		return principal, key, ok
	}
	later := *principal
	later.Keys = slices.Clone(principal.Keys)
	// Under every rules version, a role lasts through the bound between two of its grants.
	later.evaluatePeriods(periodClock{time: d.time, lag: max(d.timeLag.duration, now.Sub(d.time)), lead: d.timeLead, hasRolesAtEachTime: true})
	if later.Status == principal.Status && later.Principal == principal.Principal && slices.Equal(later.Keys, principal.Keys) {
		return principal, key, true
	}
	return &later, later.findKey(key.ID), true
}

// IsSignerExpiredAt reports whether FindReader finds the signer of request expired at now. It verifies no signature.
func (d *Directory) IsSignerExpiredAt(request *certificate.Request, now certificate.Timestamp) bool {
	principal, key, err := d.findSigner(request)
	if err != nil || principal.transition == noTransition {
		return false
	}
	principal, key, ok := d.FindReader(key.PublicKey, now)
	return ok && max(principal.Status, key.Status) == StatusExpired
}

// FindSigner returns the principal and the key that request names, whatever their status. It verifies no signature.
func (d *Directory) FindSigner(request *certificate.Request) (*Principal, *Key, error) {
	return d.findSigner(request)
}

// ListGrantedRoles returns those of p.Roles that are not permanent.
func (p *Principal) ListGrantedRoles() (roles []string) {
	for _, role := range p.Roles {
		if !slices.Contains(p.PermanentRoles, role) {
			roles = append(roles, role)
		}
	}
	return roles
}
