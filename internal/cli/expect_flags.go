package cli

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/enforce"
)

// expectFlags are the flags that state the parameters of an approval.
type expectFlags struct {
	values        recordFlags
	filePairs     []string
	refusesOthers bool
}

// expectations are parsed expectFlags.
type expectations struct {
	values        certificate.Context
	files         []*expectedFile
	refusesOthers bool
}

func (f *expectFlags) addTo(command *cobra.Command) {
	f.values.addTo(command, "expect", "a parameter that the approval must have")
	command.Flags().StringArrayVar(&f.filePairs, "expect-file", nil, "a parameter that must be the SHA-256 digest of a file, as `key=path` (repeatable)")
	command.Flags().BoolVar(&f.refusesOthers, "no-other-parameters", false, "refuse an approval with a parameter that no --expect flag names, for a command that reads none")
}

func (f *expectFlags) parse() (expected expectations, err error) {
	expected.refusesOthers = f.refusesOthers
	expected.values, err = f.values.parse()
	if err != nil {
		return expected, err
	}
	expected.files, err = parseExpectedFiles(f.filePairs)
	return expected, err
}

// buildChecks calls readFile, which must set the digest, for each file.
func (e expectations) buildChecks(readFile func(*expectedFile) error) ([]enforce.Check, error) {
	checks := []enforce.Check{enforce.ExpectParameters(e.values)}
	checkedNames := slices.Sorted(maps.Keys(maps.Collect(e.values.All())))
	for _, file := range e.files {
		if err := readFile(file); err != nil {
			return nil, fmt.Errorf("--expect-file %s: %w", file.name, err)
		}
		checks = append(checks, enforce.ExpectDigest(file.name, file.digest))
		checkedNames = append(checkedNames, file.name)
	}
	if e.refusesOthers {
		checks = append(checks, enforce.ExpectNoOtherParameters(checkedNames...))
	}
	return checks, nil
}
