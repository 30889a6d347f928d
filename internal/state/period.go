package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// From Rules5 a principal, a key and a role grant can have a period. The registry stores each status and
// role as it is at the time of its Directory, and the first block that passes a bound replaces the registry,
// as a governance change would. No other rule therefore reads a period, and no cache outlives a bound.

// noTransition is the transition time of a principal whose periods have no bound ahead.
const noTransition = certificate.Timestamp(math.MaxInt64)

// periodClock has the candidates for the true time, from time - lead to time + lag. A period applies only if it contains them all.
type periodClock struct {
	time      certificate.Timestamp
	lag, lead time.Duration
	// hasRolesAtEachTime is true, from Rules6, if the candidates differ. A role then applies if some grant of it contains each.
	hasRolesAtEachTime bool
}

func (d *Directory) getPeriodClock() periodClock {
	return d.newPeriodClock(d.time, d.timeLag.duration, d.timeLead)
}

func (d *Directory) newPeriodClock(now certificate.Timestamp, lag, lead time.Duration) periodClock {
	return periodClock{now, lag, lead, d.Rules() >= certificate.Rules6 && (lag != 0 || lead != 0)}
}

func (c periodClock) hasOffsetsOf(other periodClock) bool {
	return c.lag == other.lag && c.lead == other.lead && c.hasRolesAtEachTime == other.hasRolesAtEachTime
}

// evaluatePeriod returns the status that period gives, and lowers *transition to the block time of its next bound.
func (c periodClock) evaluatePeriod(period certificate.Period, transition *certificate.Timestamp) Status {
	if period.HasExpired(c.time.Add(c.lag)) {
		return StatusExpired
	}
	if period.ExpiresAt != 0 {
		*transition = min(*transition, period.ExpiresAt.Add(-c.lag))
	}
	if period.StartsAt == 0 || period.HasStarted(c.time.Add(-c.lead)) {
		return StatusActive
	}
	*transition = min(*transition, period.StartsAt.Add(c.lead))
	return StatusNotStarted
}

func (p *Principal) hasPeriods() bool {
	return p.Period != certificate.Period{} || len(p.Grants) > 0 ||
		slices.ContainsFunc(p.Keys, func(key Key) bool { return key.Period != certificate.Period{} })
}

// mayHoldRole reports whether p has role, or a grant of it that has not ended by the block time. Before Rules6 every grant counts.
func (r *registry) mayHoldRole(p *Principal, role string) bool {
	return p.HasRole(role) || slices.ContainsFunc(p.Grants, func(grant certificate.RoleGrant) bool {
		return grant.Role == role && (r.rules < certificate.Rules6 || !grant.Period.HasExpired(r.clock.time)) // no bound lies between the two times
	})
}

// evaluatePeriods sets the fields of p that depend on the time. p must be a modifiable copy.
func (p *Principal) evaluatePeriods(clock periodClock) {
	p.transition = noTransition
	p.Status = max(p.registeredStatus, clock.evaluatePeriod(p.Period, &p.transition))
	for i := range p.Keys {
		key := &p.Keys[i]
		key.Status = max(key.registeredStatus, clock.evaluatePeriod(key.Period, &p.transition))
	}
	roles := slices.Clip(p.PermanentRoles)
	p.keepsAdministratorRole = slices.Contains(roles, certificate.RoleAdministrator)
	for _, grant := range p.Grants {
		if clock.evaluatePeriod(grant.Period, &p.transition) == StatusActive {
			roles = append(roles, grant.Role)
			p.keepsAdministratorRole = p.keepsAdministratorRole || grant.Role == certificate.RoleAdministrator && grant.Period.ExpiresAt == 0
		}
	}
	if len(roles) > len(p.PermanentRoles) {
		slices.Sort(roles)
		roles = slices.Compact(roles)
	}
	var atEachTime []*policy.Principal
	if clock.hasRolesAtEachTime && len(p.Grants) > 0 {
		roles, atEachTime = p.evaluateRolesAtEachTime(clock)
	}
	if !slices.Equal(roles, p.Roles) || atEachTime != nil || p.AtEachTime != nil {
		p.Principal = &policy.Principal{Name: p.Name, Roles: roles, Attributes: p.Attributes, AtEachTime: atEachTime}
	}
}

