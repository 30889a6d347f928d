package console

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/enrollment"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// maxSignInCount bounds the challenges that wait for a passkey. Each takes about 400 bytes.
	maxSignInCount = 1 << 16
	// signInRate and signInBurst bound, a second, the sign-ins about which the portal asks the council.
	signInRate  = 20
	signInBurst = 200
	// maxCredentialIDSize is the limit of WebAuthn.
	maxCredentialIDSize = 1023
)

var (
	errUnknownChallenge  = errors.New("the portal no longer has this challenge; try again")
	errUnknownPasskey    = errors.New("this passkey is not registered; it works once the help desk has confirmed your enrollment")
	errSignInUnconfirmed = fmt.Errorf("sign in: %w", client.ErrUnknownOutcome)
)

// convertSignInError returns errSignInUnconfirmed if the council has not answered, and otherwise err.
func convertSignInError(err error) error {
	if errors.Is(err, client.ErrUnknownOutcome) {
		return errSignInUnconfirmed
	}
	return err
}

// challengeView is what a passkey is asked to sign.
type challengeView struct {
	Challenge []byte `json:"challenge"`
}

// assertionBody is the response of an authenticator to a challengeView.
type assertionBody struct {
	Challenge         []byte `json:"challenge"`
	CredentialID      []byte `json:"credential_id"`
	AuthenticatorData []byte `json:"authenticator_data"`
	ClientDataJSON    []byte `json:"client_data_json"`
	Signature         []byte `json:"signature"`
}

// signedChallenge is a parsed assertionBody.
type signedChallenge struct {
	challenge    certificate.Hash
	credentialID []byte
	signature    certificate.Signature
	assertion    *certificate.Assertion
}

// decodeAssertion reads an assertionBody of a P-256 passkey.
func decodeAssertion(request *http.Request) (*signedChallenge, error) {
	body, err := decodeBody[assertionBody](request)
	if err != nil {
		return nil, err
	}
	if len(body.Challenge) != len(certificate.Hash{}) || len(body.CredentialID) > maxCredentialIDSize {
		return nil, fmt.Errorf("the challenge has %d bytes and the credential's ID %d, expected %d and at most %d",
			len(body.Challenge), len(body.CredentialID), len(certificate.Hash{}), maxCredentialIDSize)
	}
	assertion := &certificate.Assertion{AuthenticatorData: body.AuthenticatorData, ClientDataJSON: body.ClientDataJSON}
	signature, err := certificate.PrincipalKey{}.ParseWebAuthnSignature(body.Signature) // any key but an Ed25519 one reads ASN.1
	return &signedChallenge{certificate.Hash(body.Challenge), body.CredentialID, signature, assertion}, errors.Join(err, assertion.Validate())
}

// enrollmentView is the file for the help desk, and the fingerprint of its key.
type enrollmentView struct {
	File        string `json:"file"`
	Fingerprint string `json:"fingerprint"`
}

// createEnrollment returns the file for the help desk. It stores nothing.
func (p *Portal) createEnrollment(request *http.Request) (any, error) {
	body, err := decodeBody[struct {
		Principal string `json:"principal"`
		PublicKey []byte `json:"public_key"`
	}](request)
	if err != nil {
		return nil, err
	}
	if err := certificate.ValidateName("principal", body.Principal); err != nil {
		return nil, err
	}
	parsed, _ := x509.ParsePKIXPublicKey(body.PublicKey) // the check below also covers a malformed key
	publicKey, isECDSA := parsed.(*ecdsa.PublicKey)
	if !isECDSA || publicKey.Curve != elliptic.P256() {
		return nil, errors.New("the passkey has no ECDSA P-256 public key")
	}
	key, err := certificate.NewPasskey(publicKey, p.origin)
	file := enrollment.Enrollment{CouncilID: p.client.Council().ID(), Principal: body.Principal, Key: key}
	return enrollmentView{string(file.Encode()), key.Fingerprint()}, err
}

// startSignIn returns the challenge of a new read grant.
func (p *Portal) startSignIn(request *http.Request) (any, error) {
	if err := p.client.CheckClock(request.Context()); err != nil {
		return nil, convertSignInError(err)
	}
	p.synchronizeClocks(request.Context())
	// The grant must also cover a clock that is corrected backwards.
	unsigned, err := auth.NewUnsignedSession(p.client.Council().ID(), certificate.TimestampOf(p.client.Now().Add(-auth.TokenWindow)))
	if err != nil {
		return nil, err
	}
	challenge := unsigned.Challenge()
	p.signIns.Add(challenge, unsigned)
	return challengeView{challenge[:]}, nil
}

// synchronizeClocks corrects both clients, since one dates a grant and both use it. Neither learns of a wrong clock from a token that it cannot issue.
func (p *Portal) synchronizeClocks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout/2)
	defer cancel()
	var group sync.WaitGroup
	for _, councilClient := range []*client.Client{p.client, p.signInClient} {
		group.Go(func() { _ = councilClient.SynchronizeClock(ctx) }) // a halted council may give no time, and the clock is usually right
	}
	group.Wait()
}

func (p *Portal) serveSignIn(writer http.ResponseWriter, request *http.Request) {
	serveJSON(newReadContext, func(request *http.Request) (any, error) {
		session, err := p.completeSignIn(request)
		if err != nil {
			return nil, err
		}
		http.SetCookie(writer, newSessionCookie(p.sessions.addSession(session), int(session.expiresAt.Sub(p.client.Now()).Seconds())))
		p.logger.Info("signed in", "principal", session.signer.Principal(), "key", session.key.Fingerprint(), "address", request.RemoteAddr)
		return session.getIdentity(request)
	}).ServeHTTP(writer, request)
}

func (p *Portal) completeSignIn(request *http.Request) (*portalSession, error) {
	signed, err := decodeAssertion(request)
	if err != nil {
		return nil, err
	}
	unsigned, isFound := p.signIns.Peek(signed.challenge)
	if !isFound || !p.signIns.Remove(signed.challenge) { // an assertion signs in once
		return nil, errUnknownChallenge
	}
	var grants []*auth.Session
	for _, candidate := range recoverPasskeys(p.origin, signed.signature, signed.assertion) {
		grant, err := unsigned.Complete(candidate, signed.signature, signed.assertion)
		if err != nil {
			return nil, err
		}
		grants = append(grants, grant)
	}
	if err := p.signInLimiter.Wait(request.Context()); err != nil {
		return nil, fmt.Errorf("more than %d people a second are signing in; try again", signInRate)
	}
	return p.findRegisteredGrant(request.Context(), grants, signed.credentialID)
}

// findRegisteredGrant returns a session for the one of grants whose key the council knows.
func (p *Portal) findRegisteredGrant(ctx context.Context, grants []*auth.Session, credentialID []byte) (*portalSession, error) {
	for _, grant := range grants {
		principal, err := p.signInClient.GetKeyOwner(ctx, client.NewGrantedSigner("", grant))
		if err == nil {
			return p.newSession(principal, grant, credentialID), nil
		}
		if refusal, ok := errors.AsType[*client.RefusalError](err); !ok || refusal.Reason != bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL {
			return nil, convertSignInError(err)
		}
	}
	return nil, errUnknownPasskey
}

func (p *Portal) serveSignOut(writer http.ResponseWriter, request *http.Request) {
	p.sessions.removeSession(readSessionToken(request))
	http.SetCookie(writer, newSessionCookie("", -1))
	serveJSON(newReadContext, func(*http.Request) (any, error) { return struct{}{}, nil }).ServeHTTP(writer, request)
}
