package cli

import (
	"slices"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
)

// classFlags register the class of keys.
type classFlags struct {
	class string
}

func (f *classFlags) addTo(command *cobra.Command) {
	command.Flags().StringVar(&f.class, "class", "", "`file`, or hardware for a key in a smart card or a TPM (default: hardware for a FIDO key, and otherwise file)")
}

// buildChanges returns nothing if no flag is set.
func (f *classFlags) buildChanges(name string, principalKeys []certificate.PrincipalKey) (certificate.ChangeSet, error) {
	if f.class == "" {
		return nil, nil
	}
	change := certificate.Change{Kind: certificate.ChangeSetKeyClass, Name: name, Keys: principalKeys}
	if err := change.KeyClass.UnmarshalText([]byte(f.class)); err != nil {
		return nil, newUsageError("--class: %v", err)
	}
	return certificate.ChangeSet{change}, nil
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
	requireFlags(command, "public-key", "class")
	return newChangeCommand(command, func(s *session, arguments []string) (certificate.ChangeSet, error) {
		principalKeys, err := s.resolveKeys(arguments[0], references)
		if err != nil {
			return nil, err
		}
		return class.buildChanges(arguments[0], principalKeys)
	})
}
