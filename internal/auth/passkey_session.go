package auth

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// passkeyGrantLifetime is the length of a shift. A revocation or an expiry of the key still ends the reads at once.
const passkeyGrantLifetime = 8 * time.Hour

// UnsignedSession is a Session that waits for a passkey's signature.
type UnsignedSession struct{ session *Session }

// NewUnsignedSession prepares a grant that starts at now.
func NewUnsignedSession(councilID certificate.Hash, now certificate.Timestamp) (*UnsignedSession, error) {
	session, err := newUnsignedSession(councilID, now)
	return &UnsignedSession{session}, err
}

// Challenge returns the WebAuthn challenge. It names no key, so a browser may choose any passkey.
func (u *UnsignedSession) Challenge() certificate.Hash {
	return certificate.NewChallenge(u.session.buildKeylessMessage(u.session.councilID))
}

// Complete returns the session if passkey has signed the Challenge. It may be called again with another key.
func (u *UnsignedSession) Complete(passkey certificate.PrincipalKey, signature certificate.Signature, assertion *certificate.Assertion) (*Session, error) {
	session := *u.session
	session.Key, session.grantSignature, session.assertion = passkey, signature, assertion
	if err := session.verifyGrant(session.councilID); err != nil {
		return nil, err
	}
	return &session, nil
}
