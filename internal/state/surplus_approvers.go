package state

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// A surplus approver is one whose review counts, and fills no required role. From Rules4 a redemption needs
// them to be active too. The decision names them, and Directory.unnamedApprovers holds those for whom it has no room.

// appendSurplusApprovers extends deciding, the result of findDecidingApprovers, to at most certificate.MaxReviewerCount principals.
//
// So that surplus approvals cannot make a review too costly, no input pays for evaluating their forbids, and that work
// ends at the charge of one review. The remaining approvers are then included, since each passed the forbids when they reviewed.
func (d *Directory) appendSurplusApprovers(deciding []*Principal, pending *Pending, result *verdict) []*Principal {
	if d.Rules() < certificate.Rules4 || len(deciding) == len(pending.Reviews) {
		return deciding
	}
	approvers, eligible, remainingWork := deciding, d.listEligibleRoles(pending, result), d.estimateRecheck(pending)
	for _, approver := range d.listReviewers(pending, true) {
		if len(approvers) >= certificate.MaxReviewerCount {
			break
		}
		if slices.Contains(deciding, approver) || !slices.ContainsFunc(eligible, approver.meetsRequirement) {
			continue
		}
		if d.hasReviewRules(pending) && remainingWork > 0 {
			remainingWork -= d.estimateReviewRules(approver, pending, remainingWork)
			if remainingWork >= 0 && !d.evaluateReview(approver, pending).IsAllowed {
				continue
			}
		}
		approvers = append(approvers, approver)
	}
	return approvers
}

// recordUnnamedApprovers stores the active approvers of pending whom approval omits, if its Reviewers are full. It
// ignores roles and forbids, because replay evaluates no policy. The table has no capacity limit: a row
// takes the accepted reviews of over certificate.MaxReviewerCount principals, which is more than an attacker has.
func (e *executor) recordUnnamedApprovers(pending *Pending, approval *certificate.Decision) {
	if e.Rules() < certificate.Rules4 || len(approval.Reviewers) < certificate.MaxReviewerCount {
		return
	}
	var names []string
	for _, approver := range e.listReviewers(pending, true) {
		if !slices.Contains(approval.Reviewers, approver.Name) {
			names = append(names, approver.Name)
		}
	}
	if len(names) > 0 {
		key := pending.Request.Key()
		e.unnamedApprovers.put(string(key[:]), names, addSeconds(e.time, approval.ValiditySeconds))
	}
}

func (d *Directory) listUnnamedApprovers(cited *citedApproval) []string {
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
