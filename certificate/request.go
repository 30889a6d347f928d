package certificate

import (
	"crypto"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

const (
	requestVersion      = 1
	requestDomain       = "bulwark/request/v1\x00"
	requestDigestDomain = "bulwark/request-digest/v1\x00"

	// maxSharedTextSize bounds the allocation that the strings of a parsed action share, and that any one of them keeps alive.
	maxSharedTextSize = 320

	flagUrgent     = 1 << 0
	flagBreakGlass = 1 << 1
	flagNotBefore  = 1 << 2
)

// RequestKind says what a principal asks for.
type RequestKind uint8

// The kinds of request, with the fields that each uses besides the common ones.
const (
	// RequestAction asks for approval of Action on Resource, or on each of Resources,
	// with Context, for at most ValiditySeconds. It may set BreakGlass or NotBefore.
	RequestAction RequestKind = iota + 1
	// RequestReview approves or denies (Approve) the pending request Target.
	RequestReview
	// RequestCancel withdraws the principal's own pending request Target.
	RequestCancel
	// RequestRedeem uses the approval of Target, which Certificate proves.
	RequestRedeem
	// RequestRevoke withdraws the unused approval of Target, which Certificate proves.
	RequestRevoke
	// RequestGovernance proposes a ChangeSet: either Payload, or the
	// concatenation of the uploads whose hashes are Parts.
	RequestGovernance
	// RequestUpload stores Payload as a part of a later governance request.
	RequestUpload
	// RequestEvidence submits Payload, which is the result of Evidence.Encode.
	RequestEvidence
	// RequestResult gives the Report of the principal's own redemption of Target, for Action on Resource. It needs Rules5.
	RequestResult
	// RequestAcknowledge says that the principal has examined Target, which break-glass has approved for another. It needs Rules5.
	RequestAcknowledge
)

var requestKindNames = []string{"", "action", "review", "cancel", "redeem", "revoke", "governance", "upload", "evidence", "result", "acknowledge"}

func (k RequestKind) String() string { return formatEnum(requestKindNames, k) }

// MarshalText implements encoding.TextMarshaler.
func (k RequestKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// HasTarget reports whether requests of this kind cite another request.
func (k RequestKind) HasTarget() bool {
	return k >= RequestReview && k <= RequestRevoke || k == RequestResult || k == RequestAcknowledge
}

// IsUse reports whether requests of this kind redeem or revoke an approval.
func (k RequestKind) IsUse() bool { return k == RequestRedeem || k == RequestRevoke }

// HasCertificate reports whether requests of this kind carry a certificate, unless Request.IsFleetUse.
func (k RequestKind) HasCertificate() bool { return k.IsUse() }

// Target cites a request. Digest binds the citing signature to its exact parameters.
type Target struct {
	Principal string    `json:"principal"`
	ID        RequestID `json:"id"`
	Digest    Hash      `json:"digest"`
}

// Key returns the key of the cited request.
func (t *Target) Key() RequestKey { return NewRequestKey(t.Principal, t.ID) }

// Request is a message that a principal signs and the council decides. Fields
// that its Kind does not use are zero.
type Request struct {
	Kind      RequestKind `json:"kind"`
	ID        RequestID   `json:"id"`
	Principal string      `json:"principal"`
	// Urgent asks for reserved capacity, which the role RoleResponder gets.
	Urgent bool `json:"urgent,omitzero"`
	// BreakGlass asks to waive reviewers, and requires a Justification.
	BreakGlass bool `json:"break_glass,omitzero"`
	// Justification is free text for reviewers and auditors.
	Justification string `json:"justification,omitzero"`

	Action    string      `json:"action,omitzero"`
	Resource  string      `json:"resource,omitzero"`
	Resources ResourceSet `json:"resources,omitzero"`
	Context   Context     `json:"context,omitzero"`
	// ValiditySeconds shortens the use window that the policy gives; 0 accepts it.
	ValiditySeconds uint32 `json:"validity_seconds,omitzero"`
	// NotBefore, unless 0, is the start of the use window. The decision's ValiditySeconds then includes the wait. It needs Rules5.
	NotBefore Timestamp `json:"not_before_us,omitzero"`

	Target  Target `json:"target,omitzero"`
	Approve bool   `json:"approve,omitzero"`
	// Certificate is an encoded certificate or, from Rules5, a Citation. Rules1 refuses one with transitions, and Rules2 ignores them.
	Certificate []byte        `json:"-"`
	Report      *ResultReport `json:"report,omitzero"`

	Payload []byte `json:"payload,omitempty"`
	Parts   []Hash `json:"parts,omitempty"`

	// Sign sets KeyID, Signature and, for a FIDO key or a passkey, Assertion.
	KeyID     KeyID      `json:"key_id"`
	Signature Signature  `json:"-"`
	Assertion *Assertion `json:"assertion,omitzero"`
}

// Key returns the key under which the request is deduplicated and indexed.
func (r *Request) Key() RequestKey { return NewRequestKey(r.Principal, r.ID) }

// Digest hashes the request's content: every field but KeyID, Signature, Assertion and
// Certificate, which may differ between retries. r must be valid.
func (r *Request) Digest() Hash {
	content := *r
	content.KeyID, content.Certificate = 0, nil
	return codec.EncodeTemporary(content.writeUnsigned, func(encoded []byte) Hash { return hashWithDomain(requestDigestDomain, encoded) })
}

// AsTarget returns the value with which other requests cite r.
func (r *Request) AsTarget() Target { return Target{r.Principal, r.ID, r.Digest()} }

// RequestSigner is a principal's private key, such as a *keys.Signer.
type RequestSigner interface {
	Public() crypto.PublicKey
	Sign(message []byte) ([64]byte, error)
}

// GetSignerKey is NewPrincipalKey for the key of signer, without the time that its validation takes.
func GetSignerKey(signer RequestSigner) (PrincipalKey, error) {
	return convertPublicKey(signer.Public())
}

// Sign validates r, and sets its KeyID, Signature and Assertion.
func (r *Request) Sign(councilID Hash, signer RequestSigner) error {
	key, err := GetSignerKey(signer)
	if err != nil {
		return err
	}
	if err := r.Validate(); err != nil {
		return err
	}
	r.KeyID = key.ID()
	r.Signature, r.Assertion, err = SignMessage(signer, r.SigningBytes(councilID))
	return err
}

// SigningBytes returns the message that the principal signs. r must be valid,
// with its KeyID set.
func (r *Request) SigningBytes(councilID Hash) []byte {
	return codec.EncodeTemporary(r.writeUnsigned, func(unsigned []byte) []byte { return appendSigningBytes(nil, councilID, unsigned) })
}

// RequestSigningBytes is SigningBytes for a request that ParseRequest accepts, and that has no Assertion.
func RequestSigningBytes(councilID Hash, encoded []byte) []byte {
	return AppendRequestSigningBytes(nil, councilID, encoded)
}

// AppendRequestSigningBytes appends the result of RequestSigningBytes to out.
func AppendRequestSigningBytes(out []byte, councilID Hash, encoded []byte) []byte {
	return appendSigningBytes(out, councilID, encoded[:len(encoded)-len(Signature{})])
}

func appendSigningBytes(out []byte, councilID Hash, unsigned []byte) []byte {
	out = slices.Grow(out, len(requestDomain)+len(councilID)+len(unsigned))
	return append(append(append(out, requestDomain...), councilID[:]...), unsigned...)
}

// Encode returns the canonical encoding. r must be valid.
func (r *Request) Encode() []byte {
	return codec.Encode(r.estimateSize(), func(builder *cryptobyte.Builder) {
		r.writeUnsigned(builder)
		if r.Assertion != nil {
			r.Assertion.Write(builder)
		}
		builder.AddBytes(r.Signature[:])
	})
}

// estimateSize returns an upper bound of the encoded size.
func (r *Request) estimateSize() int {
	const fixedSize = 1 + 1 + 16 + 1 + 4 + 1 + 2 + (1 + 16 + 32 + 2) + 14 + 64
	return fixedSize + len(r.Principal) + len(r.Justification) + len(r.Action) + len(r.Resource) + len(r.Context.encoded) +
		len(r.Resources.encoded) + len(r.Target.Principal) + len(r.Certificate) + len(r.Payload) + len(r.Parts)*len(Hash{}) + r.Assertion.getEncodedSize()
}

func (r *Request) writeUnsigned(builder *cryptobyte.Builder) {
	builder.AddUint8(r.getVersion())
	builder.AddUint8(uint8(r.Kind))
	builder.AddBytes(r.ID[:])
	codec.AddString8(builder, r.Principal)
	builder.AddUint32(uint32(r.KeyID))
	var flags uint8
	if r.Urgent {
		flags |= flagUrgent
	}
	if r.BreakGlass {
		flags |= flagBreakGlass
	}
	if r.NotBefore != 0 {
		flags |= flagNotBefore
	}
	builder.AddUint8(flags)
	codec.AddBytes16(builder, []byte(r.Justification))
	if r.Kind.HasTarget() {
		codec.AddString8(builder, r.Target.Principal)
		builder.AddBytes(r.Target.ID[:])
		builder.AddBytes(r.Target.Digest[:])
	}
	switch r.Kind {
	case RequestAction:
		builder.AddUint32(r.ValiditySeconds)
		codec.AddString8(builder, r.Action)
		if r.IsFleet() {
			r.Resources.write(builder)
		} else {
			codec.AddString8(builder, r.Resource)
		}
		r.Context.Write(builder)
		if r.NotBefore != 0 {
			builder.AddUint64(uint64(r.NotBefore))
		}
	case RequestReview:
		codec.AddBool(builder, r.Approve)
	case RequestRedeem, RequestRevoke:
		if r.IsFleetUse() {
			codec.AddString8(builder, r.Action)
			codec.AddString8(builder, r.Resource)
		} else {
			codec.AddBytes16(builder, r.Certificate)
		}
	case RequestResult:
		codec.AddString8(builder, r.Action)
		codec.AddString8(builder, r.Resource)
		r.Report.write(builder)
	case RequestGovernance:
		codec.AddBytes16(builder, r.Payload)
		codec.AddHashes(builder, r.Parts)
	case RequestUpload, RequestEvidence:
		codec.AddBytes16(builder, r.Payload)
	}
}

// ErrRequestTooLarge reports a request of more than MaxRequestSize bytes.
var ErrRequestTooLarge = errors.New("request too large")

// ParseRequest is the inverse of Encode. It validates every field and does not
// verify the signature. Payload and Certificate alias data.
func ParseRequest(data []byte) (*Request, error) {
	request := new(Request)
	if err := request.UnmarshalBinary(data); err != nil {
		return nil, err
	}
	return request, nil
}

// UnmarshalBinary is ParseRequest into r. Payload and Certificate alias data.
func (r *Request) UnmarshalBinary(data []byte) error {
	*r = Request{}
	if len(data) > MaxEncodedRequestSize {
		return r.checkSize(len(data))
	}
	if len(data) > 0 && data[0] != requestVersion && data[0] != fleetRequestVersion {
		return fmt.Errorf("request version %d is not supported, expected %d or %d", data[0], requestVersion, fleetRequestVersion)
	}
	if err := codec.Parse("request", data, r.read); err != nil {
		return err
	}
	if err := r.checkSize(len(data)); err != nil {
		return err
	}
	return r.validateFields()
}

func (r *Request) read(input *cryptobyte.String) bool {
	var version, flags uint8
	if !input.ReadUint8(&version) || !codec.ReadByte(input, &r.Kind) || !input.CopyBytes(r.ID[:]) {
		return false
	}
	var text codec.StringReader
	if textSize := len(*input) - len(r.Signature); r.Kind == RequestAction && textSize > 0 && textSize <= maxSharedTextSize {
		text = codec.NewStringReader(*input, textSize)
	}
	ok := text.ReadString8(input, &r.Principal) &&
		input.ReadUint32((*uint32)(&r.KeyID)) && input.ReadUint8(&flags) && flags <= flagUrgent|flagBreakGlass|flagNotBefore &&
		text.ReadString16(input, &r.Justification)
	r.Urgent, r.BreakGlass = flags&flagUrgent != 0, flags&flagBreakGlass != 0
	return ok && r.readBody(input, text, version == fleetRequestVersion) && r.getVersion() == version &&
		(flags&flagNotBefore == 0 || codec.ReadInt64(input, &r.NotBefore) && r.NotBefore != 0) && r.readSignature(input)
}

// readSignature takes the bytes before the last 64, if there are any, for an assertion.
func (r *Request) readSignature(input *cryptobyte.String) bool {
	if len(*input) > len(r.Signature) {
		r.Assertion = new(Assertion)
		if !r.Assertion.Read(input) {
			return false
		}
	}
	return input.CopyBytes(r.Signature[:])
}

func (r *Request) readBody(input *cryptobyte.String, text codec.StringReader, isFleet bool) bool {
	if r.Kind.HasTarget() {
		ok := codec.ReadString8(input, &r.Target.Principal) && input.CopyBytes(r.Target.ID[:]) && input.CopyBytes(r.Target.Digest[:])
		if !ok {
			return false
		}
	}
	switch r.Kind {
	case RequestAction:
		return input.ReadUint32(&r.ValiditySeconds) && text.ReadString8(input, &r.Action) &&
			(isFleet && r.Resources.read(input) || !isFleet && text.ReadString8(input, &r.Resource)) && r.Context.readFrom(input, text)
	case RequestReview:
		return codec.ReadBool(input, &r.Approve)
	case RequestCancel, RequestAcknowledge:
		return true
	case RequestRedeem, RequestRevoke:
		if isFleet {
			return codec.ReadString8(input, &r.Action) && codec.ReadString8(input, &r.Resource)
		}
		return codec.ReadBytes16(input, &r.Certificate)
	case RequestResult:
		r.Report = new(ResultReport)
		return codec.ReadString8(input, &r.Action) && codec.ReadString8(input, &r.Resource) && r.Report.read(input)
	case RequestGovernance:
		return codec.ReadBytes16(input, &r.Payload) &&
			codec.ReadHashes(input, &r.Parts, MaxPartCount)
	case RequestUpload, RequestEvidence:
		return codec.ReadBytes16(input, &r.Payload)
	}
	return false
}
