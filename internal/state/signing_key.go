package state

import (
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// A portal serves the page on which a passkey signs, so a compromised one can have it sign anything. These rules limit that:
//
//  1. A passkey signs an action, a review or a use only if every satisfied permit has @passkeys.
//  2. One portal supplies at most that annotation's number of the signatures of a request and its approvals.
//  3. Where no permit is evaluated, a passkey can only withdraw what a passkey has signed.
//  4. A passkey signs no other kind of request, and no review of one.

// describeKey returns what policies read of a signature by the key id of p.
func (p *Principal) describeKey(id certificate.KeyID, isUserVerified bool) policy.SigningKey {
	key := p.findKey(id)
	if key == nil {
		return policy.SigningKey{}
	}
	return policy.SigningKey{Class: key.Class, IsAttested: key.IsAttested, IsUserVerified: isUserVerified}
}

func (p *Principal) describeSignature(request *certificate.Request) policy.SigningKey {
	return p.describeKey(request.KeyID, request.Assertion.IsUserVerified())
}

// describeReviewKey is describeKey for the review of pending by p. It is zero if there is none, as in an estimate.
func (p *Principal) describeReviewKey(pending *Pending) policy.SigningKey {
	review, ok := pending.findReview(p.Name)
	if !ok {
		return policy.SigningKey{}
	}
	return p.describeKey(review.KeyID, review.IsUserVerified)
}

func (p *Pending) findReview(principal string) (review Review, ok bool) {
	index := slices.IndexFunc(p.Reviews, func(review Review) bool { return review.Principal == principal })
	if index < 0 {
		return review, false
	}
	return p.Reviews[index], true
}

func newReviewRecord(request *certificate.Request) Review {
	return Review{Principal: request.Principal, KeyID: request.KeyID, Approve: request.Approve, IsUserVerified: request.Assertion.IsUserVerified()}
}

// withReview returns a copy of p in which review replaces any earlier one of its principal.
func (p *Pending) withReview(review Review) *Pending {
	next := *p
	next.Reviews = slices.DeleteFunc(slices.Clone(p.Reviews), func(earlier Review) bool { return earlier.Principal == review.Principal })
	next.Reviews = append(next.Reviews, review)
	return &next
}

// findPortal returns the portal of the key id of the principal name, or "" unless that is a passkey.
func (d *Directory) findPortal(name string, id certificate.KeyID) string {
	if principal, ok := d.FindPrincipal(name); ok {
		if key := principal.findKey(id); key != nil && key.PublicKey.IsPasskey() {
			return key.PublicKey.RelyingPartyID()
		}
	}
	return ""
}

// checkPasskeyKind applies rule 4 to a request that a passkey has signed, and returns the reason to deny it, or 0.
func (e *executor) checkPasskeyKind(kind certificate.RequestKind) certificate.Reason {
	switch kind {
	case certificate.RequestAction, certificate.RequestReview, certificate.RequestCancel, certificate.RequestRedeem, certificate.RequestRevoke:
		return 0
	}
	e.details = append(e.details, fmt.Sprintf("a passkey cannot sign a %s request; use a key in a file or in hardware", kind))
	return certificate.ReasonNotAdministrator
}

// mayWithdraw applies rule 3 to request, which withdraws a signature by the key keyID of its own principal.
func (e *executor) mayWithdraw(request *certificate.Request, keyID certificate.KeyID) bool {
	if !request.Assertion.IsFromPasskey() || e.findPortal(request.Principal, keyID) != "" {
		return true
	}
	e.details = append(e.details, "a passkey can withdraw only what a passkey has signed")
	return false
}

// mayCountPasskeyReview applies rules 1, 2 and 4 to a review of pending by an eligible reviewer.
func (e *executor) mayCountPasskeyReview(pending *Pending, request *certificate.Request) bool {
	if !request.Assertion.IsFromPasskey() {
		return true
	}
	if !pending.isAction() {
		e.details = append(e.details, "a passkey cannot review a governance change; use a key in a file or in hardware")
		return false
	}
	limit := e.evaluatePendingOnce(pending).PasskeyLimit
	if limit == 0 {
		e.details = append(e.details, "a permit of the request lacks @passkeys, so a passkey cannot review it")
		return false
	}
	if _, isCounted := e.limitPasskeyApprovals(pending.withReview(newReviewRecord(request)), limit).findReview(request.Principal); !isCounted {
		e.details = append(e.details, fmt.Sprintf("the portal %s has supplied %d of the signatures of the request, which is the limit; use another portal or another key",
			e.findPortal(request.Principal, request.KeyID), limit))
		return false
	}
	return true
}

// limitPasskeyApprovals returns pending without the approvals that exceed limit for their portal. The request itself
// and the earlier approvals count first, unless their key is inactive. A later policy may have a lower limit than a review met.
func (d *Directory) limitPasskeyApprovals(pending *Pending, limit int) *Pending {
	if !slices.ContainsFunc(pending.Reviews, func(review Review) bool { return review.IsUserVerified }) { // as every passkey's is
		return pending
	}
	signatureCounts := map[string]int{d.findPortal(pending.Request.Principal, pending.Request.KeyID): 1}
	limited := *pending
	limited.Reviews = nil
	for _, review := range pending.Reviews {
		portal := d.findPortal(review.Principal, review.KeyID)
		if _, denial := d.checkReviewSigner(pending, review); portal != "" && review.Approve && denial == 0 {
			signatureCounts[portal]++
			if signatureCounts[portal] > limit {
				continue
			}
		}
		limited.Reviews = append(limited.Reviews, review)
	}
	return &limited
}

// changesKeyOfApproval reports whether request repeats its principal's approval of the pending action with a signature that
// policies can tell from the first. That replaces it, since a later policy may count only the second.
// From Rules6 rule 3 applies to the replacement, which the passkey could otherwise withdraw next.
func (e *executor) changesKeyOfApproval(principal *Principal, pending *Pending, request *certificate.Request) bool {
	earlier, ok := pending.findReview(principal.Name)
	return ok && earlier.Approve && request.Approve && pending.isAction() &&
		(principal.describeReviewKey(pending) != principal.describeSignature(request) ||
			e.findPortal(principal.Name, earlier.KeyID) != e.findPortal(principal.Name, request.KeyID)) &&
		(e.Rules() < certificate.Rules6 || e.mayWithdraw(request, earlier.KeyID))
}

// listDistinctKeys returns one active key of p for each class, attestation and portal, newest first.
func (p *Principal) listDistinctKeys() (distinct []*Key) {
	for i := range slices.Backward(p.Keys) {
		key := &p.Keys[i]
		isEquivalent := func(other *Key) bool {
			return other.Class == key.Class && other.IsAttested == key.IsAttested && other.PublicKey.RelyingPartyID() == key.PublicKey.RelyingPartyID()
		}
		if key.Status == StatusActive && len(distinct) < certificate.MaxKeyCount && !slices.ContainsFunc(distinct, isEquivalent) {
			distinct = append(distinct, key)
		}
	}
	return distinct
}

// hasKeyForReviewRules reports whether principal has a key whose approval of pending would pass the forbids on reviews.
func (d *Directory) hasKeyForReviewRules(principal *Principal, pending *Pending) bool {
	return !d.hasReviewRules(pending) || principal.hasKeyForReview(func(review Review) bool {
		return d.passesReviewRules(principal, pending.withReview(review))
	})
}

// hasKeyForReview reports whether isAllowed accepts an approval with some key of p.
func (p *Principal) hasKeyForReview(isAllowed func(Review) bool) bool {
	return slices.ContainsFunc(p.listDistinctKeys(), func(key *Key) bool {
		return isAllowed(Review{Principal: p.Name, KeyID: key.ID, Approve: true, IsUserVerified: key.PublicKey.NeedsAssertion()})
	})
}
