package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// The settings of a council whose genesis does not change them.
const (
	DefaultThreshold      = 2
	DefaultSnapshotPeriod = time.Minute
)

const (
	minThreshold      = 2
	minSnapshotPeriod = 100 * time.Millisecond
	maxSnapshotPeriod = 24 * time.Hour
	// maxKeyRecordCount bounds a principal's keys including the revoked ones.
	maxKeyRecordCount = 256
)

// Status says whether a principal or a key may sign.
type Status uint8

// The statuses. Where several apply, the highest counts. StatusRevoked is permanent.
const (
	StatusActive Status = iota
	StatusNotStarted
	StatusExpired
	StatusSuspended
	StatusRevoked
)

func (s Status) String() string {
	return [...]string{"active", "not_started", "expired", "suspended", "revoked"}[s]
}

// Key is one of a principal's keys.
type Key struct {
	PublicKey certificate.PrincipalKey
	ID        certificate.KeyID
	// Status is that at the time of the Directory, which depends on Period.
	Status Status
	Period certificate.Period
	Class  certificate.KeyClass
	// IsAttested says that an attestation proved Class.
	IsAttested bool
	// ReviewsFrom is the time from which the key counts for reviews, or 0.
	ReviewsFrom certificate.Timestamp

	// registeredStatus is the result of the last suspension, resumption or revocation.
	registeredStatus Status
}

// canGovern reports whether the key can sign an administrator's proposals and reviews.
func (k *Key) canGovern() bool {
	return k.Status == StatusActive && k.Class != certificate.KeyClassPasskey
}

// Principal is a person or a device that signs requests. Its Status and Roles are those at the time of the Directory.
type Principal struct {
	*policy.Principal
	Status Status
	Keys   []Key
	Period certificate.Period
	// PermanentRoles are those of the last certificate.ChangePutPrincipal. Roles also has those of the Grants in force.
	PermanentRoles []string
	Grants         []certificate.RoleGrant

	// registeredStatus is the result of the last suspension, resumption or revocation.
	registeredStatus Status
	// keepsAdministratorRole says that the principal has that role without an expiry.
	keepsAdministratorRole bool
	// transition is the next block time at which a period of the principal starts or expires, or noTransition.
	transition certificate.Timestamp
}

// GetKeyStatus returns the status of one of p.Keys to report. A principal's revocation
// ends every key. A suspension does not show, because a resumption leaves each key's own status.
func (p *Principal) GetKeyStatus(key Key) Status {
	if p.Status == StatusRevoked {
		return StatusRevoked
	}
	return key.Status
}

func (p *Principal) findKey(id certificate.KeyID) *Key {
	for i := range p.Keys {
		if p.Keys[i].ID == id {
			return &p.Keys[i]
		}
	}
	return nil
}

func (p *Principal) canSign() bool {
	return p.Status == StatusActive && slices.ContainsFunc(p.Keys, func(key Key) bool { return key.Status == StatusActive })
}

func (p *Principal) isActiveAdministrator() bool {
	return p.HasRole(certificate.RoleAdministrator) && p.Status == StatusActive && slices.ContainsFunc(p.Keys, func(key Key) bool { return key.canGovern() })
}

// registry is the part of the state that only governance and the bounds of periods change. A change set
// works on a clone, which shares all that it does not change.
type registry struct {
	rules          certificate.RulesVersion
	policy         *policy.Set
	threshold      int
	snapshotPeriod time.Duration
	leaderOrder    []string
	retention      retentionSettings
	helpdesk       helpdeskSettings
	principals     sortedMap[string, *Principal]
	keyOwners      sortedMap[string, string] // by makeOwnerKey
	resources      sortedMap[string, *policy.Resource]
	// administratorCount counts the principals for which isActiveAdministrator is true.
	administratorCount int
	// permanentAdministratorCount does so for isPermanentAdministrator.
	permanentAdministratorCount int
	// clock is the time at which the last change evaluated periods. Their results hold until findNextTransition.
	clock periodClock
	// transitions holds, by makeTransitionKey, the principals that have a transition.
	transitions sortedMap[string, *Principal]
	// attributeSize is the encoded size of all registered attributes.
	attributeSize int

	principalCache nameCache[Principal]
	resourceCache  nameCache[policy.Resource]

	// encoded caches the registry's part of a snapshot, which is most of it.
	encodeOnce sync.Once
	encoded    [][]byte

	// inactiveHolders caches the result of listInactiveHolders, by role.
	inactiveHoldersOnce sync.Once
	inactiveHolders     map[string][]string
}

func newRegistry(rules certificate.RulesVersion) *registry {
	denyAll, _ := policy.Compile("") // an empty text is valid
	return &registry{rules: rules, policy: denyAll, threshold: DefaultThreshold, snapshotPeriod: DefaultSnapshotPeriod, helpdesk: defaultHelpdeskSettings}
}

