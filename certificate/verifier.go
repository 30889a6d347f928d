package certificate

import (
	"fmt"
	"sync/atomic"
)

// Verifier verifies certificates offline under the latest membership that it
// knows. It verifies a recent QC only once, and is safe for concurrent use.
type Verifier struct {
	council  atomic.Pointer[Council]
	verified HeaderCache
}

// NewVerifier returns a verifier that trusts council.
func NewVerifier(council *Council) *Verifier {
	verifier := new(Verifier)
	verifier.council.Store(council)
	return verifier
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
	if err := v.Follow(certificate.Transitions...); err != nil {
		return err
	}
	if err := certificate.VerifyInclusion(); err != nil {
		return err
	}
	return v.VerifyHeader(&certificate.CertifiedHeader)
}

// VerifyHeader checks that the latest membership committed the header.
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
