package state

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
)

// authenticateBatch verifies inputs against d, which must be committed state,
// and records each success in its input. The result has one item for each input.
func (d *Directory) authenticateBatch(inputs []*Input) []error {
	errs := make([]error, len(inputs))
	checks, batched := make([]certificate.SignatureCheck, 0, len(inputs)), make([]int, 0, len(inputs))
	for i, input := range inputs {
		if check, ok := d.findBatchCheck(input); ok {
			checks, batched = append(checks, check), append(batched, i)
		} else {
			errs[i] = d.checkObsolete(input)
			if errs[i] == nil {
				errs[i] = d.authenticateCommitted(input)
			}
		}
	}
	if len(checks) == 0 {
		return errs
	}
	for j, isValid := range d.verify(checks) {
		if i := batched[j]; isValid {
			inputs[i].isAuthentic.Store(true)
			errs[i] = d.authenticateAttachment(inputs[i])
		} else {
			errs[i] = newSignatureError(&inputs[i].request)
			inputs[i].forgery.Store(&forgeryRecord{checks[j].Key, errs[i]})
		}
	}
	return errs
}

// IsForged reports whether err, a result of Authenticate, shows an invalid signature.
func IsForged(err error) bool {
	return errors.Is(err, ErrBadSignature) || errors.Is(err, ErrBadCertificate) || errors.Is(err, ErrBadEvidence)
}

// prepareInputs authenticates the inputs of a proposed block against d, which must be
// committed state. It stops at the first batch with an invalid signature. It then estimates
// and preevaluates the authentic ones, stops once their costs exceed MaxBlockCost, and checks
// their change sets. It returns their cost, or 0 if it stopped.
func (d *Directory) prepareInputs(inputs []*Input) (cost int) {
	const batchSize = 128 // a batch that fails is verified again one signature at a time
	for batch := range slices.Chunk(d.authenticateAll(inputs), batchSize) {
		if slices.ContainsFunc(d.authenticateBatch(batch), IsForged) {
			return 0
		}
	}
	for _, input := range inputs {
		if !input.isAuthentic.Load() { // its key may be in an uncommitted block
			cost += input.GetMinCost()
			continue
		}
		metering, _ := d.meterEstimate(input) // Execute reports the error
		cost += metering.cost
		if cost > MaxBlockCost {
			return 0
		}
		d.preevaluate(input)
	}
	for _, input := range inputs {
		d.runPrecheck(input)
	}
	return cost
}

// authenticateAll verifies the plain signatures of inputs in one batch, which is faster than several
// small ones. It returns the inputs that still need verification: all of them if the batch fails.
func (d *Directory) authenticateAll(inputs []*Input) (unverified []*Input) {
	if d.verifyAll == nil {
		return inputs
	}
	batch, _ := signatureBatchPool.Get().(*signatureBatch)
	defer signatureBatchPool.Put(batch)
	batch.checks, batch.messages = batch.checks[:0], batch.messages[:0]
	batched := make([]*Input, 0, len(inputs))
	for _, input := range inputs {
		key, ok := d.findBatchKey(input)
		if !ok {
			unverified = append(unverified, input)
			continue
		}
		start := len(batch.messages)
		batch.messages = certificate.AppendRequestSigningBytes(batch.messages, d.councilID, input.encoded)
		batch.checks = append(batch.checks, certificate.SignatureCheck{Key: key, Message: batch.messages[start:], Signature: input.request.Signature})
		batched = append(batched, input)
	}
	if !d.verifyAll(batch.checks) {
		return inputs
	}
	for _, input := range batched {
		input.isAuthentic.Store(true)
	}
	return unverified
}

// signatureBatch is the working memory of authenticateAll.
type signatureBatch struct {
	checks   []certificate.SignatureCheck
	messages []byte
}

var signatureBatchPool = sync.Pool{New: func() any { return new(signatureBatch) }}

// findBatchCheck is findBatchKey with the message and the signature.
func (d *Directory) findBatchCheck(input *Input) (check certificate.SignatureCheck, ok bool) {
	check.Key, ok = d.findBatchKey(input)
	if ok {
		check.Message, check.Signature = certificate.RequestSigningBytes(d.councilID, input.encoded), input.request.Signature
	}
	return check, ok
}

