package client

import (
	"crypto"
	"errors"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
)

var errReadOnlySigner = errors.New("the key has granted only reads, until its session ends")

// NewGrantedSigner returns a Signer that reads with a session which principal has granted elsewhere, and
// that can sign nothing. The portal holds one for each person who has signed in.
func NewGrantedSigner(principal string, grant *auth.Session) Signer {
	return &grantedSigner{principal, grant.Key, &session{grant: grant, tokens: map[certificate.MemberID]issuedToken{}}}
}

type grantedSigner struct {
	principal string
	key       certificate.PrincipalKey
	// session is not in the client's cache, so that it ends with the signer.
	session *session
}

func (s *grantedSigner) Principal() string { return s.principal }

func (s *grantedSigner) Public() crypto.PublicKey { return s.key }

func (*grantedSigner) Sign([]byte) ([64]byte, error) { return [64]byte{}, errReadOnlySigner }
