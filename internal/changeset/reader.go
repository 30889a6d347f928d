package changeset

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// Reader reads governance requests, and the values that they replace, from a council.
type Reader struct {
	Client *client.Client
	Signer client.Signer
	// NewContext returns the context of one call.
	NewContext func() (context.Context, context.CancelFunc)
}

// FetchChanges returns the changes that a governance request commits to.
func (r Reader) FetchChanges(request *certificate.Request) (certificate.ChangeSet, error) {
	return Fetch(request, func(id certificate.RequestID) (*client.Result, error) {
		ctx, cancel := r.NewContext()
		defer cancel()
		return r.Client.Get(ctx, r.Signer, request.Principal, id)
	})
}

// Describe returns the diff of changes, which entry proposes and which are not decided if isOpen.
func (r Reader) Describe(entry *certificate.Entry, changes certificate.ChangeSet, isOpen bool) *Diff {
	diff := r.describeValues(entry, changes, isOpen)
	if !isOpen || diff.ReadErr != nil {
		return diff
	}
	overrides, err := r.FetchOverrides(changes)
	if err != nil {
		diff.Text, diff.ReadErr = "The current state could not be read, so the loss of inherited attributes may be unmarked.\n"+diff.Text, err
	}
	diff.addOverrides(overrides)
	return diff
}

// describeValues is Describe without the overrides. A governance request of the first release
// records no replaced value, so while it is open it is compared with the current state.
func (r Reader) describeValues(entry *certificate.Entry, changes certificate.ChangeSet, isOpen bool) *Diff {
	lacksValue := func(change certificate.Change) bool { return change.Previous == nil && change.Kind.ReplacesValue() }
	needsState := func(change certificate.Change) bool { return lacksValue(change) || needsCurrentRoles(&change) }
	// The help desk can give nobody a privilege. The owner of a key, and a principal that suspends itself, may not read the state.
	isImmediate := hasOnlySuspensions(changes) && len(entry.Decision.Requirements) == 0
	if !isOpen || certificate.NeedsHelpdesk(entry.Decision.Requirements) || isImmediate || !slices.ContainsFunc(changes, needsState) {
		return DescribeLogged(entry, changes, r.Client.Council())
	}
	current, err := r.FetchCurrent(changes)
	if err != nil {
		diff := NewDiff(changes, r.Client.Council())
		diff.Text, diff.ReadErr = "The current state could not be read, so new privileges may be unmarked.\n"+diff.Text, err
		return diff
	}
	diff := NewDiff(current.fillMissing(changes), r.Client.Council())
	if slices.ContainsFunc(changes, lacksValue) {
		diff.Text = "Compared with the current state, because the proposal does not record the values that it replaces.\n" + diff.Text
	}
	return diff
}

// hasOnlySuspensions reports whether changes may take effect without a review.
func hasOnlySuspensions(changes certificate.ChangeSet) bool {
	return !slices.ContainsFunc(changes, func(change certificate.Change) bool { return change.Kind != certificate.ChangeSuspend })
}

// needsCurrentRoles reports whether the marks of change depend on roles that it does not record.
func needsCurrentRoles(change *certificate.Change) bool {
	return extendsAccess(change) || removesPrincipal(change)
}

// extendsAccess reports whether change may let a key sign with roles of its principal that it does not name.
func extendsAccess(change *certificate.Change) bool {
	switch change.Kind {
	case certificate.ChangeAddKeys, certificate.ChangeResume, certificate.ChangeSetPeriod, certificate.ChangeSetKeyPeriod:
		return true
	}
	return change.Kind == certificate.ChangePutPrincipal && len(change.Keys) > 0 && hasPreviousRecord(change) // it does not name the grants
}

// Current holds the part of the council's state that a change set replaces, as a quorum reports it.
// No certificate follows for a change that equals it, so f + 1 members, which can be out of date, are not enough.
type Current struct {
	Settings *client.Settings
	// OmitsRevoked makes Complete leave out revoked keys and principals, which a roster may still list. The council refuses both.
	OmitsRevoked bool

	principals map[string]client.Principal
	resources  map[string]client.Resource
}

