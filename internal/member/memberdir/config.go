package memberdir

import (
	"fmt"
	"net"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// formatVersion is the version of the JSON files that this package defines.
const formatVersion = 1

// Config is the part of a member's configuration that the council does not
// certify: its ID and the local addresses on which it listens.
type Config struct {
	ID         certificate.MemberID `json:"id"`
	PeerListen string               `json:"peer_listen"`
	APIListen  string               `json:"api_listen"`
	// MetricsListen serves metrics, health checks and profiles.
	MetricsListen string `json:"metrics_listen"`
}

type configFile struct {
	Version int `json:"version"`
	Config
}

// Validate reports a listen address that is not of the form host:port.
func (c Config) Validate() error {
	for _, field := range []struct{ name, address string }{
		{"peer_listen", c.PeerListen}, {"api_listen", c.APIListen}, {"metrics_listen", c.MetricsListen},
	} {
		if _, _, err := net.SplitHostPort(field.address); err != nil {
			return fmt.Errorf("%s %q is not host:port: %w", field.name, field.address, err)
		}
	}
	return nil
}

// Encode returns the contents of config.json.
func (c Config) Encode() []byte {
	return codec.EncodeJSON(configFile{formatVersion, c})
}

// ParseConfig parses the contents of config.json.
func ParseConfig(data []byte) (Config, error) {
	var file configFile
	if err := codec.ParseVersionedJSON(data, formatVersion, &file); err != nil {
		return Config{}, err
	}
	return file.Config, file.Validate()
}

type genesisEntriesFile struct {
	Version int      `json:"version"`
	Entries [][]byte `json:"entries"`
}

// EncodeGenesisEntries returns the contents of genesis-entries.json.
func EncodeGenesisEntries(entries [][]byte) []byte {
	return codec.EncodeJSON(genesisEntriesFile{formatVersion, entries})
}

// ParseGenesisEntries parses the contents of genesis-entries.json. It does not
// check the entries against a genesis.
func ParseGenesisEntries(data []byte) ([][]byte, error) {
	var file genesisEntriesFile
	if err := codec.ParseVersionedJSON(data, formatVersion, &file); err != nil {
		return nil, err
	}
	return file.Entries, nil
}
