package pinfile

import (
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// DefaultMaxAge is the default limit on the time since a Pin was confirmed.
	DefaultMaxAge = certificate.DefaultMaxPinAge
	// maxRenewalAge is the age above which a confirmation replaces the recorded one.
	maxRenewalAge = time.Hour
)

// ErrStale means that a Pin is older than its limit.
var ErrStale = certificate.ErrStalePin

// Pin is a trust root with its age. Whoever has collected retired keys can hide
// later memberships, so only a recent confirmation shows that its own is not retired.
type Pin struct {
	Council *certificate.Council
	// ConfirmedAt is the last time at which the latest membership of Council is known not to have been
	// retired. It is zero if every such time is in the future.
	ConfirmedAt time.Time
	// isRecorded is false if no Confirmation names a membership of Council.
	isRecorded bool
}

// GetRenewalAge returns the age from which a confirmation is recorded again, under the limit maxAge.
func GetRenewalAge(maxAge time.Duration) time.Duration { return min(maxRenewalAge, maxAge/2) }

// NewPin dates council by confirmation or by the start of its latest membership,
// whichever is later. A time that is over maxLead in the future does not count.
func NewPin(council *certificate.Council, confirmation Confirmation, maxLead time.Duration) Pin {
	_, isRecorded := council.FindMembership(confirmation.MembershipHash)
	return Pin{Council: council, ConfirmedAt: council.FindConfirmationTime(confirmation, maxLead), isRecorded: isRecorded}
}

// NewClientPin is NewPin for a user's machine, whose clock may be far behind the council's.
func NewClientPin(council *certificate.Council, confirmation Confirmation, maxAge time.Duration) Pin {
	pin, now := NewPin(council, confirmation, maxAge), time.Now()
	if council.GetMembershipStart().After(now) {
		pin.ConfirmedAt = now
	}
	return pin
}

// LoadClientPin dates pinned by the record beside its file. If that is older than maxAge, the
// result is the later one of that and the user's Cache, which may have later memberships.
func LoadClientPin(pinned *certificate.Council, maxAge time.Duration) Pin {
	var confirmation Confirmation
	if pinned.Path() != "" {
		confirmation = LoadConfirmation(pinned.Path())
	}
	pin := NewClientPin(pinned, confirmation, maxAge)
	if pin.CheckAge(maxAge) == nil {
		return pin
	}
	council, confirmation := FindCache(pinned).Load()
	if cached := NewClientPin(council, confirmation, maxAge); cached.ConfirmedAt.After(pin.ConfirmedAt) {
		return cached
	}
	return pin
}

// LoadLatestPin returns pinned with the membership changes in the user's Cache, at any age.
func LoadLatestPin(pinned *certificate.Council) Pin {
	council, confirmation := FindCache(pinned).Load()
	pin := NewClientPin(council, confirmation, DefaultMaxAge)
	if stored := NewClientPin(council, LoadConfirmation(pinned.Path()), DefaultMaxAge); stored.ConfirmedAt.After(pin.ConfirmedAt) {
		return stored
	}
	return pin
}

// CheckAge returns an error that matches ErrStale if the pin is older than maxAge.
func (p Pin) CheckAge(maxAge time.Duration) error {
	age := time.Since(p.ConfirmedAt)
	var cause string
	switch {
	case p.ConfirmedAt.IsZero():
		cause = "was last confirmed at a time in the future"
	case age <= maxAge:
		return nil
	case p.isRecorded:
		cause = fmt.Sprintf("was last confirmed %s ago, and the limit is %s", age.Round(time.Second), maxAge)
	default:
		cause = fmt.Sprintf("has no recorded confirmation, as after an upgrade or a copy; its membership is %s old, and the limit is %s", age.Round(time.Second), maxAge)
	}
	return fmt.Errorf("%w: the council file %s; check the clock, and then get a current council.json with its %s file from the administrators, "+
		"or get the hash of the latest membership from them and run `bulwark council update --membership HASH`", ErrStale, cause, ConfirmationSuffix)
}
