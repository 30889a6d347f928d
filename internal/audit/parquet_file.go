package audit

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"hash"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/parquet-go/parquet-go"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
)

const (
	// A row group ends at rowGroupRowCount rows or rowGroupSize bytes, which bounds the memory of a writer.
	rowGroupRowCount = 1 << 17
	rowGroupSize     = 32 << 20
	// rowBatchSize rows stay in the processor's cache while each column is read from them.
	rowBatchSize = 256
)

// parquetRow is the schema. An optional column is null for its zero value. IDs
// and JSON are plain strings, since not every reader has those logical types.
type parquetRow struct {
	Index           int64    `parquet:"index,delta"`
	Time            int64    `parquet:"time,timestamp(microsecond)"`
	Kind            string   `parquet:"kind,dict"`
	RequestKind     string   `parquet:"request_kind,dict,optional"`
	ID              string   `parquet:"id,plain,optional"`
	Principal       string   `parquet:"principal,dict,optional"`
	Action          string   `parquet:"action,dict,optional"`
	Resource        string   `parquet:"resource,dict,optional"`
	Context         string   `parquet:"context,plain,optional"`
	Justification   string   `parquet:"justification,plain,optional"`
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
	Resources []string `parquet:"resources,list" parquet-element:",dict"`
}

// parquetFile writes the rows of one day and one part to a temporary file.
type parquetFile struct {
	path   string
	file   *os.File
	digest hash.Hash
	writer *parquet.GenericWriter[parquetRow]
	// flushedSize is the writer's size after the last row group that rowGroupSize ended.
	flushedSize int64
	rows        []parquetRow
	// policyText is policyDigest in hexadecimal. Consecutive rows share it.
	policyDigest certificate.Hash
	policyText   string
}

func createParquetFile(path string) (*parquetFile, error) {
	if err := disk.CreateDirectory(disk.OS{}, filepath.Dir(path)); err != nil {
		return nil, err
	}
	// Readers pass over a name that starts with a dot.
	file, err := os.OpenFile(filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".tmp"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	f := &parquetFile{path: path, file: file, digest: sha256.New(), policyText: certificate.Hash{}.String()}
	f.writer = parquet.NewGenericWriter[parquetRow](io.MultiWriter(file, f.digest),
		parquet.Compression(&parquet.Snappy), parquet.MaxRowsPerRowGroup(rowGroupRowCount), parquet.DataPageVersion(1),
		parquet.KeyValueMetadata("bulwark.record_version", strconv.Itoa(recordVersion)),
		// Bounds of these columns would narrow no query.
		parquet.SkipPageBounds("context"), parquet.SkipPageBounds("justification"), parquet.SkipPageBounds("changes"))
	return f, nil
}

func (f *parquetFile) addRecord(record *Record) error {
	f.rows = append(f.rows, parquetRow{Index: int64(record.Index), Time: int64(record.Time), Kind: record.Kind.String(), Verdict: record.Verdict})
	row := &f.rows[len(f.rows)-1]
	if request, decision := record.Request, &record.Decision; request != nil {
		if decision.PolicyDigest != f.policyDigest {
			f.policyDigest, f.policyText = decision.PolicyDigest, decision.PolicyDigest.String()
		}
		row.RequestKind, row.ID, row.Principal = request.Kind.String(), request.ID.String(), request.Principal
		row.Action, row.Resource, row.Context = request.Action, request.Resource, request.Context.String()
		row.Resources = slices.Collect(request.Resources.All())
		row.Justification, row.BreakGlass = request.Justification, request.BreakGlass
		row.Outcome, row.Reason, row.ValiditySeconds = decision.Outcome.String(), decision.Reason.String(), int32(decision.ValiditySeconds)
		row.PolicyDigest, row.PolicyIDs, row.Reviewers, row.RelatedIndex = f.policyText, decision.PolicyIDs, decision.Reviewers, int64(decision.RelatedIndex)
		if request.Kind.HasTarget() {
			row.TargetPrincipal, row.TargetID = request.Target.Principal, request.Target.ID.String()
		}
	}
	if record.Subject != nil {
		row.TargetAction, row.TargetResource = record.Subject.Action, record.Subject.Resource
		row.Resources = slices.Collect(record.Subject.Resources.All())
	}
	if record.Changes != nil {
		changes, err := json.Marshal(record.Changes)
		if err != nil {
			return err
		}
		row.Changes = string(changes)
	}
	if len(f.rows) < rowBatchSize && row.Changes == "" && row.Resources == nil {
		return nil
	}
	return f.writeRows()
}

func (f *parquetFile) writeRows() error {
	_, err := f.writer.Write(f.rows)
	if f.rows = f.rows[:0]; err == nil && f.writer.Size() >= f.flushedSize+rowGroupSize {
		err = f.writer.Flush()
		f.flushedSize = f.writer.Size()
	}
	return err
}

// commit durably gives the file its name, and returns its SHA-256.
func (f *parquetFile) commit() (certificate.Hash, error) {
	if err := errors.Join(f.writeRows(), f.writer.Close(), f.file.Sync(), f.file.Close()); err != nil {
		return certificate.Hash{}, err
	}
	if err := os.Rename(f.file.Name(), f.path); err != nil {
		return certificate.Hash{}, err
	}
	return certificate.Hash(f.digest.Sum(nil)), disk.OS{}.SyncDirectory(filepath.Dir(f.path))
}

// discard removes the temporary file, if commit has not renamed it.
func (f *parquetFile) discard() {
	_ = f.file.Close()
	_ = os.Remove(f.file.Name()) // the next export of this part replaces a leftover
}
