package state

import (
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// From Rules6 a change set is denied if it takes an inherited attribute from a resource, unless it names that attribute in a
// certificate.ChangeOverrideInherited. A change of an ancestor affects any number of descendants, so the rule ends at a limit
// of work, and passes what it has not reached. ProposedChanges.Check has no limit, and f + 1 members must have made it.

const (
	// maxOverrideCheckWork is charged to every change set with a resource. It covers about 500 resources of three segments.
	maxOverrideCheckWork = 5 * time.Millisecond
	// attributeWork is that of comparing and describing one inherited attribute, apart from its bytes.
	attributeWork = 2 * time.Microsecond
	// inheritedByteWork is that of decoding one byte of such an attribute, and of formatting it.
	inheritedByteWork = 100 * time.Nanosecond
)

// ErrDisablesRestriction means that a restriction would stop applying under a change set that has no waiver for it.
var ErrDisablesRestriction = errors.New("a restriction would stop applying")

func newRestrictionError(problem string, waiver certificate.ChangeKind) error {
	return fmt.Errorf("%w: %.1000s; if that is meant, propose it with the change or the flag %s", ErrDisablesRestriction, problem, waiver)
}

// checkOverrides returns ErrDisablesRestriction if changes, which turn current into next, introduce an override that they do not name.
func checkOverrides(current, next *registry, changes certificate.ChangeSet) error {
	overridden, work := changes.FindOverriddenAttributes(), time.Duration(0)
	before, after := map[string]certificate.Context{}, map[string]certificate.Context{}
	for name := range next.iterateAffectedResources(changes) {
		work += current.copyLineage(before, name) + next.copyLineage(after, name)
		work += estimateOverrideWork(before, after, name)
		if work > maxOverrideCheckWork {
			return nil
		}
		if _, isRegistered := after[name]; !isRegistered {
			continue
		}
		for _, override := range policy.ListResourceOverrides(before, after, name) {
			if !overridden[override.Attribute] {
				return newRestrictionError(policy.SummarizeOverrides([]policy.Override{override})[0], certificate.ChangeOverrideInherited)
			}
		}
	}
	return nil
}

// iterateAffectedResources iterates over the resources that changes register or delete, and then over the descendants that each has in r.
func (r *registry) iterateAffectedResources(changes certificate.ChangeSet) iter.Seq[string] {
	return func(yield func(string) bool) {
		names := policy.ListResourceNames(changes)
		for _, name := range names {
			if !yield(name) {
				return
			}
		}
		for _, name := range names {
			prefix := name + "/"
			for descendant := range r.resources.iterateFrom(prefix) {
				if !strings.HasPrefix(descendant.Name, prefix) {
					break
				}
				if !yield(descendant.Name) {
					return
				}
			}
		}
	}
}

// copyLineage replaces the contents of lineage with the registrations of resource and its ancestors, and returns the work of that.
func (r *registry) copyLineage(lineage map[string]certificate.Context, resource string) (work time.Duration) {
	clear(lineage)
	for name := range policy.ResourceLineage(resource) {
		work += lookupWork
		if registered, ok := r.resources.Get(name); ok {
			lineage[name] = registered.Attributes
		}
	}
	return work + lookupWork // the search for descendants
}

// estimateOverrideWork bounds policy.ListResourceOverrides, which searches the lineage for each attribute of the nearest ancestor.
func estimateOverrideWork(before, after map[string]certificate.Context, resource string) time.Duration {
	var inherited certificate.Context
	hasAncestor, size, segmentCount := false, 0, 0
	for name := range policy.ResourceLineage(resource) {
		attributes, isRegistered := after[name]
		if isRegistered && name != resource && !hasAncestor {
			inherited, hasAncestor = attributes, true
		}
		size += before[name].EncodedSize() + attributes.EncodedSize()
		segmentCount++
	}
	work := time.Duration(inherited.EncodedSize()) * inheritedByteWork
	for range inherited.All() {
		work += attributeWork + time.Duration(segmentCount)*roleWork + time.Duration(size)*attributeByteWork
	}
	return work
}
