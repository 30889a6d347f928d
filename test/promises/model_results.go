package main

import (
	"cmp"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// flashAttemptCount is the @attempts of pump.flash in policy.cedar.
const flashAttemptCount = 3

// attempt is a redemption that awaits its result. No run is as long as the time to report it.
type attempt struct {
	redeemer string
	approved *certificate.Request
	resource string
	// leftCount is the number of redemptions that may follow its failure.
	leftCount int
}

// followUps is the part of the model for results and acknowledgments.
type followUps struct {
	// openAttempts is keyed by the index of the redemption.
	openAttempts map[uint64]*attempt
	// redemptionCounts counts the accepted redemptions of each resource of an approval with attempts.
	redemptionCounts map[requestKey]map[string]int
	unacknowledged   map[requestKey]*certificate.Request
	// expectedAttempts is what the decision of the last entry must have as its attempts.
	expectedAttempts int
}

func newFollowUps() followUps {
	return followUps{openAttempts: map[uint64]*attempt{}, redemptionCounts: map[requestKey]map[string]int{}, unacknowledged: map[requestKey]*certificate.Request{}}
}

func getTargetKey(request *certificate.Request) requestKey {
	return requestKey{request.Target.Principal, request.Target.ID}
}

func (m *model) recordTerms(approved *certificate.Request) {
	if approved.Action == "pump.flash" {
		m.expectedAttempts, m.redemptionCounts[getKey(approved)] = flashAttemptCount, map[string]int{}
	}
	if approved.BreakGlass {
		m.unacknowledged[getKey(approved)] = approved
	}
}

// startAttempt returns the decision of an accepted redemption.
func (m *model) startAttempt(redemption, approved *certificate.Request) prediction {
	if redemption.Justification != "result follows" {
		return accepted
	}
	started := &attempt{redeemer: redemption.Principal, approved: approved, resource: cmp.Or(redemption.Resource, approved.Resource)}
	if counts := m.redemptionCounts[getKey(approved)]; counts != nil {
		counts[started.resource]++
		started.leftCount = flashAttemptCount - counts[started.resource]
	}
	m.openAttempts[m.index] = started
	return prediction{certificate.OutcomeAccepted, resultPeriod}
}

// endFurtherAttempts applies revocation to the running attempts, and reports whether another could have followed any.
func (m *model) endFurtherAttempts(revocation *certificate.Request) (hasEffect bool) {
	if m.redemptionCounts[getTargetKey(revocation)] == nil {
		return false
	}
	for _, running := range m.openAttempts {
		if getKey(running.approved) == getTargetKey(revocation) && running.leftCount > 0 && (revocation.Resource == "" || revocation.Resource == running.resource) {
			running.leftCount, hasEffect = 0, true
		}
	}
	return hasEffect
}

func (m *model) decideResult(request *certificate.Request) prediction {
	running := m.openAttempts[request.Report.RedemptionIndex]
	if running == nil || running.redeemer != request.Principal || running.approved.AsTarget() != request.Target || running.resource != request.Resource {
		return denied
	}
	delete(m.openAttempts, request.Report.RedemptionIndex)
	if approval := m.approvals[getTargetKey(request)]; !request.Report.HasSucceeded && running.leftCount > 0 && m.now < approval.expiry {
		approval.resources = append(slices.Clip(approval.resources), running.resource)
		m.approvals[getTargetKey(request)], m.expectedAttempts = approval, running.leftCount
	}
	return accepted
}

// decideAcknowledgment relies on uses being acknowledged soon, before newer ones displace them. Of the permits, only that of firmware.push has reviewers.
func (m *model) decideAcknowledgment(request *certificate.Request) prediction {
	used := m.unacknowledged[getTargetKey(request)]
	if used == nil || used.AsTarget() != request.Target || used.Principal == request.Principal {
		return denied
	}
	isWaivedReviewer := used.Action == "firmware.push" && hasRole(used.Principal, "engineer") && hasRole(request.Principal, "engineer")
	if !isWaivedReviewer && !hasRole(request.Principal, "admin") && !hasRole(request.Principal, "auditor") {
		return denied
	}
	delete(m.unacknowledged, getTargetKey(request))
	return accepted
}
