package certificate

import (
	"fmt"
	"math"
	"os"
	"sync/atomic"
	"time"
)

const (
	// NoMaxPinAge is the limit of a caller that checks the age of its council itself.
	NoMaxPinAge time.Duration = math.MaxInt64
	// maxConfirmationLead is how far the local clock may be behind the time that dates a council file.
	maxConfirmationLead = time.Hour
	// fileCheckInterval is the time for which a verifier can miss an update of its council file.
	fileCheckInterval = time.Second
)

// Verifier verifies certificates offline under the latest membership that it
// knows. It verifies a recent QC only once, and is safe for concurrent use.
type Verifier struct {
	council  atomic.Pointer[Council]
	verified HeaderCache

	// pinned is the council that the verifier was given.
	pinned    *Council
	maxPinAge time.Duration
	// fileCheck is the last check that the council file has passed, or nil.
	fileCheck atomic.Pointer[fileCheck]
}

// fileCheck has wall-clock times, since the monotonic clock stops while a machine is suspended.
type fileCheck struct {
	checkedAt, staleAt Timestamp
	// stored was parsed from a file of that size. Every membership change makes the file larger.
	stored *Council
	size   int64
}

// loadStored returns the council in the file at path, and the size of that file. It parses the file only if that has changed since last.
func (v *Verifier) loadStored(path string, last *fileCheck) (_ *Council, size int64) {
	info, err := os.Stat(path)
	if err == nil && (last == nil || info.Size() != last.size) {
		if updated, err := LoadCouncil(path); err == nil && updated.ID() == v.pinned.ID() {
			return updated, info.Size()
		}
	}
	if last == nil {
		return v.pinned, 0
	}
	return last.stored, last.size
}

// NewVerifier returns a verifier that trusts council. If that is from LoadCouncil, or follows one that is, Verify fails with ErrStalePin once
// the file has not been confirmed for DefaultMaxPinAge. `bulwark council update` renews it, and a running verifier follows the file within a second.
// A council from ParseCouncil has no confirmation, so its age is that of its latest membership. A caller that has a
// Confirmation checks it with Council.FindConfirmationTime, and passes NoMaxPinAge.
func NewVerifier(council *Council) *Verifier {
	return NewVerifierWithMaxPinAge(council, DefaultMaxPinAge)
}

// NewVerifierWithMaxPinAge is NewVerifier with another limit. With NoMaxPinAge it reads no file, so the caller passes each change to Follow.
func NewVerifierWithMaxPinAge(council *Council, maxPinAge time.Duration) *Verifier {
	verifier := &Verifier{pinned: council, maxPinAge: maxPinAge}
	verifier.council.Store(council)
	return verifier
}

// CheckPinAge fails with ErrStalePin if the council file is older than the verifier's limit. Only that
// file and its Confirmation count, because retired keys could date the transitions of a certificate.
func (v *Verifier) CheckPinAge() error {
	if !v.pinned.isFromFile || v.maxPinAge == NoMaxPinAge {
		return nil
	}
	path, last, now := v.pinned.sourcePath, v.fileCheck.Load(), TimestampOf(time.Now())
	if last != nil && now < last.staleAt && now.Sub(last.checkedAt).Abs() < fileCheckInterval {
		return nil
	}
	if path == "" {
		if start := v.pinned.GetMembershipStart(); time.Since(start) >= v.maxPinAge {
			return fmt.Errorf("%w: the council's membership is from %s, over %s ago, and nothing confirms it; read the file with LoadCouncil, or check its age and use NoMaxPinAge",
				ErrStalePin, start.Format(time.RFC3339), v.maxPinAge)
		}
		return nil
	}
	confirmation := LoadConfirmation(path) // first, because an update writes it last
	stored, size := v.loadStored(path, last)
	staleAt := stored.FindConfirmationTime(confirmation, maxConfirmationLead).Add(v.maxPinAge)
	if followedAt := v.pinned.FindConfirmationTime(Confirmation{}, maxConfirmationLead); followedAt.Add(v.maxPinAge).After(staleAt) { // the caller has followed a later change
		staleAt = followedAt.Add(v.maxPinAge)
	}
	if last != nil && last.staleAt.Time().After(staleAt) { // a copy in progress does not undo a confirmation
		staleAt = last.staleAt.Time()
	}
	if !time.Now().Before(staleAt) {
		return fmt.Errorf("%w: %s has not been confirmed within the last %s; check the clock, and then run `bulwark council update`, or get a current file with its %s file",
			ErrStalePin, path, v.maxPinAge, ConfirmationSuffix)
	}
	if err := v.Follow(stored.Transitions()...); err != nil {
		return fmt.Errorf("follow %s: %w", path, err)
	}
	v.fileCheck.Store(&fileCheck{now, TimestampOf(staleAt), stored, size})
	return nil
}

// Council returns the trust root, including the transitions followed so far.
func (v *Verifier) Council() *Council { return v.council.Load() }

// Follow verifies transitions and trusts only the latest membership afterwards.
func (v *Verifier) Follow(transitions ...Transition) error {
	for {
		current := v.council.Load()
		next, err := current.Follow(transitions...)
		if err != nil || next == current || v.council.CompareAndSwap(current, next) {
			return err
		}
	}
}

// Verify checks that the council committed the certificate's entry at its
// index. It says nothing about the entry's outcome or expiry.
func (v *Verifier) Verify(certificate *Certificate) error {
	if err := v.CheckPinAge(); err != nil {
		return err
	}
	if err := v.Follow(certificate.Transitions...); err != nil {
		return err
	}
	if err := certificate.VerifyInclusion(); err != nil {
		return err
	}
	return v.VerifyHeader(&certificate.CertifiedHeader)
}

// VerifyHeader checks that the latest membership committed the header. Unlike Verify, it does not call CheckPinAge.
func (v *Verifier) VerifyHeader(certified *CertifiedHeader) error {
	council, header := v.Council(), &certified.Header
	if header.CouncilID == council.ID() && header.MembershipHash != council.Membership().Hash() {
		if council.FindRetiringSeal(header) == nil {
			return newHeaderError(header, ErrUnknownMembership)
		}
		return fmt.Errorf("%w; fetch a fresh certificate", newHeaderError(header, ErrSupersededMembership))
	}
	return v.verified.Verify(certified, council.ID(), council.Membership())
}
