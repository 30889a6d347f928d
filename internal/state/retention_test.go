package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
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

// runFor commits an empty block each hour.
func (h *harness) runFor(duration time.Duration) Retention {
	for range duration / time.Hour {
		h.commit(time.Hour)
	}
	return h.leader.Directory().GetRetention()
}

func TestNothingExpiresBeforeTheNoticeHasRun(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.commit(400 * day)
	require.Equal(t, "the expiry time without a retention", h.runFor(day).ExpiryTime, 0)
	h.applyChanges(setRetention(100))
	noticeEnd := h.now().Add(DeletionNotice)
	retention := h.runFor(DeletionNotice - time.Hour)
	require.Equal(t, "the end of the notice", retention.NoticeEnd, noticeEnd)
	require.Equal(t, "the expiry time during the notice", retention.ExpiryTime, 0)
	h.requireSameState(h.restore())
	require.Equal(t, "the expiry time after the notice", h.runFor(time.Hour).ExpiryTime, noticeEnd.Add(-100*day))
	expiryTime := h.runFor(2 * day).ExpiryTime
	require.Equal(t, "the expiry time two days later", expiryTime, noticeEnd.Add(-98*day))
	h.runFor(2 * time.Hour)
	snapshot, _ := h.leader.LatestSnapshot()
	require.Equal(t, "the expiry time in the snapshot of an idle council", snapshot.directory.GetRetention().ExpiryTime, expiryTime)

	h.applyChanges(setRetention(90))
	require.Equal(t, "the expiry time during the notice of a shorter retention", h.runFor(DeletionNotice-time.Hour).ExpiryTime, expiryTime)
	h.applyChanges(setRetention(0))
	require.Equal(t, "the expiry time after the end of the retention", h.runFor(2*day).ExpiryTime, expiryTime)
	h.requireSameState(h.restore())
}

func TestLegalHoldStopsTheExpiryUntilANoticeAfterItsRelease(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setRetention(90), changeHold(certificate.ChangePlaceHold, "a"), changeHold(certificate.ChangePlaceHold, "b"))
	h.applyChanges(changeHold(certificate.ChangeReleaseHold, "a"))
	require.Equal(t, "the expiry time under one hold", h.runFor(DeletionNotice+day).ExpiryTime, 0)
	h.requireSameState(h.restore())
	h.applyChanges(changeHold(certificate.ChangeReleaseHold, "b"))
	require.Equal(t, "the expiry time during the notice", h.runFor(DeletionNotice-time.Hour).ExpiryTime, 0)
	require.Equal(t, "the expiry time after the notice", h.runFor(time.Hour).ExpiryTime, h.now().Add(-90*day))
}

func TestWrongDateNeitherEndsTheNoticeNorExpiresEntries(t *testing.T) {
	t.Parallel()
	h := newHarness(t, setRetention(90))
	h.commit(time.Hour)
	h.commit(3650 * day)
	require.Equal(t, "the expiry time after a jump during the notice", h.runFor(day).ExpiryTime, 0)
	h.runFor(DeletionNotice)
	h.commit(3650 * day)
	if expiryTime := h.runFor(2 * day).ExpiryTime; expiryTime == 0 || expiryTime > chaintest.GenesisTime.Add(-55*day) {
		t.Fatalf("the expiry time is %s after 34 days of running time", expiryTime.Time())
	}
}

func TestSuccessorKeepsTheRetentionAndItsHolds(t *testing.T) {
	h := newHarness(t, setRetention(90), changeHold(certificate.ChangePlaceHold, "a"))
	inheritance := require.Value(h.leader.Directory().ExportInheritance())
	successor := require.Value(buildRegistry(require.Value(inheritance.Settings.Encode()), h.now()))
	require.Equal(t, "the successor's settings", fmt.Sprint(successor.retention), "{90 [a]}")
}

func TestStaleStateBoundsWhatCanHaveExpired(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		dayCount      uint32
		age, stateAge time.Duration
		expected      bool
	}{
		{0, 400 * day, day, false}, {0, 400 * day, DeletionNotice, true}, {0, 80 * day, DeletionNotice, false},
		{200, 150 * day, day, false}, {200, 250 * day, day, true}, {200, 150 * day, DeletionNotice, true},
	} {
		h := newHarness(t)
		if test.dayCount > 0 {
			h.applyChanges(setRetention(test.dayCount))
		}
		now := h.now().Add(test.stateAge)
		require.Equal(t, fmt.Sprintf("the result for %+v", test), h.leader.Directory().MayExpireBy(now.Add(-test.age), now), test.expected)
	}
}
