package state

import (
	"errors"

	"github.com/bulwark-council/bulwark/certificate"
)

// CheckPending returns a reason for which pending would be denied in this state,
// whoever approves it, or 0. It evaluates no policy and applies no change, so 0
// promises no approval. It parses the changes of a governance request.
func (d *Directory) CheckPending(pending *Pending) certificate.Reason {
	if d.isPastDeadlineByWallClocks(pending) {
		return certificate.ReasonReviewExpired
	}
	requester, denial := d.checkPendingSigner(pending, pending.Request.Principal, pending.Request.KeyID)
	if denial != 0 || pending.isAction() {
		return denial
	}
	isHelpdeskProposal := pending.IsHelpdeskProposal()
	if isHelpdeskProposal && d.checkPendingHelpdeskScope(pending) != nil || !isHelpdeskProposal && !requester.HasRole(certificate.RoleAdministrator) {
		return certificate.ReasonNotAdministrator
	}
	changes, _ := certificate.ParseChangeSet(pending.Changes) // they were parsed when they became pending
	if errors.Is(d.checkPreconditions(changes, pending.Index), ErrStaleChange) {
		return certificate.ReasonStaleProposal
	}
	for i := range changes {
		if changes[i].Kind == certificate.ChangeSetMembership && d.checkSuccessor(changes[i].Membership) != nil {
			return certificate.ReasonInvalidChange
		}
	}
	return 0
}
