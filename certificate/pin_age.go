package certificate

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"
)

// Whoever has collected retired keys can hide later memberships, so only a recent confirmation shows that a council file's own is not retired.

const (
	// DefaultMaxPinAge is the default limit on the time since the membership of a council file was last known to be the latest.
	DefaultMaxPinAge = 30 * 24 * time.Hour
	// ConfirmationSuffix turns the path of a council file into that of its Confirmation. Released programs refuse a new key in the file itself.
	ConfirmationSuffix = ".confirmed"
)

// ErrStalePin means that a council file is older than its limit.
var ErrStalePin = errors.New("stale pin")

// Confirmation records that a membership was the latest at a time.
type Confirmation struct {
	MembershipHash Hash      `json:"membership_hash"`
	Time           time.Time `json:"time"`
}

// LoadConfirmation returns the record beside the council file at path, or beside the target of that link. It is zero if that is missing or damaged.
func LoadConfirmation(path string) (confirmation Confirmation) {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	}
	data, err := os.ReadFile(path + ConfirmationSuffix)
	if err != nil || json.Unmarshal(data, &confirmation) != nil {
		return Confirmation{}
	}
	return confirmation
}

// GetMembershipStart returns the time at which the latest membership took effect.
func (c *Council) GetMembershipStart() time.Time {
	if len(c.transitions) > 0 {
		return c.transitions[len(c.transitions)-1].Header.Time.Time()
	}
	return c.genesis.Time.Time()
}

// FindConfirmationTime returns the last time at which the latest membership is known not to have been retired: its start, or
// that of a confirmation of c. A time that is over maxLead in the future does not count. The result is zero if neither counts.
func (c *Council) FindConfirmationTime(confirmation Confirmation, maxLead time.Duration) (confirmedAt time.Time) {
	candidates := []time.Time{c.GetMembershipStart()}
	if _, found := c.FindMembership(confirmation.MembershipHash); found {
		candidates = append(candidates, confirmation.Time)
	}
	for _, candidate := range candidates {
		if candidate.After(confirmedAt) && time.Until(candidate) <= maxLead {
			confirmedAt = candidate
		}
	}
	return confirmedAt
}
