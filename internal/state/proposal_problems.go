package state

import (
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"weak"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// ListProposalProblems describes each restriction that would stop applying under the change set that request proposes or
// approves. It returns nothing for any other request. No decision depends on it: it can take seconds in a large
// registry, and some of its findings are guesses that an administrator may overrule.
func (d *Directory) ListProposalProblems(request *certificate.Request) []string {
	changes, _ := d.findProposedChanges(request)
	if !changes.MayDisableRestriction() {
		return nil
	}
	return append(d.listPolicyProblems(changes), policy.SummarizeOverrides(d.listOverrides(changes))...)
}

// ProposedChanges is a change set that members must check before they admit its proposal or an approval of it.
type ProposedChanges struct {
	directory *Directory
	changes   certificate.ChangeSet
	encoded   []byte
	// Key is equal for all ProposedChanges with the same result of Check.
	Key ProposedChangesKey
}

// ProposedChangesKey identifies the result of ProposedChanges.Check. It keeps no registry in memory.
type ProposedChangesKey struct {
	// A new proposal has registry and digest.
	registry weak.Pointer[registry]
	digest   certificate.Hash
	// A pending one has its own index, and that of Directory.GetLastChangeIndex.
	pendingIndex, changeIndex uint64
}

// MayProposeChanges is a condition of FindProposedChanges that reads no change set.
func (d *Directory) MayProposeChanges(request *certificate.Request) bool {
	if request.Kind == certificate.RequestReview && request.Approve {
		pending, ok := d.FindPending(request.Target.Principal, request.Target.ID)
		if !ok || pending.isAction() {
			return false
		}
	} else if request.Kind != certificate.RequestGovernance {
		return false
	}
	principal, denial := d.checkSigner(request.Principal, request.KeyID)
	return d.Rules() >= certificate.Rules6 && denial == 0 && principal.HasRole(certificate.RoleAdministrator)
}

// FindProposedChanges returns the change set that request proposes or approves, if that may disable a restriction.
// Before Rules6 it returns none, because no waiver could overrule the check.
func (d *Directory) FindProposedChanges(request *certificate.Request) (_ ProposedChanges, isFound bool) {
	if !d.MayProposeChanges(request) {
		return ProposedChanges{}, false
	}
	changes, encoded := d.findProposedChanges(request)
	if !changes.MayDisableRestriction() {
		return ProposedChanges{}, false
	}
	if pending, isPending := d.FindPending(request.Target.Principal, request.Target.ID); isPending {
		return ProposedChanges{d, changes, encoded, d.makePendingChangesKey(pending)}, true
	}
	return ProposedChanges{d, changes, encoded, ProposedChangesKey{registry: weak.Make(d.registry), digest: sha256.Sum256(encoded)}}, true
}

// GetPendingChanges returns the change set of the proposal pending.
func (d *Directory) GetPendingChanges(pending *Pending) ProposedChanges {
	changes, _ := parseNewChangeSet(pending.Changes, d.Rules()) // nil has no problem
	return ProposedChanges{d, changes, pending.Changes, d.makePendingChangesKey(pending)}
}

func (d *Directory) makePendingChangesKey(pending *Pending) ProposedChangesKey {
	return ProposedChangesKey{pendingIndex: pending.Index, changeIndex: d.GetLastChangeIndex()}
}

// isDenied reports whether the rules deny p, with a denial that is certified and final, which a refusal is not. The check of a pending
// proposal outlasts changes that could end most causes of a denial, so only a stale one counts for it.
func (p ProposedChanges) isDenied() bool {
	if p.Key.pendingIndex != 0 {
		return errors.Is(p.directory.checkPreconditions(p.changes, p.Key.pendingIndex), ErrStaleChange)
	}
	_, err := p.directory.tryChangeSet(p.encoded, p.directory.logSize)
	return err != nil
}

// Check returns ErrDisablesRestriction for a problem that no waiver in the change set overrules, unless isDenied. It can take seconds.
func (p ProposedChanges) Check() error {
	if p.isDenied() {
		return nil
	}
	overridden := p.changes.FindOverriddenAttributes()
	overrides := slices.DeleteFunc(p.directory.listOverrides(p.changes), func(override policy.Override) bool { return overridden[override.Attribute] })
	lines, waiver := policy.SummarizeOverrides(overrides), certificate.ChangeOverrideInherited
	if len(lines) == 0 && !p.changes.HasKind(certificate.ChangeIgnoreProblems) {
		lines, waiver = p.directory.listPolicyProblems(p.changes), certificate.ChangeIgnoreProblems
	}
	if len(lines) == 0 {
		return nil
	}
	return newRestrictionError(lines[0], waiver)
}

func (d *Directory) listPolicyProblems(changes certificate.ChangeSet) []string {
	check := policy.ProposalCheck{Current: d.Policy(), Rules: d.Rules(), LoadRegistry: d.copyRegistry}
	problems, _ := check.ScreenChanges(changes) // a policy that does not compile is denied
	return policy.SummarizeProblems(slices.DeleteFunc(problems, func(problem policy.Problem) bool { return !problem.BlocksChange }))
}

// findProposedChanges returns nil unless an administrator proposes or approves a well-formed change set with request.
func (d *Directory) findProposedChanges(request *certificate.Request) (_ certificate.ChangeSet, encoded []byte) {
	if principal, ok := d.FindPrincipal(request.Principal); !ok || !principal.HasRole(certificate.RoleAdministrator) {
		return nil, nil
	}
	if request.Kind == certificate.RequestGovernance {
		encoded, _ = d.assembleChanges(request)
	} else if pending, ok := d.FindPending(request.Target.Principal, request.Target.ID); ok && request.Approve {
		encoded = pending.Changes
	}
	changes, err := parseNewChangeSet(encoded, d.Rules())
	if err != nil || CheckChangeSetCost(changes) != nil {
		return nil, nil
	}
	return changes, encoded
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
