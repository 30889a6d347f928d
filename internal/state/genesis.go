package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// GenesisSpec describes the first state of a council.
type GenesisSpec struct {
	// Time must equal certificate.Genesis.Time.
	Time certificate.Timestamp
	// Changes installs the policy, the principals and the resources. With no
	// administrator among the principals, none of them can ever change.
	Changes certificate.ChangeSet
	// RequiresAdministrators refuses such a genesis with ErrLockout.
	RequiresAdministrators bool
	// SnapshotPeriod defaults to DefaultSnapshotPeriod.
	SnapshotPeriod time.Duration
	// Rules defaults to the version that Changes starts with, as
	// Inheritance.Settings do, and otherwise to certificate.LatestRules.
	Rules certificate.RulesVersion
	// Inheritance is the Inheritance.Link of a successor, and otherwise zero.
	Inheritance certificate.InheritanceLink
}

// BuildGenesisEntries validates spec and returns the first entries of the log.
func BuildGenesisEntries(spec GenesisSpec) ([][]byte, error) {
	exportedRules, changes := cutRules(spec.Changes, 0)
	rules := cmp.Or(spec.Rules, exportedRules, certificate.LatestRules)
	if err := newRegistry(rules).checkChangeNames(changes); err != nil {
		return nil, err
	}
	changes = prependRules(rules, changes)
	if spec.SnapshotPeriod != 0 {
		changes = append(slices.Clip(changes), certificate.Change{Kind: certificate.ChangeSetSnapshotPeriod, Value: uint32(spec.SnapshotPeriod.Milliseconds())})
	}
	encoded, err := changes.Encode()
	if err != nil {
		return nil, err
	}
	registry, err := buildGenesisRegistry(encoded, spec.Time)
	if err == nil && spec.RequiresAdministrators {
		err = registry.checkLockout()
	}
	if err == nil && exportedRules == 0 { // a successor keeps the policy in force
		err = registry.policy.CheckInstallable()
	}
	if err != nil {
		return nil, err
	}
	var entries [][]byte
	for part := range slices.Chunk(encoded, certificate.PartSize) {
		entries = append(entries, (&certificate.Entry{Kind: certificate.EntryGenesis, Time: spec.Time, Payload: part}).Encode())
	}
	if spec.Inheritance.RemainingCount == 0 {
		return entries, nil
	}
	firstPart, err := (&certificate.InheritancePart{InheritanceLink: spec.Inheritance}).Encode()
	return append(entries, (&certificate.Entry{Kind: certificate.EntryInheritance, Time: spec.Time, Payload: firstPart}).Encode()), err
}

// buildGenesisRegistry accepts a council without administrators, but none with too few.
func buildGenesisRegistry(encoded []byte, now certificate.Timestamp) (*registry, error) {
	built, err := buildRegistry(encoded, now)
	if err == nil && built.hasAdministrator() {
		err = built.checkLockout()
	}
	return built, err
}

// hasAdministrator reports whether a principal can govern now or, by a start of a period, later.
func (r *registry) hasAdministrator() bool {
	for principal := range r.transitions.iterateFrom("") {
		if r.mayHoldRole(principal, certificate.RoleAdministrator) {
			return true
		}
	}
	return r.administratorCount > 0
}

// buildRegistry applies the changes of a genesis or a snapshot, whose time is now.
func buildRegistry(encoded []byte, now certificate.Timestamp) (*registry, error) {
	changes, err := certificate.ParseChangeSet(encoded)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(changes, func(change certificate.Change) bool { return change.Kind == certificate.ChangeSetMembership }) {
		return nil, errors.New("the genesis entries cannot change the membership")
	}
	rules, changes := cutRules(changes, certificate.Rules1)
	if err := cmp.Or(rules.Validate(), rules.CheckChangeKinds(changes)); err != nil {
		return nil, err
	}
	result, err := (&Directory{registry: newRegistry(rules), time: now}).tryChanges(changes)
	if err != nil && !errors.Is(err, ErrLockout) {
		return nil, err
	}
	return result.registry, nil
}

