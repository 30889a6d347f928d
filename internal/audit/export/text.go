package export

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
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
	// RecordVersion 2 added the columns from verdict on, and the matches through a subject or a change. 3 added those from result on.
	RecordVersion = 3
	// FirstColumnCount is the number of CSV columns in version 1.
	FirstColumnCount = 17
	// SecondColumnCount is that of version 2.
	SecondColumnCount = 21
	// maxCellSize is what spreadsheets and CSV libraries read. Escapes can make a request's context six times as long as the request.
	maxCellSize = 32_767
	// truncationSuffix ends a cell that would exceed maxCellSize.
	truncationSuffix = " (truncated, see the JSON form)"
	// maxChangesCellSize selects whole changes, which usually fit in a cell.
	maxChangesCellSize = 30_000
	// MaxRepeatedCellSize is the size above which the later rows of a fleet have omittedCell. Any
	// principal could otherwise add 2,000 copies of 32 KiB with each request.
	MaxRepeatedCellSize = 1 << 10
	omittedCell         = "(see the first row)"
	// MaxEncodedSize bounds the text that an export holds for one chunk, in bytes.
	MaxEncodedSize = 8 << 20
)

// CSVColumns is the header row of the latest RecordVersion.
var CSVColumns = []string{
	"index", "time", "kind", "request_kind", "id", "principal", "action", "resource", "context", "justification", "break_glass",
	"outcome", "reason", "policy_ids", "reviewers", "target_principal", "target_id",
	"verdict", "target_action", "target_resource", "changes",
	"result", "exit_code", "redemption_index",
}

// Indexes in CSVColumns.
const resourceColumn, contextColumn, justificationColumn, targetResourceColumn = 7, 8, 9, 19

// formulaPattern matches where a spreadsheet could see a formula: at the start of
// a cell, or after a semicolon, which is the delimiter in many locales. It also
// matches an apostrophe there, so that removing one restores the text.
var formulaPattern = regexp.MustCompile(`(^|;)([\s\pZ"]*[-=+@'＝＋－＠])`)

// EncodeRecords encodes records up to about MaxEncodedSize bytes, and returns the others.
// It gives a CSV row its first columnCount cells.
func (f Format) EncodeRecords(records []logrecord.Record, filter *logrecord.Filter, columnCount int) (text []byte, rest []logrecord.Record, err error) {
	var output bytes.Buffer
	encoder, writer := json.NewEncoder(&output), csv.NewWriter(&output)
	writer.UseCRLF = true
	for rest = records; len(rest) > 0 && output.Len() < MaxEncodedSize && err == nil; rest = rest[1:] {
		if f == FormatJSONLines {
			record := rest[0].Expand()
			err = encoder.Encode(&record)
		} else {
			err = writeCSVRows(writer, &rest[0], filter, columnCount)
		}
	}
	if f == FormatJSONLines {
		return codec.EscapeJSON(output.Bytes()), rest, err
	}
	writer.Flush()
	return output.Bytes(), rest, cmp.Or(err, writer.Error())
}

// writeCSVRows writes the row of r. For a fleet, or an entry that cites a whole one, it repeats
// the row for each resource, so that a query on that column finds it like any other request.
func writeCSVRows(writer *csv.Writer, r *logrecord.Record, filter *logrecord.Filter, columnCount int) error {
	row, err := formatRow(r, filter)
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
			if len(row[column]) > MaxRepeatedCellSize {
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

func formatRow(r *logrecord.Record, filter *logrecord.Filter) ([]string, error) {
	row := append(make([]string, 0, len(CSVColumns)), strconv.FormatUint(r.Index, 10), r.BlockTime.Format(time.RFC3339Nano), r.Kind.String())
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
	changes := filter.FormatChanges(r.ListOwnChanges(), r.ProposesDeniedChanges(), maxChangesCellSize)
	if r.Inheritance != nil && !filter.SelectsAll() {
		changes = filter.FormatInitialState(r, maxChangesCellSize)
	}
	row = append(row[:SecondColumnCount-1], changes)
	for i, cell := range row {
		row[i] = truncateCell(escapeCell(cell))
	}
	if r.Request != nil && r.Request.Report != nil {
		report := r.Request.Report
		row = append(row, string(describe.GetReportedResult(report)), strconv.Itoa(int(report.ExitCode)), strconv.FormatUint(report.RedemptionIndex, 10))
	}
	return row[:len(CSVColumns)], nil
}

func escapeCell(cell string) string {
	escaped := codec.EscapeText(cell)
	if first, _ := utf8.DecodeRuneInString(cell); cell != "" && !unicode.IsLetter(first) && !unicode.IsDigit(first) || strings.Contains(cell, ";") {
		return formulaPattern.ReplaceAllString(escaped, "$1'$2")
	}
	return escaped
}

func truncateCell(cell string) string {
	if len(cell) <= maxCellSize {
		return cell
	}
	return strings.ToValidUTF8(cell[:maxCellSize-len(truncationSuffix)], "") + truncationSuffix
}
