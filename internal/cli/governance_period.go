package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/provision/roster"
)

// noBound is the value of --starts-at or --expires-at that removes the bound.
const noBound = "none"

// periodFlags are --starts-at and --expires-at. Each value is a time, or SUBJECT=TIME where the command has several subjects.
type periodFlags struct {
	starts, expiries []string
}

func (f *periodFlags) addTo(command *cobra.Command, subject string) {
	command.Flags().StringArrayVar(&f.starts, "starts-at", nil, "`time` in RFC 3339, or "+noBound+", from which "+subject)
	command.Flags().StringArrayVar(&f.expiries, "expires-at", nil, "`time` in RFC 3339, or "+noBound+", until which "+subject)
}

// periodUpdate holds the bounds that the flags give for one subject. A nil bound stays as it is.
type periodUpdate struct {
	startsAt, expiresAt *certificate.Timestamp
}

func (u periodUpdate) applyTo(period certificate.Period) (certificate.Period, error) {
	if u.startsAt != nil {
		period.StartsAt = *u.startsAt
	}
	if u.expiresAt != nil {
		period.ExpiresAt = *u.expiresAt
	}
	if err := period.Validate(); err != nil {
		return period, newUsageError("%v", err)
	}
	return period, nil
}

func (u periodUpdate) keepsOneBound() bool { return (u.startsAt == nil) != (u.expiresAt == nil) }

// applyToGrant takes a bound that u lacks from the grant of role in current. Without either bound, the role is permanent.
func (u periodUpdate) applyToGrant(role string, current []certificate.RoleGrant) (certificate.Period, error) {
	current = slices.DeleteFunc(slices.Clone(current), func(grant certificate.RoleGrant) bool { return grant.Role != role })
	switch {
	case !u.keepsOneBound() || len(current) == 0:
		return u.applyTo(certificate.Period{})
	case len(current) > 1:
		return certificate.Period{}, newUsageError("the principal has %d grants of the role %q, so it is not clear which bound stays; "+
			"to replace them all, give the role both --starts-at and --expires-at, either of which may be %s", len(current), role, noBound)
	}
	return u.applyTo(current[0].Period)
}

// parse returns the updates by subject, which is "" or one of subjects.
func (f *periodFlags) parse(subjects ...string) (map[string]periodUpdate, error) {
	starts, err := parseBounds("starts-at", f.starts, subjects)
	if err != nil {
		return nil, err
	}
	expiries, err := parseBounds("expires-at", f.expiries, subjects)
	updates := map[string]periodUpdate{}
	for _, subject := range append([]string{""}, subjects...) {
		if update := (periodUpdate{starts[subject], expiries[subject]}); update != (periodUpdate{}) {
			updates[subject] = update
		}
	}
	return updates, err
}

func parseBounds(flagName string, values, subjects []string) (map[string]*certificate.Timestamp, error) {
	bounds := map[string]*certificate.Timestamp{}
	for _, value := range values {
		separatorIndex := strings.LastIndexByte(value, '=')
		subject, text := value[:max(separatorIndex, 0)], value[separatorIndex+1:]
		if separatorIndex >= 0 && !slices.Contains(subjects, subject) {
			return nil, newUsageError("--%s names %.80q, which is not among the command's roles and key files %q", flagName, subject, subjects)
		}
		if bounds[subject] != nil {
			return nil, newUsageError("--%s gives two times for one subject, the second in %.80q", flagName, value)
		}
		bounds[subject] = new(certificate.Timestamp)
		if text == noBound {
			continue
		}
		bound, err := roster.ParseTime(text)
		if err != nil {
			return nil, newUsageError("--%s: %v", flagName, err)
		}
		*bounds[subject] = bound
	}
	return bounds, nil
}

// findPrincipalOrZero returns the zero value for a name that is not registered, and for a signer
// who may not read it. The council then denies and logs the proposal, if it must.
func (s *session) findPrincipalOrZero(name string) (client.Principal, error) {
	ctx, cancel := s.newContext()
	defer cancel()
	principals, err := s.client.FindPrincipals(ctx, s.signer, []string{name})
	if isReadDenied(err) {
		err = nil
	}
	return principals[name], s.explainError(err)
}

// updatePrincipalPeriod returns the change that applies update to the period of the principal name.
func (s *session) updatePrincipalPeriod(name string, update periodUpdate) (certificate.ChangeSet, error) {
	principal, err := s.findPrincipalOrZero(name)
	if err != nil {
		return nil, err
	}
	period, err := update.applyTo(principal.Period)
	previous := changeset.GetPreviousTerms(certificate.ChangeSetPeriod, &principal)
	return certificate.ChangeSet{{Kind: certificate.ChangeSetPeriod, Name: name, Period: period, Previous: previous}}, err
}

