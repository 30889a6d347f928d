package main

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// answer is the kind of response that an operation got.
type answer uint8

const (
	// answerUnknown is a timeout, a lost connection or a temporary refusal.
	answerUnknown answer = iota
	answerCertificate
	answerConflict
	answerRefusal
	answerMalformed
)

// viaClient is the Member of an operation that used the public client, with its failover.
const viaClient = -1

// operation is one submission or one read by ID, with its response.
type operation struct {
	// Request is the signed request that was submitted, or whose ID was read.
	Request []byte
	IsRead  bool
	// MustFail marks an invalid request, or a read by a principal with no right to the entry.
	MustFail bool
	// IsHostile marks a submission of the attacker, which has its own connections.
	IsHostile bool
	IsUrgent  bool
	// Member is the only member that was asked, or viaClient.
	Member          int
	SentAt, EndedAt certificate.Timestamp

	Answer  answer
	Refusal bulwarkv1.Reason
	// HasUnrefusedCopy marks a refusal that the client reported as the hint of client.ErrUnrefusedCopy.
	HasUnrefusedCopy bool
	// HasFutureID marks a refusal that the client reported as the hint of client.ErrFutureID.
	HasFutureID bool
	// The certificate, whose certified header is record.Headers[HeaderIndex].
	Entry       []byte
	Index       uint64
	Proof       []certificate.Hash
	HeaderIndex int
}

// queryKind is a read whose answer the public client combines from several members.
type queryKind string

const (
	queryPending        queryKind = "ListPending"
	queryEvidence       queryKind = "ListEvidence"
	queryPolicy         queryKind = "GetPolicy"
	queryUnacknowledged queryKind = "ListUnacknowledged"
	queryLeases         queryKind = "ListLeases"
	queryFreezes        queryKind = "ListFreezes"
)

// query is one such read, with its response.
type query struct {
	Kind            queryKind
	SentAt, EndedAt certificate.Timestamp
	Error           string
	// Entries has a list's entries by log index. For a lease or a freeze it has the result of describeOperation, by the index of the approval.
	Entries map[uint64][]byte
	Policy  string
}

// sample is the checkpoint and the newest certified header that a member served at one time. Either may be empty.
type sample struct {
	Member          int
	Checkpoint, Tip []byte
	// VotingAt is when the member was asked for its status, if it answered that it votes.
	VotingAt certificate.Timestamp
}

// memberLog describes the log that a member served after the last fault.
type memberLog struct {
	// Error is why the member did not vote or serve its whole log in time.
	Error string
	// Root is computed from the member's first len(record.Log) leaf hashes.
	Root certificate.Hash
}

// record is all that a run sent and received. The checks read nothing else.
type record struct {
	CouncilFile []byte
	// Faults is the schedule, and EventLogs has what each member machine really did.
	Faults    []faults.Fault
	EventLogs [][]faults.Event
	// ChangesFile is the schedule of membership changes, in JSON.
	ChangesFile []byte
	// StartAt is time 0 of Faults and of the membership changes.
	StartAt    certificate.Timestamp
	MemberLogs []memberLog
	// FinalCheckpoint covers exactly Log.
	FinalCheckpoint []byte
	// LoadLags has, for each second, the longest time by which the load's process started a scenario late.
	LoadLags []time.Duration

	Operations []*operation
	Queries    []query
	Headers    [][]byte
	Samples    []sample
	Log        [][]byte
}

func (r *record) getFaultTime(offset time.Duration) certificate.Timestamp {
	return r.StartAt.Add(offset)
}

// chunkSize is the number of operations or log entries in one gob message, which is limited in size.
const chunkSize = 1 << 12

// recordWriter writes a record in parts, in the background, so that the load's process keeps a small heap.
type recordWriter struct {
	parts chan *record
	done  chan error
}

func createRecord(path string) (*recordWriter, error) {
	const maxQueuedPartCount = 256
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &recordWriter{make(chan *record, maxQueuedPartCount), make(chan error)}
	go func() {
		compressor := mustSucceed(zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest)))
		var err error
		encoder := gob.NewEncoder(compressor)
		for part := range w.parts {
			err = cmp.Or(err, encoder.Encode(part))
		}
		w.done <- errors.Join(err, compressor.Close(), file.Close())
	}()
	return w, nil
}

// finishRecord writes the last part, which has every field but the operations written earlier.
func (w *recordWriter) finishRecord(last record) error {
	for chunk := range slices.Chunk(last.Log, chunkSize) {
		w.parts <- &record{Log: chunk}
	}
	last.Log = nil
	w.parts <- &last
	close(w.parts)
	return <-w.done
}

// loadRecord reads the record at path, and the event log of each member machine.
func loadRecord(path string, eventPaths ...string) (_ *record, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	decompressor := mustSucceed(zstd.NewReader(file))
	defer decompressor.Close()
	r := new(record)
	for decoder := gob.NewDecoder(decompressor); r.CouncilFile == nil; {
		part := new(record)
		if err := decoder.Decode(part); err != nil {
			return nil, fmt.Errorf("the record %s is unfinished or malformed after %d operations: %w", path, len(r.Operations), err)
		}
		part.Operations, part.Log = append(r.Operations, part.Operations...), append(r.Log, part.Log...)
		r = part
	}
	for _, eventPath := range eventPaths {
		events, err := faults.ReadEvents(eventPath)
		if err != nil {
			return nil, err
		}
		r.EventLogs = append(r.EventLogs, events)
	}
	// Most of a large record is copies of the log's entries.
	for _, o := range r.Operations {
		if o.Index < uint64(len(r.Log)) && bytes.Equal(o.Entry, r.Log[o.Index]) {
			o.Entry = r.Log[o.Index]
			if start := bytes.Index(o.Entry, o.Request); start >= 0 {
				o.Request = o.Entry[start:][:len(o.Request)]
			}
		}
	}
	return r, nil
}
