package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

const (
	// grantLifetime is the time for which a grant can issue tokens.
	grantLifetime = time.Hour
	// TokenWindow is the largest distance between a token's issue time and a member's clock.
	TokenWindow = 2 * time.Minute

	version = 1
	// assertionVersion is that of a token whose key is a FIDO key or a passkey.
	assertionVersion = 2
	scheme           = "Bearer "
	grantDomain      = "bulwark/read-grant/v1\x00"
	tokenDomain      = "bulwark/read-token/v1\x00"
	maxHeaderSize    = 2048
	// memberTimePrefix precedes the time in the error of CheckTime. Clients of other releases parse it.
	memberTimePrefix = ", and the time is "
)

// ErrTokenExpired reports a token whose issue time is outside TokenWindow.
var ErrTokenExpired = errors.New("read token is expired or not yet valid")

type grant struct {
	Key            certificate.PrincipalKey
	sessionKey     certificate.PublicKey
	grantedAt      certificate.Timestamp
	grantSignature certificate.Signature
	// assertion is nil unless Key.NeedsAssertion().
	assertion *certificate.Assertion
}

func (g *grant) getVersion() uint8 {
	if g.Key.NeedsAssertion() {
		return assertionVersion
	}
	return version
}

func (g *grant) writeUnsigned(builder *cryptobyte.Builder) {
	builder.AddUint8(g.getVersion())
	g.Key.Write(builder)
	builder.AddBytes(g.sessionKey[:])
	builder.AddUint64(uint64(g.grantedAt))
}

// buildGrantMessage returns what Key signs.
func (g *grant) buildGrantMessage(councilID certificate.Hash) []byte {
	if g.Key.NeedsAssertion() {
		return g.buildKeylessMessage(councilID)
	}
	return buildMessage(grantDomain, councilID, g.writeUnsigned)
}

// buildKeylessMessage omits Key, since a portal learns it only from the assertion.
func (g *grant) buildKeylessMessage(councilID certificate.Hash) []byte {
	return buildMessage(grantDomain, councilID, func(builder *cryptobyte.Builder) {
		builder.AddUint8(assertionVersion)
		builder.AddBytes(g.sessionKey[:])
		builder.AddUint64(uint64(g.grantedAt))
	})
}

func (g *grant) verifyGrant(councilID certificate.Hash) error {
	return g.Key.VerifyWithAssertion(g.buildGrantMessage(councilID), g.grantSignature, g.assertion)
}

// GetEnd returns the last time at which the grant can issue a token.
func (g *grant) GetEnd() certificate.Timestamp {
	if g.Key.IsPasskey() {
		return g.grantedAt.Add(passkeyGrantLifetime)
	}
	return g.grantedAt.Add(grantLifetime)
}

// Covers reports whether the grant can issue a token at the given time.
func (g *grant) Covers(at certificate.Timestamp) bool {
	return at >= g.grantedAt && at <= g.GetEnd()
}

// Token lets the holder of Key read at one member.
type Token struct {
	grant
	member    certificate.MemberID
	issuedAt  certificate.Timestamp
	signature certificate.Signature
}

func (t *Token) writeUnsigned(builder *cryptobyte.Builder) {
	t.grant.writeUnsigned(builder)
	if t.assertion != nil {
		t.assertion.Write(builder)
	}
	builder.AddBytes(t.grantSignature[:])
	builder.AddUint8(uint8(t.member))
	builder.AddUint64(uint64(t.issuedAt))
}

func buildMessage(domain string, councilID certificate.Hash, write func(*cryptobyte.Builder)) []byte {
	return slices.Concat([]byte(domain), councilID[:], codec.Encode(256, write))
}

// String returns the value of the Authorization header.
func (t *Token) String() string {
	return scheme + base64.RawURLEncoding.EncodeToString(append(codec.Encode(320, t.writeUnsigned), t.signature[:]...))
}

