package describe

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/bulwark-council/bulwark/certificate"
)

// These are the words for what may become of an approval, of one with an operation, and of a pending request.
var (
	LaterUses     = fmt.Sprintln(UseUnused, UsePartlyRedeemed, UseRedeemed, UseRevoked, UseExpired, StatusBlocked, ResultSucceeded, ResultUnreported, StatusPartlyFailed)
	laterStates   = fmt.Sprintln(UseApplied, certificate.EffectLease, certificate.EffectFreeze, OperationActive, OperationEnded, LaterUses)
	laterOutcomes = fmt.Sprintln(certificate.OutcomeApproved, certificate.OutcomeAccepted, certificate.OutcomeDenied, StatusStale, laterStates)
)

// MatchesAnyStatus is MatchesAll with the words of every status that entry, which t describes, can reach.
func (t *Text) MatchesAnyStatus(entry *certificate.Entry, terms []string) bool {
	words := LaterUses
	if NewOperation(entry) != nil {
		words = laterStates
	}
	if entry.Decision.Acknowledgment != nil {
		words += fmt.Sprintln(AcknowledgmentAwaited, AcknowledgmentOverdue)
	}
	switch {
	case entry.Decision.Outcome == certificate.OutcomePending:
		return t.MatchesAll(terms, laterOutcomes)
	case entry.IsApproval() && entry.Request.IsFleet():
		return t.MatchesAll(slices.DeleteFunc(slices.Clone(terms), isResourceCount), words)
	case entry.IsApproval():
		return t.MatchesAll(terms, words)
	}
	return t.MatchesAll(terms, "")
}

func isResourceCount(term string) bool {
	count, err := strconv.ParseUint(term, 10, 64)
	return err == nil && count <= certificate.MaxFleetSize
}
