package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
)

// recordFlags are the flags --NAME key=value and --NAME-json, which together
// give one record of typed values.
type recordFlags struct {
	name      string
	pairs     []string
	jsonTexts []string
}

func (f *recordFlags) addTo(command *cobra.Command, name, description string) {
	f.name = name
	command.Flags().StringArrayVar(&f.pairs, name, nil, description+" as `key=value`; an integer, true or false has that type (repeatable)")
	command.Flags().StringArrayVar(&f.jsonTexts, name+"-json", nil, "typed values as a JSON `object`, in addition to --"+name+" (repeatable)")
}

func (f *recordFlags) parse() (certificate.Context, error) {
	values := map[string]any{}
	for _, jsonText := range f.jsonTexts {
		record, err := certificate.ParseContextJSON([]byte(jsonText))
		if err != nil {
			return record, fmt.Errorf("--%s-json: %w", f.name, err)
		}
		for key, value := range record.All() {
			if _, exists := values[key]; exists {
				return certificate.Context{}, newUsageError("--%s-json key %.80q is given twice", f.name, key)
			}
			values[key] = value
		}
	}
	for _, pair := range f.pairs {
		key, text, found := strings.Cut(pair, "=")
		if !found || key == "" {
			return certificate.Context{}, newUsageError("--%s %.80q is not key=value", f.name, pair)
		}
		if _, exists := values[key]; exists {
			return certificate.Context{}, newUsageError("--%s key %.80q is given twice", f.name, key)
		}
		values[key] = certificate.ParseContextValue(text)
	}
	return certificate.NewContext(values)
}
