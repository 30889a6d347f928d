package cli

import (
	"fmt"
	"maps"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision/roster"
)

// listLeaverSuspensions returns a suspension of each principal that holds one of roles, now or by a later grant, and has no row in imported.
// It includes those that are suspended already, so that a retry names the same principals.
func listLeaverSuspensions(imported certificate.ChangeSet, registry *roster.Registry, roles []string) (suspensions certificate.ChangeSet, _ error) {
	if len(roles) == 0 {
		return nil, nil
	}
	hasRow, isRoleImported := map[string]bool{}, map[string]bool{}
	for _, change := range imported {
		if change.Kind == certificate.ChangePutPrincipal {
			hasRow[change.Name] = true
		}
		for _, role := range change.Roles {
			isRoleImported[role] = true
		}
	}
	for _, role := range roles {
		if !isRoleImported[role] {
			return nil, fmt.Errorf("no row has the role %.80q, so --suspend-missing would suspend all who hold it; check the files and the role's spelling", role)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(registry.Principals)) {
		principal := registry.Principals[name]
		principal.Grants = slices.DeleteFunc(slices.Clone(principal.Grants), func(grant certificate.RoleGrant) bool { return grant.Period.HasExpired(registry.Time) })
		if principal.Status != client.PrincipalRevoked && !hasRow[principal.Name] && slices.ContainsFunc(roles, principal.MayHoldRole) {
			suspensions = append(suspensions, certificate.Change{Kind: certificate.ChangeSuspend, Name: principal.Name})
		}
	}
	return suspensions, nil
}

// withSuspensions returns a copy of registry in which the principals of suspensions are suspended.
func withSuspensions(registry *roster.Registry, suspensions certificate.ChangeSet) *roster.Registry {
	next := *registry
	next.Principals = maps.Clone(registry.Principals)
	for _, suspension := range suspensions {
		principal := next.Principals[suspension.Name]
		principal.Status = client.PrincipalSuspended
		next.Principals[suspension.Name] = principal
	}
	return &next
}
