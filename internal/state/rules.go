package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// Rules returns the version that decides the next block. It is constant within a block.
func (d *Directory) Rules() certificate.RulesVersion { return d.registry.rules }

func newRulesChange(rules certificate.RulesVersion) certificate.Change {
	return certificate.Change{Kind: certificate.ChangeSetRules, Value: uint32(rules)}
}

// prependRules starts the changes of a genesis or a snapshot with their rules
// version. Version 1 is encoded as no change.
func prependRules(rules certificate.RulesVersion, changes certificate.ChangeSet) certificate.ChangeSet {
	if rules == certificate.Rules1 {
		return changes
	}
	return slices.Concat(certificate.ChangeSet{newRulesChange(rules)}, changes)
}

// cutRules is the inverse of prependRules. It returns defaultRules if changes names no version.
func cutRules(changes certificate.ChangeSet, defaultRules certificate.RulesVersion) (certificate.RulesVersion, certificate.ChangeSet) {
	if len(changes) > 0 && changes[0].Kind == certificate.ChangeSetRules {
		return certificate.RulesVersion(changes[0].Value), changes[1:]
	}
	return defaultRules, changes
}

// withRules returns a copy of r under another version. It fails if this program
// lacks that version, or if the policy does not compile under it.
func (r *registry) withRules(rules certificate.RulesVersion) (*registry, error) {
	if err := rules.Validate(); err != nil {
		return nil, err
	}
	compiled, err := compilePolicy(r.policy.Text(), rules)
	if err != nil {
		return nil, fmt.Errorf("the policy does not compile under rules version %d: %w", rules, err)
	}
	next := r.clone()
	next.rules, next.policy = rules, compiled
	if rules == certificate.Rules5 {
		next.disableHelpdeskIfRoleIsInUse()
	}
	return next, nil
}

// ListReadyMembers returns, sorted, the members whose readiness for the version
// after Rules is in the log.
func (d *Directory) ListReadyMembers() []certificate.MemberID { return d.members.ready }

// FindDueReadiness returns the statement that the member id has yet to get
// logged, if this program implements the version after Rules.
func (d *Directory) FindDueReadiness(id certificate.MemberID) (statement certificate.Statement, ok bool) {
	_, isMember := d.Membership().Find(id)
	return d.makeReadinessStatement(), isMember && !d.IsLoading() && d.Rules() < certificate.LatestRules && !slices.Contains(d.members.ready, id)
}

func (d *Directory) makeReadinessStatement() certificate.Statement {
	return certificate.ReadinessStatement(d.Membership(), d.Rules()+1)
}

// checkReadiness admits one readiness for each member, membership and version.
func (d *Directory) checkReadiness(readiness *certificate.SignedStatement) error {
	if d.IsLoading() || readiness.Statement != d.makeReadinessStatement() || slices.Contains(d.members.ready, readiness.Signer) {
		return fmt.Errorf("%w: member %d cannot declare readiness for rules version %d in membership %s", ErrObsolete, readiness.Signer, readiness.Height, readiness.Hash)
	}
	return nil
}

func (r memberState) withReady(ready ...certificate.MemberID) *memberState {
	r.ready = slices.Sorted(slices.Values(ready))
	return &r
}

// checkRulesChange checks a certificate.ChangeSetRules. The quorum is required
// because fewer ready members could not commit a block after the switch.
func (d *Directory) checkRulesChange(change *certificate.Change) error {
	if expected := d.Rules() + 1; certificate.RulesVersion(change.Value) != expected {
		return fmt.Errorf("the council uses rules version %d, so the next is %d, not %d", d.Rules(), expected, change.Value)
	}
	if readyCount, quorumSize := len(d.members.ready), d.Membership().QuorumSize(); readyCount < quorumSize {
		return fmt.Errorf("%d members are ready for rules version %d, below the quorum of %d; upgrade more members", readyCount, change.Value, quorumSize)
	}
	return nil
}

