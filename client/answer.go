package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// maxPendingAge is the age from which a pending entry needs a quorum of members that know of no decision.
const maxPendingAge = 3 * time.Second

// handleAnswers verifies and records the call's answers. Values or an error end the call.
func (c *Client) handleAnswers(call *call) ([]any, error) {
	c.mutex.Lock()
	answers := call.answers
	call.answers = nil
	c.mutex.Unlock()
	for _, answer := range answers {
		if answer.entry != nil {
			result, err := c.verifyAnswer(call, answer)
			if err == nil && result.IsPending() && c.Now().Sub(result.Entry.Time.Time()).Abs() >= maxPendingAge {
				answer.claim = claimAbsence
			}
			answer.value, answer.err = result, err
			if errors.Is(answer.err, ErrConflict) {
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

// recordAnswer returns the answer's value if that proves itself, or else the
// values or the refusal once enough members make the same claim.
func (c *Client) recordAnswer(call *call, answer answer) (values []any, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, a := time.Now(), answer.attempt
	a.isFinished, a.value, a.claim, a.err = true, answer.value, answer.claim, answer.err
	if a.err != nil {
		c.endProbe(call, now)
		call.hint, a.claim = wrapMemberError(a.endpoint.member.ID, a.err), claimNothing
		refusal, isLasting := findLastingRefusal(a.err)
		if hasReason(a.err, bulwarkv1.Reason_REASON_OVERLOADED) {
			// The budget paces the call from here on, so a backlog of such calls blocks no others.
			call.shedAt, c.budget.shedAt, a.endpoint.shedAt = now, now, now
			c.window.release(call)
		}
		if !isLasting {
			return nil, nil
		}
		a.claim, err = claim(refusal.Reason.String()), refusal
		if refusal.Reason == bulwarkv1.Reason_REASON_NOT_FOUND {
			a.claim += claimAbsence
		}
	}
	if a.claim == claimNothing {
		values = []any{a.value}
	} else {
		// A member whose key was rotated during the call has two endpoints.
		var members []certificate.MemberID
		for _, other := range call.attempts {
			if id := other.endpoint.member.ID; other.claim == a.claim && (other.err == nil) == (a.err == nil) && !slices.Contains(members, id) {
				values, members = append(values, other.value), append(members, id)
			}
		}
		if len(values) < c.countRequiredMembers(a.claim.needsQuorum()) {
			if len(values) > call.agreedCount {
				call.agreedCount, call.agreedClaim = len(values), a.claim
			}
			return nil, nil
		}
	}
	if err != nil {
		return nil, err
	}
	if answer.header != nil {
		c.recordLeader(&answer.header.Header)
	}
	c.recordSuccess(call, now)
	c.updateScores(call, now)
	return values, nil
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
	result, err := c.verifyCertificate(answer.attempt.endpoint, &certificate.Certificate{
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
