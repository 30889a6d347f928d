package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// moveLeadingFlags moves flags after the names of their command, if cobra would not find that command.
// While it searches, cobra assumes that every flag of a subcommand takes a value, even a boolean one.
func moveLeadingFlags(root *cobra.Command, arguments []string) []string {
	found, _, _ := root.Find(arguments) // Execute reports the error
	result := arguments
	visitCommands(root, func(command *cobra.Command) {
		if reordered, isMatch := matchCommandPath(command, arguments); isMatch && command != found && !command.HasSubCommands() {
			result = reordered
		}
	})
	return result
}

// matchCommandPath reports whether arguments start with the path of command, apart from flags of command.
// If so, reordered has the path first.
func matchCommandPath(command *cobra.Command, arguments []string) (reordered []string, isMatch bool) {
	names := strings.Fields(command.CommandPath())[1:]
	remaining, index := slices.Clone(arguments), 0
	for _, name := range names {
		for ; index < len(remaining) && remaining[index] != name; index++ {
			flagName, _, hasValue := strings.Cut(remaining[index], "=")
			flag := findFlag(command, flagName)
			if flag == nil {
				return nil, false
			}
			if !hasValue && flag.NoOptDefVal == "" {
				index++
			}
		}
		if index >= len(remaining) {
			return nil, false
		}
		remaining = slices.Delete(remaining, index, index+1)
	}
	return append(names, remaining...), true
}

// findFlag returns the flag of command that argument names as --name or -n, or nil.
func findFlag(command *cobra.Command, argument string) *pflag.Flag {
	if name, isLong := strings.CutPrefix(argument, "--"); isLong {
		return command.Flag(name)
	}
	if len(argument) == 2 && argument[0] == '-' {
		return command.Flags().ShorthandLookup(argument[1:])
	}
	return nil
}
