package state

import (
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
)

// The reasons for which an input cannot be ordered. Such a refusal is never logged.
var (
	// ErrExpired means that the time in a request's ID is more than
	// certificate.RequestWindow from the council's time, in either direction.
	ErrExpired = certificate.ErrIDExpired
	// ErrUnknownPrincipal means that the principal or its key is not registered.
	ErrUnknownPrincipal = errors.New("unknown principal")
	// ErrInactiveKey means that a request's key is suspended or revoked, while its principal can sign with another.
	ErrInactiveKey = errors.New("the signing key is suspended or revoked")
	// ErrIDBeforeActivation means that the time in a request's ID is over ActivationTolerance before its key was added or resumed.
	ErrIDBeforeActivation = errors.New("the request is older than its key")
	// ErrBadSignature means that a signature does not verify for this council.
	ErrBadSignature = errors.New("invalid signature")
	// ErrBadCertificate means that a redemption or revocation does not prove its approval.
	ErrBadCertificate = errors.New("invalid approval certificate")
	// ErrStaleCertificate means that the state lacks an approval's leaf hash, and that the input has no
	// certificate or one that another membership signed. The same ID can be retried with a fresh certificate, or with Input.WithProof.
	ErrStaleCertificate = errors.New("the approval needs a certificate from the current membership")
	// ErrBadEvidence means that evidence does not convict a member.
	ErrBadEvidence = errors.New("invalid evidence")
	// ErrUnsupportedClientData means that a passkey's request needs the switch to Rules6.
	ErrUnsupportedClientData = errors.New("the client data of this browser or passkey provider needs rules version 6")
	// ErrUnknownMemberKey means that evidence accuses a key that its member has never had. It also matches ErrBadEvidence.
	ErrUnknownMemberKey = fmt.Errorf("%w: unknown member key", ErrBadEvidence)
	// ErrObsolete means that evidence, a rejoin or a readiness does not apply to the current state.
	ErrObsolete = errors.New("obsolete input")
	// ErrRateLimited means that a member has rejoined too often and must retry later.
	ErrRateLimited = errors.New("too many rejoins")
	// ErrTooCostly means that an input's cost is above MaxInputCost or MaxActionCost. From Rules5 only a change set is refused for it.
	ErrTooCostly = errors.New("request is too costly")
	// ErrBlockFull means that an input does not fit in the block, and can be in a later one.
	ErrBlockFull = errors.New("the block is full")
)

// OrderedError means that a request's principal and ID are already in the log.
// The entry at Index may have other content.
type OrderedError struct{ Index uint64 }

func (e *OrderedError) Error() string {
	return fmt.Sprintf("request ID is already ordered at index %d", e.Index)
}

// EntryError reports an entry that an honest council would not have produced.
type EntryError struct {
	Index uint64
	Err   error
}

func (e *EntryError) Error() string { return fmt.Sprintf("entry %d: %v", e.Index, e.Err) }

func (e *EntryError) Unwrap() error { return e.Err }
