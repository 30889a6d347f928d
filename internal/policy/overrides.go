package policy

import (
	"fmt"
	"maps"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// Override is an attribute of Ancestor that Resource would not have, or would have with another value.
// A resource has only the attributes of its nearest registration, so a change that does not name an attribute can remove it.
type Override struct {
	Resource  string `json:"resource"`
	Ancestor  string `json:"ancestor"`
	Attribute string `json:"attribute"`
	// IsRemoved is false if Resource has the attribute with another value.
	IsRemoved bool `json:"removed"`

	// inheritedText is the ancestor's attribute as a JSON object.
	inheritedText string
}

// registrations holds the attributes of registered resources, by name.
type registrations map[string]certificate.Context

// listAncestors returns the registered ancestors of resource, nearest first.
func (r registrations) listAncestors(resource string) (ancestors []string) {
	for name := range ResourceLineage(resource) {
		if _, isRegistered := r[name]; isRegistered && name != resource {
			ancestors = append(ancestors, name)
		}
	}
	return ancestors
}

// findAncestorWith returns the attributes of the nearest ancestor of resource that has attribute.
func (r registrations) findAncestorWith(resource, attribute string) (attributes certificate.Context, isFound bool) {
	for _, ancestor := range r.listAncestors(resource) {
		if _, ok := r[ancestor].Get(attribute); ok {
			return r[ancestor], true
		}
	}
	return attributes, false
}

// ListOverrides returns the overrides that changes introduce, sorted by resource and attribute. current
// must hold the registered resources that changes name, their ancestors and their descendants.
func ListOverrides(current map[string]certificate.Context, changes certificate.ChangeSet) (overrides []Override) {
	before, after := registrations(current), registrations{}
	maps.Copy(after, before)
	for _, change := range changes {
		switch change.Kind {
		case certificate.ChangePutResource:
			after[change.Name] = change.Attributes
		case certificate.ChangeDeleteResource:
			delete(after, change.Name)
		}
	}
	for _, resource := range slices.Sorted(maps.Keys(after)) {
		overrides = append(overrides, ListResourceOverrides(before, after, resource)...)
	}
	return overrides
}

// ListResourceOverrides returns the overrides that a change from current to next introduces for resource,
// which next must register. Both must hold the registrations of resource and of its ancestors.
func ListResourceOverrides(current, next map[string]certificate.Context, resource string) (overrides []Override) {
	before, after := registrations(current), registrations(next)
	ancestors := after.listAncestors(resource)
	if len(ancestors) == 0 {
		return nil
	}
	ancestor := ancestors[0]
	for attribute, value := range after[ancestor].All() {
		if hasEqualField(after[resource], after[ancestor], attribute) {
			continue
		}
		_, isOwn := after[resource].Get(attribute)
		if isOwn && before.isNewReplacement(resource, attribute, after[resource]) || !isOwn && !before.hides(resource, attribute, after[ancestor]) {
			overrides = append(overrides, Override{resource, ancestor, attribute, !isOwn, FormatAttribute(attribute, value)})
		}
	}
	return overrides
}

// hides reports whether resource is registered without attribute, although an ancestor has the value that it has in inherited.
func (r registrations) hides(resource, attribute string, inherited certificate.Context) bool {
	own, isRegistered := r[resource]
	_, isOwn := own.Get(attribute)
	ancestor, _ := r.findAncestorWith(resource, attribute)
	return isRegistered && !isOwn && hasEqualField(ancestor, inherited, attribute)
}

// isNewReplacement reports whether the attribute in next, the next attributes of resource, replaces a value that
// resource inherits in r, or is a value that resource keeps and that differs from that of no ancestor in r.
func (r registrations) isNewReplacement(resource, attribute string, next certificate.Context) bool {
	own, isRegistered := r[resource]
	if isRegistered {
		ancestor, isFound := r.findAncestorWith(resource, attribute)
		return hasEqualField(own, next, attribute) && (!isFound || hasEqualField(own, ancestor, attribute))
	}
	ancestors := r.listAncestors(resource)
	if len(ancestors) == 0 {
		return false
	}
	_, isInherited := r[ancestors[0]].Get(attribute)
	return isInherited && !hasEqualField(next, r[ancestors[0]], attribute)
}

func hasEqualField(a, b certificate.Context, name string) bool {
	return slices.Equal(a.AppendField(nil, name), b.AppendField(nil, name))
}

// ListResourceNames returns the resources that changes register or delete, or nil.
func ListResourceNames(changes certificate.ChangeSet) (names []string) {
	for _, change := range changes {
		if change.Kind == certificate.ChangePutResource || change.Kind == certificate.ChangeDeleteResource {
			names = append(names, change.Name)
		}
	}
	return names
}

// SummarizeOverrides returns one line for each attribute of an ancestor, with its first resources. The lines are not escaped.
func SummarizeOverrides(overrides []Override) []string {
	problems := make([]Problem, len(overrides))
	for i, override := range overrides {
		effect := "is REPLACED for"
		if override.IsRemoved {
			effect = "is NOT INHERITED by"
		}
		problems[i] = Problem{
			Text:    fmt.Sprintf("attribute %s of %q %s", override.inheritedText, override.Ancestor, effect),
			Subject: fmt.Sprintf("%q", override.Resource),
		}
	}
	return SummarizeProblems(problems)
}
