package policy

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// NewRegistry returns an empty registry.
func NewRegistry() *Registry {
	return &Registry{Principals: map[string]*Principal{}, Resources: map[string]*Resource{}, granted: map[string]grantedRoles{}}
}

type grantedRoles struct {
	permanentRoles []string
	grants         []certificate.RoleGrant
}

// PutPrincipal stores a principal with every role that it has at any time, since the policy must apply to it then. r must be from NewRegistry.
func (r *Registry) PutPrincipal(name string, permanentRoles []string, grants []certificate.RoleGrant, attributes certificate.Context) {
	roles := slices.Clip(permanentRoles)
	for _, grant := range grants {
		if !slices.Contains(roles, grant.Role) {
			roles = append(roles, grant.Role)
		}
	}
	r.Principals[name] = &Principal{Name: name, Roles: roles, Attributes: attributes}
	delete(r.granted, name)
	if len(grants) > 0 {
		r.granted[name] = grantedRoles{permanentRoles, grants}
	}
}

func (r *Registry) getPermanentRoles(name string) []string {
	if granted, hasGrants := r.granted[name]; hasGrants {
		return granted.permanentRoles
	}
	return r.Principals[name].Roles
}

// WithChanges returns a copy of r with changes.
func (r *Registry) WithChanges(changes certificate.ChangeSet) *Registry {
	next := &Registry{Principals: maps.Clone(r.Principals), Resources: maps.Clone(r.Resources), granted: map[string]grantedRoles{}}
	maps.Copy(next.granted, r.granted)
	for _, change := range changes {
		switch {
		case change.Kind == certificate.ChangePutPrincipal:
			next.PutPrincipal(change.Name, change.Roles, next.granted[change.Name].grants, change.Attributes)
		case change.Kind == certificate.ChangeSetGrants && next.Principals[change.Name] != nil:
			next.PutPrincipal(change.Name, next.getPermanentRoles(change.Name), change.Grants, next.Principals[change.Name].Attributes)
		case change.Kind == certificate.ChangeRevoke && len(change.Keys) == 0:
			delete(next.Principals, change.Name)
		case change.Kind == certificate.ChangePutResource:
			next.Resources[change.Name] = &Resource{Name: change.Name, Attributes: change.Attributes}
		case change.Kind == certificate.ChangeDeleteResource:
			delete(next.Resources, change.Name)
		}
	}
	return next
}

// RegistrySelection says which parts of a registry to read.
type RegistrySelection struct {
	HasPrincipals, HasResources bool
	// ResourceNames, if not nil, limits the resources.
	ResourceNames []string
}

// ProposalCheck finds the problems that a change set would introduce. The commands and the members both use it.
type ProposalCheck struct {
	// Current is the policy in force, compiled under Rules.
	Current *Set
	Rules   certificate.RulesVersion
	// LoadRegistry returns the selected parts of the registry in force.
	LoadRegistry func(RegistrySelection) (*Registry, error)
}

// FindNewProblems returns the mismatches between the policy and the registry that changes would introduce.
func (c ProposalCheck) FindNewProblems(changes certificate.ChangeSet) ([]Problem, error) {
	return c.compareProblems(changes, nil)
}

// ScreenChanges is FindNewProblems, except that it may return nothing if no problem blocks the changes.
func (c ProposalCheck) ScreenChanges(changes certificate.ChangeSet) ([]Problem, error) {
	// Under an unchanged policy and without a deletion, only a changed resource can have a new problem that blocks. Checking
	// the others takes seconds, and is needed only to tell which of the problems are real.
	if resourceNames := ListResourceNames(changes); resourceNames != nil && !changes.HasKind(certificate.ChangeSetPolicy, certificate.ChangeDeleteResource) {
		problems, err := c.compareProblems(changes, resourceNames)
		if len(problems) == 0 {
			return nil, err
		}
	}
	return c.FindNewProblems(changes)
}

func (c ProposalCheck) compareProblems(changes certificate.ChangeSet, resourceNames []string) (_ []Problem, err error) {
	affectsPrincipals := changes.HasKind(certificate.ChangeSetPolicy, certificate.ChangePutPrincipal, certificate.ChangeSetGrants, certificate.ChangeRevoke)
	affectsResources := changes.HasKind(certificate.ChangeSetPolicy, certificate.ChangePutResource, certificate.ChangeDeleteResource)
	if !affectsPrincipals && !affectsResources {
		return nil, nil
	}
	next := c.Current
	if i := slices.IndexFunc(changes, func(change certificate.Change) bool { return change.Kind == certificate.ChangeSetPolicy }); i >= 0 {
		next, err = CompileUnder(c.Rules, changes[i].Policy)
		if err != nil {
			return nil, err
		}
	}
	selection := RegistrySelection{affectsPrincipals, affectsResources && next.DependsOnResources(), resourceNames}
	if next.ComparesPrincipalsWithResources() {
		selection = RegistrySelection{HasPrincipals: true, HasResources: true}
	}
	registry, err := c.LoadRegistry(selection)
	if err != nil {
		return nil, err
	}
	isOld := map[Problem]bool{}
	for _, problem := range c.Current.FindProblems(registry) {
		isOld[problem] = true
	}
	return slices.DeleteFunc(next.FindProblems(registry.WithChanges(changes)), func(problem Problem) bool { return isOld[problem] }), nil
}

// FormatAttribute returns one attribute as a JSON object, for display.
func FormatAttribute(name string, value any) string {
	single, _ := json.Marshal(map[string]any{name: value}) // a context has plain values
	return codec.FormatJSONForDisplay(string(single))
}
