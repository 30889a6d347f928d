// Package record holds what clients sent and got back, and summarizes it.
// Times are wall-clock times, so that the records of several machines merge by
// concatenation.
package record

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// Outcome is what a client learned.
type Outcome string

// The first four outcomes come with a verified certificate.
const (
	Approved Outcome = "approved"
	Denied   Outcome = "denied"
	Pending  Outcome = "pending"
	// Accepted is a review, a redemption or a revocation that took effect.
	Accepted Outcome = "accepted"
	// Conflict is the refusal of an ID that was used with other content.
	Conflict Outcome = "conflict"
	// Refused is any other refusal.
	Refused Outcome = "refused"
	// Unknown is a timeout.
	Unknown Outcome = "unknown"
)

// Class separates the measured load from other traffic.
type Class string

// The classes of request. Normal and Urgent make up the measured load.
const (
	Normal Class = ""
	Urgent Class = "urgent"
	// Flood is a request of a request_flood fault.
	Flood Class = "flood"
	// Cold is the only request of a new client.
	Cold Class = "cold"
	// Calibration measures the capacity before the load starts.
	Calibration Class = "calibration"
	// Retry repeats a certified request after the load has ended.
	Retry Class = "retry"
	// Review approves a pending request, and Reviewed fetches the decision after the last review.
	Review   Class = "review"
	Reviewed Class = "reviewed"
	// Redeem is the only use of an unexpired approval, or of one resource of it. The classes from here on have a Use.
	Redeem Class = "redeem"
	// Contested is a redemption that competes with another use, or follows the expiry.
	Contested Class = "contested"
	Revoke    Class = "revoke"
	// Result reports how the action of an accepted redemption ended. Use.Index is that of the redemption.
	Result Class = "result"
	// Forged is the redemption of a denial whose certificate was altered to approve.
	Forged Class = "forged"
)

// Record is one request and its response: one line of a history file.
type Record struct {
	Principal string                  `json:"principal"`
	ID        certificate.RequestID   `json:"id"`
	Action    string                  `json:"action"`
	Resource  string                  `json:"resource"`
	Resources certificate.ResourceSet `json:"resources,omitzero"`
	Context   certificate.Context     `json:"context"`
	Class     Class                   `json:"class,omitzero"`
	Site      string                  `json:"site"`
	// Scheduled is when the request was due to be sent, in Unix microseconds.
	Scheduled certificate.Timestamp `json:"scheduled_us"`
	// DispatchMicroseconds is the lab's own delay, from Scheduled until it had signed the request and called the client.
	DispatchMicroseconds int64 `json:"dispatch_us,omitzero"`
	// Completed is when the client had verified the certificate, or gave up.
	Completed certificate.Timestamp `json:"completed_us"`
	Outcome   Outcome               `json:"outcome"`
	Error     string                `json:"error,omitzero"`
	Use       *Use                  `json:"use,omitzero"`
	*Decision
}

// Decision is what a certificate said.
type Decision struct {
	Index uint64 `json:"index"`
	// LeafHash is the RFC 6962 hash of the entry.
	LeafHash certificate.Hash `json:"leaf_hash"`
	// Time is the time of the entry's block.
	Time   certificate.Timestamp `json:"time_us"`
	Reason string                `json:"reason"`
	// ValiditySeconds is the use window of an approval, or the review period.
	ValiditySeconds uint32 `json:"validity_seconds,omitzero"`
	// Policies lists the IDs of the policies that determined the outcome.
	Policies    []string             `json:"policies"`
	LogSize     uint64               `json:"log_size"`
	Root        certificate.Hash     `json:"root"`
	Epoch       uint64               `json:"epoch"`
	View        uint64               `json:"view"`
	SignerCount int                  `json:"signer_count"`
	Member      certificate.MemberID `json:"member"`
}

// Key identifies a request. Records with one key are attempts at one request.
type Key struct {
	Principal string                `json:"principal"`
	ID        certificate.RequestID `json:"id"`
}

func (k Key) String() string { return fmt.Sprintf("request %s of %q", k.ID, k.Principal) }

// Key returns the identity of the request.
func (r *Record) Key() Key { return Key{r.Principal, r.ID} }

// IsCertified reports whether the client holds a certificate.
func (r *Record) IsCertified() bool { return r.Decision != nil }

// Latency returns the time from the scheduled send to the response.
func (r *Record) Latency() time.Duration { return r.Completed.Time().Sub(r.Scheduled.Time()) }

// Write writes one JSON line a record to path, with gzip if path ends in ".gz".
func Write(path string, records []*Record) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var output io.Writer = file
	if strings.HasSuffix(path, ".gz") {
		compressor := gzip.NewWriter(file)
		defer func() { err = errors.Join(err, compressor.Close()) }()
		output = compressor
	}
	buffered := bufio.NewWriterSize(output, 1<<20)
	encoder := json.NewEncoder(buffered)
	for _, record := range records {
		if err := encoder.Encode(record); err != nil {
			return fmt.Errorf("write %s: %w", path, err)
		}
	}
	return buffered.Flush()
}

// Read reads a file that Write wrote.
func Read(path string) (records []*Record, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var input io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if input, err = gzip.NewReader(file); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
	}
	decoder := json.NewDecoder(input)
	decoder.DisallowUnknownFields()
	for {
		record := new(Record)
		if err := decoder.Decode(record); errors.Is(err, io.EOF) {
			return records, nil
		} else if err != nil {
			return nil, fmt.Errorf("read %s, record %d: %w", path, len(records)+1, err)
		}
		if record.ID == (certificate.RequestID{}) {
			return nil, fmt.Errorf("read %s, record %d: it has no id", path, len(records)+1)
		}
		if needsUse := record.Class.IsUse() || record.Outcome == Accepted && !record.IsCertified(); needsUse && record.Use == nil {
			return nil, fmt.Errorf("read %s, record %d: it has the class %q and the outcome %q, but no use", path, len(records)+1, record.Class, record.Outcome)
		}
		records = append(records, record)
	}
}
