package provision

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/signer"
)

// getUserID is a variable so that tests need no second user.
var getUserID = os.Geteuid

// MemberOptions describes a member before it has keys.
type MemberOptions struct {
	Config memberdir.Config
	Site   string
	// PeerAddress and APIAddress are what other machines dial.
	PeerAddress, APIAddress string
}

// CreateMember creates a member directory with new keys, and returns its
// public part, which it also stores in the directory as DescriptorFile.
// Only here is a key known never to have signed, so only here does it get a voter's WAL.
func CreateMember(path string, options MemberOptions) (certificate.Member, error) {
	member := certificate.Member{ID: options.Config.ID, Site: options.Site, PeerAddress: options.PeerAddress, APIAddress: options.APIAddress}
	if err := cmp.Or(checkDialable(member.PeerAddress), checkDialable(member.APIAddress), options.Config.Validate()); err != nil {
		return member, err
	}
	err := createDirectory(path, func() (err error) {
		if member, err = generateMemberKeys(path, member); err != nil {
			return err
		}
		if err := signer.Initialize(disk.OS{}, filepath.Join(path, memberdir.DataDirectory)); err != nil {
			return fmt.Errorf("initialize the signer of member %d: %w", member.ID, err)
		}
		return disk.WriteFileAtomically(disk.OS{}, filepath.Join(path, memberdir.ConfigFile), options.Config.Encode())
	})
	return member, err
}

// RotateKeys adds a key generation to the member directory at path and updates
// its DescriptorFile. The member uses the old keys until the council certifies
// a membership with the new ones.
func RotateKeys(path string) (certificate.Member, error) {
	member, err := loadDescriptor(filepath.Join(path, DescriptorFile))
	if err != nil {
		return member, err
	}
	if err := memberdir.CheckKeysOwner(path, getUserID()); err != nil {
		return member, err
	}
	if _, err := memberdir.LoadKeyGenerations(path); err != nil {
		return member, fmt.Errorf("a rotation needs the present keys: %w", err)
	}
	return generateMemberKeys(path, member)
}

func generateMemberKeys(path string, member certificate.Member) (_ certificate.Member, err error) {
	member.SigningKey, member.TransportKey, err = memberdir.GenerateKeys(path)
	if err != nil {
		return member, err
	}
	if err := member.Validate(); err != nil {
		return member, err
	}
	signingKeys, _, err := memberdir.LoadKeys(path)
	if err != nil {
		return member, err
	}
	descriptor := encodeDescriptor(member, signingKeys[len(signingKeys)-1])
	return member, disk.WritePublicFile(filepath.Join(path, DescriptorFile), descriptor)
}

// InstallGenesis makes the member directory at path runnable, and reports
// whether the member is a founder, which votes from the first block. Any other
// member starts with an empty disk, and catches up before it votes.
//
// It creates no WAL, since a second one would let a key vote twice. It refuses a founder
// without the unused one of CreateMember, and a directory or keys on which it has run.
func InstallGenesis(path string, council *certificate.Council, entries [][]byte) (isFounder bool, err error) {
	if _, err := os.Stat(filepath.Join(path, memberdir.CouncilFile)); !errors.Is(err, os.ErrNotExist) {
		return false, fmt.Errorf("%s already has a %s; a member that lost its data directory needs only `bulwark member run`", path, memberdir.CouncilFile)
	}
	config, err := memberdir.LoadConfig(path)
	if err != nil {
		return false, err
	}
	signingKeys, _, err := memberdir.LoadKeys(path)
	if err != nil {
		return false, err
	}
	if err := errors.Join(checkUninitialized(path, council.ID()), memberdir.CheckKeysOwner(path, getUserID())); err != nil {
		return false, err
	}
	if founder, ok := council.Genesis().Membership.Find(config.ID); ok {
		isFounder = slices.ContainsFunc(signingKeys, func(key ed25519.PrivateKey) bool {
			return certificate.PublicKeyOf(key) == founder.SigningKey
		})
	}
	if err := prepareWAL(path, isFounder); err != nil {
		return false, err
	}
	if err := memberdir.RecordInitialization(path, council.ID()); err != nil {
		return false, err
	}
	return isFounder, writeGenesis(path, council, entries)
}

func checkUninitialized(path string, councilID certificate.Hash) error {
	isInitialized, err := memberdir.IsInitialized(path, councilID)
	if isInitialized {
		return newInitializedError(path)
	}
	return err
}

func newInitializedError(path string) error {
	return fmt.Errorf("%s is already initialized, and a second voting state would let its keys vote twice; copy %s and %s into it, and run `bulwark member run`",
		path, memberdir.CouncilFile, memberdir.GenesisEntriesFile)
}

// prepareWAL requires a founder to have its unused WAL. It removes that of any other member, which joins as an observer.
func prepareWAL(path string, isFounder bool) error {
	dataPath := filepath.Join(path, memberdir.DataDirectory)
	state, stored, err := signer.ReadStored(disk.OS{}, dataPath, 0)
	if err != nil {
		return err
	}
	walPath := filepath.Join(dataPath, signer.WALDirectory)
	isMissing := errors.Is(stored.Loss, os.ErrNotExist)
	switch {
	case state.Observer || state.Epoch > 0:
		return newInitializedError(path)
	case isMissing && isFounder:
		return fmt.Errorf("%s lacks the %s that `bulwark member keygen` created with its keys, so they may be a copy that has voted, or from an earlier release; "+
			"if the council has run, copy %s and %s into it and run `bulwark member run`; otherwise restore that directory, or create new keys and assemble the genesis again",
			path, filepath.Join(memberdir.DataDirectory, signer.WALDirectory), memberdir.CouncilFile, memberdir.GenesisEntriesFile)
	case isMissing:
		return nil
	case stored.Loss != nil:
		return fmt.Errorf("read %s: %w", walPath, stored.Loss)
	case isFounder:
		return nil
	}
	if err := os.RemoveAll(walPath); err != nil {
		return err
	}
	return disk.OS{}.SyncDirectory(dataPath)
}
