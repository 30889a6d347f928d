package roster

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

var (
	// numericNamePattern matches a name or a segment that a spreadsheet takes for a number. The group omits the leading zeros and the zero fraction.
	numericNamePattern = regexp.MustCompile(`^0*([0-9]+)(?:\.0+)?$`)
	wildcardPattern    = regexp.MustCompile(`[*?]|[[{]\d+(?:-|\.\.)\d+[]}]`)
	// roundedNumberPattern matches a long number that a spreadsheet has rounded.
	roundedNumberPattern = regexp.MustCompile(`^[0-9](?:\.[0-9]+)?E\+[0-9]{2}$`)
)

// nameSpellings holds, by foldName, the known spellings of some principals, or of some resources and their ancestors.
type nameSpellings map[string][]nameSpelling

type nameSpelling struct{ name, location string }

// foldName returns the same text for the names that another system's export, or a spreadsheet, does not distinguish.
func foldName(name string) string {
	segments := strings.Split(strings.ToLower(strings.TrimRight(name, ".")), "/")
	for i, segment := range segments {
		if match := numericNamePattern.FindStringSubmatch(segment); match != nil {
			segments[i] = match[1]
		}
	}
	return strings.Join(segments, "/")
}

func (s nameSpellings) hasName(name string) bool {
	return slices.ContainsFunc(s[foldName(name)], func(known nameSpelling) bool { return known.name == name })
}

// recordName adds name, which is in location, and its ancestors. A principal's name has none.
func (s nameSpellings) recordName(name, location string) {
	for prefix := range policy.ResourceLineage(name) {
		if s.hasName(prefix) {
			return
		}
		s[foldName(prefix)] = append(s[foldName(prefix)], nameSpelling{prefix, location})
	}
}

// resemblesSeveralNames reports whether the last segment of name has a wildcard, a range or a list, or name has backslashes in place of slashes.
func resemblesSeveralNames(name string) bool {
	lastSegment := name[strings.LastIndexByte(name, '/')+1:]
	isList := strings.ContainsAny(lastSegment, ",;|") && !strings.Contains(lastSegment, "=") // OPC UA and LDAP separate their fields so
	return isList || wildcardPattern.MatchString(lastSegment) || lastSegment == name && strings.Contains(name, `\`)
}

// addRow refuses a row whose name is new, and could be another spelling of a known one, or stand for several. It records any other name.
func (s nameSpellings) addRow(row *sourceRow) error {
	name, subject := row.change.Name, principalColumn
	if row.change.Kind == certificate.ChangePutResource {
		subject = resourceColumn
	}
	if !s.hasName(name) && roundedNumberPattern.MatchString(name) {
		return fmt.Errorf("%s %q looks like a number that a spreadsheet has rounded; format the column as text, and export it again", subject, name)
	}
	for prefix := range policy.ResourceLineage(name) {
		if s.hasName(prefix) {
			break
		}
		if resemblesSeveralNames(prefix) {
			return fmt.Errorf("%s %.80q has a wildcard, a backslash or a list of names, and would be registered literally; give each its own row, or register this name with `governance put-%[1]s`", subject, name)
		}
		if known := s[foldName(prefix)]; len(known) > 0 {
			return fmt.Errorf("%q differs from %q in %s only in case, in a final period or in the format of a number, and would be another %s; use that spelling, or register the new name with `governance put-%[4]s`",
				prefix, known[0].name, known[0].location, subject)
		}
	}
	s.recordName(name, row.location)
	return nil
}