// ParseToken is the inverse of String. It verifies nothing.
func ParseToken(header string) (*Token, error) {
	text, found := strings.CutPrefix(header, scheme)
	if !found || len(header) > maxHeaderSize {
		return nil, fmt.Errorf("expected an Authorization header %q of at most %d bytes", scheme+"TOKEN", maxHeaderSize)
	}
	data, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil || base64.RawURLEncoding.EncodedLen(len(data)) != len(text) {
		return nil, errors.New("read token is not unpadded base64url")
	}
	if len(data) > 0 && data[0] != version && data[0] != assertionVersion {
		return nil, fmt.Errorf("read token version %d is not supported, expected %d or %d", data[0], version, assertionVersion)
	}
	t := new(Token)
	if err := codec.Parse("read token", data, func(input *cryptobyte.String) bool {
		return input.Skip(1) && t.Key.Read(input) && data[0] == t.getVersion() && input.CopyBytes(t.sessionKey[:]) &&
			codec.ReadInt64(input, &t.grantedAt) && t.readAssertion(input) &&
			input.CopyBytes(t.grantSignature[:]) && codec.ReadByte(input, &t.member) && codec.ReadInt64(input, &t.issuedAt) &&
			input.CopyBytes(t.signature[:])
	}); err != nil {
		return nil, err
	}
	return t, nil
}

func (g *grant) readAssertion(input *cryptobyte.String) bool {
	if !g.Key.NeedsAssertion() {
		return true
	}
	g.assertion = new(certificate.Assertion)
	return g.assertion.Read(input)
}

// Verify checks both signatures, and that the token is for member. The caller
// must also call CheckTime, and check that Key is registered.
func (t *Token) Verify(councilID certificate.Hash, member certificate.MemberID) error {
	switch {
	case t.member != member:
		return fmt.Errorf("read token is for member %d, and this is member %d", t.member, member)
	case !t.Covers(t.issuedAt):
		return errors.New("read token was issued outside the lifetime of its grant")
	case t.verifyGrant(councilID) != nil,
		!certificate.VerifySignature(t.sessionKey, buildMessage(tokenDomain, councilID, t.writeUnsigned), t.signature):
		return fmt.Errorf("read token has an invalid signature for council %s", councilID)
	}
	return nil
}

// CheckTime returns ErrTokenExpired unless the token was issued within TokenWindow of now.
func (t *Token) CheckTime(now certificate.Timestamp) error {
	if now.Sub(t.issuedAt).Abs() > TokenWindow {
		return fmt.Errorf("%w: issued at %s%s%s", ErrTokenExpired,
			t.issuedAt.Time().Format(time.RFC3339), memberTimePrefix, now.Time().Format(time.RFC3339))
	}
	return nil
}

// ParseMemberTime returns the argument now of CheckTime from the message of its error.
func ParseMemberTime(message string) (time.Time, bool) {
	_, text, _ := strings.Cut(message, memberTimePrefix)
	parsed, err := time.Parse(time.RFC3339, text)
	return parsed, err == nil
}

// Session issues tokens under one grant. It is safe for concurrent use.
type Session struct {
	grant
	councilID  certificate.Hash
	privateKey ed25519.PrivateKey
}

// NewSession has signer sign a grant that starts at now.
func NewSession(councilID certificate.Hash, signer certificate.RequestSigner, now certificate.Timestamp) (*Session, error) {
	key, err := certificate.NewPrincipalKey(signer.Public())
	if err != nil {
		return nil, err
	}
	session, err := newUnsignedSession(councilID, now)
	if err != nil {
		return nil, err
	}
	session.Key = key
	session.grantSignature, session.assertion, err = certificate.SignMessage(signer, session.buildGrantMessage(councilID))
	if err != nil {
		return nil, err
	}
	return session, nil
}

func newUnsignedSession(councilID certificate.Hash, now certificate.Timestamp) (*Session, error) {
	_, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate session key: %w", err)
	}
	return &Session{grant{sessionKey: certificate.PublicKeyOf(privateKey), grantedAt: now}, councilID, privateKey}, nil
}

// IssueToken returns a token for member. The grant must cover now.
func (s *Session) IssueToken(member certificate.MemberID, now certificate.Timestamp) *Token {
	token := &Token{grant: s.grant, member: member, issuedAt: now}
	token.signature = certificate.Signature(ed25519.Sign(s.privateKey, buildMessage(tokenDomain, s.councilID, token.writeUnsigned)))
	return token
}
