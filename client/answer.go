package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/failover"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// handleAnswers verifies and records the call's answers. Values or an error end the call.
func (c *Client) handleAnswers(call *call) ([]any, error) {
	c.mutex.Lock()
	answers, agreedValues := call.answers, call.agreedValues
	call.answers = nil
	c.mutex.Unlock()
	if agreedValues != nil {
		return agreedValues, nil
	}
	for _, answer := range answers {
		if answer.entry != nil {
			answer.value, answer.err = c.verifyAnswer(call, answer)
			if errors.Is(answer.err, ErrConflict) {
				c.recordConflict(call)
				return nil, answer.err
			}
			// A proof from just before a membership change is not a fault.
			if answer.err != nil && !errors.Is(answer.err, certificate.ErrSupersededMembership) {
				c.failStream(answer.stream, answer.err)
			}
		}
		if values, err := c.recordAnswer(call, answer); values != nil || err != nil {
			return values, err
		}
	}
	return nil, nil
}

func (c *Client) recordConflict(call *call) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.router.RecordService(&call.route, time.Now())
}

// recordAnswer returns the answer's value if that proves itself, or else the
// values or the refusal once enough members make the same claim.
func (c *Client) recordAnswer(call *call, answer answer) (values []any, err error) {
	verified := failover.Answer{Value: answer.value, Claim: answer.claim, Err: answer.err}
	if answer.err != nil {
		call.hint = wrapMemberError(getEndpoint(answer.attempt.GetEndpoint()).member.ID, answer.err)
		verified.IsShed = hasReason(answer.err, bulwarkv1.Reason_REASON_OVERLOADED)
		verified.Claim = claimNothing
		if refusal, isLasting := findLastingRefusal(answer.err); isLasting {
			verified.Claim, err = makeRefusalClaim(call, refusal.Reason), refusal
		}
	}
	id := getEndpoint(answer.attempt.GetEndpoint()).member.ID
	c.mutex.Lock()
	values, isFinal := c.router.RecordAnswer(answer.attempt, verified, time.Now())
	c.mutex.Unlock()
	if !isFinal {
		return nil, c.checkQuorumIsReachable(call, id, verified.Claim)
	}
	return values, err
}

// makeRefusalClaim requires a quorum for a refusal that an honest member could give because it lags. For a read, that member
// lacks the entry, or the change that lets the signer read. For a submission, it takes a new ID for one in the future.
func makeRefusalClaim(call *call, reason bulwarkv1.Reason) claim {
	staleReasons := []bulwarkv1.Reason{bulwarkv1.Reason_REASON_NOT_FOUND, bulwarkv1.Reason_REASON_EXPIRED}
	if call.request == nil {
		staleReasons = []bulwarkv1.Reason{
			bulwarkv1.Reason_REASON_NOT_FOUND, bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL, bulwarkv1.Reason_REASON_REVOKED, bulwarkv1.Reason_REASON_PERMISSION_DENIED,
		}
	}
	if slices.Contains(staleReasons, reason) {
		return claim(reason.String()) + claimAbsence
	}
	return claim(reason.String())
}

// verifyAnswer checks the certificate, and that its entry holds exactly the
// call's request.
func (c *Client) verifyAnswer(call *call, answer answer) (*Result, error) {
	const hashSize = len(certificate.Hash{})
	if length := len(answer.entry.GetProof()); length%hashSize != 0 || length > 64*hashSize {
		return nil, fmt.Errorf("inclusion proof has %d bytes, expected at most 64 hashes of %d", length, hashSize)
	}
	proof := make([]certificate.Hash, 0, len(answer.entry.GetProof())/hashSize)
	for hash := range slices.Chunk(answer.entry.GetProof(), hashSize) {
		proof = append(proof, certificate.Hash(hash))
	}
	result, err := c.verifyCertificate(answer.stream.endpoint, &certificate.Certificate{
		Entry: answer.entry.GetEntry(), Index: answer.entry.GetIndex(), Proof: proof, CertifiedHeader: *answer.header,
	})
	if err != nil {
		return nil, err
	}
	if err := result.checkRequestID(call.request.Principal, call.request.ID); err != nil {
		return nil, err
	}
	if result.Entry.Request.Digest() != call.request.Digest() {
		return nil, newConflictError(result)
	}
	return result, nil
}
