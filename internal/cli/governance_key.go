package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/keys"
)

// classFlags register the class of keys.
type classFlags struct {
	class                                         string
	attestationPath, challengePath, authorityPath string
}

func (f *classFlags) addTo(command *cobra.Command) {
	command.Flags().StringVar(&f.class, "class", "", "`file`, or hardware for a key in a smart card or a TPM (default: hardware for a FIDO key, and otherwise file)")
	command.Flags().StringVar(&f.attestationPath, "attestation", "", "the `file` of ssh-keygen -O write-attestation, which proves that a FIDO key is in hardware")
	command.Flags().StringVar(&f.challengePath, "attestation-challenge", "", "the `file` of ssh-keygen -O challenge")
	command.Flags().StringVar(&f.authorityPath, "attestation-ca", "", "PEM `file` with the root certificate of the authenticator's maker, and any intermediate ones")
	command.MarkFlagsRequiredTogether("attestation", "attestation-challenge", "attestation-ca")
	command.MarkFlagsMutuallyExclusive("attestation", "class")
}

// buildChanges returns nothing if no flag is set.
func (f *classFlags) buildChanges(name string, principalKeys []certificate.PrincipalKey) (certificate.ChangeSet, error) {
	if f.attestationPath != "" {
		return f.buildAttestedChange(name, principalKeys)
	}
	if f.class == "" {
		return nil, nil
	}
	change := certificate.Change{Kind: certificate.ChangeSetKeyClass, Name: name, Keys: principalKeys}
	if err := change.KeyClass.UnmarshalText([]byte(f.class)); err != nil {
		return nil, newUsageError("--class: %v", err)
	}
	return certificate.ChangeSet{change}, nil
}

func (f *classFlags) buildAttestedChange(name string, principalKeys []certificate.PrincipalKey) (certificate.ChangeSet, error) {
	if len(principalKeys) != 1 {
		return nil, newUsageError("--attestation proves one key, and the command names %d", len(principalKeys))
	}
	statement, statementErr := codec.ReadFile(f.attestationPath, certificate.PartSize)
	challenge, challengeErr := codec.ReadFile(f.challengePath, certificate.PartSize)
	authorities, authorityErr := codec.ReadTextFile(f.authorityPath)
	if err := errors.Join(statementErr, challengeErr, authorityErr); err != nil {
		return nil, err
	}
	attestation, err := keys.NewAttestation(principalKeys[0], statement, challenge, authorities)
	if err != nil {
		return nil, fmt.Errorf("--attestation %s: %w", f.attestationPath, err)
	}
	return certificate.ChangeSet{{
		Kind: certificate.ChangeSetKeyClass, Name: name, Keys: principalKeys, KeyClass: certificate.KeyClassHardware, IsAttested: true, Attestation: attestation.Encode(),
	}}, nil
}

// newKeyFlags are the period and the class of the keys that a command adds.
type newKeyFlags struct {
	periods periodFlags
	class   classFlags
}

func (f *newKeyFlags) addTo(command *cobra.Command) {
	f.periods.addTo(command, "the new keys can sign; FILE=TIME limits one of them (repeatable)")
	f.class.addTo(command)
}

// buildAddition returns the changes that add principalKeys, which are those in paths, to the principal name.
func (f *newKeyFlags) buildAddition(s *session, name string, paths []string, principalKeys []certificate.PrincipalKey) (certificate.ChangeSet, error) {
	updates, err := f.periods.parse(paths...)
	if err != nil {
		return nil, err
	}
	periodChanges, err := s.updateKeyFilePeriods(name, paths, updates, updates[""])
	if err != nil {
		return nil, err
	}
	classChanges, err := f.class.buildChanges(name, principalKeys)
	return slices.Concat(certificate.ChangeSet{{Kind: certificate.ChangeAddKeys, Name: name, Keys: principalKeys}}, periodChanges, classChanges), err
}

func newAddKeysCommand() *cobra.Command {
	var keyPaths []string
	var terms newKeyFlags
	command := &cobra.Command{Use: "add-keys PRINCIPAL", Short: "Add keys to a principal", Args: cobra.ExactArgs(1)}
	addPublicKeyFlag(command, &keyPaths, "public-key")
	requireFlags(command, "public-key")
	terms.addTo(command)
	return newChangeCommand(command, func(s *session, arguments []string) (certificate.ChangeSet, error) {
		principalKeys, err := s.resolveKeys(arguments[0], keyPaths)
		if err != nil {
			return nil, err
		}
		return terms.buildAddition(s, arguments[0], keyPaths, principalKeys)
	})
}

func newSetKeyClassCommand() *cobra.Command {
	var references []string
	var class classFlags
	command := &cobra.Command{Use: "set-key-class PRINCIPAL", Short: "Register where some of a principal's keys are stored, which policies can read", Args: cobra.ExactArgs(1)}
	addRegisteredKeyFlag(command, &references, "public-key")
	class.addTo(command)
	requireFlags(command, "public-key")
	command.MarkFlagsOneRequired("class", "attestation")
	return newChangeCommand(command, func(s *session, arguments []string) (certificate.ChangeSet, error) {
		principalKeys, err := s.resolveKeys(arguments[0], references)
		if err != nil {
			return nil, err
		}
		return class.buildChanges(arguments[0], principalKeys)
	})
}
