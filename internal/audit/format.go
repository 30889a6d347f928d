package audit

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/changeset"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/describe"
)

// Format is a text format of records.
type Format string

// The formats.
const (
	FormatJSONLines Format = "jsonl"
	FormatCSV       Format = "csv"
)

const (
	// recordVersion 2 added the columns from verdict on, and the matches through a subject or a change. 3 added those from result on.
	recordVersion = 3
	// firstColumnCount and secondColumnCount are the numbers of CSV columns in versions 1 and 2.
	firstColumnCount, secondColumnCount = 17, 21
	// maxChangesCellSize keeps a cell within what spreadsheets and CSV libraries read.
	maxChangesCellSize = 30_000
	// A cell above maxRepeatedCellSize is omittedCell in the later rows of a fleet. Any
	// principal could otherwise add 2,000 copies of 32 KiB with each request.
	maxRepeatedCellSize = 1 << 10
	omittedCell         = "(see the first row)"
	// maxEncodedSize bounds the text that an export holds for one chunk, in bytes.
	maxEncodedSize = 8 << 20
)

var csvColumns = []string{
	"index", "time", "kind", "request_kind", "id", "principal", "action", "resource", "context", "justification", "break_glass",
	"outcome", "reason", "policy_ids", "reviewers", "target_principal", "target_id",
	"verdict", "target_action", "target_resource", "changes",
	"result", "exit_code", "redemption_index",
}

// Indexes in csvColumns.
const resourceColumn, contextColumn, justificationColumn, targetResourceColumn = 7, 8, 9, 19

// formulaPattern matches where a spreadsheet could see a formula: at the start of
// a cell, or after a semicolon, which is the delimiter in many locales. It also
// matches an apostrophe there, so that removing one restores the text.
var formulaPattern = regexp.MustCompile(`(^|;)([\s\pZ"]*[-=+@'＝＋－＠])`)

// encodeRecords encodes records up to about maxEncodedSize bytes, and returns the others.
// It gives a CSV row its first columnCount cells.
func (f Format) encodeRecords(records []Record, filter *Filter, columnCount int) (text []byte, rest []Record, err error) {
	var output bytes.Buffer
	encoder, writer := json.NewEncoder(&output), csv.NewWriter(&output)
	writer.UseCRLF = true
	for rest = records; len(rest) > 0 && output.Len() < maxEncodedSize && err == nil; rest = rest[1:] {
		if f == FormatJSONLines {
			err = encoder.Encode(&rest[0])
		} else {
			err = rest[0].writeRows(writer, filter, columnCount)
		}
	}
	if f == FormatJSONLines {
		return codec.EscapeJSON(output.Bytes()), rest, err
	}
	writer.Flush()
	return output.Bytes(), rest, cmp.Or(err, writer.Error())
}

// writeRows writes the row of r. For a fleet, or an entry that cites a whole one, it repeats
// the row for each resource, so that a query on that column finds it like any other request.
func (r *Record) writeRows(writer *csv.Writer, filter *Filter, columnCount int) error {
	row, err := r.formatRow(filter)
	if err != nil {
		return err
	}
	var resources certificate.ResourceSet
	column := resourceColumn
	if r.Subject != nil {
		resources, column = r.Subject.Resources, targetResourceColumn
	} else if r.Request != nil {
		resources = r.Request.Resources
	}
	if row = row[:columnCount]; resources.Len() == 0 || column >= columnCount {
		return writer.Write(row)
	}
	for resource := range resources.All() {
		row[column] = escapeCell(resource)
		if err := writer.Write(row); err != nil {
			return err
		}
		for _, column := range [...]int{contextColumn, justificationColumn} {
			if len(row[column]) > maxRepeatedCellSize {
				row[column] = omittedCell
			}
		}
	}
	return nil
}

// escapeJSONCell escapes semicolons, because an apostrophe after one would change the value.
func escapeJSONCell(text []byte) []byte {
	return bytes.ReplaceAll(codec.EscapeJSON(text), []byte(";"), []byte(`\u003b`))
}