// switchRulesIfDue ends a block. The unanimous switch is tried only by a block
// that logs the last readiness or replaces the policy, because it compiles.
func (e *executor) switchRulesIfDue() {
	isUnanimous := len(e.members.ready) == len(e.Membership().Members())
	hasChanged := len(e.members.ready) != len(e.base.members.ready) || e.Policy().Digest() != e.base.Policy().Digest()
	if !e.switchesRules && (!isUnanimous || !hasChanged) {
		return
	}
	next, err := e.registry.withRules(e.Rules() + 1)
	if err != nil {
		e.unknownRulesErr = (e.Rules() + 1).Validate()
		return
	}
	if e.Rules() == certificate.Rules1 {
		e.markChanged(untrackedSubject)
	}
	e.registry, e.members, e.layer.seals = next, e.members.withReady(), true
	if e.Rules() == certificate.Rules6 {
		e.applyTransitions() // a machine that restores this state evaluates the grants under Rules6
		e.markChecksOutdated()
		e.recordActivation(clientDataRowKey)
		e.recordUncountedUses()
	}
	if e.Rules() == certificate.Rules5 {
		e.rules5Index = e.logSize
	}
	if e.Rules() == certificate.Rules4 {
		e.rules4Index = e.logSize
		e.recordEarlierRevocations()
		e.recordPossibleReviewers()
		e.scheduleRecheck()
	}
}

// explainUnknownRules adds the likely cause to an entry that differs from the
// computed one, once administrators can switch to a version that this program lacks.
func (d *Directory) explainUnknownRules(err error) error {
	if _, isEntryError := errors.AsType[*EntryError](err); isEntryError && d.Rules() == certificate.LatestRules && len(d.members.ready) >= d.Membership().QuorumSize() {
		return fmt.Errorf("%w: %w", &certificate.UnknownRulesError{Version: d.Rules() + 1}, err)
	}
	return err
}

// checkRequestNames refuses, under Rules2, an action or a resource that could be mistaken for another.
// checkFleet does so for the resources of a fleet, after their sender is known.
func (d *Directory) checkRequestNames(request *certificate.Request) error {
	if (request.IsFleet() || request.IsFleetUse()) && d.Rules() < certificate.Rules2 {
		return fmt.Errorf("a fleet request needs rules version %d, and the council uses version %d", certificate.Rules2, d.Rules())
	}
	if request.HasCitation() && d.Rules() < certificate.Rules5 {
		return fmt.Errorf("a citation needs rules version %d, and the council uses version %d; send the approval's certificate", certificate.Rules5, d.Rules())
	}
	if request.NotBefore != 0 && d.Rules() < certificate.Rules5 {
		return fmt.Errorf("a later use window needs rules version %d, and the council uses version %d", certificate.Rules5, d.Rules())
	}
	if request.Kind > certificate.RequestEvidence && d.Rules() < certificate.Rules5 {
		return fmt.Errorf("a request of the kind %s needs rules version %d, and the council uses version %d", request.Kind, certificate.Rules5, d.Rules())
	}
	if request.IsFleet() {
		err := certificate.ValidateCanonicalAction(request.Action)
		if err == nil && d.Rules() >= certificate.Rules6 { // earlier versions refuse such a name only in its principal's turn
			err = checkResourceNames(request.Resources)
		}
		return err
	}
	if d.Rules() < certificate.Rules2 || request.Kind != certificate.RequestAction {
		return nil
	}
	return cmp.Or(certificate.ValidateCanonicalAction(request.Action), certificate.ValidateCanonicalResource(request.Resource))
}

// checkChangeNames is checkRequestNames for the names that changes would register.
// It is not part of tryChanges, since a snapshot may hold names from Rules1.
func (r *registry) checkChangeNames(changes certificate.ChangeSet) error {
	if r.rules < certificate.Rules2 {
		return nil
	}
	for i := range changes {
		var err error
		switch change := &changes[i]; change.Kind {
		case certificate.ChangePutResource:
			err = certificate.ValidateCanonicalResource(change.Name)
		case certificate.ChangePutPrincipal:
			err = certificate.ValidateCanonicalName("principal", change.Name)
			for _, role := range change.Roles {
				err = cmp.Or(err, certificate.ValidateCanonicalName("role", role))
			}
		}
		if err != nil {
			return &ChangeError{i, &changes[i], err}
		}
	}
	return nil
}
