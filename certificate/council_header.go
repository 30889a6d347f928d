package certificate

import (
	"errors"
	"fmt"
	"slices"
)

// This file has the rule for retired keys. They may have leaked, so their QC
// authenticates only the seal that the Council pins as their last header.

var (
	// ErrSupersededMembership means that only retired keys, which may have
	// leaked since, signed a header or a checkpoint.
	ErrSupersededMembership = errors.New("signed by a superseded membership")
	// ErrUnknownMembership means that the verifier lacks the transitions to the
	// membership that signed the certificate.
	ErrUnknownMembership = errors.New("signed by an unknown membership; run `bulwark council update`, or get a current council.json if too few members answer")
)

// AuthenticateHeader checks that a header is in the council's log: the latest
// membership committed it, or it is the seal of a known membership change. For
// any other header with a valid QC, the error matches ErrSupersededMembership.
// Use a Verifier for certificates, which need the latest membership.
func (c *Council) AuthenticateHeader(certified *CertifiedHeader) error {
	if err := c.VerifyQC(certified); err != nil {
		return err
	}
	if c.NeedsLinkToSeal(&certified.Header) {
		return newHeaderError(&certified.Header, ErrSupersededMembership)
	}
	return nil
}

// VerifyQC checks that the membership which a header names committed it. That
// membership may be retired, so the caller must authenticate the header by other means.
func (c *Council) VerifyQC(certified *CertifiedHeader) error {
	err := ErrUnknownMembership
	if membership, found := c.FindMembership(certified.Header.MembershipHash); found {
		err = certified.Verify(c.id, membership)
	}
	if err != nil {
		return newHeaderError(&certified.Header, err)
	}
	return nil
}

// NeedsLinkToSeal reports whether a valid QC does not authenticate header,
// because its membership is retired and header is not that membership's seal.
func (c *Council) NeedsLinkToSeal(header *Header) bool {
	seal := c.FindRetiringSeal(header)
	return seal != nil && *seal != *header
}

// FindRetiringSeal returns the last header of the membership that header names,
// or nil if that membership is the latest or unknown. The caller must not modify it.
func (c *Council) FindRetiringSeal(header *Header) *Header {
	for i := range c.transitions {
		if seal := &c.transitions[i].Header; seal.MembershipHash == header.MembershipHash {
			return seal
		}
	}
	return nil
}

// FindLastTransition returns the latest membership change at or below
// maxHeight, or nil if there is none. The caller must not modify it.
func (c *Council) FindLastTransition(maxHeight uint64) *Transition {
	for i := range slices.Backward(c.transitions) {
		if c.transitions[i].Header.Height <= maxHeight {
			return &c.transitions[i]
		}
	}
	return nil
}

func newHeaderError(header *Header, cause error) error {
	return fmt.Errorf("header at height %d: %w", header.Height, cause)
}
