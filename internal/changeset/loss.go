package changeset

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// removesPrincipal reports whether change suspends or revokes a whole principal, not only some of its keys.
func removesPrincipal(change *certificate.Change) bool {
	return (change.Kind == certificate.ChangeSuspend || change.Kind == certificate.ChangeRevoke) && len(change.Keys) == 0
}

// listLossMarks returns a mark for each privileged role that change takes away or makes unusable. It takes the roles
// of a suspended or revoked principal from change.Previous, which only Reader.Describe sets for those kinds.
func listLossMarks(change *certificate.Change) (marks []string) {
	for _, role := range privilegedRoles {
		switch {
		case !mayHaveHeldRole(change.Previous, role):
		case removesPrincipal(change) && change.Kind == certificate.ChangeSuspend:
			marks = append(marks, "SUSPENDS "+role)
		case removesPrincipal(change):
			marks = append(marks, "REVOKES "+role)
		case change.Kind == certificate.ChangePutPrincipal && slices.Contains(subtractRoles(change.Previous.Roles, change.Roles), role):
			marks = append(marks, "LOSES "+role)
		}
	}
	return marks
}

// listMarks returns the marks of the gains and the losses of change.
func listMarks(change *certificate.Change) (marks []string) {
	for _, gain := range listGains(change) {
		marks = append(marks, gain.formatMark())
	}
	return append(marks, listLossMarks(change)...)
}