// NeedsPrevious reports whether change replaces a value, or was computed from one.
func NeedsPrevious(change certificate.Change) bool {
	return change.Kind.ReplacesValue() || change.Previous != nil
}

// FetchCurrent returns the values that changes would replace now.
func (r Reader) FetchCurrent(changes certificate.ChangeSet) (current *Current, err error) {
	var principalNames, resourceNames []string
	for _, change := range changes {
		switch change.Kind {
		case certificate.ChangePutPrincipal, certificate.ChangeAddKeys, certificate.ChangeResume, certificate.ChangeSuspend, certificate.ChangeRevoke,
			certificate.ChangeSetPeriod, certificate.ChangeSetGrants, certificate.ChangeSetKeyPeriod, certificate.ChangeSetKeyClass, certificate.ChangeSetReviewStart:
			principalNames = append(principalNames, change.Name)
		case certificate.ChangePutResource, certificate.ChangeDeleteResource:
			resourceNames = append(resourceNames, change.Name)
		}
	}
	ctx, cancel := r.NewContext()
	defer cancel()
	current = &Current{}
	// The help desk, whose changes replace no value, may not read the settings.
	if slices.ContainsFunc(changes, NeedsPrevious) {
		current.Settings, err = r.Client.GetSettings(ctx, r.Signer)
		if err != nil {
			return nil, err
		}
	}
	current.principals, err = r.Client.FindPrincipals(ctx, r.Signer, principalNames)
	if err != nil {
		return nil, err
	}
	current.resources, err = r.Client.FindResources(ctx, r.Signer, resourceNames)
	return current, err
}

// Complete returns change with the value that it replaces, and without the keys
// that its principal holds, so that every key that a reviewer sees is new.
// isRedundant means that it equals the current state, or that c.OmitsRevoked leaves it out.
func (c *Current) Complete(change certificate.Change) (completed certificate.Change, isRedundant bool) {
	previous := &certificate.Previous{Exists: true}
	switch change.Kind {
	case certificate.ChangeSetPolicy:
		previous.Policy = c.Settings.Policy
	case certificate.ChangeSetThreshold:
		previous.Value = c.Settings.Threshold
	case certificate.ChangeSetSnapshotPeriod:
		previous.Value = uint32(c.Settings.SnapshotPeriod.Milliseconds())
	case certificate.ChangeSetHelpdeskThreshold:
		previous.Value = c.Settings.HelpdeskThreshold
	case certificate.ChangeSetEnrollmentDelay:
		previous.Value = uint32(c.Settings.EnrollmentDelay.Seconds())
	case certificate.ChangeSuspend:
		return change, len(change.Keys) == 0 && c.principals[change.Name].Status == client.PrincipalSuspended
	case certificate.ChangeSetRetention:
		previous.Value = c.Settings.Retention.DayCount
	case certificate.ChangeSetLeaderOrder:
		previous.Sites = c.Settings.LeaderOrder
	case certificate.ChangePutPrincipal:
		principal, exists := c.principals[change.Name]
		previous = &certificate.Previous{Exists: exists, Roles: principal.Roles, Attributes: principal.Attributes}
		// Unless c.OmitsRevoked, the council must see, and refuse, a revoked key of a principal that is not revoked itself.
		isRevoked := principal.Status == client.PrincipalRevoked
		change.Keys = slices.DeleteFunc(slices.Clone(change.Keys), func(key certificate.PrincipalKey) bool {
			return slices.ContainsFunc(principal.Keys, func(held client.RegisteredKey) bool {
				return held.PublicKey == key && (isRevoked || c.OmitsRevoked || held.Status != client.PrincipalRevoked)
			})
		})
		if isRevoked && c.OmitsRevoked && len(change.Keys) == 0 { // a new key is a new person's, who needs another name
			change.Previous = previous
			return change, true
		}
	case certificate.ChangeSetPeriod, certificate.ChangeSetGrants:
		return c.completeTerms(change)
	case certificate.ChangeSetKeyPeriod:
		if change.Previous != nil {
			change.Previous = GetPreviousKeyPeriod(new(c.principals[change.Name]), change.Keys[0])
		}
		return change, false
	case certificate.ChangePutResource, certificate.ChangeDeleteResource:
		resource, exists := c.resources[change.Name]
		previous = &certificate.Previous{Exists: exists, Attributes: resource.Attributes}
	default:
		return change, false
	}
	change.Previous = previous
	return change, isUnchanged(&change)
}

