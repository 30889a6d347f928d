package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
)

// parseResourceList reads one resource a line. It skips empty lines, repeated
// names and the white space around a name. It refuses the marks of other formats
// rather than guess, because each line is approved exactly as it is read.
func parseResourceList(text string) (set certificate.ResourceSet, err error) {
	var names []string
	isListed, lineNumber := map[string]bool{}, 0
	for line := range strings.SplitSeq(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n") {
		lineNumber++
		name := strings.TrimSpace(line)
		if name == "" || isListed[name] {
			continue
		}
		if err := cmp.Or(checkListLine(name), certificate.ValidateResource(name), certificate.ValidateCanonicalResource(name)); err != nil {
			return set, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if isListed[name], names = true, append(names, name); len(names) > certificate.MaxFleetSize {
			return set, fmt.Errorf("line %d: a request can name at most %d resources; split the file", lineNumber, certificate.MaxFleetSize)
		}
	}
	if len(names) == 0 {
		return set, errors.New("the file names no resource; put one on each line")
	}
	return certificate.NewResourceSet(names)
}

func checkListLine(name string) error {
	switch {
	case strings.ContainsAny(name, ",;\t\"`") || strings.HasPrefix(name, "#"):
		return fmt.Errorf("%.80q has a comma, semicolon, tab, quote or comment; put only one resource name on each line", name)
	case strings.EqualFold(name, "resource") || strings.EqualFold(name, "resources") || strings.EqualFold(name, "name"):
		return fmt.Errorf("%q looks like a column header; remove it", name)
	}
	return nil
}
