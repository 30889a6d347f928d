package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// nextStep says what a call does after answers that did not end it.
type nextStep int

const (
	awaitTimer nextStep = iota
	resendAfterBackoff
	resendFromBudget
	resendFree
)

// handleAnswers verifies the call's answers. A result or an error ends the call.
func (c *Client) handleAnswers(call *call) (*Result, nextStep, error) {
	next := awaitTimer
	for {
		c.mutex.Lock()
		if len(call.answers) == 0 {
			c.mutex.Unlock()
			return nil, next, nil
		}
		answer := call.answers[0]
		call.answers = call.answers[1:]
		c.mutex.Unlock()

		if answer.err == nil {
			result, err := c.verifyAnswer(call, answer)
			if err == nil {
				c.mutex.Lock()
				c.recordSuccess(call, answer.stream, result, time.Now())
				c.mutex.Unlock()
				return result, next, nil
			}
			if errors.Is(err, ErrConflict) {
				return nil, next, err
			}
			// A proof from just before a membership change is not a fault.
			if answer.err = err; !errors.Is(err, certificate.ErrSupersededMembership) {
				c.failStream(answer.stream, err)
			}
		}
		step, err := c.recordFailure(call, answer)
		if err != nil {
			return nil, next, err
		}
		next = max(next, step)
	}
}

// recordFailure returns a refusal once enough members agree on it.
func (c *Client) recordFailure(call *call, failed answer) (nextStep, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	member := failed.stream.endpoint.member.ID
	call.hint = wrapMemberError(member, failed.err)
	if refusal, isLasting := findLastingRefusal(failed.err); isLasting {
		if call.refusals == nil {
			call.refusals = map[certificate.MemberID]*RefusalError{}
		}
		call.refusals[member] = refusal
		return c.tallyRefusals(call, refusal)
	}
	switch {
	case hasReason(failed.err, bulwarkv1.Reason_REASON_OVERLOADED):
		// From here on the overload budget paces the call.
		call.wasShed, c.router.shedAt = true, time.Now()
		if call.countPending() > 0 {
			return awaitTimer, nil
		}
		return resendAfterBackoff, nil
	case call.countPending() > 0 && c.router.primary != nil && call.hasUsed(c.router.primary):
		return awaitTimer, nil
	case time.Since(call.attempts[len(call.attempts)-1].sentAt) > 2*maxRetryDelay: // the member's wait has timed out
		return resendFree, nil
	case !failed.stream.isReady, errors.Is(failed.err, certificate.ErrSupersededMembership) && call.hedgeCount < 2:
		return resendFree, nil
	}
	return resendFromBudget, nil
}

func (c *Client) tallyRefusals(call *call, latest *RefusalError) (nextStep, error) {
	count := 0
	for _, refusal := range call.refusals {
		if refusal.Reason == latest.Reason {
			count++
		}
	}
	required := c.countRequiredAgreement()
	switch {
	case count >= required:
		return awaitTimer, latest
	case len(call.refusals) >= len(c.endpoints):
		clear(call.refusals) // the members disagree, so ask them again later
		return awaitTimer, nil
	case call.countPending() > 0 && len(call.refusals)+call.countPending() >= required:
		return awaitTimer, nil
	}
	return resendFree, nil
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
		return nil, fmt.Errorf("%w: see request %s at index %d", ErrConflict, call.request.ID, result.Certificate.Index)
	}
	return result, nil
}
