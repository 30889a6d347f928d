package audit

import (
	"bytes"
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
)

// Format is a text format of records.
type Format string

// The formats.
const (
	FormatJSONLines Format = "jsonl"
	FormatCSV       Format = "csv"
)

const (
	// recordVersion 2 added the columns from verdict on, and the matches through a subject or a change.
	recordVersion = 2
	// firstColumnCount is the number of CSV columns in version 1.
	firstColumnCount = 17
	// maxChangesCellSize keeps a cell within what spreadsheets and CSV libraries read.
	maxChangesCellSize = 30_000
)

var csvColumns = []string{
	"index", "time", "kind", "request_kind", "id", "principal", "action", "resource", "context", "justification", "break_glass",
	"outcome", "reason", "policy_ids", "reviewers", "target_principal", "target_id",
	"verdict", "target_action", "target_resource", "changes",
}

// formulaPattern matches where a spreadsheet could see a formula: at the start of
// a cell, or after a semicolon, which is the delimiter in many locales. It also
// matches an apostrophe there, so that removing one restores the text.
var formulaPattern = regexp.MustCompile(`(^|;)([\s\pZ"]*[-=+@'＝＋－＠])`)

// encodeRecords gives a CSV row its first columnCount cells.
func (f Format) encodeRecords(records []Record, columnCount int) ([]byte, error) {
	var output bytes.Buffer
	if f == FormatJSONLines {
		encoder := json.NewEncoder(&output)
		for i := range records {
			if err := encoder.Encode(&records[i]); err != nil {
				return nil, err
			}
		}
		return codec.EscapeJSON(output.Bytes()), nil
	}
	writer := csv.NewWriter(&output)
	writer.UseCRLF = true
	for i := range records {
		for _, resources := range records[i].listResourceCells() {
			row, err := records[i].formatRow(resources)
			if err == nil {
				err = writer.Write(row[:columnCount])
			}
			if err != nil {
				return nil, err
			}
		}
	}
	writer.Flush()
	return output.Bytes(), writer.Error()
}

// listResourceCells returns the resource of r, or those of a fleet as JSON arrays
// that each fit in a cell. Each gets a row.
func (r *Record) listResourceCells() (cells []string) {
	if r.Request == nil {
		return []string{""}
	}
	if !r.Request.IsFleet() {
		return []string{r.Request.Resource}
	}
	var cell []byte
	for resource := range r.Request.Resources.All() {
		name, _ := json.Marshal(resource) // a string always has a JSON form
		if name = escapeJSONCell(name); len(cell)+len(name) > maxChangesCellSize {
			cells, cell = append(cells, "["+string(cell[1:])+"]"), nil
		}
		cell = append(append(cell, ','), name...)
	}
	return append(cells, "["+string(cell[1:])+"]")
}

// escapeJSONCell escapes semicolons, because an apostrophe after one would change the value.
func escapeJSONCell(text []byte) []byte {
	return bytes.ReplaceAll(codec.EscapeJSON(text), []byte(";"), []byte(`\u003b`))
}

func (r *Record) formatRow(resources string) ([]string, error) {
	row := append(make([]string, 0, len(csvColumns)), strconv.FormatUint(r.Index, 10), r.BlockTime.Format(time.RFC3339Nano), r.Kind.String())
	if r.Kind.HasRequest() {
		request, decision := r.Request, &r.Decision
		contextJSON, err := json.Marshal(request.Context)
		if err != nil {
			return nil, err
		}
		row = append(row, request.Kind.String(), request.ID.String(), request.Principal, request.Action, resources,
			string(escapeJSONCell(contextJSON)), request.Justification, strconv.FormatBool(request.BreakGlass),
			decision.Outcome.String(), decision.Reason.String(), strings.Join(decision.PolicyIDs, " "), strings.Join(decision.Reviewers, " "))
		if request.Kind.HasTarget() {
			row = append(row, request.Target.Principal, request.Target.ID.String(), r.Verdict)
		}
		if r.Subject != nil {
			row = append(row, r.Subject.Action, r.Subject.DescribeResources())
		}
	}
	row = append(row[:len(csvColumns)-1], FormatChanges(r.Changes, maxChangesCellSize))
	for i, cell := range row {
		row[i] = codec.EscapeText(cell)
		if first, _ := utf8.DecodeRuneInString(cell); cell != "" && !unicode.IsLetter(first) && !unicode.IsDigit(first) || strings.Contains(cell, ";") {
			row[i] = formulaPattern.ReplaceAllString(row[i], "$1'$2")
		}
	}
	return row, nil
}

// FormatChanges shows changes on one line. Beyond about maxSize bytes it says how many it has left out.
func FormatChanges(changes certificate.ChangeSet, maxSize int) string {
	var texts []string
	for i, size := 0, 0; i < len(changes); i++ {
		text := changeset.FormatChange(&changes[i])
		if size += len(text) + len(" | "); size > maxSize && i > 0 {
			texts = append(texts, fmt.Sprintf("and %d more changes, which the JSON form lists", len(changes)-i))
			break
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, " | ")
}