// findBatchKey returns the signer's key if one Ed25519 signature is all that input needs verified.
func (d *Directory) findBatchKey(input *Input) (_ certificate.PublicKey, ok bool) {
	if input.Request() == nil || d.needsQC(input) || input.evidence != nil || input.request.Assertion != nil || input.isAuthentic.Load() {
		return certificate.PublicKey{}, false
	}
	_, key, err := d.findSigner(&input.request)
	if err != nil || d.checkInputNames(input) != nil {
		return certificate.PublicKey{}, false
	}
	return key.PublicKey.Ed25519()
}

// authenticateCommitted is authenticateInput for a Directory of committed state.
func (d *Directory) authenticateCommitted(input *Input) error {
	err := d.authenticateInput(input)
	if err == nil {
		input.isAuthentic.Store(true)
	}
	return err
}

// authenticateInput checks that the keys that input names are registered in d, and
// verifies the signatures that have not been verified yet.
func (d *Directory) authenticateInput(input *Input) error {
	if input.approverProof != nil {
		return d.authenticateApproverProof(input)
	}
	if input.rejoin != nil {
		return d.authenticateStatement(input, input.rejoin, certificate.KindRejoin)
	}
	if input.statement != nil {
		return d.authenticateStatement(input, input.statement, input.statement.Kind)
	}
	if input.Request() != nil && !d.isKnownAuthentic(input) {
		_, key, err := d.findSigner(&input.request)
		if err != nil {
			return err
		}
		if err := d.checkInputNames(input); err != nil {
			return err
		}
		if err := d.checkClientData(&input.request); err != nil {
			return err
		}
		if err := d.verifyRequestSignature(key.PublicKey, input); err != nil {
			return err
		}
	}
	return d.authenticateAttachment(input)
}

// isKnownAuthentic reports, without a lookup, that authenticateInput has nothing left to check in the request of input itself.
func (d *Directory) isKnownAuthentic(input *Input) bool {
	return d.hasActiveSigner(input) && input.isAuthentic.Load() && input.request.Assertion == nil && d.checkInputNames(input) == nil
}

// verifyRequestSignature returns ErrBadSignature unless input is known to be authentic, or key has signed its request.
func (d *Directory) verifyRequestSignature(key certificate.PrincipalKey, input *Input) error {
	request := &input.request
	if input.isAuthentic.Load() {
		return nil
	}
	if ed25519Key, ok := key.Ed25519(); ok && request.Assertion == nil {
		return input.verifyUnlessForged(ed25519Key, func() error {
			check := certificate.SignatureCheck{Key: ed25519Key, Message: certificate.RequestSigningBytes(d.councilID, input.encoded), Signature: request.Signature}
			if d.verify([]certificate.SignatureCheck{check})[0] {
				return nil
			}
			return newSignatureError(request)
		})
	}
	return input.verifyUnlessForged(key, func() error {
		switch err := key.VerifyWithAssertion(request.SigningBytes(d.councilID), request.Signature, request.Assertion); {
		case errors.Is(err, certificate.ErrInvalidSignature):
			return newSignatureError(request)
		case err != nil:
			return fmt.Errorf("%w: request %s of %s: %w", ErrBadSignature, request.ID, request.Principal, err)
		}
		return nil
	})
}

func newSignatureError(request *certificate.Request) error {
	return fmt.Errorf("%w: request %s of %s was altered or signed for another council", ErrBadSignature, request.ID, request.Principal)
}

// authenticateAttachment checks the evidence or the approval in input, if it has one.
func (d *Directory) authenticateAttachment(input *Input) error {
	if evidence := input.evidence; evidence != nil {
		if err := d.checkAccusedKey(evidence); err != nil {
			return err
		}
		// A retired key may have leaked, so its evidence has no effect on the member. Versions 2 and 3 do not even log it.
		needsCurrentKey := d.Rules() >= certificate.Rules2 && d.Rules() < certificate.Rules4
		if member, ok := d.Membership().Find(evidence.Member()); needsCurrentKey && (!ok || member.SigningKey != evidence.Key) {
			return fmt.Errorf("%w: the evidence is against the retired key %s of member %d", ErrObsolete, evidence.Key, evidence.Member())
		}
		if !input.isAuthentic.Load() {
			if err := input.verifyUnlessForged(evidence, func() error { return evidence.VerifyConflict(d.councilID) }); err != nil {
				return fmt.Errorf("%w: %w", ErrBadEvidence, err)
			}
		}
	}
	if input.approval != nil {
		return d.authenticateApproval(input)
	}
	return nil
}

