// Package strictflags refuses the command lines in which package pflag would drop a value in silence.
package strictflags

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// overridableFlags say how to reach the council, so a shell alias may set one that its user sets again.
var overridableFlags = []string{"as", "council", "key", "site", "timeout"}

// optionalTextFlags lose nothing by being empty.
var optionalTextFlags = []string{"reason", "site"}

// Apply makes root and its subcommands refuse a flag that is given twice with
// different values, and an empty value, such as an unset shell variable, which
// would turn a check off, widen a search or select a default.
func Apply(root *cobra.Command) {
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) (err error) {
		command.Flags().Visit(func(flag *pflag.Flag) {
			if isEmpty(flag.Value) && !slices.Contains(optionalTextFlags, flag.Name) {
				err = fmt.Errorf("--%s is empty", flag.Name)
			}
		})
		return err
	}
	wrapSingleValues(root)
}

func isEmpty(value pflag.Value) bool {
	if list, isList := value.(pflag.SliceValue); isList {
		return len(list.GetSlice()) == 0 || slices.Contains(list.GetSlice(), "")
	}
	return value.Type() == "string" && value.String() == ""
}

func wrapSingleValues(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); !isList && flag.Value.Type() != "bool" && !slices.Contains(overridableFlags, flag.Name) {
			flag.Value = &singleValue{Value: flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		wrapSingleValues(subcommand)
	}
}

// singleValue refuses a second, different value.
type singleValue struct {
	pflag.Value
	first *string
}

func (v *singleValue) Set(text string) error {
	if v.first != nil && *v.first != text {
		return fmt.Errorf("the flag is given twice, first as %.80q", *v.first)
	}
	v.first = &text
	return v.Value.Set(text)
}
