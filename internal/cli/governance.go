package cli

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/doctor"
	"github.com/bulwark-council/bulwark/internal/enrollment"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/provision/roster"
	"github.com/bulwark-council/bulwark/internal/wait"
)

func newGovernanceCommand() *cobra.Command {
	command := newParentCommand("governance", "Propose a change of policy, principals, resources or members",
		newSetPolicyCommand(), newImportCommand(), newPutPrincipalCommand(), newRotateKeyCommand(), newAddKeysCommand(), newSetPeriodCommand(), newSetKeyClassCommand(),
		newKeyChangeCommand(certificate.ChangeRevoke, "Permanently revoke a principal, or only some of their keys"),
		newKeyChangeCommand(certificate.ChangeSuspend, "Suspend a principal, or only some of their keys, without waiting for reviewers"),
		newKeyChangeCommand(certificate.ChangeResume, "Undo the suspension of a principal or of some of their keys"),
		newPutResourceCommand(), newDeleteResourceCommand(), newSetThresholdCommand(), newSetSnapshotPeriodCommand(),
		newSetLeaderOrderCommand(), newSetRulesCommand(), newSetRetentionCommand(),
		newHoldCommand(certificate.ChangePlaceHold, "Stop all deletion of entries under a named legal hold, without waiting for reviewers"),
		newHoldCommand(certificate.ChangeReleaseHold, "End a legal hold; deletion resumes a notice period after the last"),
		newPutMembersCommand(), newRemoveMembersCommand())
	command.AddCommand(listHelpdeskCommands()...)
	command.Long = `Propose a change as an administrator. It takes effect, wholly or not at all, when
enough other administrators have approved it with "bulwark review".

The help desk can use enroll, add-keys, rotate-key and revoke --public-key, and reviews
those proposals itself. Anyone can suspend themselves, or their own keys.`
	return command
}

func newSetPolicyCommand() *cobra.Command {
	command := &cobra.Command{Use: "set-policy FILE", Short: "Replace the Cedar policy", Args: cobra.ExactArgs(1)}
	return newCheckedChangeCommand(command, func(_ *session, arguments []string) (certificate.ChangeSet, error) {
		text, err := readPolicy(command, arguments[0])
		if err != nil {
			return nil, err
		}
		return certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: text}}, policy.CheckNewPolicySize(text)
	})
}

func newPutPrincipalCommand() *cobra.Command {
	var roles, keyPaths []string
	var attributes recordFlags
	var periods periodFlags
	var keepsGrants bool
	command := &cobra.Command{
		Use:   "put-principal NAME",
		Short: "Create a principal, or replace their roles and attributes",
		Long: `An existing principal keeps their keys and their period. A time in --starts-at or
--expires-at applies to the principal. ROLE=TIME applies to one --role instead,
and FILE=TIME to one --public-key.`,
		Args: cobra.ExactArgs(1),
	}
	command.Flags().StringSliceVar(&roles, "role", nil, "a `role` (repeatable)")
	attributes.addTo(command, "attribute", "an attribute")
	addPublicKeyFlag(command, &keyPaths, "public-key")
	periods.addTo(command, "the principal can sign; ROLE=TIME and FILE=TIME limit one role or key (repeatable)")
	command.Flags().BoolVar(&keepsGrants, "keep-grants", false, "keep the principal's grants of other roles, such as the shifts of a rota")
	return newCheckedChangeCommand(command, func(s *session, arguments []string) (_ certificate.ChangeSet, err error) {
		slices.Sort(roles)
		change := certificate.Change{Kind: certificate.ChangePutPrincipal, Name: arguments[0], Roles: slices.Compact(roles)}
		change.Attributes, err = attributes.parse()
		if err != nil {
			return nil, err
		}
		change.Keys, err = readPublicKeys(keyPaths)
		if err != nil {
			return nil, err
		}
		return s.putPrincipalWithPeriods(change, keyPaths, &periods, keepsGrants)
	})
}

