package certificate

// Event is a kind of entry that people should hear about.
type Event string

// The events. Their values are the types of the webhooks of `bulwark notify`.
const (
	EventReviewWaiting   Event = "review.waiting"
	EventReviewDecided   Event = "review.decided"
	EventBreakGlassUsed  Event = "break_glass.used"
	EventMemberConvicted Event = "member.convicted"
	// EventMemberRollback replaces EventMemberConvicted if Evidence.MayBeRollback. FindEvent does not distinguish them.
	EventMemberRollback Event = "member.rollback"
	// EventPrincipalSuspended is a suspension of principals or keys by one
	// administrator. One that needs reviewers ends in EventReviewDecided.
	// FindEvent reads no change set, so it also returns this for the other immediate change, ChangePlaceHold.
	EventPrincipalSuspended Event = "principal.suspended"
)

// FindEvent returns the event that an encoded entry records, or "".
func FindEvent(encodedEntry []byte) Event {
	summary, err := PeekEntry(encodedEntry)
	switch {
	case err != nil:
		return ""
	case summary.Kind == EntryEvidence, summary.RequestKind == RequestEvidence && summary.Outcome == OutcomeAccepted:
		return EventMemberConvicted
	case summary.Kind == EntryDecision:
		return EventReviewDecided
	case summary.Outcome == OutcomePending:
		return EventReviewWaiting
	case summary.RequestKind == RequestGovernance && summary.Outcome == OutcomeAccepted:
		return EventPrincipalSuspended
	case summary.BreakGlass && summary.Outcome == OutcomeApproved:
		return EventBreakGlassUsed
	}
	return ""
}
