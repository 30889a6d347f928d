package certificate

import (
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// CertifiedHeader is a header with the commit QC that finalizes it.
type CertifiedHeader struct {
	Header Header
	QC     QC
}

// Verify checks that a quorum of membership committed the header.
func (c *CertifiedHeader) Verify(councilID Hash, membership *Membership) error {
	switch {
	case c.Header.CouncilID != councilID:
		return fmt.Errorf("header belongs to council %s, expected %s", c.Header.CouncilID, councilID)
	case c.Header.MembershipHash != membership.Hash():
		return fmt.Errorf("header names membership %s, expected %s", c.Header.MembershipHash, membership.Hash())
	case c.QC.Kind != KindCommit:
		return fmt.Errorf("QC holds %s votes, expected commit votes", c.QC.Kind)
	case c.QC.Epoch != c.Header.Epoch || c.QC.Height != c.Header.Height || c.QC.Hash != c.Header.Hash():
		return errors.New("QC is for another header")
	}
	return c.QC.Verify(councilID, membership)
}

// Write adds the canonical encoding of c.
func (c *CertifiedHeader) Write(builder *cryptobyte.Builder) {
	c.Header.Write(builder)
	c.QC.Write(builder)
}

// Read is the inverse of Write.
func (c *CertifiedHeader) Read(input *cryptobyte.String) bool {
	return c.Header.Read(input) && c.QC.Read(input)
}

// Encode returns the canonical encoding.
func (c *CertifiedHeader) Encode() []byte {
	return codec.Encode(HeaderSize+96+len(Signature{})*len(c.QC.Signatures), c.Write)
}

// ParseCertifiedHeader is the inverse of Encode. It verifies nothing.
func ParseCertifiedHeader(data []byte) (CertifiedHeader, error) {
	var certified CertifiedHeader
	err := codec.Parse("certified header", data, certified.Read)
	return certified, err
}
