package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// From Rules5 two kinds of governance request need no administrator. Any principal can suspend itself or its keys, and the
// help desk enrolls and revokes keys. Its staff could enroll a key of their own under another name, so:
//
//  1. An enrollment needs helpdeskSettings.threshold of them, and the owner can read it.
//  2. Before its Key.ReviewsFrom, an enrolled key signs no review, and suspends none of the keys with which the owner could suspend it.
//  3. No principal has both a built-in role and an enrolled key that administrators have not confirmed.

const (
	defaultHelpdeskThreshold = 2
	defaultEnrollmentDelay   = day
	minEnrollmentDelay       = time.Second
	maxEnrollmentDelay       = 30 * day

	// delegatedByteWork bounds parsing, checking and applying one byte of a change set from a principal who is no administrator.
	delegatedByteWork = 500 * time.Nanosecond
)

// helpdeskSettings is the part of the registry that governs the help desk.
type helpdeskSettings struct {
	// threshold counts the proposer. It is 0 if the role has no powers.
	threshold       int
	enrollmentDelay time.Duration
}

var defaultHelpdeskSettings = helpdeskSettings{defaultHelpdeskThreshold, defaultEnrollmentDelay}

func (s *helpdeskSettings) applyChange(change *certificate.Change) error {
	if change.Kind == certificate.ChangeSetHelpdeskThreshold {
		s.threshold = int(change.Value)
		if change.Value != 0 && (change.Value < minThreshold || change.Value > certificate.MaxReviewerCount) {
			return fmt.Errorf("threshold %d must be 0, or %d to %d", change.Value, minThreshold, certificate.MaxReviewerCount)
		}
		return nil
	}
	s.enrollmentDelay = time.Duration(change.Value) * time.Second
	if s.enrollmentDelay < minEnrollmentDelay || s.enrollmentDelay > maxEnrollmentDelay {
		return fmt.Errorf("enrollment delay %s must be %s to %s", s.enrollmentDelay, minEnrollmentDelay, maxEnrollmentDelay)
	}
	return nil
}

// appendChanges appends the changes that turn defaultHelpdeskSettings into s.
func (s *helpdeskSettings) appendChanges(changes certificate.ChangeSet) certificate.ChangeSet {
	if s.threshold != defaultHelpdeskThreshold {
		changes = append(changes, certificate.Change{Kind: certificate.ChangeSetHelpdeskThreshold, Value: uint32(s.threshold)})
	}
	if s.enrollmentDelay != defaultEnrollmentDelay {
		changes = append(changes, certificate.Change{Kind: certificate.ChangeSetEnrollmentDelay, Value: uint32(s.enrollmentDelay / time.Second)})
	}
	return changes
}

// disableHelpdeskIfRoleIsInUse runs at the switch to Rules5. Those who gave out a role of that name did not mean these powers.
func (r *registry) disableHelpdeskIfRoleIsInUse() {
	isInUse := r.policy.NamesRole(certificate.RoleHelpdesk)
	for principal := range r.principals.iterateFrom("") {
		isInUse = isInUse || principal.Status != StatusRevoked && principal.HasRole(certificate.RoleHelpdesk)
	}
	if isInUse {
		r.helpdesk.threshold = 0
	}
}

// HelpdeskThreshold returns how many of the help desk must agree to its proposal, or 0 if the role has no powers.
func (d *Directory) HelpdeskThreshold() int {
	if d.Rules() < certificate.Rules5 {
		return 0
	}
	return d.registry.helpdesk.threshold
}

// EnrollmentDelay returns the time from an enrollment by the help desk until the key counts for reviews.
func (d *Directory) EnrollmentDelay() time.Duration { return d.registry.helpdesk.enrollmentDelay }

// IsHelpdesk reports whether principal has the powers of the help desk.
func (d *Directory) IsHelpdesk(principal *Principal) bool {
	return d.HelpdeskThreshold() > 0 && principal.HasRole(certificate.RoleHelpdesk)
}

// IsHelpdeskProposal reports whether the help desk, and not the administrators, reviews p.
func (p *Pending) IsHelpdeskProposal() bool {
	return !p.isAction() && certificate.NeedsHelpdesk(p.Requirements)
}

func (d *Directory) listHelpdeskRequirements() []certificate.Requirement {
	return []certificate.Requirement{{Role: certificate.RoleHelpdesk, Count: uint8(max(d.HelpdeskThreshold(), minThreshold) - 1)}}
}

// listProposalRequirements returns the reviewers that the governance request pending needs now.
func (d *Directory) listProposalRequirements(pending *Pending) []certificate.Requirement {
	if pending.IsHelpdeskProposal() {
		return d.listHelpdeskRequirements()
	}
	return d.listGovernanceRequirements()
}

