package roster

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// The columns that are not attributes.
const (
	principalColumn = "principal"
	rolesColumn     = "roles"
	publicKeyColumn = "public_key"
	resourceColumn  = "resource"
)

const (
	delimiters = ",;\t|"
	// maxHeaderLine bounds the title rows above the header.
	maxHeaderLine = 20
)

var (
	wordSeparatorPattern = regexp.MustCompile(`[\pZ\s_-]+`)
	columnNamePattern    = regexp.MustCompile(`^[a-z][a-z0-9_]*$`)
	byteOrderMark        = []byte("\ufeff")
)

type column struct{ name, valueType string }

type row struct {
	line  int
	cells []string
}

// table is a header and the rows below it that are not empty.
type table struct {
	kind    certificate.ChangeKind
	columns []column
	// namedColumnCount leaves out the trailing columns that have no header.
	namedColumnCount int
	headerLine       int
	rows             []row
	// hasOnlyLowerCasePaths is the result of checkLowerCasePaths.
	hasOnlyLowerCasePaths bool
}

// readTable finds the header, and with it the delimiter, and reads the rows.
func readTable(data []byte) (*table, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return nil, fmt.Errorf("decode text: %w", err)
	}
	if bytes.IndexByte(text, 0) >= 0 {
		return nil, errors.New(`file is not text in UTF-8, or UTF-16 with a byte order mark; save it as "CSV UTF-8"`)
	}
	text = []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(bytes.TrimPrefix(text, byteOrderMark))))
	lines := bytes.SplitN(text, []byte("\n"), maxHeaderLine+1)
	header, isFound := findHeader(lines, resemblesNameColumn)
	if !isFound {
		return nil, fmt.Errorf("no header with a column %q or %q in the first %d lines", principalColumn, resourceColumn, maxHeaderLine)
	}
	t, err := readRows(header.newTableReader(lines))
	var ambiguityErr error
	// A title such as "Resource: pumps" resembles a header, but the real header is no valid row below it.
	if alternative, isFound := findHeader(lines, isValidNameColumn); isFound && alternative.lineIndex > header.lineIndex && (err != nil || t.hasInvalidRow(alternative.lineIndex+1)) {
		if !header.isTitleOf(alternative, lines) {
			ambiguityErr = errors.Join(fmt.Errorf("lines %d and %d both look like a header; a file holds one table, so split it or remove the title", header.lineIndex+1, alternative.lineIndex+1), err)
		}
		header = alternative
		t, err = readRows(header.newTableReader(lines))
	}
	if err != nil {
		return nil, cmp.Or(ambiguityErr, err)
	}
	return t, errors.Join(t.checkTitles(lines[:header.lineIndex], header.delimiter), ambiguityErr)
}

type headerCandidate struct {
	lineIndex int
	delimiter rune
	cells     []string
}

// isTitleOf reports whether h can be skipped for next without losing a row: the lines between them are
// empty, and next is no row of h, because h has a single cell or both have the same name column.
func (h headerCandidate) isTitleOf(next headerCandidate, lines [][]byte) bool {
	hasText := func(line []byte) bool { return len(bytes.Trim(line, delimiters+` "`)) > 0 }
	cellCount := len(slices.DeleteFunc(slices.Clone(h.cells), func(cell string) bool { return cell == "" }))
	return !slices.ContainsFunc(lines[h.lineIndex+1:next.lineIndex], hasText) &&
		(cellCount == 1 || slices.IndexFunc(h.cells, resemblesNameColumn) == slices.IndexFunc(next.cells, resemblesNameColumn))
}

// findHeader returns the first of lines with a cell that satisfies isNameColumn.
func findHeader(lines [][]byte, isNameColumn func(string) bool) (_ headerCandidate, isFound bool) {
	for lineIndex, line := range lines[:min(len(lines), maxHeaderLine)] {
		for _, delimiter := range delimiters {
			if cells, err := newReader(line, delimiter).Read(); err == nil && slices.ContainsFunc(cells, isNameColumn) {
				return headerCandidate{lineIndex, delimiter, cells}, true
			}
		}
	}
	return headerCandidate{}, false
}

// newTableReader reads lines from the header on. Empty lines in place of the title rows keep the line numbers.
func (h headerCandidate) newTableReader(lines [][]byte) *csv.Reader {
	return newReader(bytes.Join(append(make([][]byte, h.lineIndex), lines[h.lineIndex:]...), []byte("\n")), h.delimiter)
}

