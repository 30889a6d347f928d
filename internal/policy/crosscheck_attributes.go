package policy

import (
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sort"
	"strings"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"
	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	principalVariable types.String = "principal"
	resourceVariable  types.String = "resource"
)

// builtInAttributes lists, by variable, the attributes that the council sets.
var builtInAttributes = map[types.String][]types.String{principalVariable: {nameAttribute}, resourceVariable: {pathAttribute, frozenAttribute}}

// FindResource implements Environment.
func (r *Registry) FindResource(name string) (*Resource, bool) {
	resource, ok := r.Resources[name]
	return resource, ok
}

// IsFrozen implements Environment. No resource is frozen.
func (*Registry) IsFrozen(string, certificate.Timestamp) bool { return false }

func isVariable(node ast.IsNode, name types.String) bool {
	variable, ok := node.(ast.NodeTypeVariable)
	return ok && variable.Name == name
}

// readsAttributes reports whether r reads a registered attribute of variable.
func (r *rule) readsAttributes(variable types.String) (isRead bool) {
	isRead = variable == resourceVariable && strings.HasPrefix(r.quota.groupBy, "resource.")
	inspectConditions(&ast.Policy{Conditions: r.bodies}, func(node ast.IsNode) bool {
		access, ok := node.(ast.NodeTypeAccess)
		isRead = isRead || ok && isVariable(access.Arg, variable) && !slices.Contains(builtInAttributes[variable], access.Value)
		return !isRead
	})
	return isRead
}

// listPermits returns the permits that share an action with r. A request that
// matches none of them is denied whether or not r fails.
func (s *Set) listPermits(r *rule) (permits []*rule) {
	if !r.isForbid {
		return []*rule{r}
	}
	isWithin := func(inner, outer []string) bool {
		return slices.ContainsFunc(inner, func(action string) bool {
			return slices.ContainsFunc(outer, func(group string) bool { return strings.HasPrefix(action+".", group+".") })
		})
	}
	for _, permit := range s.rules {
		if !permit.isForbid && (r.actions == nil || permit.actions == nil || isWithin(r.actions, permit.actions) || isWithin(permit.actions, r.actions)) {
			permits = append(permits, permit)
		}
		if slices.Contains(s.reviewForbids, r) {
			for _, requirement := range permit.requirements {
				permits = append(permits, &rule{principal: scope{entity: newUID(roleType, requirement.Role)}, resource: permit.resource})
			}
		}
	}
	return permits
}

func (s *Set) findAttributeProblems(registry *Registry) []Problem {
	principals := slices.SortedFunc(maps.Values(registry.Principals), func(a, b *Principal) int { return strings.Compare(a.Name, b.Name) })
	resourceNames := slices.Sorted(maps.Keys(registry.Resources))
	// A rule that reads a unique attribute, such as a serial number, is evaluated for each entity.
	problemsByRule := make([][]Problem, len(s.rules))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, r := range s.rules {
		group.Go(func() error {
			problemsByRule[i] = s.findRuleAttributeProblems(r, registry, principals, resourceNames)
			return nil
		})
	}
	_ = group.Wait() // no task fails
	principalAttributes, resourceAttributes := map[string]certificate.Context{}, map[string]certificate.Context{}
	for name, principal := range registry.Principals {
		principalAttributes[name] = principal.Attributes
	}
	for name, resource := range registry.Resources {
		resourceAttributes[name] = resource.Attributes
	}
	return slices.Concat(slices.Concat(problemsByRule...), s.findMisspelledAttributes(principalVariable, principalAttributes), s.findMisspelledAttributes(resourceVariable, resourceAttributes),
		s.findMiscasedValues(principalVariable, principalAttributes, func(r *rule, name string) bool { return r.principal.matchesPrincipal(registry.Principals[name]) }),
		s.findMiscasedValues(resourceVariable, resourceAttributes, func(r *rule, name string) bool {
			return r.resource.matchesResource(name) || strings.HasPrefix(string(r.resource.entity.ID), name+string(resourceSeparator)) // the scope may inherit from name
		}))
}

// findRuleAttributeProblems takes the principals and the names of the resources of registry, both sorted.
func (s *Set) findRuleAttributeProblems(r *rule, registry *Registry, principals []*Principal, resourceNames []string) (problems []Problem) {
	readsPrincipal, readsResource := r.readsAttributes(principalVariable), r.readsAttributes(resourceVariable)
	if !readsPrincipal && !readsResource {
		return nil
	}
	permits := s.listPermits(r)
	registeredNames := r.selectResources(slices.Clone(findPrefixRange(resourceNames, string(r.resource.entity.ID))), permits)
	inheritingNames := r.selectResources(r.listInheritingResources(registry, permits), permits)
	var examples *attributeExamples
	if r.mayRestrict() {
		examples = &attributeExamples{r, registry, slices.Concat(registeredNames, inheritingNames), map[entityRead]types.Value{}}
	}
	if readsPrincipal {
		problems = r.findPrincipalProblems(principals, permits, examples)
	}
	if readsResource {
		problems = append(problems, r.findResourceProblems(registry, registeredNames, inheritingNames, examples)...)
	}
	return problems
}

