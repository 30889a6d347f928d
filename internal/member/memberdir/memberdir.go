// Package memberdir defines the directory from which one member runs:
//
//	config.json           member ID and listen addresses
//	council.json          the genesis, to which the member adds each membership change
//	genesis-entries.json  the log entries to which the genesis commits
//	inherited-state.bin   for a founder of a successor, the state to which those entries commit
//	keys/signing-N        OpenSSH Ed25519 key that signs votes and checkpoints
//	keys/transport-N      OpenSSH Ed25519 key for TLS
//	keys/initialized-ID   marks the keys as used for the council ID
//	pid                   process ID, while the member runs
//	data/                 all other mutable state
//
// N counts key generations. A member loads every generation and uses the one
// that the current membership names. It erases each signing key that is retired.
package memberdir

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// Names of the files in a member directory.
const (
	ConfigFile         = "config.json"
	CouncilFile        = "council.json"
	GenesisEntriesFile = "genesis-entries.json"
	KeysDirectory      = "keys"
	PIDFile            = "pid"
	DataDirectory      = "data"
)

// maxGenesisEntriesFileSize holds, in base64, the largest genesis that a log can store.
const maxGenesisEntriesFileSize = 128 << 20

// Directory is a loaded member directory.
type Directory struct {
	Path           string
	DataPath       string
	Config         Config
	Council        *certificate.Council
	GenesisEntries [][]byte
	// KeyGenerations, SigningKeys and TransportKeys hold every generation, oldest first.
	KeyGenerations []KeyGeneration
	SigningKeys    []ed25519.PrivateKey
	TransportKeys  []ed25519.PrivateKey
}

// Load reads the member directory at path. It neither locks nor writes it.
func Load(path string) (*Directory, error) {
	directory, err := LoadWithoutKeys(path)
	if err != nil {
		return nil, err
	}
	directory.KeyGenerations, err = LoadKeyGenerations(path)
	if err != nil {
		return nil, err
	}
	directory.SigningKeys, directory.TransportKeys = SplitGenerations(directory.KeyGenerations)
	return directory, nil
}

// LoadWithoutKeys is Load for a caller that only reads the member's log.
func LoadWithoutKeys(path string) (*Directory, error) {
	directory := &Directory{Path: path, DataPath: filepath.Join(path, DataDirectory)}
	var err error
	directory.Config, err = LoadConfig(path)
	if err != nil {
		return nil, err
	}
	directory.Council, directory.GenesisEntries, err = LoadGenesis(path)
	if err != nil {
		return nil, err
	}
	return directory, nil
}

// LoadConfig reads config.json in the directory at path.
func LoadConfig(path string) (Config, error) {
	config, err := codec.ParseTextFile("parse", filepath.Join(path, ConfigFile), ParseConfig)
	if os.IsNotExist(err) {
		return Config{}, fmt.Errorf("%s is not a member directory: %w", path, err)
	}
	return config, err
}

// LoadGenesis reads council.json and genesis-entries.json in the directory at
// path, and checks that the genesis commits to those entries.
func LoadGenesis(path string) (*certificate.Council, [][]byte, error) {
	council, err := certificate.LoadCouncil(filepath.Join(path, CouncilFile))
	if err != nil {
		return nil, nil, err
	}
	entriesPath := filepath.Join(path, GenesisEntriesFile)
	entries, err := codec.ParseLargeTextFile("parse", entriesPath, maxGenesisEntriesFileSize, ParseGenesisEntries)
	if err != nil {
		return nil, nil, err
	}
	genesis := council.Genesis()
	if root := ComputeRoot(entries); root != genesis.Root || uint64(len(entries)) != genesis.LogSize {
		return nil, nil, fmt.Errorf("%s has %d entries with root %s, but the genesis in %s commits to %d with root %s",
			entriesPath, len(entries), root, CouncilFile, genesis.LogSize, genesis.Root)
	}
	return council, entries, nil
}

// ComputeRoot returns the Merkle root of a log that holds only entries.
func ComputeRoot(entries [][]byte) certificate.Hash {
	var frontier merkle.Frontier
	frontier.AppendEntries(entries)
	return frontier.Root()
}
