package state

import (
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// ListProposalProblems describes each restriction that would stop applying under the change set that request proposes or
// approves. It returns nothing for any other request. No decision depends on it: it can take seconds in a large
// registry, and some of its findings are guesses that an administrator may overrule.
func (d *Directory) ListProposalProblems(request *certificate.Request) []string {
	changes := d.findProposedChanges(request)
	if !changes.MayDisableRestriction() {
		return nil
	}
	check := policy.ProposalCheck{Current: d.Policy(), Rules: d.Rules(), LoadRegistry: d.copyRegistry}
	problems, _ := check.ScreenChanges(changes) // a policy that does not compile is denied
	problems = slices.DeleteFunc(problems, func(problem policy.Problem) bool { return !problem.BlocksChange })
	return append(policy.SummarizeProblems(problems), policy.SummarizeOverrides(d.listOverrides(changes))...)
}

// findProposedChanges returns nil unless an administrator proposes or approves a well-formed change set with request.
func (d *Directory) findProposedChanges(request *certificate.Request) certificate.ChangeSet {
	if principal, ok := d.FindPrincipal(request.Principal); !ok || !principal.HasRole(certificate.RoleAdministrator) {
		return nil
	}
	var encoded []byte
	if request.Kind == certificate.RequestGovernance {
		encoded, _ = d.assembleChanges(request)
	} else if pending, ok := d.FindPending(request.Target.Principal, request.Target.ID); ok && request.Approve {
		encoded = pending.Changes
	}
	changes, err := parseNewChangeSet(encoded, d.Rules())
	if err != nil || CheckChangeSetCost(changes) != nil {
		return nil
	}
	return changes
}

func (d *Directory) copyRegistry(selection policy.RegistrySelection) (*policy.Registry, error) {
	copied := policy.NewRegistry()
	if selection.HasPrincipals {
		for principal := range d.IteratePrincipals("") {
			if principal.Status != StatusRevoked {
				copied.PutPrincipal(principal.Name, principal.PermanentRoles, principal.Grants, principal.Attributes)
			}
		}
	}
	if selection.HasResources && selection.ResourceNames == nil {
		for resource := range d.IterateResources("") {
			copied.Resources[resource.Name] = resource
		}
	} else if selection.HasResources {
		for _, name := range selection.ResourceNames {
			if resource, ok := d.registry.resources.Get(name); ok {
				copied.Resources[name] = resource
			}
		}
	}
	return copied, nil
}

func (d *Directory) listOverrides(changes certificate.ChangeSet) []policy.Override {
	related := map[string]certificate.Context{}
	names := policy.ListResourceNames(changes)
	slices.Sort(names)
	for _, name := range names {
		if _, isVisited := related[name]; isVisited { // it is a descendant of an earlier name
			continue
		}
		for ancestor := range policy.ResourceLineage(name) {
			if resource, ok := d.registry.resources.Get(ancestor); ok {
				related[ancestor] = resource.Attributes
			}
		}
		for descendant := range d.IterateResources(name + "/") {
			if !strings.HasPrefix(descendant.Name, name+"/") {
				break
			}
			related[descendant.Name] = descendant.Attributes
		}
	}
	return policy.ListOverrides(related, changes)
}