// newKeyChangeCommand returns the command for a change that names a principal
// and some of their keys.
func newKeyChangeCommand(kind certificate.ChangeKind, summary string) *cobra.Command {
	var keyPaths []string
	command := &cobra.Command{Use: kind.String() + " PRINCIPAL", Short: summary, Args: cobra.ExactArgs(1)}
	addRegisteredKeyFlag(command, &keyPaths, "public-key")
	return newChangeCommand(command, func(s *session, arguments []string) (certificate.ChangeSet, error) {
		principalKeys, err := s.resolveKeys(arguments[0], keyPaths)
		return certificate.ChangeSet{{Kind: kind, Name: arguments[0], Keys: principalKeys}}, err
	})
}

func newRotateKeyCommand() *cobra.Command {
	var oldReferences, newPaths []string
	command := &cobra.Command{
		Use:   "rotate-key PRINCIPAL --new FILE",
		Short: "Add a principal's new key and revoke the old one, atomically",
		Long:  "--old can be left out if the principal has one key that is not revoked.",
		Args:  cobra.ExactArgs(1),
	}
	addRegisteredKeyFlag(command, &oldReferences, "old")
	addPublicKeyFlag(command, &newPaths, "new")
	requireFlags(command, "new")
	var terms newKeyFlags
	terms.addTo(command)
	return newChangeCommand(command, func(s *session, arguments []string) (certificate.ChangeSet, error) {
		newKeys, err := readPublicKeys(newPaths)
		if err != nil {
			return nil, err
		}
		oldKeys, err := s.resolveKeys(arguments[0], oldReferences)
		if len(oldReferences) == 0 {
			oldKeys, err = s.findRotatedKey(arguments[0], getRequestID(command))
		}
		if err != nil {
			return nil, err
		}
		for _, key := range newKeys {
			if slices.Contains(oldKeys, key) {
				return nil, newUsageError("key %s is both the old and the new key of %s", key.Fingerprint(), arguments[0])
			}
		}
		changes, err := terms.buildAddition(s, arguments[0], newPaths, newKeys)
		return append(changes, certificate.Change{Kind: certificate.ChangeRevoke, Name: arguments[0], Keys: oldKeys}), err
	})
}

// findRotatedKey is findOnlyKey, but for a retry of id it returns the key that the logged rotation revokes.
func (s *session) findRotatedKey(name string, id certificate.RequestID) ([]certificate.PrincipalKey, error) {
	logged, err := s.findLoggedChanges(id)
	if err != nil {
		return nil, err
	}
	for _, change := range logged {
		if change.Kind == certificate.ChangeRevoke && change.Name == name && len(change.Keys) == 1 {
			return change.Keys, nil
		}
	}
	return s.findOnlyKey(name)
}

// addRegisteredKeyFlag adds a flag whose values are for resolveKeys.
func addRegisteredKeyFlag(command *cobra.Command, references *[]string, name string) {
	command.Flags().StringArrayVar(references, name, nil, "a registered `key`: its SHA256: fingerprint, or its OpenSSH public key file (repeatable)")
}

func addPublicKeyFlag(command *cobra.Command, paths *[]string, name string) {
	command.Flags().StringArrayVar(paths, name, nil, "OpenSSH public key `file` (repeatable)")
}

func readPublicKeys(paths []string) (principalKeys []certificate.PrincipalKey, err error) {
	for _, path := range paths {
		fileKeys, err := parseTextFile(path, parseKeyFile)
		if err != nil {
			return nil, err
		}
		principalKeys = append(principalKeys, fileKeys...)
	}
	return principalKeys, nil
}

// parseKeyFile refuses an enrollment, whose source only "governance enroll" checks.
func parseKeyFile(text string) ([]certificate.PrincipalKey, error) {
	if enrolled, err := enrollment.Parse(text); err == nil {
		return nil, fmt.Errorf("this is the enrollment of key %s, not a public key; add it with `bulwark governance enroll --source SOURCE FILE`, "+
			"and revoke a key that it replaces with `bulwark governance revoke %s --public-key KEY`", enrolled.Key.Fingerprint(), enrolled.Principal)
	}
	return roster.ParseKeys(text)
}

