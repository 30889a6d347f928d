package roster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// Registry is the state of a council at Time, to which a roster would be applied.
type Registry struct {
	Principals map[string]client.Principal
	// ResourceNames needs only those below a common ancestor of the roster's resources, if that has any.
	ResourceNames []string
	Time          certificate.Timestamp
}

// Check returns the errors of the first few rows that would not have their apparent effect on registry.
// registry is nil if it is unknown, and the rows are then compared only with each other.
func (r *Roster) Check(registry *Registry) error {
	isKnown := registry != nil
	if !isKnown {
		registry = &Registry{}
	}
	principalNames, resourceNames := nameSpellings{}, nameSpellings{}
	for name := range registry.Principals {
		principalNames.recordName(name, "the registry")
	}
	for _, name := range registry.ResourceNames {
		resourceNames.recordName(name, "the registry")
	}
	principals := r.applyRows(registry)
	heldRoles := collectHeldRoles(principals)
	registeredRoles := collectHeldRoles(registry.Principals)
	var errs []error
	for _, row := range r.rows {
		names := principalNames
		if row.change.Kind == certificate.ChangePutResource {
			names = resourceNames
		}
		err := cmp.Or(names.addRow(&row), r.checkNewRoles(row.change.Roles, registeredRoles, heldRoles))
		principal, exists := principals[row.change.Name]
		switch {
		case err != nil:
		case row.change.Kind == certificate.ChangePutPrincipal:
			err = row.checkKeptBounds(registry)
		case row.change.Kind == certificate.ChangeSetGrants && exists:
			err = checkShift(&row.change, &principal, registry.Time)
		case row.change.Kind == certificate.ChangeSetGrants && isKnown:
			err = fmt.Errorf("principal %q is not registered; correct the name, or also import a file with the column %s that has it", row.change.Name, rolesColumn)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", row.location, err))
		}
	}
	return joinRowErrors(errs)
}

// applyRows returns the principals of registry with the roles and the periods that r gives them.
func (r *Roster) applyRows(registry *Registry) map[string]client.Principal {
	principals := make(map[string]client.Principal, len(registry.Principals))
	maps.Copy(principals, registry.Principals)
	for _, change := range r.Changes {
		principal := principals[change.Name]
		switch change.Kind {
		case certificate.ChangePutPrincipal:
			principal.Roles = change.Roles
		case certificate.ChangeSetPeriod:
			principal.Period = change.Period
		default:
			continue
		}
		principals[change.Name] = principal
	}
	return principals
}

// checkKeptBounds refuses a principal's row that would remove a bound of their period only because its file has no column for it.
func (s *sourceRow) checkKeptBounds(registry *Registry) error {
	principal := registry.Principals[s.change.Name]
	hasStart, hasExpiry := slices.Contains(s.columns, startColumn), slices.Contains(s.columns, expiryColumn)
	var missing column
	switch {
	case principal.Status == client.PrincipalRevoked:
		return nil
	case hasStart && !hasExpiry && principal.Period.ExpiresAt != 0:
		missing = expiryColumn
	case hasExpiry && !hasStart && !principal.Period.HasStarted(registry.Time):
		missing = startColumn
	default:
		return nil
	}
	return fmt.Errorf("principal %q is valid %s, and the row would replace that whole period; add the column %s, with an empty cell to remove the bound",
		s.change.Name, principal.Period, missing.name)
}

// checkShift refuses a rota's row that would not limit its role, or would leave it without a holder after now.
func checkShift(shift *certificate.Change, principal *client.Principal, now certificate.Timestamp) error {
	if principal.Status == client.PrincipalRevoked {
		if shift.Period.HasExpired(now) {
			return nil
		}
		return fmt.Errorf("principal %q is revoked, so this shift would have no holder; give it to another principal, or delete the row", shift.Name)
	}
	// A shift that has ended is refused too: it may be a leaver's last day in an export with the column role.
	for _, role := range shift.Roles {
		if slices.Contains(principal.Roles, role) {
			return fmt.Errorf("principal %q has the role %q permanently, so this shift would not limit it; also import a file whose column %s omits that role, or rename the column %s to %[3]s to set the principal's own period",
				shift.Name, role, rolesColumn, roleColumn)
		}
	}
	return nil
}

// ListRotaWarnings describes the effects of the rota on registry that its rows do not show. It needs a roster that passes Check.
func (r *Roster) ListRotaWarnings(registry *Registry) []string {
	principals, starts := r.applyRows(registry), r.Rota.findStarts()
	var problems []policy.Problem
	type roleStart struct {
		role  string
		start certificate.Timestamp
	}
	firstLocations := map[roleStart]string{}
	for _, row := range r.rows {
		if row.change.Kind != certificate.ChangeSetGrants {
			continue
		}
		for _, role := range row.change.Roles {
			if key := (roleStart{role, row.change.Period.StartsAt}); firstLocations[key] == "" {
				firstLocations[key] = row.location
			}
		}
		principal := principals[row.change.Name]
		if !row.change.Period.HasExpired(registry.Time) && !canWorkShift(&principal, row.change.Period, registry.Time) {
			problems = append(problems, policy.Problem{
				Text: "these shifts would lack a holder, who is suspended or not valid for the whole shift", Subject: fmt.Sprintf("%s (%s)", row.change.Name, row.location),
			})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(principals)) {
		principal := principals[name]
		if principal.Status == client.PrincipalRevoked {
			continue
		}
		for _, role := range principal.Roles {
			if _, isInRota := starts[role]; isInRota {
				problems = append(problems, policy.Problem{Text: fmt.Sprintf("the rota does not limit those who have the role %q permanently", role), Subject: name})
			}
		}
		for _, role := range r.Rota.listEndedRoles(&principal, r.rotaStarts[name], registry.Time) {
			text := fmt.Sprintf("the rota replaces the grants of the role %q from the start in %s on, which ends the current shift of", role, firstLocations[roleStart{role, r.rotaStarts[name][role]}])
			problems = append(problems, policy.Problem{Text: text, Subject: name})
		}
	}
	return policy.SummarizeProblems(problems)
}

// canWorkShift reports whether principal can sign during the part of shift that follows now.
func canWorkShift(principal *client.Principal, shift certificate.Period, now certificate.Timestamp) bool {
	expiresAt := principal.Period.ExpiresAt
	return principal.Status != client.PrincipalSuspended && principal.Period.HasStarted(max(shift.StartsAt, now)) && (expiresAt == 0 || shift.HasExpired(expiresAt))
}

// listEndedRoles returns the roles that principal has by a grant at now, and would lose at once by its rows in r. starts are those of its files.
func (r Rota) listEndedRoles(principal *client.Principal, starts roleStarts, now certificate.Timestamp) (roles []string) {
	shifts := r[principal.Name]
	isCurrent := func(grant certificate.RoleGrant) bool {
		return grant.Period.HasStarted(now) && !grant.Period.HasExpired(now)
	}
	for _, grant := range principal.Grants {
		start, isReplaced := starts[grant.Role]
		isContinued := slices.ContainsFunc(shifts, func(shift certificate.RoleGrant) bool { return shift.Role == grant.Role && isCurrent(shift) })
		if len(shifts) > 0 && isReplaced && start <= now && isCurrent(grant) && !isContinued {
			roles = append(roles, grant.Role)
		}
	}
	return roles
}