// CheckPrevious fails if a change has a Previous that is not the current value. A command sets it for a
// change that it has computed from an earlier read, and that would undo what was written since.
func (c *Current) CheckPrevious(changes certificate.ChangeSet) error {
	for _, change := range changes {
		if completed, _ := c.Complete(change); change.Previous != nil && !change.Previous.Equal(completed.Previous) {
			return fmt.Errorf("another proposal changed %q while this command ran; run it again", change.Name)
		}
	}
	return nil
}

// RequireReview returns effective, which holds those of changes that are not redundant. If only suspensions remain, it adds
// one unchanged row, since they would take effect without review, and a truncated roster could suspend everybody.
func (c *Current) RequireReview(effective, changes certificate.ChangeSet) certificate.ChangeSet {
	if len(effective) == 0 || !hasOnlySuspensions(effective) {
		return effective
	}
	for _, change := range changes {
		if change.Kind == certificate.ChangePutPrincipal && c.principals[change.Name].Status != client.PrincipalRevoked {
			return slices.Concat(certificate.ChangeSet{change}, effective)
		}
	}
	// Every row is of a revoked principal. The council denies this, with that cause.
	return slices.Concat(changes[:1], effective)
}

// DescribeRevoked returns one line for each kind of thing in changes that c.OmitsRevoked leaves out, with its first principals.
func (c *Current) DescribeRevoked(changes certificate.ChangeSet) []string {
	var omissions []policy.Problem
	for _, change := range changes {
		principal, exists := c.principals[change.Name]
		if !exists || !c.OmitsRevoked || change.Kind != certificate.ChangePutPrincipal && change.Kind != certificate.ChangeSetGrants {
			continue
		}
		isListedAndRevoked := func(held client.RegisteredKey) bool {
			return held.Status == client.PrincipalRevoked && slices.Contains(change.Keys, held.PublicKey)
		}
		switch _, isRedundant := c.Complete(change); {
		case principal.Status == client.PrincipalRevoked && isRedundant:
			omissions = append(omissions, policy.Problem{Text: "Left out the rows of these revoked principals", Subject: change.Name})
		case principal.Status != client.PrincipalRevoked && slices.ContainsFunc(principal.Keys, isListedAndRevoked):
			omissions = append(omissions, policy.Problem{Text: "Left out a revoked key in the rows of these principals", Subject: change.Name})
		}
	}
	return policy.SummarizeProblems(omissions)
}

// fillMissing returns a copy of changes, for display, in which those without a Previous have the current value.
// The Previous of a change that needsCurrentRoles also gets the roles and the grants of its principal.
func (c *Current) fillMissing(changes certificate.ChangeSet) certificate.ChangeSet {
	changes = slices.Clone(changes)
	for i, change := range changes {
		if change.Previous == nil {
			change, _ = c.Complete(change)
		}
		if principal, exists := c.principals[change.Name]; exists && needsCurrentRoles(&change) {
			previous := *cmp.Or(change.Previous, &certificate.Previous{Exists: true})
			if change.Kind != certificate.ChangePutPrincipal {
				previous.Roles = principal.Roles
			}
			previous.Grants, change.Previous = principal.Grants, &previous
		}
		changes[i] = change
	}
	return changes
}
