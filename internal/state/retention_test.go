package state

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func setRetention(dayCount uint32) certificate.Change {
	return certificate.Change{Kind: certificate.ChangeSetRetention, Value: dayCount}
}

func changeHold(kind certificate.ChangeKind, name string) certificate.Change {
	return certificate.Change{Kind: kind, LegalHold: name}
}

func TestOnlyPlacingAHoldNeedsNoReviewers(t *testing.T) {
	h := newHarness(t)
	hold := changeHold(certificate.ChangePlaceHold, "case-1")
	h.submit("ann", newGovernanceRequest(hold), certificate.ReasonNotAdministrator)
	h.submit("admin-0", newGovernanceRequest(hold, setRetention(90)), certificate.ReasonReviewRequired)
	h.submit("admin-0", newGovernanceRequest(setRetention(90)), certificate.ReasonReviewRequired)
	require.Equal(t, "the outcome of a hold", h.commit(blockInterval, h.sign("admin-0", newGovernanceRequest(hold)))[0].Decision.Outcome, certificate.OutcomeAccepted)
	h.submit("admin-0", newGovernanceRequest(changeHold(certificate.ChangeReleaseHold, "case-1")), certificate.ReasonReviewRequired)
}

func TestInvalidRetentionChangesAreDenied(t *testing.T) {
	h := newHarness(t, changeHold(certificate.ChangePlaceHold, "case-1"))
	for _, change := range []certificate.Change{
		setRetention(MinRetentionDays - 1), setRetention(MaxRetentionDays + 1), changeHold(certificate.ChangePlaceHold, "case-1"),
		changeHold(certificate.ChangePlaceHold, ""), changeHold(certificate.ChangePlaceHold, "a\nb"), changeHold(certificate.ChangeReleaseHold, "case-2"),
	} {
		h.submit("admin-0", newGovernanceRequest(change), certificate.ReasonInvalidChange)
	}
	newHarnessWithRules(t, certificate.Rules4).submit("admin-0", newGovernanceRequest(setRetention(90)), certificate.ReasonInvalidChange)
}

func TestMinRetentionOutlastsEveryRequest(t *testing.T) {
	lifetime := uploadLifetime + 2*certificate.RequestWindow + certificate.MaxReviewPeriod + 2*certificate.MaxValidity
	if lifetime >= MinRetentionDays*day {
		t.Fatalf("a request can matter for %s, which is above the minimum retention", lifetime)
	}
}
