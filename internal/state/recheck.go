package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// A governance change can make the reviews of a pending request enough: it may resume
// a reviewer, grant a role, or relax the policy or the threshold. From Rules4, the blocks
// after such a change visit the pending requests in log order, and decide those requests.
//
// An action can also become approvable without such a change: a freeze, a lease or a quota
// period ends, or a condition on the time changes its value. Requesters control those events, so
// they start no pass. Two more cursors advance in one block of each recheckInterval: one over the fleets,
// each of which can take a whole step, and one over the actions on a single resource.

// A step of a pass visits no more pending requests once it reaches either limit. No input pays for this work.
const (
	maxRecheckCount = 128
	maxRecheckWork  = 64 * unitWork
)

// recheckInterval is the log time between two steps of recheckCursor.periodic.
const recheckInterval = 5 * time.Second

// recheckPass holds the log indexes that a pass over the pending requests has yet to visit. It is zero if no pass is running.
type recheckPass struct {
	nextIndex uint64
	// endIndex is the log size at the first step, or 0 before it. New requests could otherwise prolong the pass without end.
	endIndex uint64
}

// recheckCursor is the progress of every pass.
type recheckCursor struct {
	afterChange, periodic, periodicFleets recheckPass
	// mustRepeat records a change during afterChange. A restart could starve the newest requests.
	mustRepeat bool
}

// scheduleRecheck leaves the block's own rechecks to the next pass, since a change may raise their cost.
func (e *executor) scheduleRecheck() {
	if e.Rules() >= certificate.Rules4 {
		pass := &e.recheck.afterChange
		pass.nextIndex, e.recheck.mustRepeat, e.dueRechecks = max(pass.nextIndex, 1), pass.endIndex != 0, nil
	}
}

// getRecheckSize bounds the bytes of the entries that addRecheckedDecisions adds, as maxRecheckWork does.
func (e *executor) getRecheckSize() int { return min(len(e.dueRechecks), 1) * MaxBlockSize / 4 }

// isRecheckable excludes the proposals that must take effect with a review: the reviewer's command checks
// that a new membership has a quorum at that moment, and a change set in parts needs a precheck.
func (p *Pending) isRecheckable() bool {
	if len(p.Reviews) == 0 || len(p.Request.Parts) > 0 {
		return false
	}
	return p.isAction() || !p.input.summarizeChanges(p.Changes).setsMembership
}

// takeDueRechecks advances the cursor at the start of a block, and returns the requests
// that the block examines. It evaluates no policy, because ApplyBlock also calls it.
func (e *executor) takeDueRechecks() (due []*Pending) {
	const interval = certificate.Timestamp(recheckInterval / time.Microsecond)
	cursor, isPeriodicStep := &e.recheck, e.Rules() >= certificate.Rules4 && e.time/interval != e.base.time/interval
	switch {
	case cursor.afterChange.nextIndex != 0:
		due, cursor.afterChange = e.listRechecks(cursor.afterChange, func(*Pending) bool { return true })
		if cursor.afterChange.nextIndex == 0 && cursor.mustRepeat {
			e.scheduleRecheck()
		}
	case isPeriodicStep:
		due, cursor.periodicFleets = e.listRechecks(cursor.periodicFleets, func(p *Pending) bool { return p.Request.IsFleet() })
	}
	if isPeriodicStep {
		var dueActions []*Pending
		dueActions, cursor.periodic = e.listRechecks(cursor.periodic, func(p *Pending) bool { return p.isAction() && !p.Request.IsFleet() })
		due = append(due, dueActions...)
		slices.SortFunc(due, func(a, b *Pending) int { return cmp.Compare(a.Index, b.Index) })
	}
	return slices.Compact(due)
}

// listRechecks returns the requests of pass that one block examines, and what remains of pass.
func (d *Directory) listRechecks(pass recheckPass, isIncluded func(*Pending) bool) (due []*Pending, remaining recheckPass) {
	endIndex, visitedCount, work := cmp.Or(pass.endIndex, d.logSize), 0, time.Duration(0)
	for pending := range d.IteratePending(pass.nextIndex) {
		if pending.Index >= endIndex {
			break
		}
		if visitedCount == maxRecheckCount || work >= maxRecheckWork {
			return due, recheckPass{pending.Index, endIndex}
		}
		if visitedCount++; isIncluded(pending) && pending.isRecheckable() && !d.hasOutdatedCheck(pending) {
			isPossible, checkWork := d.mayHaveEnoughApprovers(pending)
			if work += checkWork; isPossible {
				due, work = append(due, pending), work+d.estimateRecheck(pending)
			}
		}
	}
	return due, recheckPass{}
}

// mayHaveEnoughApprovers is false for a fleet whose first resource needs more approvers whatever the values
// of the policy's conditions. Evaluating that fleet would take a whole step of a pass, and decide nothing.
func (d *Directory) mayHaveEnoughApprovers(pending *Pending) (isPossible bool, work time.Duration) {
	if !pending.Request.IsFleet() {
		return true, 0
	}
	request := d.newActionRequest(d.getRequester(pending), pending.Request)
	for request.Resource = range pending.Request.Resources.All() {
		break // only the first, so that the work does not grow with the fleet
	}
	approvers, requirementCount := d.listReviewers(pending, true), 0
	isPossible, work = d.Policy().MayMeetRequirements(request, func(requirement certificate.Requirement) bool {
		requirementCount++
		holderCount := 0
		for _, approver := range approvers {
			if approver.meetsRequirement(requirement) {
				holderCount++
			}
		}
		return holderCount >= int(requirement.Count)
	})
	return isPossible, work + time.Duration((1+requirementCount)*len(pending.Reviews))*lookupWork
}

func (d *Directory) estimateRecheck(pending *Pending) time.Duration {
	switch {
	case !pending.isAction():
		return maxRecheckWork // its acceptance ends the block's rechecks
	case pending.Request.IsFleet():
		return time.Duration(getFleetCost(pending.Request.Resources)) * unitWork
	}
	// The requester stands in for the approvers.
	return d.estimateReviewOrCancel(d.getRequester(pending), &certificate.Request{
		Kind: certificate.RequestReview, Target: certificate.Target{Principal: pending.Request.Principal, ID: pending.Request.ID}, Approve: true,
	})
}

// addRecheckedDecisions follows the block's inputs, so that a denial or a cancellation among them comes first.
func (e *executor) addRecheckedDecisions() {
	for len(e.dueRechecks) > 0 {
		request := e.dueRechecks[0].Request
		e.dueRechecks = e.dueRechecks[1:]
		if pending, ok := e.FindPending(request.Principal, request.ID); ok {
			e.addRecheckedDecision(pending)
		}
	}
}

// addRecheckedDecision decides pending if it lacks nothing but a decision. A request that is
// blocked, as by a freeze, a lease, a quota or a suspension, stays pending, since no reviewer has asked for a decision now.
func (e *executor) addRecheckedDecision(pending *Pending) {
	if e.CheckPending(pending) != 0 || len(e.listReviewers(pending, true)) == 0 {
		return
	}
	if pending.isAction() && (!e.canEvaluate(pending) || e.concludeAction(pending.Request, e.evaluatePendingOnce(pending)).Outcome != certificate.OutcomeApproved) {
		return
	}
	if decision, isFinal := e.decideReviewed(pending, true); isFinal && decision.Reason != certificate.ReasonReviewerDenied {
		e.addFinalDecision(pending, decision)
	}
}
