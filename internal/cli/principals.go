package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/state"
)

const fingerprintPrefix = "SHA256:"

func newPrincipalsCommand() *cobra.Command {
	var flags pastStateFlags
	var role string
	printMatches := func(command *cobra.Command, principals []client.Principal) error {
		principals = slices.DeleteFunc(principals, func(principal client.Principal) bool {
			return role != "" && !principal.HasRole(role)
		})
		return printResult(command, map[string]any{"principals": principals}, func(output io.Writer) { printPrincipals(output, principals) })
	}
	command := &cobra.Command{
		Use:   "principals [NAME]",
		Short: "List principals with their roles and keys, as an administrator or auditor",
		Long: `List every principal, or one, with their roles, attributes and keys. The list is
not certified: it is the answer on which a quorum of members agrees.
Any principal may show their own record.
With --at or --source it is rebuilt from the verified log.`,
		Args: cobra.MaximumNArgs(1),
		RunE: flags.wrapRun(func(s *session, arguments []string) error {
			principals, err := s.listPrincipals(arguments)
			if err != nil {
				return err
			}
			return printMatches(s.command, principals)
		}, func(command *cobra.Command, directory *state.Directory, arguments []string) error {
			principals := describePrincipals(directory, arguments)
			if len(arguments) > 0 && len(principals) == 0 {
				return fmt.Errorf("no principal %q was registered at %s", arguments[0], formatTime(directory.Time().Time()))
			}
			return printMatches(command, principals)
		}),
	}
	flags.addTo(command)
	command.Flags().StringVar(&role, "role", "", "only principals who have this `role` now")
	return command
}

// describePrincipals is listPrincipals for a state that was rebuilt from the log.
func describePrincipals(directory *state.Directory, names []string) []client.Principal {
	principals := []client.Principal{}
	for principal := range directory.IteratePrincipals("") {
		if len(names) > 0 && principal.Name != names[0] {
			continue
		}
		keys := make([]client.RegisteredKey, len(principal.Keys))
		for i, key := range principal.Keys {
			keys[i] = client.RegisteredKey{
				PublicKey: key.PublicKey, Fingerprint: key.PublicKey.Fingerprint(), Status: client.PrincipalStatus(principal.GetKeyStatus(key).String()),
				Period: key.Period, Class: key.Class, IsAttested: key.IsAttested, ReviewPeriod: certificate.Period{StartsAt: key.ReviewsFrom},
			}
		}
		principals = append(principals, client.Principal{
			Name: principal.Name, Status: client.PrincipalStatus(principal.Status.String()),
			Roles: append([]string{}, principal.PermanentRoles...), Attributes: principal.Attributes, Keys: keys,
			GrantedRoles: principal.ListGrantedRoles(), Grants: principal.Grants, Period: principal.Period,
		})
	}
	return principals
}

// listPrincipals returns the principal that names holds, or all if it is empty.
func (s *session) listPrincipals(names []string) ([]client.Principal, error) {
	if len(names) > 0 {
		principal, err := s.getPrincipal(names[0])
		if err != nil {
			return nil, err
		}
		return []client.Principal{*principal}, nil
	}
	ctx, cancel := s.newListingContext()
	defer cancel()
	principals, err := s.client.ListPrincipals(ctx, s.signer)
	return principals, s.explainError(err)
}

func (s *session) getPrincipal(name string) (*client.Principal, error) {
	ctx, cancel := s.newContext()
	defer cancel()
	principal, err := s.client.GetPrincipal(ctx, s.signer, name)
	return principal, s.explainError(err)
}