// checkAccusedKey accepts nil.
func (d *Directory) checkAccusedKey(evidence *certificate.Evidence) error {
	if evidence == nil || d.members.hasHeldKey(evidence.Member(), evidence.Key) {
		return nil
	}
	return fmt.Errorf("%w: %s has never been the key of member %d", ErrUnknownMemberKey, evidence.Key, evidence.Member())
}

// findSigner returns the principal and the key that request names, whatever their status.
func (d *Directory) findSigner(request *certificate.Request) (*Principal, *Key, error) {
	if d.IsLoading() {
		return nil, nil, d.CheckLoaded()
	}
	principal, ok := d.FindPrincipal(request.Principal)
	if !ok {
		return nil, nil, fmt.Errorf("%w %q", ErrUnknownPrincipal, request.Principal)
	}
	key := principal.findKey(request.KeyID)
	if key == nil {
		return nil, nil, fmt.Errorf("%w: %q has no key with ID %08x", ErrUnknownPrincipal, request.Principal, request.KeyID)
	}
	return principal, key, nil
}

// checkSigner returns the reason to deny everything that a key signs, or 0.
func (d *Directory) checkSigner(name string, keyID certificate.KeyID) (*Principal, certificate.Reason) {
	principal, ok := d.FindPrincipal(name)
	if !ok || principal.Status != StatusActive {
		return nil, certificate.ReasonPrincipalInactive
	}
	if key := principal.findKey(keyID); key == nil || key.Status != StatusActive {
		return nil, certificate.ReasonKeyInactive
	}
	return principal, 0
}

// hasActiveSigner reports that an estimate has found the principal and the key of input active. Other goroutines
// make the estimates, so the consensus goroutine would have a cache miss at each step of its own lookup.
func (d *Directory) hasActiveSigner(input *Input) bool {
	return d.findCostRecord(input) != nil && !d.IsLoading()
}

// checkInputSigner is checkSigner for the request in input.
func (d *Directory) checkInputSigner(input *Input) (*Principal, certificate.Reason) {
	if record := d.findCostRecord(input); record != nil {
		return record.signer, 0
	}
	return d.checkSigner(input.request.Principal, input.request.KeyID)
}

// checkInputNames is checkRequestNames for the request in input, whose result depends only on the rules version.
func (d *Directory) checkInputNames(input *Input) error {
	if input.namesRules.Load() == uint32(d.Rules()) {
		return nil
	}
	err := d.checkRequestNames(&input.request)
	if err == nil {
		input.namesRules.Store(uint32(d.Rules()))
	}
	return err
}

// checkInputKey is CheckSigningKey for the request in input.
func (d *Directory) checkInputKey(input *Input) error {
	if d.hasActiveSigner(input) {
		return nil
	}
	return d.CheckSigningKey(&input.request)
}

// CheckSigningKey returns ErrUnknownPrincipal or ErrInactiveKey if a member must not admit request for its signer.
func (d *Directory) CheckSigningKey(request *certificate.Request) error {
	if d.Rules() < certificate.Rules4 { // a block with such a request stays valid, so that old logs replay
		return d.checkKeyMayUseID(request, StatusRevoked)
	}
	return d.checkKeyMayUseID(request, StatusNotStarted)
}

// checkKeyMayUseID refuses a request whose key has minStatus or a less active one, if its principal can sign. The
// denial would be final for the ID, so the holder of a stolen key could otherwise have the owner's requests denied.
func (d *Directory) checkKeyMayUseID(request *certificate.Request, minStatus Status) error {
	principal, key, err := d.findSigner(request)
	if err == nil && key.Status >= minStatus && principal.canSign() {
		return fmt.Errorf("%w: %s must use another key than %s", ErrInactiveKey, principal.Name, key.PublicKey.Fingerprint())
	}
	return err
}
