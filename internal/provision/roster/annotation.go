package roster

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/bulwark-council/bulwark/certificate"
)

// Almost any text is a valid resource name, and any word is a valid principal, so the checks
// below find the rows that annotate a sheet. A principal's row with a public key needs none.

var (
	totalPattern = regexp.MustCompile(`^(?i:(?:sub|grand )?totals?|sum):?$`)
	// labelPattern matches a first segment that is a phrase, a label, a comment, a date or a URL's scheme.
	labelPattern = regexp.MustCompile(`\s|:$|^[^\pL\pN]|^[0-9.:-]+$`)
	// publicKeyPattern matches the start of an OpenSSH public key.
	publicKeyPattern = regexp.MustCompile(`(?:ssh|ecdsa)-\S+\s+AAAA`)
)

// checkNotHeader refuses a row that starts a table with other columns.
func (t *table) checkNotHeader(cells []string) error {
	hasColumn := func(name string) bool {
		return slices.ContainsFunc(cells, func(cell string) bool { return parseColumn(cell).name == name })
	}
	if hasColumn(principalColumn) && hasColumn(rolesColumn) || hasColumn(resourceColumn) && t.kind == certificate.ChangePutResource {
		return fmt.Errorf("row looks like a header, and differs from the header on line %d; delete the title, or save each table as its own file", t.headerLine)
	}
	return nil
}

// checkTitles refuses a record above the header that is a valid row, as after a sort, or has a public key or a resource path in any cell.
// A record may start on any of lines, and continue on the next ones in a quoted cell.
func (t *table) checkTitles(lines [][]byte, delimiter rune) error {
	for lineIndex, line := range lines {
		if len(line) == 0 { // the reader would skip it
			continue
		}
		cells, _ := newReader(bytes.Join(lines[lineIndex:], []byte("\n")), delimiter).Read() // a title need not be valid CSV
		for i := range cells {
			cells[i] = strings.TrimSpace(cells[i])
		}
		// The line may have another delimiter than the table, or a stray quote.
		fragments := strings.FieldsFunc(string(line), func(c rune) bool { return strings.ContainsRune(delimiters+`"`, c) })
		if _, err := t.parseRow(cells); err == nil || slices.ContainsFunc(slices.Concat(cells, fragments), t.identifiesRow) {
			return fmt.Errorf("line %d looks like a row, but the header is on line %d; move the header above every row", lineIndex+1, t.headerLine)
		}
	}
	return nil
}

// findQuotedRow returns the name of a row that two stray quotes, such as ditto marks, have made part of cells[columnIndex].
func (t *table) findQuotedRow(cells []string, columnIndex int, delimiter string) (name string, isFound bool) {
	lines := strings.Split(cells[columnIndex], "\n")
	nameIndex := slices.IndexFunc(t.columns, func(c column) bool { return c.name == principalColumn || c.name == resourceColumn })
	// The first line must complete its row.
	if len(lines) == 1 || nameIndex < 0 || nameIndex >= len(cells) || columnIndex+strings.Count(lines[0], delimiter)+1 < t.namedColumnCount {
		return "", false
	}
	ownSegment, _, isOwnPath := strings.Cut(strings.TrimSpace(cells[nameIndex]), "/")
	reachesColumn := strings.Count(lines[len(lines)-1], delimiter) >= columnIndex
	isDitto := strings.TrimSpace(lines[0]) == "" && strings.HasSuffix(strings.TrimRight(lines[len(lines)-1], " "), delimiter)
	for lineIndex, line := range lines {
		fields, fieldIndex := strings.Split(line, delimiter), nameIndex
		if lineIndex == 0 {
			fieldIndex -= columnIndex
		}
		if fieldIndex < 0 || fieldIndex >= len(fields) || len(fields) == 1 {
			continue
		}
		name = strings.TrimSpace(fields[fieldIndex])
		firstSegment, _, isPath := strings.Cut(name, "/")
		if isOwnPath {
			isList := columnIndex < len(t.columns) && t.columns[columnIndex].valueType == "list" && !slices.ContainsFunc(fields, func(field string) bool { return !strings.Contains(field, "/") })
			isFound = isPath && !isList && (firstSegment == ownSegment || reachesColumn && !labelPattern.MatchString(firstSegment))
		} else { // prose has a space after a comma
			isFound = reachesColumn && !strings.Contains(line, delimiter+" ") && certificate.ValidateName("principal", firstSegment) == nil
		}
		if isFound || isDitto {
			return name, true
		}
	}
	return "", false
}

// identifiesRow reports whether cell holds a public key or a resource path. A
// capitalized one, such as "Plant/North", is a title unless the table has such paths.
func (t *table) identifiesRow(cell string) bool {
	cell = strings.TrimSpace(cell)
	mayBeCapitalized := t.kind == certificate.ChangePutResource && !t.hasOnlyLowerCasePaths
	isPath := t.checkResourceRow(&certificate.Change{Name: cell}) == nil && (mayBeCapitalized || !startsWithCapital(cell))
	return isPath || publicKeyPattern.MatchString(cell)
}

// checkResourceRow refuses a row that could be a total, a heading or a footer.
func (t *table) checkResourceRow(change *certificate.Change) error {
	firstSegment, _, isPath := strings.Cut(change.Name, "/")
	var cause string
	switch {
	case totalPattern.MatchString(change.Name):
		return fmt.Errorf("column %s: %q looks like a total row; delete it", resourceColumn, change.Name)
	case labelPattern.MatchString(firstSegment):
		cause = "it does not start like a resource path"
	case !isPath && change.Attributes.IsZero():
		cause = "it has no slash and no attribute"
	case !isPath && startsWithCapital(change.Name) && t.hasOnlyLowerCasePaths:
		cause = "it is a capitalized word among lower-case paths"
	default:
		return nil
	}
	return fmt.Errorf("column %s: %.40q could be a heading or a footer, because %s; delete the row, or register the resource with `governance put-resource`",
		resourceColumn, change.Name, cause)
}

// checkKeylessRow refuses the row of a principal without keys if it could be a total, a heading or a footer.
func checkKeylessRow(change *certificate.Change) error {
	lacksLetter := func(name string) bool { return !strings.ContainsFunc(name, unicode.IsLetter) }
	var cause string
	switch {
	case totalPattern.MatchString(change.Name):
		return fmt.Errorf("column %s: %q looks like a total row; delete it", principalColumn, change.Name)
	case slices.ContainsFunc(change.Roles, lacksLetter):
		cause = "it has no key, and a role that is a number or a date"
	case len(change.Roles) == 0 && change.Attributes.IsZero():
		cause = "it has no key, no role and no attribute"
	default:
		return nil
	}
	return fmt.Errorf("column %s: %q could be a heading or a footer, because %s; delete the row, or register the principal with `governance put-principal`",
		principalColumn, change.Name, cause)
}

// checkLowerCasePaths reports whether some resource is a path, and no path starts with a capital.
func (t *table) checkLowerCasePaths() (hasPath bool) {
	nameIndex := slices.IndexFunc(t.columns, func(c column) bool { return c.name == resourceColumn })
	for _, row := range t.rows {
		if nameIndex >= 0 && nameIndex < len(row.cells) && strings.Contains(row.cells[nameIndex], "/") {
			if hasPath = true; startsWithCapital(row.cells[nameIndex]) {
				return false
			}
		}
	}
	return hasPath
}

func startsWithCapital(text string) bool {
	first, _ := utf8.DecodeRuneInString(text)
	return unicode.IsUpper(first)
}
