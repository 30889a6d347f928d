package state

import (
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
)

func TestLeaderOrderIsAReviewedSetting(t *testing.T) {
	setOrder := func(sites ...string) certificate.Change {
		return certificate.Change{Kind: certificate.ChangeSetLeaderOrder, Sites: sites}
	}
	h := newHarness(t)
	site := h.leader.Directory().Membership().ListSites()[0]
	newHarnessWithRules(t, certificate.Rules1).submit("admin-0", newGovernanceRequest(setOrder(site)), certificate.ReasonInvalidChange)
	h.submit("admin-0", newGovernanceRequest(setOrder(site, "atlantis")), certificate.ReasonInvalidChange)
	h.submit("admin-0", newGovernanceRequest(setOrder(site, site)), certificate.ReasonInvalidChange)
	older := h.submit("admin-2", newGovernanceRequest(setOrder()), reviewRequired)
	h.applyChanges(withPrevious(setOrder(site), certificate.Previous{Exists: true}))
	h.restoreCurrent()
	h.review("admin-1", older, true, staleChange)
	h.submit("admin-0", newGovernanceRequest(withPrevious(setOrder(), certificate.Previous{Exists: true})), staleChange)
	if order := h.leader.Directory().LeaderOrder(); !slices.Equal(order, []string{site}) {
		t.Fatalf("leader order is %q, expected %q", order, site)
	}
	h.applyChanges(withPrevious(setOrder(), certificate.Previous{Exists: true, Sites: []string{site}}))
	if order := h.leader.Directory().LeaderOrder(); len(order) > 0 {
		t.Fatalf("leader order is %q, expected none", order)
	}
}