// evaluateRolesAtEachTime returns the roles that p has at every time of clock, and the value of policy.Principal.AtEachTime. It lowers p.transition.
func (p *Principal) evaluateRolesAtEachTime(clock periodClock) (commonRoles []string, atEachTime []*policy.Principal) {
	for index, offset := range [policy.TimeCount]time.Duration{-clock.lead, 0, clock.lag} {
		roles, transition := slices.Clone(p.PermanentRoles), noTransition
		for _, grant := range p.Grants {
			if (periodClock{time: clock.time.Add(offset)}).evaluatePeriod(grant.Period, &transition) == StatusActive {
				roles = append(roles, grant.Role)
			}
		}
		if transition != noTransition {
			p.transition = min(p.transition, transition.Add(-offset))
		}
		slices.Sort(roles)
		next := &policy.Principal{Name: p.Name, Roles: slices.Compact(roles), Attributes: p.Attributes}
		if index > 0 && slices.Equal(next.Roles, atEachTime[index-1].Roles) {
			next = atEachTime[index-1]
		}
		atEachTime = append(atEachTime, next)
	}
	earliest, current, latest := atEachTime[0], atEachTime[1], atEachTime[2]
	if earliest == latest {
		return current.Roles, nil
	}
	return slices.DeleteFunc(slices.Clone(current.Roles), func(role string) bool { return !earliest.HasRole(role) || !latest.HasRole(role) }), atEachTime
}

// isPermanentAdministrator reports whether p is an active administrator, and stays one until a governance change.
func (p *Principal) isPermanentAdministrator() bool {
	return p.keepsAdministratorRole && p.Status == StatusActive && p.Period.ExpiresAt == 0 &&
		slices.ContainsFunc(p.Keys, func(key Key) bool { return key.canGovern() && key.Period.ExpiresAt == 0 })
}

// countPermanentAdministrators counts those for which isPermanentAdministrator is true, other than the principal excluded.
func (r *registry) countPermanentAdministrators(excluded string) int {
	if principal, ok := r.principals.Get(excluded); ok && principal.isPermanentAdministrator() {
		return r.permanentAdministratorCount - 1
	}
	return r.permanentAdministratorCount
}

// checkLockout returns ErrLockout if r has too few administrators, now or after all expiries.
func (r *registry) checkLockout() error {
	if r.administratorCount < r.threshold {
		return fmt.Errorf("%w: %d principals would have the role %q and an active key, and the threshold would be %d",
			ErrLockout, r.administratorCount, certificate.RoleAdministrator, r.threshold)
	}
	if r.permanentAdministratorCount < r.threshold {
		return fmt.Errorf("%w: expiries would leave %d of the current administrators, and the threshold would be %d; "+
			"that many need a principal, the role %q and an active key that do not expire",
			ErrLockout, r.permanentAdministratorCount, r.threshold, certificate.RoleAdministrator)
	}
	return nil
}

func makeTransitionKey(principal *Principal) string {
	return string(binary.BigEndian.AppendUint64(nil, uint64(principal.transition))) + principal.Name
}

// findNextTransition returns the first block time at which a status or a role of r can change.
func (r *registry) findNextTransition() certificate.Timestamp {
	if _, principal, ok := r.transitions.Min(); ok {
		return principal.transition
	}
	return noTransition
}

// isCurrentAt reports whether r has the statuses and roles that clock gives.
func (r *registry) isCurrentAt(clock periodClock) bool {
	return clock.hasOffsetsOf(r.clock) && clock.time >= r.clock.time && clock.time < r.findNextTransition()
}

// advanceTo returns r as it is at clock, and the principals of r that it has evaluated again.
func (r *registry) advanceTo(clock periodClock) (next *registry, outdated []*Principal) {
	if r.isCurrentAt(clock) {
		return r, nil
	}
	if clock.hasOffsetsOf(r.clock) {
		for principal := range r.transitions.iterateFrom("") {
			if principal.transition > clock.time {
				break
			}
			outdated = append(outdated, principal)
		}
	} else { // a lower lag can undo an expiry, and a higher lead a start, for which r.transitions has no row
		for principal := range r.principals.iterateFrom("") {
			if principal.hasPeriods() {
				outdated = append(outdated, principal)
			}
		}
	}
	next = r.cloneAt(clock)
	for _, previous := range outdated {
		next.addPrincipal(next.detachPrincipal(previous))
	}
	return next, outdated
}

// applyTransitions updates the registry after a change of the block time, the time lag or the lead. A start has
// the effects of a resumption, and an expiry those of a suspension or of the removal of a role.
func (e *executor) applyTransitions() {
	var outdated []*Principal
	e.registry, outdated = e.registry.advanceTo(e.getPeriodClock())
	hasChanged := false
	for _, previous := range outdated {
		current, _ := e.registry.principals.Get(previous.Name)
		hasChanged = hasChanged || current.Status != previous.Status || !slices.Equal(current.Roles, previous.Roles)
		for i, key := range current.Keys {
			isActive, wasActive := key.Status == StatusActive, previous.Keys[i].Status == StatusActive
			if isActive == wasActive {
				continue
			}
			hasChanged = true
			e.recordDeactivation(current.Name, key.ID, wasActive)
			if isActive {
				e.recordActivation(makeKeyRowKey(current.Name, key.ID))
			}
		}
	}
	if hasChanged {
		e.scheduleRecheck()
	}
}