// findPrincipalProblems checks those of principals that are in the scope of r, and of one of permits.
func (r *rule) findPrincipalProblems(principals []*Principal, permits []*rule, examples *attributeExamples) (problems []Problem) {
	cache := r.newFailureCache(principalVariable, examples)
	for _, principal := range principals {
		isInScope := func(r *rule) bool { return r.principal.matchesPrincipal(principal) }
		if !isInScope(r) || !slices.ContainsFunc(permits, isInScope) {
			continue
		}
		for _, err := range cache.listFailures(Request{Principal: principal}) {
			problems = append(problems, r.newFailureProblem(err, principalVariable, principal.Name))
		}
	}
	return problems
}

// newFailureProblem describes a result of listFailures for the entity name.
func (r *rule) newFailureProblem(err error, variable types.String, name string) Problem {
	_, isMismatch := errors.AsType[typeMismatchError](err)
	text := fmt.Sprintf("policy %q can fail (%v) for these %ss", r.id, err, string(variable))
	return Problem{Text: text, Subject: name, BlocksChange: isMismatch && r.mayRestrict()}
}

// findPrefixRange returns the part of the sorted names that starts with prefix.
func findPrefixRange(names []string, prefix string) []string {
	start, _ := slices.BinarySearch(names, prefix)
	names = names[start:]
	return names[:sort.Search(len(names), func(i int) bool { return !strings.HasPrefix(names[i], prefix) })]
}

// selectResources deletes from names those that are outside the scope of r, or of all of permits.
func (r *rule) selectResources(names []string, permits []*rule) []string {
	return slices.DeleteFunc(names, func(name string) bool {
		isInScope := func(r *rule) bool { return r.resource.matchesResource(name) }
		return !isInScope(r) || !slices.ContainsFunc(permits, isInScope)
	})
}

// listInheritingResources returns, sorted, the resources that r or one of permits names, and that have the attributes
// of an ancestor. That ancestor may itself be outside their scopes.
func (r *rule) listInheritingResources(registry *Registry, permits []*rule) (names []string) {
	for _, naming := range append([]*rule{r}, permits...) {
		for _, name := range naming.listTestedNames(resourceType) {
			registration := (&Request{Resource: name, Environment: registry}).findResource()
			if registration != &unregisteredResource && registration.Name != name {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// findResourceProblems reports only the mismatches of inheritingNames, since no request may ever name such a resource.
func (r *rule) findResourceProblems(registry *Registry, names, inheritingNames []string, examples *attributeExamples) (problems []Problem) {
	getKind := func(name string) string {
		kind, _, _ := strings.Cut(name, string(resourceSeparator))
		return kind
	}
	cache, nobody := r.newFailureCache(resourceVariable, examples), &Principal{}
	check := func(name string) []error {
		return cache.listFailures(Request{Principal: nobody, Resource: name, Environment: registry})
	}
	passingKinds := map[string]bool{}
	for _, name := range names {
		errs := check(name)
		if _, hasAttribute := errors.AsType[typeMismatchError](errors.Join(errs...)); len(errs) == 0 || hasAttribute {
			passingKinds[getKind(name)] = true
		}
		for _, err := range errs {
			problems = append(problems, r.newFailureProblem(err, resourceVariable, name))
		}
	}
	for _, name := range inheritingNames {
		for _, err := range check(name) {
			if _, isMismatch := errors.AsType[typeMismatchError](err); isMismatch {
				passingKinds[getKind(name)] = true
				problems = append(problems, r.newFailureProblem(err, resourceVariable, name))
			}
		}
	}
	if len(names) == 0 && len(problems) == 0 {
		if errs := check(string(r.resource.entity.ID)); len(errs) > 0 {
			return []Problem{{Text: fmt.Sprintf("policy %q can fail (%v), and no resource in its scope is registered", r.id, errs[len(errs)-1])}}
		}
	}
	if r.resource.entity.IsZero() && r.actions != nil && len(passingKinds) > 0 {
		// A policy for one action is not meant for the kinds of resource that never have its attributes.
		problems = slices.DeleteFunc(problems, func(problem Problem) bool { return !passingKinds[getKind(problem.Subject)] })
	}
	return problems
}
