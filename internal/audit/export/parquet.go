package export

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/klauspost/compress/s2"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/snappy"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/disk"
)

const (
	// ParquetVersion 3 has a row for each resource of a fleet, and 4 the columns of a result. The first Parquet files had version 2.
	ParquetVersion = 4
	// A row group ends at rowGroupRowCount rows or rowGroupSize bytes, which bounds the memory of a writer.
	rowGroupRowCount = 1 << 17
	rowGroupSize     = 32 << 20
	// rowBatchSize rows stay in the processor's cache while each column is read from them.
	rowBatchSize        = 256
	cachedDecisionCount = 1024
)

// ParquetRow is a row of an export. A file's schema has the name of the underlying type.
type ParquetRow = parquetRow

// parquetRow is the schema. An optional column is null for its zero value. IDs
// and JSON are plain strings, since not every reader has those logical types.
type parquetRow struct {
	Index           int64    `parquet:"index,delta"`
	Time            int64    `parquet:"time,timestamp(microsecond)"`
	Kind            string   `parquet:"kind,dict"`
	RequestKind     string   `parquet:"request_kind,dict,optional"`
	ID              string   `parquet:"id,plain,optional"`
	Principal       []byte   `parquet:"principal,string,dict,optional"`
	Action          []byte   `parquet:"action,string,dict,optional"`
	Resource        []byte   `parquet:"resource,string,dict,optional"`
	Context         []byte   `parquet:"context,string,plain,optional"`
	Justification   []byte   `parquet:"justification,string,plain,optional"`
	BreakGlass      bool     `parquet:"break_glass"`
	Outcome         string   `parquet:"outcome,dict,optional"`
	Reason          string   `parquet:"reason,dict,optional"`
	ValiditySeconds int32    `parquet:"validity_seconds,optional"`
	PolicyDigest    string   `parquet:"policy_digest,dict,optional"`
	PolicyIDs       []string `parquet:"policy_ids,list" parquet-element:",dict"`
	Reviewers       []string `parquet:"reviewers,list" parquet-element:",dict"`
	RelatedIndex    int64    `parquet:"related_index,optional"`
	TargetPrincipal string   `parquet:"target_principal,dict,optional"`
	TargetID        string   `parquet:"target_id,plain,optional"`
	Verdict         string   `parquet:"verdict,dict,optional"`
	TargetAction    string   `parquet:"target_action,dict,optional"`
	TargetResource  string   `parquet:"target_resource,dict,optional"`
	Changes         string   `parquet:"changes,plain,optional"`
	// Resources are those of a fleet request, or of the one that the row cites as a whole.
	// Such an entry has a row for each of them, and only the first has this list.
	Resources       []string `parquet:"resources,list" parquet-element:",dict"`
	Result          string   `parquet:"result,dict,optional"`
	ExitCode        *int32   `parquet:"exit_code,optional"`
	RedemptionIndex int64    `parquet:"redemption_index,optional"`
}

// fastSnappy compresses twice as fast as the library's codec, to files that are a tenth larger.
type fastSnappy struct{ snappy.Codec }

func (*fastSnappy) Encode(destination, source []byte) ([]byte, error) {
	return s2.EncodeSnappy(destination[:cap(destination)], source), nil
}

// ParquetFile writes the rows of one day and one part to a temporary file.
type ParquetFile struct {
	path   string
	file   *os.File
	digest hash.Hash
	writer *parquet.GenericWriter[parquetRow]
	// flushedSize is the writer's size after the last row group that rowGroupSize ended.
	flushedSize int64
	rows        []parquetRow
	// contexts holds the Context of the actions in rows.
	contexts []byte
	// decisions holds recent decisions by their encoding. Most actions share a few.
	// An LRU cache would allocate a string for the key of every row.
	decisions map[string]*certificate.Decision
	// policyText is policyDigest in hexadecimal. Consecutive rows share it.
	policyDigest certificate.Hash
	policyText   string
}

