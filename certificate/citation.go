package certificate

import (
	"bytes"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

const (
	citationMagic   = "BWCI"
	citationVersion = 1

	// RecentApprovalRange is the number of entries, at the end of the log, whose unexpired approvals a council checks
	// by their leaf hashes from Rules5. A use of any other approval needs a certificate, which a member can supply.
	RecentApprovalRange = 1 << 20
)

// Citation names an approval by its index and its leaf, without any signature of a member. From Rules5 it can
// replace the certificate in Request.Certificate. The request's version and digest stay the same, so
// programs that predate citations can read the log, and a retry may use either form.
type Citation struct {
	Index uint64
	Entry []byte
}

// Encode returns the canonical encoding.
func (c Citation) Encode() []byte {
	return codec.Encode(len(c.Entry)+16, func(builder *cryptobyte.Builder) {
		builder.AddBytes([]byte(citationMagic))
		builder.AddUint8(citationVersion)
		codec.AddBytes16(builder, c.Entry)
		builder.AddUint64(c.Index)
	})
}

// HasCitation reports whether the Certificate of r is an encoded Citation.
func (r *Request) HasCitation() bool { return bytes.HasPrefix(r.Certificate, []byte(citationMagic)) }

// ReadCitation returns the approval that a redemption or a revocation cites, with a certificate or
// without. It verifies nothing, and fails if r.IsFleetUse. Entry aliases r.Certificate.
func (r *Request) ReadCitation() (citation Citation, err error) {
	if !r.HasCitation() {
		approval, _, err := PeekCertificate(r.Certificate)
		if err != nil {
			return citation, err
		}
		return Citation{approval.Index, approval.Entry}, nil
	}
	body, err := cutFilePrefix("citation", citationMagic, citationVersion, r.Certificate)
	if err != nil {
		return citation, err
	}
	err = codec.Parse("citation", body, citation.read)
	return citation, err
}

func (c *Citation) read(input *cryptobyte.String) bool {
	return codec.ReadBytes16(input, &c.Entry) && input.ReadUint64(&c.Index)
}

// NewCitingUseRequest is NewUseRequest with a Citation in place of the certificate. It needs Rules5, unless approval is of a fleet.
func NewCitingUseRequest(kind RequestKind, approval *Certificate, resource string) (*Request, error) {
	return newUseRequest(kind, approval, resource, Citation{approval.Index, approval.Entry}.Encode)
}

// PeekApproval returns the end of the use window if a certified entry approves an action on one resource. It does not allocate.
func PeekApproval(entry []byte) (expiresAt Timestamp, ok bool) {
	summary, err := PeekEntry(entry)
	if err != nil || summary.Outcome != OutcomeApproved || summary.IsFleet() {
		return 0, false
	}
	const outcomeAndReasonSize, effectKindSize, effectSecondsSize = 2, 1, 4
	input := cryptobyte.String(entry[entryPrefixSize+2+len(summary.Request)+outcomeAndReasonSize:])
	var effectCount uint8
	var effectKey []byte
	for ok = input.ReadUint8(&effectCount); ok && effectCount > 0; effectCount-- {
		ok = input.Skip(effectKindSize) && codec.ReadBytes16(&input, &effectKey) && input.Skip(effectSecondsSize)
	}
	approval := Entry{Time: summary.Time}
	ok = ok && input.ReadUint32(&approval.Decision.ValiditySeconds)
	return approval.ExpiresAt(), ok
}
