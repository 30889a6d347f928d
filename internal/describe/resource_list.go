package describe

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

var (
	// plainNamePattern leaves out whatever may start a comment, a second column, a list item or a wildcard.
	plainNamePattern = regexp.MustCompile(`^[\pL\pN_][\pL\pM\pN/._:@+~=%-]*$`)
	// headerPattern matches the usual titles of a column of resources.
	headerPattern = regexp.MustCompile(`(?i)^((resource|device|host|target|asset)s?)?[_-]?(name|id|path)?s?$`)
)

// ParseResourceList reads one resource a line. It skips empty lines, repeated
// names and the white space around a name. It refuses the marks of other formats
// rather than guess, because each line is approved exactly as it is read.
func ParseResourceList(text string) (set certificate.ResourceSet, err error) {
	var names []string
	lines, isListed := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n"), map[string]bool{}
	hasPaths := slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, "/") })
	for i, line := range lines {
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		name, err := ParseResourceLine(line, hasPaths)
		if err = cmp.Or(err, certificate.ValidateResource(name), certificate.ValidateCanonicalResource(name)); err != nil {
			return set, fmt.Errorf("line %d: %w", i+1, err)
		}
		if len(names) == 0 && looksLikeHeader(name, hasPaths) {
			return set, fmt.Errorf("line %d: %.80q looks like a column header; remove it, or move it to a later line if it is a resource", i+1, name)
		}
		if !isListed[name] {
			isListed[name], names = true, append(names, name)
		}
		if len(names) > certificate.MaxFleetSize {
			return set, fmt.Errorf("line %d: a request can name at most %d resources; split the file", i+1, certificate.MaxFleetSize)
		}
	}
	if len(names) == 0 {
		return set, errors.New("the file names no resource; put one on each line")
	}
	return certificate.NewResourceSet(names)
}

// ParseResourceLine returns the name in a line that is not empty. hasPaths says that some name in the file has a slash.
func ParseResourceLine(line string, hasPaths bool) (name string, _ error) {
	isQuoted := strings.HasPrefix(line, `"`)
	switch {
	case strings.ContainsAny(line, ",;\t"): // also within quotes, which a spreadsheet adds to such a cell
		return "", fmt.Errorf("%.80q has a comma, semicolon or tab; put only one resource name on each line", line)
	case isQuoted && codec.DecodeJSON([]byte(line), &name) != nil:
		return "", fmt.Errorf("%.80q is not one quoted name; put only one resource name on each line", line)
	case !isQuoted && !plainNamePattern.MatchString(line):
		return "", fmt.Errorf("%+.80q has a space, comment, wildcard or other symbol; put only one resource name on each line, in double quotes if that is part of the name", line)
	case !isQuoted && hasPaths && !strings.Contains(line, "/"):
		return "", fmt.Errorf("%.80q has no slash, unlike other lines; remove it if it is a title, or else put it in double quotes", line)
	case !isQuoted:
		name = line
	}
	return name, nil
}

// formatResourceLine is the inverse of ParseResourceLine.
func formatResourceLine(name string) string {
	if plainNamePattern.MatchString(name) && strings.Contains(name, "/") {
		return name
	}
	return strings.NewReplacer(",", `\u002c`, ";", `\u003b`).Replace(strings.TrimSpace(string(codec.EncodeJSON(name))))
}

func looksLikeHeader(name string, hasPaths bool) bool {
	return headerPattern.MatchString(name) || hasPaths && !strings.Contains(name, "/")
}

// FormatResourceList is the inverse of ParseResourceList. It starts with a name that does not look like a header.
func FormatResourceList(names []string) string {
	hasPaths := slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, "/") })
	if index := slices.IndexFunc(names, func(name string) bool { return !looksLikeHeader(name, hasPaths) }); index > 0 {
		names = slices.Concat(names[index:index+1], names[:index], names[index+1:])
	}
	var text strings.Builder
	for _, name := range names {
		text.WriteString(formatResourceLine(name) + "\n")
	}
	return text.String()
}