// printPrincipals prints one row for each key, so that grep finds a key's owner.
func printPrincipals(output io.Writer, principals []client.Principal) {
	rows := newTable(output)
	rows.addRow("PRINCIPAL", "STATUS", "ROLES", "KEY", "KEY STATUS", "ATTRIBUTES")
	for _, principal := range principals {
		registered := principal.Keys
		if len(registered) == 0 {
			registered = []client.RegisteredKey{{Fingerprint: "-", Status: "-"}}
		}
		for _, key := range registered {
			if principal.Status == client.PrincipalSuspended && key.Status == client.PrincipalActive {
				key.Status = "blocked until resume"
			}
			rows.addRow(principal.Name, principal.Status, cmp.Or(strings.Join(slices.Concat(principal.Roles, principal.GrantedRoles), ","), "-"), key.Fingerprint, key.Status, codec.FormatJSONForDisplay(principal.Attributes.String()))
		}
	}
	rows.flush()
	printTerms(output, principals)
}

// printTerms prints a second table if there is a period, a role grant, or a key that is not a plain file.
func printTerms(output io.Writer, principals []client.Principal) {
	var terms [][]any
	for _, principal := range principals {
		if principal.Period != (certificate.Period{}) {
			terms = append(terms, []any{principal.Name, "principal", principal.Period})
		}
		for _, grant := range principal.Grants {
			terms = append(terms, []any{principal.Name, "role " + grant.Role, grant.Period})
		}
		for _, key := range principal.Keys {
			if text := describeKeyTerms(key); text != "" && key.Status != client.PrincipalRevoked {
				terms = append(terms, []any{principal.Name, "key " + key.Fingerprint, text})
			}
		}
	}
	if len(terms) == 0 {
		return
	}
	fmt.Fprintln(output)
	rows := newTable(output)
	rows.addRow("PRINCIPAL", "SUBJECT", "TERMS")
	for _, row := range terms {
		rows.addRow(row...)
	}
	rows.flush()
}

func describeKeyTerms(key client.RegisteredKey) string {
	var terms []string
	if key.Period != (certificate.Period{}) {
		terms = append(terms, key.Period.String())
	}
	switch {
	case key.PublicKey.IsPasskey():
		terms = append(terms, "passkey for "+key.PublicKey.Origin())
	case key.IsAttested:
		terms = append(terms, key.Class.String()+", attested")
	case key.Class != certificate.KeyClassFile:
		terms = append(terms, key.Class.String()+", not attested")
	}
	if key.ReviewPeriod != (certificate.Period{}) {
		terms = append(terms, "counts for reviews "+key.ReviewPeriod.String())
	}
	return strings.Join(terms, "; ")
}

// resolveKeys returns the keys that references name. Each is the path of a
// public key file, or the fingerprint of a key of the principal name.
func (s *session) resolveKeys(name string, references []string) (resolved []certificate.PrincipalKey, err error) {
	var principal *client.Principal
	for _, reference := range references {
		if !strings.HasPrefix(reference, fingerprintPrefix) {
			fileKeys, err := readPublicKeys([]string{reference})
			if err != nil {
				return nil, err
			}
			resolved = append(resolved, fileKeys...)
			continue
		}
		if principal == nil {
			if principal, err = s.getPrincipal(name); err != nil {
				return nil, err
			}
		}
		index := slices.IndexFunc(principal.Keys, func(key client.RegisteredKey) bool { return key.Fingerprint == reference })
		if index < 0 {
			return nil, fmt.Errorf("%s has no key %s; `bulwark principals %[1]s` lists their keys", name, reference)
		}
		resolved = append(resolved, principal.Keys[index].PublicKey)
	}
	return resolved, nil
}

// findOnlyKey returns the one key of the principal name that is not revoked.
func (s *session) findOnlyKey(name string) ([]certificate.PrincipalKey, error) {
	principal, err := s.getPrincipal(name)
	if err != nil {
		return nil, err
	}
	unrevoked := slices.DeleteFunc(principal.Keys, func(key client.RegisteredKey) bool { return key.Status == client.PrincipalRevoked })
	switch len(unrevoked) {
	case 0:
		return nil, fmt.Errorf("%s has no key to rotate; use `bulwark governance add-keys`", name)
	case 1:
		return []certificate.PrincipalKey{unrevoked[0].PublicKey}, nil
	}
	return nil, newUsageError("%s has %d keys; pass --old with a fingerprint from `bulwark principals %[1]s`", name, len(unrevoked))
}
