package provision

import (
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/state"
)

// GenesisOptions holds all that determines a council's ID.
type GenesisOptions struct {
	Name    string
	Time    time.Time
	Members []certificate.Member
	// Changes installs the policy, the principals and the resources.
	Changes certificate.ChangeSet
	// LeaderOrder lists the preferred sites of the leader, best first.
	LeaderOrder []string
	// Rules and RequiresAdministrators are those of state.GenesisSpec.
	Rules                  certificate.RulesVersion
	RequiresAdministrators bool
	// Predecessor is the hash of the last locked header of the council that
	// this one succeeds, or zero.
	Predecessor certificate.Hash
	// Inheritance is the state of that council, or nil. Its settings precede Changes.
	Inheritance *state.Inheritance
}

// buildGenesis returns a new council and its genesis entries. It is
// deterministic, so each site can repeat it and compare the council ID.
func buildGenesis(options GenesisOptions) (*certificate.Council, [][]byte, error) {
	membership, err := certificate.NewMembership(0, options.Members)
	if err != nil {
		return nil, nil, err
	}
	if err := CheckDistinctAddresses(nil, membership.Members()); err != nil {
		return nil, nil, err
	}
	if err := certificate.ValidateLeaderOrder(options.LeaderOrder, membership.ListSites()); err != nil {
		return nil, nil, err
	}
	if len(options.LeaderOrder) > 0 {
		options.Changes = append(slices.Clip(options.Changes), certificate.Change{Kind: certificate.ChangeSetLeaderOrder, Sites: options.LeaderOrder})
	}
	genesisTime := certificate.TimestampOf(options.Time)
	spec := state.GenesisSpec{Time: genesisTime, Changes: options.Changes, Rules: options.Rules, RequiresAdministrators: options.RequiresAdministrators}
	if options.Inheritance != nil {
		spec.Changes, spec.Inheritance = slices.Concat(options.Inheritance.Settings, options.Changes), options.Inheritance.Link
	}
	entries, err := state.BuildGenesisEntries(spec)
	if err != nil {
		return nil, nil, fmt.Errorf("build the genesis entries: %w", err)
	}
	council, err := certificate.NewCouncil(certificate.Genesis{
		Name: options.Name, Time: genesisTime, Membership: membership,
		LogSize: uint64(len(entries)), Root: memberdir.ComputeRoot(entries), Predecessor: options.Predecessor,
	})
	if err == nil {
		err = segment.CheckGenesis(council.Genesis().Header(), entries)
	}
	return council, entries, err
}

// AssembleGenesis builds a council and writes its public files to directory,
// which must be new or empty.
func AssembleGenesis(directory string, options GenesisOptions) (*certificate.Council, error) {
	council, entries, err := buildGenesis(options)
	if err != nil {
		return nil, err
	}
	return council, createDirectory(directory, func() error {
		if options.Inheritance != nil {
			err := writeInheritedState(directory, options.Inheritance.Parts)
			if err != nil {
				return err
			}
		}
		return writeGenesis(directory, council, entries)
	})
}