func (r *Record) formatRow(filter *Filter) ([]string, error) {
	row := append(make([]string, 0, len(csvColumns)), strconv.FormatUint(r.Index, 10), r.BlockTime.Format(time.RFC3339Nano), r.Kind.String())
	if r.Kind.HasRequest() {
		request, decision := r.Request, &r.Decision
		contextJSON, err := json.Marshal(request.Context)
		if err != nil {
			return nil, err
		}
		row = append(row, request.Kind.String(), request.ID.String(), request.Principal, request.Action, request.Resource,
			string(escapeJSONCell(contextJSON)), request.Justification, strconv.FormatBool(request.BreakGlass),
			decision.Outcome.String(), decision.Reason.String(), strings.Join(decision.PolicyIDs, " "), strings.Join(decision.Reviewers, " "))
		if request.Kind.HasTarget() {
			row = append(row, request.Target.Principal, request.Target.ID.String(), r.Verdict)
		}
		if r.Subject != nil {
			row = append(row, r.Subject.Action, r.Subject.DescribeResources())
		}
	}
	changes := filter.FormatChanges(r.Changes, maxChangesCellSize)
	if r.Inheritance != nil && !filter.selectsAll() {
		changes = filter.FormatInitialState(r, maxChangesCellSize)
	}
	row = append(row[:secondColumnCount-1], changes)
	for i, cell := range row {
		row[i] = escapeCell(cell)
	}
	if r.Request != nil && r.Request.Report != nil {
		report := r.Request.Report
		row = append(row, string(describe.GetReportedResult(report)), strconv.Itoa(int(report.ExitCode)), strconv.FormatUint(report.RedemptionIndex, 10))
	}
	return row[:len(csvColumns)], nil
}

func escapeCell(cell string) string {
	escaped := codec.EscapeText(cell)
	if first, _ := utf8.DecodeRuneInString(cell); cell != "" && !unicode.IsLetter(first) && !unicode.IsDigit(first) || strings.Contains(cell, ";") {
		return formulaPattern.ReplaceAllString(escaped, "$1'$2")
	}
	return escaped
}

// FormatChanges shows changes on one line. Beyond about maxSize bytes it says how many it has
// left out, and shows only those of the filter's principal and resources, if there are any.
func (f *Filter) FormatChanges(changes certificate.ChangeSet, maxSize int) string {
	texts := formatLeadingChanges(changes, maxSize)
	if len(texts) == len(changes) {
		return strings.Join(texts, " | ")
	}
	if selected := f.selectChanges(changes); len(selected) > 0 {
		texts = formatLeadingChanges(selected, maxSize)
	}
	return fmt.Sprintf("%s | and %d more changes, which the JSON form lists", strings.Join(texts, " | "), len(changes)-len(texts))
}

// formatLeadingChanges formats the changes that fit in about maxSize bytes, and at least the first.
func formatLeadingChanges(changes certificate.ChangeSet, maxSize int) (texts []string) {
	size := 0
	for i := range changes {
		text := changeset.FormatChange(&changes[i])
		size += len(text) + len(" | ")
		if size > maxSize && i > 0 {
			break
		}
		texts = append(texts, text)
	}
	return texts
}

// FormatResources is subject.DescribeResources. Of a fleet that the filter matches in part, it shows that part.
func (f *Filter) FormatResources(subject *describe.Subject) string {
	var selected []string
	for resource := range subject.Resources.All() {
		if matchesLineage(f.Resource, resource) {
			selected = append(selected, resource)
		}
	}
	switch total := subject.Resources.Len(); len(selected) {
	case 0, total:
		return subject.DescribeResources()
	case 1:
		return fmt.Sprintf("%s, 1 of %d resources", selected[0], total)
	default:
		return fmt.Sprintf("%s to %s, %d of %d resources", selected[0], selected[len(selected)-1], len(selected), total)
	}
}