func newPutResourceCommand() *cobra.Command {
	var attributes recordFlags
	command := &cobra.Command{Use: "put-resource NAME", Short: "Register a resource, or replace its attributes", Args: cobra.ExactArgs(1)}
	attributes.addTo(command, "attribute", "an attribute")
	return new(proposalFlags).completeResourceCommand(command, func(_ *session, arguments []string) (certificate.ChangeSet, error) {
		record, err := attributes.parse()
		return certificate.ChangeSet{{Kind: certificate.ChangePutResource, Name: arguments[0], Attributes: record}}, err
	})
}

func newDeleteResourceCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete-resource NAME", Short: "Remove a resource's registration and attributes", Args: cobra.ExactArgs(1)}
	return new(proposalFlags).completeResourceCommand(command, func(_ *session, arguments []string) (certificate.ChangeSet, error) {
		return certificate.ChangeSet{{Kind: certificate.ChangeDeleteResource, Name: arguments[0]}}, nil
	})
}

func newSetThresholdCommand() *cobra.Command {
	command := &cobra.Command{Use: "set-threshold COUNT", Short: "Set how many administrators, counting the proposer, must agree to a change", Args: cobra.ExactArgs(1)}
	return newChangeCommand(command, func(_ *session, arguments []string) (certificate.ChangeSet, error) {
		count, err := strconv.ParseUint(arguments[0], 10, 32)
		if err != nil {
			return nil, newUsageError("threshold %q is not a positive integer", arguments[0])
		}
		return certificate.ChangeSet{{Kind: certificate.ChangeSetThreshold, Value: uint32(count)}}, nil
	})
}

func newSetSnapshotPeriodCommand() *cobra.Command {
	command := &cobra.Command{Use: "set-snapshot-period DURATION", Short: "Set the time between certified snapshots", Args: cobra.ExactArgs(1)}
	return newChangeCommand(command, func(_ *session, arguments []string) (certificate.ChangeSet, error) {
		period, err := time.ParseDuration(arguments[0])
		if err != nil || period < time.Millisecond || period.Milliseconds() > math.MaxUint32 {
			return nil, newUsageError("snapshot period %q is not a duration such as 10m", arguments[0])
		}
		return certificate.ChangeSet{{Kind: certificate.ChangeSetSnapshotPeriod, Value: uint32(period.Milliseconds())}}, nil
	})
}

func newSetLeaderOrderCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-leader-order [SITE...]",
		Short: "Set the preferred sites of the leader, best first",
		Long: `Set the preferred sites of the leader, best first. Without a site, it clears the
preference. "bulwark doctor" suggests an order from the members' round trips.`,
	}
	return newChangeCommand(command, func(_ *session, arguments []string) (certificate.ChangeSet, error) {
		return certificate.ChangeSet{{Kind: certificate.ChangeSetLeaderOrder, Sites: arguments}}, nil
	})
}

func newSetRulesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-rules VERSION",
		Short: "Switch to the next rules version before every member is ready",
		Long: `The council switches by itself once every member is ready. This switches once a
quorum is, and waits up to --timeout for that. A member whose program lacks the
version stops until it is upgraded.`,
		Args: cobra.ExactArgs(1),
	}
	return newChangeCommand(command, func(s *session, arguments []string) (certificate.ChangeSet, error) {
		version, err := strconv.ParseUint(arguments[0], 10, 32)
		if err != nil {
			return nil, newUsageError("rules version %q is not a positive integer", arguments[0])
		}
		s.waitForReadiness(certificate.RulesVersion(version))
		return certificate.ChangeSet{{Kind: certificate.ChangeSetRules, Value: uint32(version)}}, nil
	})
}

const readinessPollInterval = 250 * time.Millisecond

// waitForReadiness waits up to --timeout until a quorum is ready for version. A member
// logs its readiness only about a second after its start, or after the last switch.
func (s *session) waitForReadiness(version certificate.RulesVersion) {
	for deadline := time.Now().Add(s.flags.timeout); time.Now().Before(deadline); {
		statuses, err := s.fetchStatuses()
		if err != nil || !doctor.IsReadinessMissing(s.client.Council().Membership(), statuses, version) || wait.Sleep(s.command.Context(), readinessPollInterval) != nil {
			return
		}
	}
}
