package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/provision/roster"
)

type importFlags struct {
	proposalFlags
	endsOtherGrants bool
	leaverRoles     []string
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE...",
		Short: "Create or update principals and resources from CSV files",
		Long: `A principal file has the columns principal and roles, and may have public_key; a resource
file has the column resource. Every other column is an attribute, whose header may end in :int,
:bool, :list or :string. Names that are in no file stay as they are, unless --suspend-missing applies.
A row replaces all attributes, so its file needs a column for each that the policy reads.
Unchanged rows, revoked principals and revoked keys are left out. If nothing remains,
it proposes nothing and exits 0.

The optional columns starts_at and expires_at hold a principal's period, in RFC 3339.
A rota has the columns principal, role, starts_at and expires_at, and a row for each
shift. From its first shift of a role on, it replaces its principals' grants of that role.`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := importFlags{proposalFlags: proposalFlags{omitsRevoked: true}}
	command.Flags().BoolVar(&flags.endsOtherGrants, "end-other-grants", false, "with a rota, also end the grants of its roles to principals who are not in it")
	command.Flags().StringSliceVar(&flags.leaverRoles, "suspend-missing", nil, "also suspend each holder of this `role` who is in no file (repeatable)")
	return flags.completeResourceCommand(command, flags.buildChanges)
}

func (f *importFlags) buildChanges(s *session, paths []string) (certificate.ChangeSet, error) {
	policyText, err := s.fetchPolicy()
	if err != nil {
		return nil, err
	}
	f.imported, err = roster.Read(policyText, paths...)
	if err != nil {
		return nil, err
	}
	if f.endsOtherGrants && len(f.imported.Rota) == 0 {
		return nil, newUsageError("--end-other-grants needs a rota, which is a file with the columns principal, role, starts_at and expires_at")
	}
	registry, err := f.fetchCheckedRegistry(s)
	if err != nil {
		return nil, err
	}
	grants, err := f.mergeRota(s, registry)
	if err != nil {
		return nil, err
	}
	suspensions, err := listLeaverSuspensions(f.imported.Changes, registry, f.leaverRoles)
	return slices.Concat(f.imported.Changes, grants, suspensions), err
}

// fetchCheckedRegistry returns the state from which the changes are computed, and fails for a row that it makes ambiguous.
// For a retry, that is the state in which the proposal was logged, so that the changes are the same.
func (f *importFlags) fetchCheckedRegistry(s *session) (*roster.Registry, error) {
	logged, err := s.findLoggedChanges(f.id)
	if err != nil {
		return nil, err
	}
	registry, err := f.fetchRegistry(s)
	switch {
	case isReadDenied(err) && len(f.leaverRoles) == 0: // the council logs the denial of the governance request
		return registry, nil
	case err != nil:
		return nil, err
	case logged != nil:
		return registry, f.rollBackRegistry(s, registry)
	}
	if err := f.imported.Check(registry); err != nil {
		return nil, err
	}
	suspensions, err := listLeaverSuspensions(f.imported.Changes, registry, f.leaverRoles)
	if err != nil {
		return nil, err
	}
	printPolicyWarnings(s.command.ErrOrStderr(), f.imported.ListRotaWarnings(withSuspensions(registry, suspensions)))
	return registry, nil
}

// fetchRegistry lists the principals if the import concerns one, and the resources near its own. After an error it returns what it has read.
func (f *importFlags) fetchRegistry(s *session) (*roster.Registry, error) {
	registry := &roster.Registry{Principals: map[string]client.Principal{}, Time: certificate.TimestampOf(s.client.Now())}
	if f.imported.Changes.HasKind(certificate.ChangePutPrincipal) || len(f.imported.Rota) > 0 {
		principals, err := s.listPrincipals(nil)
		if err != nil {
			return registry, err
		}
		for _, principal := range principals {
			registry.Principals[principal.Name] = principal
		}
	}
	var err error
	registry.ResourceNames, err = s.newChangeSetReader().FetchNeighborNames(f.imported.Changes)
	return registry, s.explainError(err)
}

// rollBackRegistry sets the time and the principals of registry to those at which the proposal f.id was logged, if the changes depend on them.
func (f *importFlags) rollBackRegistry(s *session, registry *roster.Registry) error {
	if len(f.imported.Rota) == 0 && len(f.leaverRoles) == 0 {
		return nil
	}
	ctx, cancel := s.newContext()
	defer cancel()
	first, err := s.fetchFirstEntry(ctx, f.id)
	if err == nil {
		registry.Time = first.Entry.Time
		err = s.newChangeSetReader().RollBackPrincipals(ctx, registry.Principals, first)
	}
	if err != nil {
		return s.reportUnknownOutcome(fmt.Errorf("compare the changes with those of request %s: %w", f.id, err), s.signer.Principal(), f.id)
	}
	return nil
}

// mergeRota returns the changes that apply the rota to registry, each with the grants from which it was computed.
// Unless f.endsOtherGrants, it warns of the principals whom a rota file omits, and who keep one of its roles.
func (f *importFlags) mergeRota(s *session, registry *roster.Registry) (certificate.ChangeSet, error) {
	current := map[string][]certificate.RoleGrant{}
	for name, principal := range registry.Principals {
		if principal.Status != client.PrincipalRevoked {
			current[name] = principal.Grants
		}
	}
	// The time of the ID, in whole days, keeps the changes of a retry the same.
	const day = 24 * time.Hour
	now := registry.Time
	if f.id != (certificate.RequestID{}) {
		now = f.id.Time()
	}
	changes, others, err := f.imported.MergeRota(current, certificate.TimestampOf(now.Time().Truncate(day).Add(-day)))
	if f.endsOtherGrants {
		isReplaced := map[string]bool{}
		for _, change := range others {
			isReplaced[change.Name] = true
		}
		changes = append(slices.DeleteFunc(changes, func(change certificate.Change) bool { return isReplaced[change.Name] }), others...)
	} else if len(others) > 0 {
		const maxNameCount = 10
		var names []string
		for _, change := range others[:min(len(others), maxNameCount)] {
			names = append(names, change.Name)
		}
		fmt.Fprintf(s.command.ErrOrStderr(), "warning: %d principals who are not in the rota keep a grant of one of its roles, among them %s; --end-other-grants ends those grants\n",
			len(others), strings.Join(names, ", "))
	}
	for i := range changes {
		principal := registry.Principals[changes[i].Name]
		changes[i].Previous = changeset.GetPreviousTerms(certificate.ChangeSetGrants, &principal)
	}
	return changes, err
}
