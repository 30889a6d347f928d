package state

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// A surplus approver is one whose review counts, and fills no required role. From Rules4 a redemption needs
// them to be active too. The decision names them, and Directory.unnamedApprovers holds those for whom it has no room.

// appendSurplusApprovers extends deciding, the result of findDecidingApprovers. It evaluates the
// forbids on reviews for at most certificate.MaxReviewerCount - len(deciding) approvers, and adds no others.
func (d *Directory) appendSurplusApprovers(deciding []*Principal, pending *Pending, result *verdict) []*Principal {
	if d.Rules() < certificate.Rules4 {
		return deciding
	}
	eligible := d.listEligibleRoles(pending, result)
	candidates := slices.DeleteFunc(d.listReviewers(pending, true), func(approver *Principal) bool {
		return slices.Contains(deciding, approver) || !slices.ContainsFunc(eligible, approver.meetsRequirement)
	})
	candidates = candidates[:min(len(candidates), max(0, certificate.MaxReviewerCount-len(deciding)))]
	return append(deciding, slices.DeleteFunc(candidates, func(approver *Principal) bool { return !d.passesReviewRules(approver, pending) })...)
}

// addSurplusWork adds the forbids of the earlier approvers of pending to work, the estimate of one more approval, if
// some would be surplus. It adds nothing beyond maxChangeSetCost, so that surplus approvals cannot make a review too costly.
func (d *Directory) addSurplusWork(work time.Duration, pending *Pending) time.Duration {
	const limit = maxChangeSetCost * unitWork
	approvers := d.listReviewers(pending, true)
	if len(approvers) < policy.CountReviewers(pending.Requirements) {
		return work
	}
	for _, approver := range approvers[:min(len(approvers), certificate.MaxReviewerCount)] {
		if work < limit {
			work = min(work+d.estimateReviewRules(approver, pending, limit), limit)
		}
	}
	return work
}

// recordUnnamedApprovers stores the active approvers of pending whom approval omits, if pending has over
// certificate.MaxReviewerCount. It ignores roles and forbids, because replay evaluates no policy. The table
// has no capacity limit, since a row takes the accepted reviews of more principals than an attacker has.
func (e *executor) recordUnnamedApprovers(pending *Pending, approval *certificate.Decision) {
	approvers := e.listReviewers(pending, true)
	if e.Rules() < certificate.Rules4 || len(approvers) <= certificate.MaxReviewerCount {
		return
	}
	var names []string
	for _, approver := range approvers {
		if !slices.Contains(approval.Reviewers, approver.Name) {
			names = append(names, approver.Name)
		}
	}
	key := pending.Request.Key()
	e.unnamedApprovers.put(string(key[:]), names, addSeconds(e.time, approval.ValiditySeconds))
}

func (d *Directory) listUnnamedApprovers(cited *citedApproval) []string {
	if cited.index < d.rules4Index {
		return d.listProvenApprovers(cited)
	}
	found, _ := d.unnamedApprovers.get(cited.wholeKey, d.time)
	return found.value
}

// listInactiveApprovers returns, sorted, at most certificate.MaxReviewerCount inactive approvers of cited.
func (d *Directory) listInactiveApprovers(cited *citedApproval) (names []string) {
	for _, name := range append(slices.Clip(cited.reviewers), d.listUnnamedApprovers(cited)...) {
		if len(names) < certificate.MaxReviewerCount && d.isReviewerInactive(name, cited.index) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
