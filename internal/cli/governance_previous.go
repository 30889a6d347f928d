package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// completeChanges returns the change set to propose under id, which may be zero:
// changes with the values that they replace, and without those that would change
// nothing. If all are such, it keeps the first, so that the outcome is certified.
func (s *session) completeChanges(id certificate.RequestID, changes certificate.ChangeSet) (certificate.ChangeSet, error) {
	if !slices.ContainsFunc(changes, func(change certificate.Change) bool { return change.Kind.ReplacesValue() }) {
		return changes, nil
	}
	ctx, cancel := s.newContext()
	defer cancel()
	settings, err := s.client.GetSettings(ctx, s.signer)
	if isReadDenied(err) {
		return changes, nil // the council logs the denial of the proposal
	} else if err != nil {
		return nil, s.explainError(err)
	}
	current, err := s.fetchRegistry(settings, changes)
	if err != nil {
		return nil, err
	}
	attached := slices.Clone(changes)
	var effective certificate.ChangeSet
	// A name that an earlier change writes no longer has its previous value.
	isWritten := map[string]bool{}
	for i := range attached {
		change := &attached[i]
		previous, isUnchanged := current.findPrevious(change)
		if settings.Rules >= certificate.Rules2 {
			change.Previous = previous
		}
		if !isUnchanged || isWritten[change.Name] {
			effective, isWritten[change.Name] = append(effective, *change), true
		}
	}
	// A retry must repeat the logged bytes, although the values that they replace
	// have changed since. Any other content is left to conflict with them.
	if logged := s.findLoggedChanges(id); logged != nil && containsChanges(changes, logged) && containsChanges(logged, effective) {
		return logged, nil
	}
	if len(effective) == 0 {
		effective = attached[:1]
	}
	if omittedCount := len(changes) - len(effective); omittedCount > 0 {
		fmt.Fprintf(s.command.ErrOrStderr(), "Left out %d of %d changes, which equal the current state.\n", omittedCount, len(changes))
	}
	return effective, nil
}

func isReadDenied(err error) bool {
	refusal, ok := errors.AsType[*client.RefusalError](err)
	return ok && (refusal.Reason == bulwarkv1.Reason_REASON_PERMISSION_DENIED || refusal.Reason == bulwarkv1.Reason_REASON_REVOKED)
}

// registryValues holds the part of the council's state that a change set replaces.
type registryValues struct {
	settings   *client.Settings
	principals map[string]client.Principal
	resources  map[string]client.Resource
}

func (s *session) fetchRegistry(settings *client.Settings, changes certificate.ChangeSet) (*registryValues, error) {
	var principalNames, resourceNames []string
	for _, change := range changes {
		switch change.Kind {
		case certificate.ChangePutPrincipal:
			principalNames = append(principalNames, change.Name)
		case certificate.ChangePutResource, certificate.ChangeDeleteResource:
			resourceNames = append(resourceNames, change.Name)
		}
	}
	ctx, cancel := s.newContext()
	defer cancel()
	values := &registryValues{settings: settings}
	var err error
	if values.principals, err = s.client.FindPrincipals(ctx, s.signer, principalNames); err == nil {
		values.resources, err = s.client.FindResources(ctx, s.signer, resourceNames)
	}
	return values, s.explainError(err)
}

// findPrevious returns the value that change replaces, or nil if its kind replaces none.
func (v *registryValues) findPrevious(change *certificate.Change) (previous *certificate.Previous, isUnchanged bool) {
	previous, addsKey := &certificate.Previous{Exists: true}, false
	switch change.Kind {
	case certificate.ChangeSetPolicy:
		previous.Policy = v.settings.Policy
	case certificate.ChangeSetThreshold:
		previous.Value = v.settings.Threshold
	case certificate.ChangeSetSnapshotPeriod:
		previous.Value = uint32(v.settings.SnapshotPeriod.Milliseconds())
	case certificate.ChangePutPrincipal:
		principal, exists := v.principals[change.Name]
		previous = &certificate.Previous{Exists: exists, Roles: principal.Roles, Attributes: principal.Attributes}
		// The council must see, and refuse, a change that names a revoked principal or key.
		addsKey = principal.Status == client.PrincipalRevoked || slices.ContainsFunc(change.Keys, func(key certificate.PrincipalKey) bool {
			return !slices.ContainsFunc(principal.Keys, func(held client.RegisteredKey) bool {
				return held.PublicKey == key && held.Status != client.PrincipalRevoked
			})
		})
	case certificate.ChangePutResource, certificate.ChangeDeleteResource:
		resource, exists := v.resources[change.Name]
		previous = &certificate.Previous{Exists: exists, Attributes: resource.Attributes}
	default:
		return nil, false
	}
	next := certificate.Previous{
		Exists: true, Roles: slices.Compact(slices.Sorted(slices.Values(change.Roles))), Attributes: change.Attributes, Policy: change.Policy, Value: change.Value,
	}
	return previous, change.Kind != certificate.ChangeDeleteResource && !addsKey && next.Equal(previous)
}

// findLoggedChanges returns the change set that the signer proposed under id, or nil.
func (s *session) findLoggedChanges(id certificate.RequestID) certificate.ChangeSet {
	if id == (certificate.RequestID{}) {
		return nil
	}
	ctx, cancel := s.newContext()
	defer cancel()
	result, err := s.client.Get(ctx, s.signer, s.signer.Principal(), id)
	if err != nil || result.Entry.Request.Kind != certificate.RequestGovernance {
		return nil
	}
	logged, _ := s.fetchChanges(result.Entry.Request) // without them, the council reports a conflict
	return logged
}

func removePrevious(changes certificate.ChangeSet) certificate.ChangeSet {
	changes = slices.Clone(changes)
	for i := range changes {
		changes[i].Previous = nil
	}
	return changes
}

// containsChanges reports whether every change of subset is in changes, apart from its Previous.
func containsChanges(changes, subset certificate.ChangeSet) bool {
	encode := func(change certificate.Change) string {
		encoded, _ := removePrevious(certificate.ChangeSet{change}).Encode() // NewGovernanceRequests reports an error
		return string(encoded)
	}
	isPresent := map[string]bool{}
	for _, change := range changes {
		isPresent[encode(change)] = true
	}
	return !slices.ContainsFunc(subset, func(change certificate.Change) bool { return !isPresent[encode(change)] })
}
