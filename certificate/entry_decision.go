package certificate

import (
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// Limits of a decision, which keep an entry within MaxEntrySize.
const (
	// MaxPolicyIDCount bounds Decision.PolicyIDs; further IDs are left out.
	MaxPolicyIDCount = 16
	// MaxReviewerCount bounds Decision.Requirements and Decision.Reviewers.
	MaxReviewerCount = 16
	// MaxEffectCount bounds Decision.Effects.
	MaxEffectCount = 8
	// MaxEffectKeySize bounds Effect.Key.
	MaxEffectKeySize = MaxNameSize + 1 + MaxResourceSize

	// MaxReviewPeriod bounds the time from a pending entry to its review deadline.
	MaxReviewPeriod = 7 * 24 * time.Hour
	// MaxValidity bounds the use window of an approval, a lease, a freeze and a quota period.
	MaxValidity = 30 * 24 * time.Hour
)

// Outcome is the result of a request.
type Outcome uint8

// The outcomes.
const (
	// OutcomeApproved permits an action. Only RequestAction has this outcome.
	OutcomeApproved Outcome = iota + 1
	// OutcomeDenied refuses a request of any kind, for Decision.Reason.
	OutcomeDenied
	// OutcomePending waits for reviewers. It is not a decision and never an approval.
	OutcomePending
	// OutcomeAccepted means that a request other than RequestAction took effect.
	OutcomeAccepted
)

var outcomeNames = []string{"", "approved", "denied", "pending", "accepted"}

func (o Outcome) String() string { return formatEnum(outcomeNames, o) }

// MarshalText implements encoding.TextMarshaler.
func (o Outcome) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// Reason says why a request has its outcome.
type Reason uint8

// The reasons. Description explains each. The values are part of the format.
const (
	ReasonPermitted Reason = iota + 1
	ReasonReviewRequired
	ReasonReviewed
	ReasonBreakGlass
	ReasonNoPermit
	ReasonForbidden
	ReasonPolicyError
	ReasonPrincipalInactive
	ReasonKeyInactive
	ReasonBreakGlassNotGranted
	ReasonQuotaExhausted
	ReasonLeaseHeld
	ReasonCapacityExceeded
	ReasonReviewerDenied
	ReasonReviewExpired
	ReasonCancelled
	ReasonNotPending
	ReasonDigestMismatch
	ReasonSelfReview
	ReasonNotReviewer
	ReasonAlreadyReviewed
	ReasonNotRequester
	ReasonApprovalExpired
	ReasonAlreadyRedeemed
	ReasonApprovalRevoked
	ReasonRequesterInactive
	ReasonNotAdministrator
	ReasonMissingPart
	ReasonInvalidChange
	ReasonGovernanceLockout
	ReasonAlreadyConvicted
	ReasonStaleProposal
	ReasonResourceNotApproved
	ReasonNoOpenAttempt
	ReasonNotRedeemer
	ReasonNothingToAcknowledge
)

var reasonTexts = [...]struct{ name, description string }{
	ReasonPermitted:            {"permitted", "the request is permitted"},
	ReasonReviewRequired:       {"review_required", "the request needs reviewers"},
	ReasonReviewed:             {"reviewed", "the required reviewers approved"},
	ReasonBreakGlass:           {"break_glass", "a break-glass policy waived the reviewers"},
	ReasonNoPermit:             {"no_permit", "no policy permits the request"},
	ReasonForbidden:            {"forbidden", "a policy forbids the request"},
	ReasonPolicyError:          {"policy_error", "a policy could not be evaluated, for example because an attribute is missing or has the wrong type"},
	ReasonPrincipalInactive:    {"principal_inactive", "the principal is suspended, revoked or outside its period"},
	ReasonKeyInactive:          {"key_inactive", "the signing key is suspended, revoked or outside its period"},
	ReasonBreakGlassNotGranted: {"break_glass_not_granted", "no policy grants break-glass for the request"},
	ReasonQuotaExhausted:       {"quota_exhausted", "a quota is used up"},
	ReasonLeaseHeld:            {"lease_held", "another principal holds a lease on the resource"},
	ReasonCapacityExceeded:     {"capacity_exceeded", "a limit on pending requests, proposals, leases or other state is reached"},
	ReasonReviewerDenied:       {"reviewer_denied", "the reviewers denied the request"},
	ReasonReviewExpired:        {"review_expired", "the review deadline passed"},
	ReasonCancelled:            {"cancelled", "the requester cancelled the request"},
	ReasonNotPending:           {"not_pending", "the cited request is not pending"},
	ReasonDigestMismatch:       {"digest_mismatch", "the cited request has other parameters than the signed digest"},
	ReasonSelfReview:           {"self_review", "a requester cannot review their own request"},
	ReasonNotReviewer:          {"not_reviewer", "the principal lacks a reviewing role, or its key does not count for this review"},
	ReasonAlreadyReviewed:      {"already_reviewed", "the principal has already reviewed the request"},
	ReasonNotRequester:         {"not_requester", "only the requester can cancel a request"},
	ReasonApprovalExpired:      {"approval_expired", "the approval's use window has ended"},
	ReasonAlreadyRedeemed:      {"already_redeemed", "the approval has already been used"},
	ReasonApprovalRevoked:      {"approval_revoked", "the approval has been revoked"},
	ReasonRequesterInactive:    {"requester_inactive", "the approval's requester or a reviewer of it, or their key, is suspended, revoked or outside its period"},
	ReasonNotAdministrator:     {"not_administrator", "governance needs the role " + RoleAdministrator + ", and the change is outside the powers of any other role"},
	ReasonMissingPart:          {"missing_part", "a part of the change set was not uploaded or has expired"},
	ReasonInvalidChange:        {"invalid_change", "the change set is malformed or does not apply to the current state"},
	ReasonGovernanceLockout:    {"governance_lockout", "the change would leave too few active administrators"},
	ReasonAlreadyConvicted:     {"already_convicted", "the log already holds evidence against this key"},
	ReasonStaleProposal:        {"stale_proposal", "what the proposal replaces has changed since it was made, or the rules version has; propose it again"},
	ReasonResourceNotApproved:  {"resource_not_approved", "the fleet approval does not name this resource"},
	ReasonNoOpenAttempt:        {"no_open_attempt", "no redemption at this index awaits a result: it announced none, has one already, or is too old"},
	ReasonNotRedeemer:          {"not_redeemer", "the redemption at this index is another principal's, or of another approval or resource"},
	ReasonNothingToAcknowledge: {"nothing_to_acknowledge", "the cited request awaits no acknowledgment: it has one already, is too old, or is no use of break-glass"},
}

func (r Reason) isKnown() bool { return r != 0 && int(r) < len(reasonTexts) }

func (r Reason) String() string {
	if !r.isKnown() {
		return fmt.Sprintf("unknown-%d", uint8(r))
	}
	return reasonTexts[r].name
}

// Description returns a lower-case sentence for users.
func (r Reason) Description() string {
	if !r.isKnown() {
		return r.String()
	}
	return reasonTexts[r].description
}

// MarshalText implements encoding.TextMarshaler.
func (r Reason) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// EffectKind says how an approval changes the council's state.
type EffectKind uint8

// The kinds of effect.
const (
	// EffectQuota uses one unit of the quota Key for Seconds.
	EffectQuota EffectKind = iota + 1
	// EffectLease gives the requester the lease on the resource Key for Seconds.
	EffectLease
	// EffectRelease ends the lease on the resource Key. From Rules4, the break of a single
	// resource has the approval's validity as Seconds, and no lease blocks its redemption.
	EffectRelease
	// EffectFreeze freezes the resource Key for at least Seconds.
	EffectFreeze
	// EffectUnfreeze ends the freeze of the resource Key.
	EffectUnfreeze
)

var effectKindNames = []string{"", "quota", "lease", "release", "freeze", "unfreeze"}

func (k EffectKind) String() string { return formatEnum(effectKindNames, k) }

// MarshalText implements encoding.TextMarshaler.
func (k EffectKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// FleetEffectKey stands for the resources of a fleet to which an operation applies.
const FleetEffectKey = "*"

// Effect is a state change that an approval makes.
type Effect struct {
	Kind    EffectKind `json:"kind"`
	Key     string     `json:"key"`
	Seconds uint32     `json:"seconds,omitzero"`
}

// Requirement asks for Count distinct reviewers with Role.
type Requirement struct {
	Role  string `json:"role"`
	Count uint8  `json:"count"`
}

// Decision is the full outcome of a request.
type Decision struct {
	Outcome Outcome `json:"outcome"`
	Reason  Reason  `json:"reason"`
	// Attempts is, for an approval, the number of redemptions that it allows for each resource if all but the
	// last fail, or 0 for one. For an accepted result it is the number of those that are left. It needs Rules5.
	Attempts uint8 `json:"attempts,omitzero"`
	// Effects is empty unless the outcome is OutcomeApproved. For a fleet it is a
	// summary: the Key of a quota is its policy ID, and any other Key is FleetEffectKey.
	Effects []Effect `json:"effects,omitempty"`
	// ValiditySeconds runs from the entry's time: the use window of an approval,
	// the review period of a pending request, or the ResultPeriod of a redemption.
	ValiditySeconds uint32 `json:"validity_seconds,omitzero"`
	// PolicyDigest is the SHA-256 hash of the policy text in force.
	PolicyDigest Hash `json:"policy_digest"`
	// PolicyIDs are the sorted policies that determined the outcome.
	PolicyIDs []string `json:"policy_ids,omitempty"`
	// Requirements are the reviewers that a pending request needs, sorted by role.
	Requirements []Requirement `json:"requirements,omitempty"`
	// Acknowledgment is nil unless break-glass has approved the request under Rules5.
	Acknowledgment *AcknowledgmentTerm `json:"acknowledgment_term,omitzero"`
	// Reviewers are the sorted principals whose reviews decided the request or, with
	// ReasonRequesterInactive, the approval's reviewers who are inactive. From Rules4, an
	// approval also names the approvers beyond those that the policy requires, up to MaxReviewerCount.
	Reviewers []string `json:"reviewers,omitempty"`
	// RelatedIndex is the index of the entry that this one depends on, or 0: the
	// pending entry, the approval, or the conflicting use or lease.
	RelatedIndex uint64 `json:"related_index,omitzero"`
}

// Write adds the canonical encoding of d.
func (d *Decision) Write(builder *cryptobyte.Builder) { builder.AddBytes(d.appendTo(nil)) }

// appendTo runs for every request on every member, so it avoids the
// allocations of cryptobyte.Builder.
func (d *Decision) appendTo(out []byte) []byte {
	out = append(out, byte(d.Outcome), byte(d.Reason), byte(len(d.Effects)))
	for _, effect := range d.Effects {
		out = bigEndian.AppendUint16(append(out, byte(effect.Kind)), uint16(len(effect.Key)))
		out = bigEndian.AppendUint32(append(out, effect.Key...), effect.Seconds)
	}
	out = append(bigEndian.AppendUint32(out, d.ValiditySeconds), d.PolicyDigest[:]...)
	requirements := d.listEncodedRequirements()
	out = append(appendNames(out, d.PolicyIDs), byte(len(requirements)))
	for _, requirement := range requirements {
		out = append(appendString8(out, requirement.Role), requirement.Count)
	}
	return bigEndian.AppendUint64(appendNames(out, d.Reviewers), d.RelatedIndex)
}

func appendString8(out []byte, value string) []byte {
	return append(append(out, byte(len(value))), value...)
}

func appendNames(out []byte, names []string) []byte {
	out = append(out, byte(len(names)))
	for _, name := range names {
		out = appendString8(out, name)
	}
	return out
}

// Read is the inverse of Write.
func (d *Decision) Read(input *cryptobyte.String) bool {
	ok := codec.ReadByte(input, &d.Outcome) && isEnumKnown(outcomeNames, d.Outcome) &&
		codec.ReadByte(input, &d.Reason) && d.Reason.isKnown() &&
		codec.ReadList8(input, &d.Effects, MaxEffectCount, (*Effect).read) &&
		input.ReadUint32(&d.ValiditySeconds) && input.CopyBytes(d.PolicyDigest[:]) &&
		codec.ReadList8(input, &d.PolicyIDs, MaxPolicyIDCount, readName) &&
		codec.ReadList8(input, &d.Requirements, MaxReviewerCount, (*Requirement).read) &&
		codec.ReadList8(input, &d.Reviewers, MaxReviewerCount, readName) && input.ReadUint64(&d.RelatedIndex)
	d.cutTerms()
	return ok
}

func (e *Effect) read(input *cryptobyte.String) bool {
	return codec.ReadByte(input, &e.Kind) && isEnumKnown(effectKindNames, e.Kind) &&
		readString16(input, &e.Key) && len(e.Key) <= MaxEffectKeySize && input.ReadUint32(&e.Seconds)
}

func (r *Requirement) read(input *cryptobyte.String) bool {
	return readName(&r.Role, input) && input.ReadUint8(&r.Count)
}

func readName(name *string, input *cryptobyte.String) bool {
	return codec.ReadString8(input, name) && len(*name) <= MaxNameSize
}