// CreateParquetFile starts a file that appears at path with Commit.
func CreateParquetFile(path string) (*ParquetFile, error) {
	if err := disk.CreateDirectory(disk.OS{}, filepath.Dir(path)); err != nil {
		return nil, err
	}
	// Readers pass over a name that starts with a dot.
	file, err := os.OpenFile(filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".tmp"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	f := &ParquetFile{path: path, file: file, digest: sha256.New(), policyText: certificate.Hash{}.String(), decisions: make(map[string]*certificate.Decision)}
	options := []parquet.WriterOption{
		parquet.Compression(new(fastSnappy)), parquet.MaxRowsPerRowGroup(rowGroupRowCount), parquet.DataPageVersion(1),
		parquet.KeyValueMetadata("bulwark.record_version", strconv.Itoa(ParquetVersion)),
	}
	// The bounds of these columns are the same in nearly every row group, so they would narrow no query.
	for _, name := range []string{"kind", "request_kind", "principal", "action", "resource", "context", "justification", "outcome", "reason", "policy_digest", "changes"} {
		options = append(options, parquet.SkipPageBounds(name))
	}
	f.writer = parquet.NewGenericWriter[parquetRow](io.MultiWriter(file, f.digest), options...)
	return f, nil
}

// AddAction is AddRecord for a settled action, at a third of the cost of parsing it.
func (f *ParquetFile) AddAction(index uint64, action *certificate.ActionSummary) error {
	decision, isCached := f.decisions[string(action.Decision)]
	if !isCached {
		decision = new(certificate.Decision)
		if err := codec.Parse("decision", action.Decision, decision.Read); err != nil {
			return fmt.Errorf("certified entry at index %d: %w", index, err)
		}
		if len(f.decisions) == cachedDecisionCount {
			clear(f.decisions)
		}
		f.decisions[string(action.Decision)] = decision
	}
	row, offset := f.addRow(index, action.Time, action.Kind), len(f.contexts)
	f.contexts = action.AppendContextJSON(f.contexts)
	row.RequestKind, row.ID, row.Principal = action.RequestKind.String(), action.ID.String(), action.Principal
	row.Action, row.Resource, row.Context = convertToOptional(action.Action), convertToOptional(action.Resource), f.contexts[offset:]
	row.Justification, row.BreakGlass = convertToOptional(action.Justification), action.BreakGlass
	if f.setDecision(row, decision); len(f.rows) < rowBatchSize {
		return nil
	}
	return f.writeRows()
}

// convertToOptional returns nil for empty text, which is then null.
func convertToOptional[Text string | []byte](text Text) []byte {
	if len(text) == 0 {
		return nil
	}
	return []byte(text)
}

func (f *ParquetFile) addRow(index uint64, blockTime certificate.Timestamp, kind certificate.EntryKind) *parquetRow {
	f.rows = append(f.rows, parquetRow{Index: int64(index), Time: int64(blockTime), Kind: kind.String()})
	return &f.rows[len(f.rows)-1]
}

func (f *ParquetFile) setDecision(row *parquetRow, decision *certificate.Decision) {
	if decision.PolicyDigest != f.policyDigest {
		f.policyDigest, f.policyText = decision.PolicyDigest, decision.PolicyDigest.String()
	}
	row.Outcome, row.Reason, row.ValiditySeconds = decision.Outcome.String(), decision.Reason.String(), int32(decision.ValiditySeconds)
	row.PolicyDigest, row.PolicyIDs, row.Reviewers, row.RelatedIndex = f.policyText, decision.PolicyIDs, decision.Reviewers, int64(decision.RelatedIndex)
}

// AddRecord adds the row of record, or a row for each resource of a fleet.
func (f *ParquetFile) AddRecord(record *logrecord.Record) error {
	row := f.addRow(record.Index, record.Time, record.Kind)
	if request := record.Request; request != nil {
		row.RequestKind, row.ID, row.Principal = request.Kind.String(), request.ID.String(), []byte(request.Principal)
		row.Action, row.Resource, row.Context = convertToOptional(request.Action), convertToOptional(request.Resource), request.Context.AppendJSON(nil)
		row.Justification, row.BreakGlass, row.Verdict = convertToOptional(request.Justification), request.BreakGlass, record.Verdict
		row.Resources = slices.Collect(request.Resources.All())
		if f.setDecision(row, &record.Decision); request.Kind.HasTarget() {
			row.TargetPrincipal, row.TargetID = request.Target.Principal, request.Target.ID.String()
		}
		if report := request.Report; report != nil {
			row.Result, row.ExitCode, row.RedemptionIndex = string(describe.GetReportedResult(report)), &report.ExitCode, int64(report.RedemptionIndex)
		}
	}
	if record.Subject != nil {
		row.TargetAction, row.TargetResource = record.Subject.Action, record.Subject.Resource
		row.Resources = slices.Collect(record.Subject.Resources.All())
	}
	if changeSet := record.ListOwnChanges(); changeSet != nil {
		changes, err := json.Marshal(changeSet)
		if err != nil {
			return err
		}
		row.Changes = string(changes)
	}
	if row.Resources != nil {
		return f.writeFleetRows(record.Subject != nil)
	}
	if len(f.rows) < rowBatchSize && row.Changes == "" {
		return nil
	}
	return f.writeRows()
}

// writeFleetRows repeats the last row for each of its Resources, so that a query
// on resource, or if isCited on target_resource, finds a fleet like any other request.
func (f *ParquetFile) writeFleetRows(isCited bool) error {
	row := f.rows[len(f.rows)-1]
	f.rows = f.rows[:len(f.rows)-1]
	for _, resource := range row.Resources {
		if isCited {
			row.TargetResource = resource
		} else {
			row.Resource = []byte(resource)
		}
		f.rows, row.Resources = append(f.rows, row), nil
		if len(f.rows) >= rowBatchSize {
			if err := f.writeRows(); err != nil {
				return err
			}
		}
		if len(row.Context) > MaxRepeatedCellSize {
			row.Context = []byte(`"` + omittedCell + `"`)
		}
		if len(row.Justification) > MaxRepeatedCellSize {
			row.Justification = []byte(omittedCell)
		}
	}
	return f.writeRows()
}

func (f *ParquetFile) writeRows() error {
	_, err := f.writer.Write(f.rows)
	f.rows, f.contexts = f.rows[:0], f.contexts[:0]
	if err == nil && f.writer.Size() >= f.flushedSize+rowGroupSize {
		err = f.writer.Flush()
		f.flushedSize = f.writer.Size()
	}
	return err
}

// Commit durably gives the file its name, and returns its SHA-256.
func (f *ParquetFile) Commit() (certificate.Hash, error) {
	if err := errors.Join(f.writeRows(), f.writer.Close(), f.file.Sync(), f.file.Close()); err != nil {
		return certificate.Hash{}, err
	}
	if err := os.Rename(f.file.Name(), f.path); err != nil {
		return certificate.Hash{}, err
	}
	return certificate.Hash(f.digest.Sum(nil)), disk.OS{}.SyncDirectory(filepath.Dir(f.path))
}

// Discard removes the temporary file, if commit has not renamed it.
func (f *ParquetFile) Discard() {
	_ = f.file.Close()
	_ = os.Remove(f.file.Name()) // the next export of this part replaces a leftover
}
