package main

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"slices"
	"time"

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
	// Member is the only member that was asked, or viaClient.
	Member          int
	SentAt, EndedAt certificate.Timestamp

	Answer  answer
	Refusal bulwarkv1.Reason
	// The certificate, whose certified header is record.Headers[HeaderIndex].
	Entry       []byte
	Index       uint64
	Proof       []certificate.Hash
	HeaderIndex int
}

// queryKind is a read whose answer the public client combines from f + 1 members.
type queryKind string

const (
	queryPending  queryKind = "ListPending"
	queryEvidence queryKind = "ListEvidence"
	queryPolicy   queryKind = "GetPolicy"
)

// query is one such read by the auditor, with its response.
type query struct {
	Kind            queryKind
	SentAt, EndedAt certificate.Timestamp
	Error           string
	// Entries has a list's entries by log index.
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
	Faults      []faults.Fault
	// ChangesFile is the schedule of membership changes, in JSON.
	ChangesFile []byte
	// StartAt is time 0 of Faults and of the membership changes.
	StartAt    certificate.Timestamp
	MemberLogs []memberLog
	// FinalCheckpoint covers exactly Log.
	FinalCheckpoint []byte

	Operations []*operation
	Queries    []query
	Headers    [][]byte
	Samples    []sample
	Log        [][]byte
}

func (r *record) getFaultTime(offset time.Duration) certificate.Timestamp {
	return r.StartAt.Add(offset)
}

// saveRecord writes r in several gob messages, because one message is limited in size.
func saveRecord(path string, r *record) (err error) {
	const chunkSize = 1 << 16
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	encoder := gob.NewEncoder(file)
	first := *r
	first.Operations, first.Log = nil, nil
	err = encoder.Encode(&first)
	for chunk := range slices.Chunk(r.Operations, chunkSize) {
		err = errors.Join(err, encoder.Encode(&record{Operations: chunk}))
	}
	for chunk := range slices.Chunk(r.Log, chunkSize) {
		err = errors.Join(err, encoder.Encode(&record{Log: chunk}))
	}
	return err
}

func loadRecord(path string) (_ *record, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	decoder := gob.NewDecoder(bufio.NewReader(file))
	r := new(record)
	if err := decoder.Decode(r); err != nil {
		return nil, err
	}
	for {
		var chunk record
		if err := decoder.Decode(&chunk); errors.Is(err, io.EOF) {
			return r, nil
		} else if err != nil {
			return nil, err
		}
		r.Operations, r.Log = append(r.Operations, chunk.Operations...), append(r.Log, chunk.Log...)
	}
}