// estimateDelegatedChanges bounds the work on encoded, a change set from a principal who is no administrator.
func (d *Directory) estimateDelegatedChanges(encoded []byte) time.Duration {
	if d.Rules() < certificate.Rules5 || len(encoded) > certificate.MaxDelegatedChangeSize {
		return 0
	}
	return time.Duration(len(encoded)) * delegatedByteWork
}

// decideDelegatedRequest decides an upload or a governance request of a principal who is no administrator.
func (e *executor) decideDelegatedRequest(principal *Principal, input *Input) certificate.Decision {
	request := &input.request
	if e.Rules() < certificate.Rules5 || request.Kind != certificate.RequestGovernance {
		return deny(certificate.ReasonNotAdministrator)
	}
	if len(request.Parts) > 0 || len(request.Payload) > certificate.MaxDelegatedChangeSize {
		return e.denyAsNotAdministrator(fmt.Errorf("only an administrator can propose more than %d bytes of changes", certificate.MaxDelegatedChangeSize))
	}
	changes, _ := e.Rules().ParseProposal(request.Payload) // a malformed one is outside both scopes
	isSelfSuspension := len(changes) == 1 && changes[0].Kind == certificate.ChangeSuspend && changes[0].Name == principal.Name
	var err error
	if isSelfSuspension {
		err = cmp.Or(principal.checkSuspensionHasEffect(changes[0].Keys), e.checkEnrolledKeySuspension(principal.findKey(request.KeyID), changes[0].Keys))
	} else {
		err = e.checkHelpdeskScope(principal, changes)
	}
	if err != nil {
		return e.denyAsNotAdministrator(err)
	}
	if _, mayRequest := e.findGovernanceCharge(request); !mayRequest {
		return deny(certificate.ReasonCapacityExceeded)
	}
	decision := e.decideChanges(request.Payload, e.logSize)
	if decision.Outcome == certificate.OutcomeDenied || isSelfSuspension {
		return decision
	}
	return e.decidePending(input, len(request.Payload), certificate.Decision{
		ValiditySeconds: uint32(governanceReviewPeriod / time.Second), Requirements: e.listHelpdeskRequirements(),
	})
}

func (e *executor) denyAsNotAdministrator(cause error) certificate.Decision {
	e.details = append(e.details, cause.Error())
	return deny(certificate.ReasonNotAdministrator)
}

// checkSuspensionHasEffect bounds how often p can replace the registry, which empties its caches.
func (p *Principal) checkSuspensionHasEffect(publicKeys []certificate.PrincipalKey) error {
	for _, publicKey := range publicKeys {
		if key := p.findKey(publicKey.ID()); key != nil && key.registeredStatus == StatusSuspended {
			return fmt.Errorf("key %s is already suspended", publicKey.Fingerprint())
		}
	}
	return nil
}

// checkHelpdeskScope fails unless proposer is of the help desk, and changes are within its powers.
func (d *Directory) checkHelpdeskScope(proposer *Principal, changes certificate.ChangeSet) error {
	switch {
	case !proposer.HasRole(certificate.RoleHelpdesk):
		return fmt.Errorf("%s can only suspend itself or its own keys", proposer.Name)
	case !d.IsHelpdesk(proposer):
		return fmt.Errorf("the role %s has no powers in this council; administrators enable it with `governance set-helpdesk-threshold`", certificate.RoleHelpdesk)
	case len(changes) == 0:
		return errors.New("the change set is empty or malformed")
	}
	newKeyOwners := map[certificate.PrincipalKey]string{}
	for i := range changes {
		if err := d.checkHelpdeskChange(&changes[i], newKeyOwners); err != nil {
			return &ChangeError{i, &changes[i], err}
		}
	}
	return nil
}

// checkHelpdeskChange adds the keys that change enrolls to newKeyOwners.
func (d *Directory) checkHelpdeskChange(change *certificate.Change, newKeyOwners map[certificate.PrincipalKey]string) error {
	isInScope := change.Kind == certificate.ChangeAddKeys || change.Kind == certificate.ChangeRevoke || change.Kind == certificate.ChangeSetKeyPeriod
	if !isInScope || len(change.Keys) == 0 {
		return errors.New("the help desk can only enroll and revoke keys")
	}
	owner, ok := d.registry.principals.Get(change.Name)
	if !ok {
		return errors.New("the principal is not registered, and only administrators can register one")
	}
	if role := d.registry.findBuiltInRole(owner); role != "" {
		return fmt.Errorf("the principal has the built-in role %s, so only administrators can change its keys", role)
	}
	for _, key := range change.Keys {
		switch {
		case change.Kind == certificate.ChangeAddKeys && owner.findKey(key.ID()) != nil:
			return fmt.Errorf("key %s is already registered", key.Fingerprint())
		case change.Kind == certificate.ChangeAddKeys:
			newKeyOwners[key] = change.Name
		case change.Kind == certificate.ChangeSetKeyPeriod && newKeyOwners[key] != change.Name:
			return errors.New("the help desk can set the period only of a key that it enrolls in the same proposal")
		}
	}
	return nil
}

