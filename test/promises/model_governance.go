package main

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// getChanges returns the changes of a proposal. The first one says who may propose them.
func getChanges(proposal *certificate.Request) certificate.ChangeSet {
	return mustSucceed(certificate.ParseChangeSet(proposal.Payload))
}

// isInvalidChange reports that change names an unknown principal, or a membership that is not the next one.
func (m *model) isInvalidChange(change certificate.Change) bool {
	return change.Name == unregisteredPrincipal || change.Membership != nil && change.Membership.Sequence() != m.membershipSequence+1
}

func (m *model) decideGovernance(request *certificate.Request) prediction {
	changes := getChanges(request)
	isBuiltIn := func(role string) bool {
		return slices.Contains([]string{"admin", "auditor", "helpdesk", "responder"}, role)
	}
	switch first := changes[0]; {
	case len(changes) == 1 && first.Kind == certificate.ChangeSuspend && first.Name == request.Principal:
		return accepted
	case hasRole(request.Principal, "helpdesk") && first.Kind == certificate.ChangeAddKeys && !slices.ContainsFunc(getRoles(first.Name), isBuiltIn):
		return m.addPending(request, governanceReviewPeriod, "helpdesk", 1)
	case !hasRole(request.Principal, "admin"), slices.ContainsFunc(changes, m.isInvalidChange):
		return denied
	case changes[0].Kind == certificate.ChangeSuspend:
		return accepted
	}
	result := m.addPending(request, governanceReviewPeriod, "admin", 1)
	m.pending[getKey(request)].statusChangeCount = m.statusChangeCounts[changes[0].Name]
	return result
}

// decideApprovedProposal denies a proposal that another change has superseded since it became pending.
func (m *model) decideApprovedProposal(pending *pendingRequest) prediction {
	change := getChanges(pending.request)[0]
	if m.isInvalidChange(change) || change.Kind == certificate.ChangeResume && pending.statusChangeCount != m.statusChangeCounts[change.Name] {
		return denied
	}
	return accepted
}

func (m *model) applyChange(change certificate.Change) {
	switch change.Kind {
	case certificate.ChangeSetMembership:
		m.membershipSequence = change.Membership.Sequence()
	case certificate.ChangeSetPeriod:
		m.periods[change.Name] = change.Period
	case certificate.ChangeSetGrants:
		m.shifts[change.Name] = change.Grants[0].Period
	case certificate.ChangeSuspend, certificate.ChangeResume:
		m.recordSuspension(change)
		m.isSuspended[change.Name] = change.Kind == certificate.ChangeSuspend
		m.statusChangeCounts[change.Name]++
	}
}
