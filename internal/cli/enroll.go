package cli

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/enrollment"
	"github.com/bulwark-council/bulwark/internal/provision"
)

const (
	enrollmentSuffix = ".enrollment"
	// terminalSource is the source of every key that is no passkey.
	terminalSource = "terminal"
)

type enrollFlags struct {
	councilFlags
	principal, outputPath, publicKeyPath string
	isUnencrypted                        bool
}

func newEnrollCommand() *cobra.Command {
	var flags enrollFlags
	command := &cobra.Command{
		Use:   "enroll --as NAME",
		Short: "Create your key, and the enrollment that the help desk confirms",
		Long: `Create a key pair as "keygen" does, and beside it a file with the suffix ` + enrollmentSuffix + `,
which holds nothing secret. Send that file to the help desk. The key works once two of
its staff have confirmed it, and counts for reviews after the council's enrollment delay.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.createEnrollment(command) },
	}
	flags.addPathFlag(command)
	command.Flags().StringVar(&flags.principal, "as", "", "your `principal`, as the administrators have registered it")
	command.Flags().Var((*filePathValue)(&flags.outputPath), "out", "private key `file`; the others get the suffixes .pub and "+enrollmentSuffix+" (default: the principal's name)")
	command.Flags().StringVar(&flags.publicKeyPath, "public-key", "", "create no key, and enroll the one in this OpenSSH public key `file`, such as a FIDO key")
	command.Flags().BoolVar(&flags.isUnencrypted, "no-passphrase", false, "store the private key unencrypted")
	requireFlags(command, "as")
	return command
}

func (f *enrollFlags) createEnrollment(command *cobra.Command) error {
	if err := certificate.ValidateName("principal", f.principal); err != nil {
		return &exitError{exitUsage, err}
	}
	council, err := f.readCouncilFile()
	if err != nil {
		return err
	}
	keyPath := cmp.Or(f.outputPath, f.principal)
	path := keyPath + enrollmentSuffix
	if err := checkFilePath("--out", path); err != nil {
		return err
	}
	key, err := f.obtainKey(command, keyPath)
	if err != nil {
		return err
	}
	if err := disk.WriteFileAtomically(disk.OS{}, path, enrollment.Enrollment{CouncilID: council.ID(), Principal: f.principal, Key: key}.Encode()); err != nil {
		return err
	}
	report := map[string]any{"principal": f.principal, "public_key": key, "fingerprint": key.Fingerprint(), "enrollment": path}
	return printResult(command, report, func(output io.Writer) {
		if f.publicKeyPath == "" {
			fmt.Fprintf(output, "Created the key %s. Keep it private.\n", keyPath)
		}
		fmt.Fprintf(output, "Send %s to the help desk. They will ask you for this fingerprint:\n  %s\n", path, key.Fingerprint())
	})
}

// obtainKey returns the key of --public-key, or else creates one at keyPath.
func (f *enrollFlags) obtainKey(command *cobra.Command, keyPath string) (key certificate.PrincipalKey, err error) {
	if f.publicKeyPath != "" {
		fileKeys, err := readPublicKeys([]string{f.publicKeyPath})
		if err != nil {
			return key, err
		}
		if len(fileKeys) > 1 {
			return key, fmt.Errorf("%s holds %d keys, expected one", f.publicKeyPath, len(fileKeys))
		}
		return fileKeys[0], nil
	}
	var passphrase []byte
	if !f.isUnencrypted {
		passphrase, err = readNewPassphrase(command)
		if err != nil {
			return key, err
		}
	}
	return provision.GeneratePrincipalKey(keyPath, f.principal, passphrase)
}

// listHelpdeskCommands returns the subcommands of governance that concern the help desk.
func listHelpdeskCommands() []*cobra.Command {
	return []*cobra.Command{newProposeEnrollmentCommand(), newConfirmKeysCommand(), newSetHelpdeskThresholdCommand(), newSetEnrollmentDelayCommand()}
}

func newProposeEnrollmentCommand() *cobra.Command {
	var source string
	command := &cobra.Command{
		Use:   "enroll --source (terminal | ORIGIN) FILE...",
		Short: "Add the keys in enrollments to their principals, as the help desk or an administrator",
		Long: `Each FILE is from "bulwark enroll" or the portal. Anyone can write one under any name, so
ask the owner for the fingerprint and for where they made the key, in person or at a number
that you already have. Do not take --source from the file, which a portal could have forged.`,
		Args: cobra.MinimumNArgs(1),
	}
	command.Flags().StringVar(&source, "source", "", "where the owner says they made the key: terminal, or the `origin` of a portal")
	requireFlags(command, "source")
	return newChangeCommand(command, func(s *session, paths []string) (changes certificate.ChangeSet, _ error) {
		for _, path := range paths {
			parsed, err := parseTextFile(path, enrollment.Parse)
			if err != nil {
				return nil, err
			}
			if councilID := s.client.Council().ID(); parsed.CouncilID != councilID {
				return nil, fmt.Errorf("%s is for the council %.16s, and this is the council %.16s", path, parsed.CouncilID, councilID)
			}
			// A portal that could enroll any other key than its own passkey would escape the limit on its signatures.
			if actual := cmp.Or(parsed.Key.Origin(), terminalSource); actual != strings.TrimSuffix(source, "/") {
				return nil, fmt.Errorf("%s holds a key from %q, and --source is %.140q; if the owner is sure, the enrollment was replaced, so tell the administrators", path, actual, source)
			}
			changes = append(changes, certificate.Change{Kind: certificate.ChangeAddKeys, Name: parsed.Principal, Keys: []certificate.PrincipalKey{parsed.Key}})
		}
		return changes, nil
	})
}

func newConfirmKeysCommand() *cobra.Command {
	var references []string
	command := &cobra.Command{
		Use:   "confirm-keys PRINCIPAL --public-key KEY",
		Short: "Confirm keys that the help desk has enrolled",
		Long:  "The keys then count for reviews at once, and their principal can be given a built-in role.",
		Args:  cobra.ExactArgs(1),
	}
	addRegisteredKeyFlag(command, &references, "public-key")
	requireFlags(command, "public-key")
	return newChangeCommand(command, func(s *session, arguments []string) (certificate.ChangeSet, error) {
		principalKeys, err := s.resolveKeys(arguments[0], references)
		return certificate.ChangeSet{{Kind: certificate.ChangeSetReviewStart, Name: arguments[0], Keys: principalKeys}}, err
	})
}

func newSetHelpdeskThresholdCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-helpdesk-threshold COUNT",
		Short: "Set how many of the help desk, counting the proposer, must agree to its changes",
		Long:  "With 0, the role helpdesk has no powers.",
		Args:  cobra.ExactArgs(1),
	}
	return newChangeCommand(command, func(_ *session, arguments []string) (certificate.ChangeSet, error) {
		count, err := strconv.ParseUint(arguments[0], 10, 32)
		if err != nil {
			return nil, newUsageError("threshold %q is neither 0 nor a positive integer", arguments[0])
		}
		return certificate.ChangeSet{{Kind: certificate.ChangeSetHelpdeskThreshold, Value: uint32(count)}}, nil
	})
}

func newSetEnrollmentDelayCommand() *cobra.Command {
	command := &cobra.Command{Use: "set-enrollment-delay DURATION", Short: "Set the time until a key that the help desk enrolls counts for reviews", Args: cobra.ExactArgs(1)}
	return newChangeCommand(command, func(_ *session, arguments []string) (certificate.ChangeSet, error) {
		delay, err := time.ParseDuration(arguments[0])
		if err != nil || delay <= 0 || delay%time.Second != 0 || delay.Seconds() > math.MaxUint32 {
			return nil, newUsageError("enrollment delay %q is not a positive duration in whole seconds, such as 24h", arguments[0])
		}
		return certificate.ChangeSet{{Kind: certificate.ChangeSetEnrollmentDelay, Value: uint32(delay / time.Second)}}, nil
	})
}
