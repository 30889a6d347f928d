package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/policy"
)

func newEmptyRegistry() *policy.Registry {
	return &policy.Registry{Principals: map[string]*policy.Principal{}, Resources: map[string]*policy.Resource{}}
}

// registrySelection says which parts of a registry to read.
type registrySelection struct {
	hasPrincipals, hasResources bool
	// resourceNames, if not nil, limits the resources.
	resourceNames []string
}

// fetchRegistry returns the selected parts of the council's registry.
func (s *session) fetchRegistry(selection registrySelection) (_ *policy.Registry, err error) {
	ctx, cancel := s.newListingContext()
	defer cancel()
	var principals []client.Principal
	if selection.hasPrincipals {
		principals, err = s.client.ListPrincipals(ctx, s.signer)
	}
	var resources []client.Resource
	switch {
	case err != nil || !selection.hasResources:
	case selection.resourceNames == nil:
		resources, err = s.client.ListResources(ctx, s.signer, "")
	default:
		var found map[string]client.Resource
		found, err = s.client.FindResources(ctx, s.signer, selection.resourceNames)
		resources = slices.Collect(maps.Values(found))
	}
	if err != nil {
		return nil, fmt.Errorf("list the registry to check the policy against it: %w", err)
	}
	registry := newEmptyRegistry()
	for _, principal := range principals {
		if principal.Status != client.PrincipalRevoked {
			registry.Principals[principal.Name] = &policy.Principal{Name: principal.Name, Roles: principal.Roles, Attributes: principal.Attributes}
		}
	}
	for _, resource := range resources {
		registry.Resources[resource.Name] = &policy.Resource{Name: resource.Name, Attributes: resource.Attributes}
	}
	return registry, nil
}

// applyToRegistry returns a copy of registry with changes.
func applyToRegistry(registry *policy.Registry, changes certificate.ChangeSet) *policy.Registry {
	next := &policy.Registry{Principals: maps.Clone(registry.Principals), Resources: maps.Clone(registry.Resources)}
	for _, change := range changes {
		switch {
		case change.Kind == certificate.ChangePutPrincipal:
			next.Principals[change.Name] = &policy.Principal{Name: change.Name, Roles: change.Roles, Attributes: change.Attributes}
		case change.Kind == certificate.ChangeRevoke && len(change.Keys) == 0:
			delete(next.Principals, change.Name)
		case change.Kind == certificate.ChangePutResource:
			next.Resources[change.Name] = &policy.Resource{Name: change.Name, Attributes: change.Attributes}
		case change.Kind == certificate.ChangeDeleteResource:
			delete(next.Resources, change.Name)
		}
	}
	return next
}

// fetchCompiledPolicy returns the policy and the rules version in force.
func (s *session) fetchCompiledPolicy() (*policy.Set, certificate.RulesVersion, error) {
	ctx, cancel := s.newContext()
	defer cancel()
	settings, err := s.client.GetSettings(ctx, s.signer)
	if err != nil {
		return nil, 0, err
	}
	set, err := policy.CompileUnder(settings.Rules, settings.Policy)
	return set, settings.Rules, err
}

// findNewProblems returns the mismatches between the policy and the registry that changes would introduce.
// resourceNames sets registrySelection.resourceNames.
func (s *session) findNewProblems(changes certificate.ChangeSet, resourceNames []string) ([]policy.Problem, error) {
	affectsPrincipals := hasChangeKind(changes, certificate.ChangeSetPolicy, certificate.ChangePutPrincipal, certificate.ChangeRevoke)
	affectsResources := hasChangeKind(changes, certificate.ChangeSetPolicy, certificate.ChangePutResource, certificate.ChangeDeleteResource)
	if !affectsPrincipals && !affectsResources {
		return nil, nil
	}
	current, rules, err := s.fetchCompiledPolicy()
	next := current
	if i := slices.IndexFunc(changes, func(change certificate.Change) bool { return change.Kind == certificate.ChangeSetPolicy }); i >= 0 && err == nil {
		next, err = policy.CompileUnder(rules, changes[i].Policy)
	}
	if err != nil {
		return nil, err
	}
	selection := registrySelection{affectsPrincipals, affectsResources && next.ReadsResourceAttributes(), resourceNames}
	if next.ComparesPrincipalsWithResources() {
		selection = registrySelection{hasPrincipals: true, hasResources: true}
	}
	registry, err := s.fetchRegistry(selection)
	if err != nil {
		return nil, err
	}
	isOld := map[policy.Problem]bool{}
	for _, problem := range current.FindProblems(registry) {
		isOld[problem] = true
	}
	problems := next.FindProblems(applyToRegistry(registry, changes))
	return slices.DeleteFunc(problems, func(problem policy.Problem) bool { return isOld[problem] }), nil
}

func printProblems(output io.Writer, problems []string) {
	for _, problem := range problems {
		fmt.Fprintf(output, "PROBLEM: %s\n", codec.EscapeText(problem))
	}
}