// clone keeps the clock of r, which may be earlier than the block time. A change of a principal therefore needs Directory.cloneRegistry.
func (r *registry) clone() *registry { return r.cloneAt(r.clock) }

// cloneRegistry returns a copy of the registry to which changes apply at the time of d.
func (d *Directory) cloneRegistry() *registry { return d.registry.cloneAt(d.getPeriodClock()) }

func (r *registry) cloneAt(clock periodClock) *registry {
	return &registry{
		clock: clock, transitions: r.transitions.clone(), permanentAdministratorCount: r.permanentAdministratorCount,
		rules: r.rules, policy: r.policy, threshold: r.threshold, snapshotPeriod: r.snapshotPeriod, leaderOrder: r.leaderOrder, retention: r.retention, helpdesk: r.helpdesk,
		principals: r.principals.clone(), keyOwners: r.keyOwners.clone(), resources: r.resources.clone(), administratorCount: r.administratorCount, attributeSize: r.attributeSize,
	}
}

func makeOwnerKey(publicKey certificate.PrincipalKey) string {
	const maxEncodedKeySize = 2 + 65
	return string(codec.Encode(maxEncodedKeySize, publicKey.Write))
}

// countAdministrators counts those who can sign, other than the principal excluded.
func (r *registry) countAdministrators(excluded string) int {
	if principal, ok := r.principals.Get(excluded); ok && principal.isActiveAdministrator() {
		return r.administratorCount - 1
	}
	return r.administratorCount
}

func (r *registry) applyChange(change *certificate.Change) (err error) {
	r.principalCache.forget(change.Name)
	r.resourceCache.forget(change.Name)
	switch change.Kind {
	case certificate.ChangeSetPolicy:
		r.policy, err = compilePolicy(change.Policy, r.rules)
	case certificate.ChangePutResource:
		r.attributeSize += change.Attributes.EncodedSize()
		if previous, ok := r.resources.Set(change.Name, &policy.Resource{Name: change.Name, Attributes: change.Attributes}); ok {
			r.attributeSize -= previous.Attributes.EncodedSize()
		}
		return certificate.ValidateResource(change.Name)
	case certificate.ChangeDeleteResource:
		previous, ok := r.resources.Delete(change.Name)
		if !ok {
			return errors.New("the resource is not registered")
		}
		r.attributeSize -= previous.Attributes.EncodedSize()
	case certificate.ChangeSetThreshold:
		r.threshold = int(change.Value)
		if change.Value < minThreshold || change.Value > certificate.MaxReviewerCount {
			return fmt.Errorf("threshold %d must be %d to %d", change.Value, minThreshold, certificate.MaxReviewerCount)
		}
	case certificate.ChangeSetSnapshotPeriod:
		r.snapshotPeriod = time.Duration(change.Value) * time.Millisecond
		if r.snapshotPeriod < minSnapshotPeriod || r.snapshotPeriod > maxSnapshotPeriod {
			return fmt.Errorf("snapshot period %s must be %s to %s", r.snapshotPeriod, minSnapshotPeriod, maxSnapshotPeriod)
		}
	case certificate.ChangeOverrideInherited, certificate.ChangeIgnoreProblems:
	case certificate.ChangeSetRetention, certificate.ChangePlaceHold, certificate.ChangeReleaseHold:
		return r.applyRetentionChange(change)
	case certificate.ChangeSetHelpdeskThreshold, certificate.ChangeSetEnrollmentDelay:
		return r.helpdesk.applyChange(change)
	case certificate.ChangeSetLeaderOrder:
		r.leaderOrder = change.Sites
		if r.rules < certificate.Rules2 {
			return fmt.Errorf("a leader order needs rules version %d", certificate.Rules2)
		}
	default:
		return r.changePrincipal(change)
	}
	return err
}

func (r *registry) changePrincipal(change *certificate.Change) error {
	principal := new(Principal)
	if previous, ok := r.principals.Get(change.Name); ok {
		principal = r.detachPrincipal(previous)
	} else if change.Kind != certificate.ChangePutPrincipal {
		return errors.New("the principal is not registered")
	}
	if principal.Status == StatusRevoked {
		return errors.New("the principal is revoked, and its name cannot be used again")
	}
	if err := r.modifyPrincipal(principal, change); err != nil {
		return err
	}
	r.addPrincipal(principal)
	return nil
}

// detachPrincipal removes previous from the totals and the transitions of r, and returns a modifiable copy for addPrincipal.
func (r *registry) detachPrincipal(previous *Principal) *Principal {
	r.addToTotals(previous, -1)
	if previous.transition != noTransition {
		r.transitions.Delete(makeTransitionKey(previous))
	}
	principal := *previous
	principal.Keys = slices.Clone(previous.Keys)
	return &principal
}

