package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// singleValue is a flag that refuses a second, different value, which would
// otherwise replace the first in silence.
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

// refuseRepeatedFlags applies singleValue to the flags of command that name what
// is signed or checked. An alias may still have its --key or --timeout overridden.
func refuseRepeatedFlags(command *cobra.Command) {
	for _, name := range []string{"action", "resource", "principal", "id", "reason", "validity"} {
		if flag := command.Flags().Lookup(name); flag != nil {
			if _, isRepeatable := flag.Value.(pflag.SliceValue); !isRepeatable {
				flag.Value = &singleValue{Value: flag.Value}
			}
		}
	}
}