// New returns the state at the genesis of council.
func New(council *certificate.Council, genesisEntries [][]byte, options Options) (*Machine, error) {
	genesis := council.Genesis()
	link, err := certificate.ReadInheritanceLink(genesisEntries)
	if err != nil {
		return nil, fmt.Errorf("genesis entries: %w", err)
	}
	changeEntries := genesisEntries
	if link.RemainingCount > 0 {
		changeEntries = genesisEntries[:len(genesisEntries)-1]
	}
	var changes []byte
	for index, encoded := range changeEntries {
		entry, err := certificate.ParseEntry(encoded)
		if err == nil && entry.Kind != certificate.EntryGenesis {
			err = fmt.Errorf("found a %s entry, expected a genesis entry", entry.Kind)
		}
		if err != nil {
			return nil, &EntryError{uint64(index), err}
		}
		changes = append(changes, entry.Payload...)
	}
	var frontier merkle.Frontier
	frontier.AppendEntries(genesisEntries)
	if frontier.Size() != genesis.LogSize || frontier.Root() != genesis.Root {
		return nil, fmt.Errorf("the %d genesis entries have the root %s, but the council has %d with the root %s", frontier.Size(), frontier.Root(), genesis.LogSize, genesis.Root)
	}
	registry, err := buildGenesisRegistry(changes, genesis.Time)
	if err != nil {
		return nil, fmt.Errorf("genesis entries: %w", err)
	}
	directory := &Directory{
		councilID: council.ID(), time: genesis.Time, logSize: genesis.LogSize, epoch: 1,
		registry: registry, members: memberState{}.withMembership(genesis.Membership, genesis.Time),
		schedule: snapshotSchedule{lastTime: genesis.Time}, inheritance: link,
	}
	return newMachine(directory, genesis.LogSize, options), nil
}

// visitChanges passes the change set that turns a new registry into r, in batches whose memory it reuses.
func (r *registry) visitChanges(visit func(batch certificate.ChangeSet)) {
	const batchLength = 256
	changes := certificate.ChangeSet{
		{Kind: certificate.ChangeSetPolicy, Policy: r.policy.Text()},
		{Kind: certificate.ChangeSetThreshold, Value: uint32(r.threshold)},
		{Kind: certificate.ChangeSetSnapshotPeriod, Value: uint32(r.snapshotPeriod.Milliseconds())},
	}
	if len(r.leaderOrder) > 0 {
		changes = append(changes, certificate.Change{Kind: certificate.ChangeSetLeaderOrder, Sites: r.leaderOrder})
	}
	changes = r.helpdesk.appendChanges(r.retention.appendChanges(changes))
	add := func(change certificate.Change) {
		if len(changes) >= batchLength {
			visit(changes)
			changes = changes[:0]
		}
		changes = append(changes, change)
	}
	for resource := range r.resources.iterateFrom("") {
		add(certificate.Change{Kind: certificate.ChangePutResource, Name: resource.Name, Attributes: resource.Attributes})
	}
	for principal := range r.principals.iterateFrom("") {
		add(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: principal.Name, Roles: principal.PermanentRoles, Attributes: principal.Attributes})
		changes = principal.appendTerms(changes)
		for _, key := range principal.Keys {
			keys := []certificate.PrincipalKey{key.PublicKey}
			add(certificate.Change{Kind: certificate.ChangeAddKeys, Name: principal.Name, Keys: keys})
			changes = appendStatusChange(key.appendTerms(changes, principal.Name, keys), principal.Name, keys, key.registeredStatus)
		}
		changes = appendStatusChange(changes, principal.Name, nil, principal.registeredStatus)
	}
	visit(changes)
}

func appendStatusChange(changes certificate.ChangeSet, name string, keys []certificate.PrincipalKey, status Status) certificate.ChangeSet {
	switch status {
	case StatusSuspended:
		return append(changes, certificate.Change{Kind: certificate.ChangeSuspend, Name: name, Keys: keys})
	case StatusRevoked:
		return append(changes, certificate.Change{Kind: certificate.ChangeRevoke, Name: name, Keys: keys})
	}
	return changes
}