// changeTerms applies a change of a period, of the role grants or of a key's class.
func (p *Principal) changeTerms(change *certificate.Change) error {
	if err := change.Period.Validate(); err != nil {
		return err
	}
	switch change.Kind {
	case certificate.ChangeSetPeriod:
		p.Period = change.Period
		return nil
	case certificate.ChangeSetGrants:
		p.Grants = certificate.SortGrants(change.Grants)
		return p.validateGrants()
	}
	if len(change.Keys) == 0 {
		return errors.New("the change names no key")
	}
	return p.visitKeys(change.Keys, func(key *Key) error {
		switch change.Kind {
		case certificate.ChangeSetKeyPeriod:
			key.Period = change.Period
		case certificate.ChangeSetReviewStart:
			key.ReviewsFrom = change.Period.StartsAt
		default:
			return key.setClass(change.KeyClass, change.IsAttested)
		}
		return nil
	})
}

func (k *Key) setClass(class certificate.KeyClass, isAttested bool) error {
	if (class == certificate.KeyClassPasskey) != (k.PublicKey.DefaultClass() == certificate.KeyClassPasskey) {
		return fmt.Errorf("key %s cannot have the class %s, since a key's type decides whether it is a passkey", k.PublicKey.Fingerprint(), class)
	}
	if isAttested && class == certificate.KeyClassFile {
		return fmt.Errorf("key %s has the class %s, which no attestation proves", k.PublicKey.Fingerprint(), class)
	}
	k.Class, k.IsAttested = class, isAttested
	return nil
}

func (p *Principal) validateGrants() error {
	for _, grant := range p.Grants {
		if err := cmp.Or(certificate.ValidateName("role", grant.Role), certificate.ValidateCanonicalName("role", grant.Role), grant.Period.Validate()); err != nil {
			return fmt.Errorf("grant of the role %.80q: %w", grant.Role, err)
		}
		if grant.Period == (certificate.Period{}) {
			return fmt.Errorf("the grant of the role %q needs a start or an expiry", grant.Role)
		}
	}
	return p.checkRoleCount()
}

// checkRoleCount keeps Roles within certificate.MaxRoleCount at every time.
func (p *Principal) checkRoleCount() error {
	roleCount := len(p.PermanentRoles)
	for i, grant := range p.Grants {
		if i == 0 || grant.Role != p.Grants[i-1].Role {
			roleCount++
		}
	}
	if roleCount > certificate.MaxRoleCount {
		return fmt.Errorf("the principal would have %d permanent and granted roles, and the limit is %d", roleCount, certificate.MaxRoleCount)
	}
	return nil
}

// appendTerms appends the changes that give a principal without periods those of p.
func (p *Principal) appendTerms(changes certificate.ChangeSet) certificate.ChangeSet {
	if p.Period != (certificate.Period{}) {
		changes = append(changes, certificate.Change{Kind: certificate.ChangeSetPeriod, Name: p.Name, Period: p.Period})
	}
	if len(p.Grants) > 0 {
		changes = append(changes, certificate.Change{Kind: certificate.ChangeSetGrants, Name: p.Name, Grants: p.Grants})
	}
	return changes
}

// appendTerms appends the changes that give a new key of the principal name the terms of k. publicKeys holds only k.PublicKey.
func (k *Key) appendTerms(changes certificate.ChangeSet, name string, publicKeys []certificate.PrincipalKey) certificate.ChangeSet {
	if k.Period != (certificate.Period{}) {
		changes = append(changes, certificate.Change{Kind: certificate.ChangeSetKeyPeriod, Name: name, Keys: publicKeys, Period: k.Period})
	}
	if k.Class != k.PublicKey.DefaultClass() || k.IsAttested {
		changes = append(changes, certificate.Change{Kind: certificate.ChangeSetKeyClass, Name: name, Keys: publicKeys, KeyClass: k.Class, IsAttested: k.IsAttested})
	}
	if k.ReviewsFrom != 0 {
		changes = append(changes, certificate.Change{Kind: certificate.ChangeSetReviewStart, Name: name, Keys: publicKeys, Period: certificate.Period{StartsAt: k.ReviewsFrom}})
	}
	return changes
}