// findBuiltInRole returns a built-in role for which mayHoldRole is true, or "".
func (r *registry) findBuiltInRole(p *Principal) string {
	for _, role := range certificate.ListBuiltInRoles() {
		if r.mayHoldRole(p, role) {
			return role
		}
	}
	return ""
}

// checkPendingHelpdeskScope checks the proposal pending of the help desk again, since roles may have changed.
func (d *Directory) checkPendingHelpdeskScope(pending *Pending) error {
	changes, _ := certificate.ParseChangeSet(pending.Changes) // they were parsed when they became pending
	return d.checkHelpdeskScope(d.getRequester(pending), changes)
}

// decideReviewedHelpdeskProposal lets one denial decide. Administrators can revoke a key that abuses this veto.
func (e *executor) decideReviewedHelpdeskProposal(pending *Pending, mayApprove bool) (decision certificate.Decision, isFinal bool) {
	if deniers := e.listReviewers(pending, false); len(deniers) > 0 {
		return denyByReviewers(deniers), true
	}
	if err := e.checkPendingHelpdeskScope(pending); err != nil {
		return e.denyAsNotAdministrator(err), true
	}
	return e.decideApprovedProposal(pending, mayApprove)
}

// delayEnrolledKeys applies rule 2 after the changes of a proposal of the help desk have been installed.
func (e *executor) delayEnrolledKeys(changes certificate.ChangeSet) error {
	next, reviewsFrom := e.cloneRegistry(), e.time.Add(e.timeLag.duration+e.EnrollmentDelay())
	for _, change := range changes {
		if change.Kind != certificate.ChangeAddKeys {
			continue
		}
		change.Keys = slices.DeleteFunc(slices.Clone(change.Keys), func(key certificate.PrincipalKey) bool {
			return next.getKeyStatus(change.Name, key.ID()) == StatusRevoked // by a later one of changes
		})
		if len(change.Keys) == 0 {
			continue
		}
		change.Kind, change.Period.StartsAt = certificate.ChangeSetReviewStart, reviewsFrom
		if err := next.applyChange(&change); err != nil {
			return err
		}
	}
	e.registry = next
	return nil
}

// hasKeyPassedReviewDelay applies rule 2 to a review by principal.
func (e *executor) hasKeyPassedReviewDelay(principal *Principal, review *certificate.Request) bool {
	key := principal.findKey(review.KeyID)
	if e.time >= key.ReviewsFrom {
		return true
	}
	e.details = append(e.details, fmt.Sprintf("key %s was enrolled by the help desk, and counts for reviews from %s",
		key.PublicKey.Fingerprint(), key.ReviewsFrom.Time().UTC().Format(time.RFC3339)))
	return false
}

// checkEnrolledKeySuspension applies rule 2 to the suspension of publicKeys that signingKey has signed.
func (d *Directory) checkEnrolledKeySuspension(signingKey *Key, publicKeys []certificate.PrincipalKey) error {
	isOtherKey := func(publicKey certificate.PrincipalKey) bool { return publicKey != signingKey.PublicKey }
	if d.time >= signingKey.ReviewsFrom || !slices.ContainsFunc(publicKeys, isOtherKey) {
		return nil
	}
	return fmt.Errorf("key %s was enrolled by the help desk, and until %s can suspend only itself or the whole principal; ask the help desk to revoke another key",
		signingKey.PublicKey.Fingerprint(), signingKey.ReviewsFrom.Time().UTC().Format(time.RFC3339))
}

// checkEnrolledKeys applies rule 3 to r, the result of changes.
func (r *registry) checkEnrolledKeys(changes certificate.ChangeSet) error {
	for i := range changes {
		change := &changes[i]
		if r.rules < certificate.Rules5 || len(change.Roles)+len(change.Grants) == 0 {
			continue
		}
		principal, _ := r.principals.Get(change.Name) // the change has applied
		for _, key := range principal.Keys {
			if key.ReviewsFrom == 0 || key.Status == StatusRevoked {
				continue
			}
			if role := r.findBuiltInRole(principal); role != "" {
				return &ChangeError{i, change, fmt.Errorf("the built-in role %s would pass to key %s, which the help desk enrolled; "+
					"first revoke it, or check it with its owner and run `governance confirm-keys`", role, key.PublicKey.Fingerprint())}
			}
		}
	}
	return nil
}
