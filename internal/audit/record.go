package audit

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
	"github.com/bulwark-council/bulwark/internal/safetext"
)

// Record is a verified log entry with its index.
type Record struct {
	Index     uint64    `json:"index"`
	BlockTime time.Time `json:"time"`
	*certificate.Entry
}

// Filter selects entries. An empty field matches every entry, and a field that
// is set matches only entries with a request.
type Filter struct {
	Range
	// Principal matches the requester, the reviewers and the author of a cited request.
	Principal string `json:"principal,omitzero"`
	// Action and Resource are patterns of path.Match. As in a policy, a resource
	// also matches through its ancestors.
	Action     string              `json:"action,omitzero"`
	Resource   string              `json:"resource,omitzero"`
	Outcome    certificate.Outcome `json:"outcome,omitzero"`
	BreakGlass bool                `json:"break_glass,omitzero"`
}

// Validate checks the patterns.
func (f *Filter) Validate() error {
	for _, pattern := range []string{f.Action, f.Resource} {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("pattern %q: %w", pattern, err)
		}
	}
	return nil
}

func (f *Filter) matches(entry *certificate.Entry) bool {
	if !entry.Kind.HasRequest() {
		return *f == Filter{Range: f.Range}
	}
	return (f.Principal == "" || entry.Involves(f.Principal)) &&
		matchesPattern(f.Action, entry.Request.Action) && matchesResource(f.Resource, entry.Request.Resource) &&
		(f.Outcome == 0 || f.Outcome == entry.Decision.Outcome) && (!f.BreakGlass || entry.Request.BreakGlass)
}

func matchesPattern(pattern, name string) bool {
	isMatch, _ := path.Match(pattern, name) // Validate has checked the pattern
	return pattern == "" || pattern == name || isMatch
}

func matchesResource(pattern, resource string) bool {
	for name := range policy.ResourceLineage(resource) {
		if matchesPattern(pattern, name) {
			return true
		}
	}
	return false
}

func (f *Filter) selectRecords(blocks []*certificate.Block) ([]Record, error) {
	var records []Record
	for index, data := range f.selectEntries(blocks) {
		entry, err := certificate.ParseEntry(data)
		if err != nil {
			return nil, fmt.Errorf("certified entry at index %d: %w", index, err)
		}
		if f.matches(entry) {
			records = append(records, Record{index, entry.Time.Time(), entry})
		}
	}
	return records, nil
}

var errSearchStopped = errors.New("search stopped")

// Search calls yield for each matching entry in log order, until it returns
// false. It reads and verifies every block in the filter's range, so no source
// can leave a match out.
func (r *Reader) Search(ctx context.Context, filter Filter, yield func(Record) bool) error {
	tip, err := r.FetchTip(ctx)
	if err != nil {
		return err
	}
	start, end, err := r.findBounds(ctx, tip, filter.Range)
	if err != nil {
		return err
	}
	err = r.scanBlocks(ctx, tip, start, end, keepBlocks, func(next *chunk) func() error {
		records, err := filter.selectRecords(next.blocks)
		return func() error {
			for _, record := range records {
				if !yield(record) {
					return errSearchStopped
				}
			}
			return err
		}
	})
	if errors.Is(err, errSearchStopped) {
		return nil
	}
	return err
}

// Format is a text format of records.
type Format string

// The formats.
const (
	FormatJSONLines Format = "jsonl"
	FormatCSV       Format = "csv"
)

const csvHeader = "index,time,kind,request_kind,id,principal,action,resource,context,justification,break_glass," +
	"outcome,reason,policy_ids,reviewers,target_principal,target_id\r\n"

func (f Format) getHeader() string {
	if f == FormatCSV {
		return csvHeader
	}
	return ""
}

func (f Format) encodeRecords(records []Record) ([]byte, error) {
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
			err = writer.Write(row)
		}
		if err != nil {
			return nil, err
		}
	}
	writer.Flush()
	return output.Bytes(), writer.Error()
}

func (r *Record) formatRow() ([]string, error) {
	row := []string{strconv.FormatUint(r.Index, 10), r.BlockTime.Format(time.RFC3339Nano), r.Kind.String()}
	if r.Kind.HasRequest() {
		request, decision := r.Request, &r.Decision
		contextJSON, err := json.Marshal(request.Context)
		if err != nil {
			return nil, err
		}
		row = append(row, request.Kind.String(), request.ID.String(), request.Principal, request.Action, request.Resource,
			string(safetext.EscapeJSON(contextJSON)), request.Justification, strconv.FormatBool(request.BreakGlass),
			decision.Outcome.String(), decision.Reason.String(), strings.Join(decision.PolicyIDs, " "), strings.Join(decision.Reviewers, " "))
		if request.Kind.HasTarget() {
			row = append(row, request.Target.Principal, request.Target.ID.String())
		}
	}
	for i, cell := range row {
		row[i] = safetext.Escape(cell)
		// A spreadsheet would run such a cell as a formula. Prefixing a cell that
		// already starts with the prefix keeps the rule reversible.
		if trimmed := strings.TrimSpace(cell); trimmed != "" && strings.ContainsRune("=+-@'", rune(trimmed[0])) {
			row[i] = "'" + row[i]
		}
	}
	return append(row, make([]string, strings.Count(csvHeader, ",")+1-len(row))...), nil
}