// hasInvalidRow reports whether parseRow fails for a row that starts on or before lastLine.
func (t *table) hasInvalidRow(lastLine int) bool {
	for _, row := range t.rows {
		if _, err := t.parseRow(row.cells); err != nil {
			return row.line <= lastLine
		}
	}
	return false
}

func newReader(text []byte, delimiter rune) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.Comma, reader.FieldsPerRecord = delimiter, -1
	reader.TrimLeadingSpace = delimiter != '\t' // it would skip empty cells
	return reader
}

func resemblesNameColumn(cell string) bool {
	// Under the wrong delimiter, the other columns become part of the first one's type.
	c := parseColumn(cell)
	return (c.name == principalColumn || c.name == resourceColumn) && !strings.ContainsAny(c.valueType, delimiters)
}

func isValidNameColumn(cell string) bool {
	return resemblesNameColumn(cell) && attributeParsers[parseColumn(cell).valueType] != nil && !strings.HasSuffix(strings.TrimSpace(cell), ":")
}

// parseColumn normalizes a header cell: " Max Percent : INT" is max_percent:int.
func parseColumn(cell string) column {
	name, valueType, _ := strings.Cut(strings.ToLower(cell), ":")
	return column{wordSeparatorPattern.ReplaceAllString(strings.TrimSpace(name), "_"), strings.TrimSpace(valueType)}
}

func readRows(reader *csv.Reader) (*table, error) {
	header, err := reader.Read()
	if err != nil {
		return nil, err
	}
	headerLine, _ := reader.FieldPos(0)
	t, err := parseHeader(header)
	if err != nil {
		return nil, fmt.Errorf("header on line %d: %w", headerLine, err)
	}
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		for i := range cells {
			if name, isFound := t.findQuotedRow(cells, i, string(reader.Comma)); isFound {
				line, _ := reader.FieldPos(i)
				return nil, fmt.Errorf("line %d: cell %d has line breaks, and seems to hold the row of %.40q; remove the stray quotes, or the line breaks", line, i+1, name)
			}
			cells[i] = strings.TrimSpace(cells[i])
		}
		// A paginated export repeats the header.
		isHeader := slices.EqualFunc(cells, t.columns, func(cell string, c column) bool { return parseColumn(cell) == c })
		if line, _ := reader.FieldPos(0); !isHeader && slices.Max(cells) != "" {
			t.rows = append(t.rows, row{line, cells})
		}
	}
	if len(t.rows) == 0 {
		return nil, errors.New("no rows below the header")
	}
	t.headerLine, t.hasOnlyLowerCasePaths = headerLine, t.checkLowerCasePaths()
	return t, nil
}

func parseHeader(cells []string) (*table, error) {
	t := &table{kind: certificate.ChangePutResource}
	names := map[string]bool{}
	for i, cell := range cells {
		column := parseColumn(cell)
		t.columns = append(t.columns, column)
		switch {
		case column.name == "":
			continue
		case !columnNamePattern.MatchString(column.name):
			return nil, fmt.Errorf("column %.40q must be ASCII letters, digits and underscores, with an optional :type", cell)
		case names[column.name]:
			return nil, fmt.Errorf("column %s appears twice", column.name)
		case attributeParsers[column.valueType] == nil:
			return nil, fmt.Errorf("column %s has the unknown type %.40q, expected int, bool, list or string", column.name, column.valueType)
		}
		names[column.name], t.namedColumnCount = true, i+1
	}
	if names[principalColumn] && names[resourceColumn] {
		return nil, fmt.Errorf("a file has either the column %s or the column %s, not both", principalColumn, resourceColumn)
	}
	if names[principalColumn] {
		t.kind = certificate.ChangePutPrincipal
		if !names[rolesColumn] && names[roleColumn] && t.hasPeriod() {
			t.kind = certificate.ChangeSetGrants
			return t, t.checkRotaHeader()
		}
		if !names[rolesColumn] {
			return nil, fmt.Errorf("column %s is missing", rolesColumn)
		}
	}
	for _, column := range t.columns {
		if err := policy.CheckAttributeName(t.kind, column.name); err != nil {
			return nil, err
		}
	}
	return t, nil
}
