package ledger

import (
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
)

// ErrRetired means that only the keys of a retired membership vouch for a header.
var ErrRetired = errors.New("a QC of a retired membership proves nothing by itself")

// VerifyHeader checks that a header is in the log of council: the latest
// membership committed it, or it is the seal of a known membership change. Any
// other header with a valid QC gives ErrRetired.
func VerifyHeader(council *certificate.Council, certified *certificate.CertifiedHeader) error {
	if err := verifySignatures(council, certified); err != nil {
		return err
	}
	header := &certified.Header
	if header.MembershipHash == council.Membership().Hash() {
		return nil
	}
	for _, transition := range council.Transitions() {
		if transition.Header == *header {
			return nil
		}
	}
	return fmt.Errorf("header at height %d: %w", header.Height, ErrRetired)
}

// verifySignatures checks the QC against the membership that the header names,
// which may be retired. The caller must authenticate the header by other means.
func verifySignatures(council *certificate.Council, certified *certificate.CertifiedHeader) error {
	err := certificate.ErrUnknownMembership
	if membership, found := council.FindMembership(certified.Header.MembershipHash); found {
		err = certified.Verify(council.ID(), membership)
	}
	if err != nil {
		return fmt.Errorf("header at height %d: %w", certified.Header.Height, err)
	}
	return nil
}