// addPrincipal evaluates the periods of principal, and stores it.
func (r *registry) addPrincipal(principal *Principal) {
	principal.evaluatePeriods(r.clock)
	r.principals.Set(principal.Name, principal)
	r.addToTotals(principal, 1)
	if principal.transition != noTransition {
		r.transitions.Set(makeTransitionKey(principal), principal)
	}
}

// addToTotals takes a sign of 1 or -1.
func (r *registry) addToTotals(principal *Principal, sign int) {
	if principal.isActiveAdministrator() {
		r.administratorCount += sign
	}
	if principal.isPermanentAdministrator() {
		r.permanentAdministratorCount += sign
	}
	r.attributeSize += sign * principal.Attributes.EncodedSize()
}

func (r *registry) modifyPrincipal(principal *Principal, change *certificate.Change) error {
	switch change.Kind {
	case certificate.ChangePutPrincipal:
		principal.Principal = &policy.Principal{Name: change.Name, Roles: slices.Compact(slices.Sorted(slices.Values(change.Roles))), Attributes: change.Attributes}
		principal.PermanentRoles = principal.Roles
		if err := cmp.Or(validateNames(principal.Principal), principal.checkRoleCount()); err != nil {
			return err
		}
		return r.addKeys(principal, change.Keys)
	case certificate.ChangeAddKeys:
		return r.addKeys(principal, change.Keys)
	case certificate.ChangeRevoke:
		return principal.setStatus(change.Keys, StatusRevoked)
	case certificate.ChangeSuspend:
		return principal.setStatus(change.Keys, StatusSuspended)
	case certificate.ChangeResume:
		return principal.setStatus(change.Keys, StatusActive)
	case certificate.ChangeSetPeriod, certificate.ChangeSetGrants, certificate.ChangeSetKeyPeriod, certificate.ChangeSetKeyClass, certificate.ChangeSetReviewStart:
		return principal.changeTerms(change)
	}
	return fmt.Errorf("change kind %s is not allowed here", change.Kind)
}

func validateNames(principal *policy.Principal) error {
	for _, role := range principal.Roles {
		if err := certificate.ValidateName("role", role); err != nil {
			return err
		}
	}
	return certificate.ValidateName("principal", principal.Name)
}

// addKeys leaves the status of a key that the principal already has unchanged.
func (r *registry) addKeys(principal *Principal, publicKeys []certificate.PrincipalKey) error {
	for _, publicKey := range publicKeys {
		id, ownerKey := publicKey.ID(), makeOwnerKey(publicKey)
		owner, isOwned := r.keyOwners.Get(ownerKey)
		switch existing := principal.findKey(id); {
		case isOwned && owner != principal.Name:
			return fmt.Errorf("key %s already belongs to %q", publicKey.Fingerprint(), owner)
		case isOwned && existing.Status == StatusRevoked:
			return fmt.Errorf("key %s is revoked and cannot be added again", publicKey.Fingerprint())
		case isOwned:
			continue
		case existing != nil:
			return fmt.Errorf("key %s has the same 32-bit ID as key %s; generate another key", publicKey.Fingerprint(), existing.PublicKey.Fingerprint())
		}
		if err := publicKey.Validate(); err != nil {
			return err
		}
		if len(principal.Keys) == maxKeyRecordCount {
			return fmt.Errorf("the principal already has %d keys, counting revoked ones, which is the limit", maxKeyRecordCount)
		}
		r.keyOwners.Set(ownerKey, principal.Name)
		principal.Keys = append(principal.Keys, Key{PublicKey: publicKey, ID: id, Class: publicKey.DefaultClass()})
	}
	return nil
}

// setStatus changes the given keys or, if there are none, the principal.
func (p *Principal) setStatus(publicKeys []certificate.PrincipalKey, status Status) error {
	if len(publicKeys) == 0 {
		p.registeredStatus = status
	}
	return p.visitKeys(publicKeys, func(key *Key) error {
		key.Status, key.registeredStatus = status, status
		return nil
	})
}

// visitKeys calls modify for the record of each of publicKeys, none of which may be revoked.
func (p *Principal) visitKeys(publicKeys []certificate.PrincipalKey, modify func(*Key) error) error {
	for _, publicKey := range publicKeys {
		key := p.findKey(publicKey.ID())
		if key == nil || key.PublicKey != publicKey {
			return fmt.Errorf("the principal does not have key %s", publicKey.Fingerprint())
		}
		if key.Status == StatusRevoked {
			return fmt.Errorf("key %s is already revoked", publicKey.Fingerprint())
		}
		if err := modify(key); err != nil {
			return err
		}
	}
	return nil
}
