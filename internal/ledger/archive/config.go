package archive

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// ConfigFile is the optional file in a member's directory that enables the archive.
const ConfigFile = "archive.json"

const (
	maxDayCount      = 36_500
	defaultScrubDays = 30
)

// Config is the contents of ConfigFile.
type Config struct {
	// URL is https://HOST/BUCKET[/PREFIX], or the same with http.
	URL string `json:"url"`
	// Region defaults to the one in an AWS host name, and then to us-east-1.
	Region string `json:"region,omitzero"`
	// AllowsPlainHTTP accepts an http URL outside loopback. It is off because the network can then read every
	// entry, and is for a network that is encrypted in another way. See journal/bugs/storage/archive-settings.md.
	AllowsPlainHTTP bool `json:"allow_plain_http,omitzero"`
	// IsReadOnly makes the member read from the archive but never upload to it.
	IsReadOnly bool `json:"read_only,omitzero"`
	// RetentionDays is the age at which a segment leaves the local disk. 0 means never.
	RetentionDays int `json:"retention_days,omitzero"`
	// ScrubDays is the time in which the member reads every archived segment back once. 0 means 30.
	ScrubDays int `json:"scrub_days,omitzero"`
}

func (c Config) getScrubPeriod() time.Duration {
	return time.Duration(cmp.Or(c.ScrubDays, defaultScrubDays)) * 24 * time.Hour
}

// Retention returns RetentionDays as a duration.
func (c Config) Retention() time.Duration { return time.Duration(c.RetentionDays) * 24 * time.Hour }

// LoadConfig reads ConfigFile in a member's directory. If there is none, the
// error matches fs.ErrNotExist.
func LoadConfig(memberDirectory string) (Config, error) {
	path := filepath.Join(memberDirectory, ConfigFile)
	data, err := codec.ReadTextFile(path)
	if err != nil {
		return Config{}, err
	}
	config, err := ParseConfig(data)
	if err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// ParseConfig parses the contents of ConfigFile.
func ParseConfig(data []byte) (config Config, err error) {
	if err := codec.DecodeJSON(data, &config); err != nil {
		return Config{}, err
	}
	if config.URL == "" {
		return Config{}, errors.New("url is missing")
	}
	if min(config.RetentionDays, config.ScrubDays) < 0 || max(config.RetentionDays, config.ScrubDays) > maxDayCount {
		return Config{}, fmt.Errorf("retention_days is %d and scrub_days %d, expected 0 to %d", config.RetentionDays, config.ScrubDays, maxDayCount)
	}
	return config, nil
}
