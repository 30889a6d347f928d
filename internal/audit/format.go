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
	"github.com/bulwark-council/bulwark/internal/safetext"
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
		return safetext.EscapeJSON(output.Bytes()), nil
	}
	writer := csv.NewWriter(&output)
	writer.UseCRLF = true
	for i := range records {
		row, err := records[i].formatRow()
		if err == nil {
			err = writer.Write(row[:columnCount])
		}
		if err != nil {
			return nil, err
		}
	}
	writer.Flush()
	return output.Bytes(), writer.Error()
}

func (r *Record) formatRow() ([]string, error) {
	row := append(make([]string, 0, len(csvColumns)), strconv.FormatUint(r.Index, 10), r.BlockTime.Format(time.RFC3339Nano), r.Kind.String())
	if r.Kind.HasRequest() {
		request, decision := r.Request, &r.Decision
		contextJSON, err := json.Marshal(request.Context)
		if err != nil {
			return nil, err
		}
		// An apostrophe after a semicolon would change the value, and this escape does not.
		contextText := strings.ReplaceAll(string(safetext.EscapeJSON(contextJSON)), ";", `\u003b`)
		row = append(row, request.Kind.String(), request.ID.String(), request.Principal, request.Action, request.Resource,
			contextText, request.Justification, strconv.FormatBool(request.BreakGlass),
			decision.Outcome.String(), decision.Reason.String(), strings.Join(decision.PolicyIDs, " "), strings.Join(decision.Reviewers, " "))
		if request.Kind.HasTarget() {
			row = append(row, request.Target.Principal, request.Target.ID.String(), r.Verdict)
		}
		if r.Subject != nil {
			row = append(row, r.Subject.Action, r.Subject.Resource)
		}
	}
	row = append(row[:len(csvColumns)-1], FormatChanges(r.Changes, maxChangesCellSize))
	for i, cell := range row {
		row[i] = safetext.Escape(cell)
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
