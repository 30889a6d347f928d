package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// Expiry is the end of a principal, of one of its keys, or of the last holding of a role.
type Expiry struct {
	Principal string `json:"principal"`
	// Fingerprint is set for a key, and Role for a role.
	Fingerprint string    `json:"key,omitzero"`
	Role        string    `json:"role,omitzero"`
	ExpiresAt   time.Time `json:"expires_at"`

	// endsWithPrincipal means that Role ends because its last holder expires.
	endsWithPrincipal bool
}

// Describe says what ends, with quote applied to each name.
func (e Expiry) Describe(quote func(string) string) string {
	expiresAt := e.ExpiresAt.Format(time.RFC3339)
	switch {
	case e.endsWithPrincipal:
		return fmt.Sprintf("no principal holds the role %s from %s, when the principal %s expires", quote(e.Role), expiresAt, quote(e.Principal))
	case e.Role != "":
		return fmt.Sprintf("no principal holds the role %s from %s, when the grant of %s expires", quote(e.Role), expiresAt, quote(e.Principal))
	case e.Fingerprint != "":
		return fmt.Sprintf("the key %s of %s expires at %s", quote(e.Fingerprint), quote(e.Principal), expiresAt)
	}
	return fmt.Sprintf("the principal %s expires at %s", quote(e.Principal), expiresAt)
}

// ListExpiries returns, earliest first, the expiries of the next leadTime. An administrator or an auditor gets those of all
// principals and keys, and each end of a role grant or a principal that leaves a role without a holder. Others get those of their own principal and keys.
func (c *Client) ListExpiries(ctx context.Context, signer Signer, leadTime time.Duration) ([]Expiry, error) {
	principals, err := c.ListPrincipals(ctx, signer)
	isComplete := err == nil
	if hasReason(err, bulwarkv1.Reason_REASON_PERMISSION_DENIED) {
		var own *Principal
		own, err = c.GetOwnPrincipal(ctx, signer)
		if own != nil {
			principals = []Principal{*own}
		}
	}
	if err != nil {
		return nil, err
	}
	now := certificate.TimestampOf(c.Now())
	isDue := func(period certificate.Period) bool {
		return !period.HasExpired(now) && period.HasExpired(now.Add(leadTime))
	}
	principals = slices.DeleteFunc(principals, func(p Principal) bool { return !p.Status.isScheduled() })
	expiries := listSignerExpiries(principals, isDue)
	if isComplete {
		expiries = append(expiries, listRoleGaps(principals, isDue)...)
	}
	slices.SortStableFunc(expiries, func(a, b Expiry) int { return a.ExpiresAt.Compare(b.ExpiresAt) })
	return expiries, nil
}

// GetOwnPrincipal is GetPrincipal for the owner of the signer's key, and needs no role.
func (c *Client) GetOwnPrincipal(ctx context.Context, signer Signer) (*Principal, error) {
	name, err := c.GetKeyOwner(ctx, signer)
	if err != nil {
		return nil, err
	}
	principal, err := c.GetPrincipal(ctx, signer, name)
	if hasReason(err, bulwarkv1.Reason_REASON_PERMISSION_DENIED) {
		return nil, errors.Join(errors.ErrUnsupported, err) // the members run an earlier release
	}
	return principal, err
}

// isScheduled reports whether only its period limits a principal or a key with this status, now or later.
func (s PrincipalStatus) isScheduled() bool { return s == PrincipalActive || s == PrincipalNotStarted }

func listSignerExpiries(principals []Principal, isDue func(certificate.Period) bool) (expiries []Expiry) {
	for _, principal := range principals {
		if isDue(principal.Period) {
			expiries = append(expiries, Expiry{Principal: principal.Name, ExpiresAt: principal.Period.ExpiresAt.Time()})
		}
		for _, key := range principal.Keys {
			if key.Status.isScheduled() && isDue(key.Period) && !principal.Period.HasExpired(key.Period.ExpiresAt) {
				expiries = append(expiries, Expiry{Principal: principal.Name, Fingerprint: key.Fingerprint, ExpiresAt: key.Period.ExpiresAt.Time()})
			}
		}
	}
	return expiries
}

// listRoleGaps omits the end of a shift that another one follows, so that a rota gives a warning only where it ends or has a gap.
func listRoleGaps(principals []Principal, isDue func(certificate.Period) bool) (gaps []Expiry) {
	type roleEnd struct {
		role      string
		expiresAt certificate.Timestamp
	}
	isExamined := map[roleEnd]bool{}
	for _, principal := range principals {
		grants := slices.Clone(principal.Grants)
		for _, role := range principal.Roles {
			grants = append(grants, certificate.RoleGrant{Role: role})
		}
		for _, grant := range grants {
			end := roleEnd{grant.Role, grant.Period.ExpiresAt}
			endsWithPrincipal := principal.Period.ExpiresAt != 0 && !grant.Period.HasExpired(principal.Period.ExpiresAt)
			if endsWithPrincipal {
				end.expiresAt = principal.Period.ExpiresAt
			}
			if end.expiresAt <= max(grant.Period.StartsAt, principal.Period.StartsAt) || !isDue(certificate.Period{ExpiresAt: end.expiresAt}) || isExamined[end] {
				continue
			}
			isExamined[end] = true
			if !slices.ContainsFunc(principals, func(other Principal) bool { return other.holdsRoleAt(end.role, end.expiresAt) }) {
				gaps = append(gaps, Expiry{Principal: principal.Name, Role: end.role, ExpiresAt: end.expiresAt.Time(), endsWithPrincipal: endsWithPrincipal})
			}
		}
	}
	return gaps
}

func (p *Principal) holdsRoleAt(role string, at certificate.Timestamp) bool {
	containsTime := func(period certificate.Period) bool { return period.HasStarted(at) && !period.HasExpired(at) }
	return containsTime(p.Period) && (slices.Contains(p.Roles, role) ||
		slices.ContainsFunc(p.Grants, func(grant certificate.RoleGrant) bool { return grant.Role == role && containsTime(grant.Period) }))
}

// HasRole reports whether p has role now, permanently or by a grant.
func (p *Principal) HasRole(role string) bool {
	return slices.Contains(p.Roles, role) || slices.Contains(p.GrantedRoles, role)
}

// MayHoldRole reports whether p has role permanently, or a grant of it for any period.
func (p *Principal) MayHoldRole(role string) bool {
	return slices.Contains(p.Roles, role) || slices.ContainsFunc(p.Grants, func(grant certificate.RoleGrant) bool { return grant.Role == role })
}

func parsePeriod(described *bulwarkv1.Period) certificate.Period {
	return certificate.Period{StartsAt: certificate.Timestamp(described.GetStartsAtUs()), ExpiresAt: certificate.Timestamp(described.GetExpiresAtUs())}
}