// updateKeyPeriods returns the changes that apply update to each of principalKeys, which may be new.
func (s *session) updateKeyPeriods(name string, principalKeys []certificate.PrincipalKey, update periodUpdate) (changes certificate.ChangeSet, err error) {
	principal, err := s.findPrincipalOrZero(name)
	if err != nil {
		return nil, err
	}
	for _, key := range principalKeys {
		change := certificate.Change{Kind: certificate.ChangeSetKeyPeriod, Name: name, Keys: []certificate.PrincipalKey{key}}
		previous := changeset.GetPreviousKeyPeriod(&principal, key)
		if previous.Exists && (update.startsAt == nil || update.expiresAt == nil) { // the other bound comes from this read
			change.Previous = previous
		}
		change.Period, err = update.applyTo(previous.Period)
		if err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	return changes, nil
}

// updateKeyFilePeriods is updateKeyPeriods for the keys in each of paths, with its update or else with defaultUpdate.
func (s *session) updateKeyFilePeriods(name string, paths []string, updates map[string]periodUpdate, defaultUpdate periodUpdate) (changes certificate.ChangeSet, err error) {
	for _, path := range paths {
		update := updates[path]
		if update.startsAt == nil {
			update.startsAt = defaultUpdate.startsAt
		}
		if update.expiresAt == nil {
			update.expiresAt = defaultUpdate.expiresAt
		}
		if update == (periodUpdate{}) {
			continue
		}
		fileKeys, err := s.resolveKeys(name, []string{path})
		if err != nil {
			return nil, err
		}
		keyChanges, err := s.updateKeyPeriods(name, fileKeys, update)
		if err != nil {
			return nil, err
		}
		changes = append(changes, keyChanges...)
	}
	return changes, nil
}

// putPrincipalWithPeriods returns put, which is a certificate.ChangePutPrincipal with the keys in
// keyPaths, and the changes of its periods. A role with a period becomes a grant.
func (s *session) putPrincipalWithPeriods(put certificate.Change, keyPaths []string, flags *periodFlags, keepsGrants bool) (certificate.ChangeSet, error) {
	updates, err := flags.parse(slices.Concat(put.Roles, keyPaths)...)
	if err != nil {
		return nil, err
	}
	grants := certificate.Change{Kind: certificate.ChangeSetGrants, Name: put.Name}
	var principal client.Principal
	if keepsGrants || slices.ContainsFunc(put.Roles, func(role string) bool { return updates[role].keepsOneBound() }) {
		if principal, err = s.findPrincipalOrZero(put.Name); err != nil {
			return nil, err
		}
		grants.Previous = changeset.GetPreviousTerms(grants.Kind, &principal)
	}
	if keepsGrants {
		grants.Grants = slices.DeleteFunc(slices.Clone(principal.Grants), func(grant certificate.RoleGrant) bool { return slices.Contains(put.Roles, grant.Role) })
	}
	var permanentRoles []string
	for _, role := range put.Roles {
		period, err := updates[role].applyToGrant(role, principal.Grants)
		switch {
		case err != nil:
			return nil, err
		case period == certificate.Period{}:
			permanentRoles = append(permanentRoles, role)
		default:
			grants.Grants = append(grants.Grants, certificate.RoleGrant{Role: role, Period: period})
		}
	}
	put.Roles, grants.Grants = permanentRoles, certificate.SortGrants(grants.Grants)
	changes := certificate.ChangeSet{put, grants}
	if update, exists := updates[""]; exists {
		periodChange, err := s.updatePrincipalPeriod(put.Name, update)
		if err != nil {
			return nil, err
		}
		changes = append(changes, periodChange...)
	}
	keyChanges, err := s.updateKeyFilePeriods(put.Name, keyPaths, updates, periodUpdate{})
	return append(changes, keyChanges...), err
}

func newSetPeriodCommand() *cobra.Command {
	var references []string
	var periods periodFlags
	command := &cobra.Command{
		Use:   "set-period PRINCIPAL",
		Short: "Set the start or the expiry of a principal, or only of some of their keys",
		Long:  "A bound without a flag stays as it is. A later expiry also restores access that has expired.",
		Args:  cobra.ExactArgs(1),
	}
	addRegisteredKeyFlag(command, &references, "public-key")
	periods.addTo(command, "the principal or the keys can sign")
	command.MarkFlagsOneRequired("starts-at", "expires-at")
	return newChangeCommand(command, func(s *session, arguments []string) (certificate.ChangeSet, error) {
		updates, err := periods.parse()
		if err != nil {
			return nil, err
		}
		if len(references) == 0 {
			return s.updatePrincipalPeriod(arguments[0], updates[""])
		}
		return s.updateKeyFilePeriods(arguments[0], references, nil, updates[""])
	})
}
