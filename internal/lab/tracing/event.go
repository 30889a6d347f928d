// Package tracing records when each block and each request passes a member, and what the member and its machine use meanwhile.
package tracing

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
)

// FileName is the name of a member's trace. It has a gzip stream for each flush, so a killed member loses only its last events.
const FileName = "trace.txt.gz"

// gzipMagic starts each stream.
var gzipMagic = []byte{0x1f, 0x8b, 8}

// Kind determines the meaning of an event's Key and Value.
type Kind string

// Durations are in microseconds.
const (
	// CutSent and CutReceived have the height and the view of a cut. The leader is the member that sent it without having received it.
	CutSent     Kind = "cut_sent"
	CutReceived Kind = "cut_received"
	// PrepareVote and CommitVote end the WAL write of a vote. They have its height, and the duration of the write.
	PrepareVote Kind = "prepare_vote"
	CommitVote  Kind = "commit_vote"
	// Write ends any WAL write, and has its duration as the value.
	Write Kind = "write"
	// Commit has the height and the log size of a committed block.
	Commit Kind = "commit"
	// Submission has the key of a request that the API has passed to the replica.
	Submission Kind = "submission"
	// OwnClock and PeerClock have a member ID, and the least difference between this machine's wall clock
	// and the monotonic time in that member's heartbeats, since the previous such event.
	OwnClock  Kind = "own_clock"
	PeerClock Kind = "peer_clock"

	// The remaining kinds have the CPU time since the previous such event as their value.

	// UserTime and SystemTime are those of the member's process.
	UserTime   Kind = "user"
	SystemTime Kind = "system"
	// RunDelay is the time for which the member's threads were runnable, but had no core.
	RunDelay Kind = "run_delay"
	// BusyTime covers every process and the kernel. StolenTime is what the hypervisor withheld.
	BusyTime   Kind = "busy"
	StolenTime Kind = "stolen"
	IdleTime   Kind = "idle"
)

// Event is one line of a trace, with its fields in this order.
type Event struct {
	Kind Kind
	// Time is that of the machine's wall clock.
	Time       certificate.Timestamp
	Key, Value int64
}

// GetRequestKey returns 32 random bits of id, which suffice to find a request among those of one member.
func GetRequestKey(id certificate.RequestID) int64 {
	return int64(binary.BigEndian.Uint32(id[10:]))
}

// WriteEvents writes one gzip stream.
func WriteEvents(output io.Writer, compressor *gzip.Writer, events []Event) error {
	var text []byte
	for _, event := range events {
		text = append(text, event.Kind...)
		for _, number := range [...]int64{int64(event.Time), event.Key, event.Value} {
			text = strconv.AppendInt(append(text, ' '), number, 10)
		}
		text = append(text, '\n')
	}
	compressor.Reset(output)
	_, err := compressor.Write(text)
	return errors.Join(err, compressor.Close())
}

// ReadEvents returns the events of the trace at path, by kind. It skips the streams that a crash or a power loss has damaged.
func ReadEvents(path string) (map[Kind][]Event, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	events := map[Kind][]Event{}
	var decompressor gzip.Reader
	for start := bytes.Index(data, gzipMagic); start >= 0; start = bytes.Index(data, gzipMagic) {
		input := bytes.NewReader(data[start:])
		text, err := readStream(&decompressor, input)
		if err != nil {
			data = data[start+1:]
			continue
		}
		data = data[len(data)-input.Len():]
		for line := range strings.Lines(string(text)) {
			if err := addEvent(events, line); err != nil {
				return nil, fmt.Errorf("read the trace %s: %w", path, err)
			}
		}
	}
	return events, nil
}

// readStream leaves input at the end of its first gzip stream.
func readStream(decompressor *gzip.Reader, input *bytes.Reader) ([]byte, error) {
	if err := decompressor.Reset(input); err != nil {
		return nil, err
	}
	decompressor.Multistream(false)
	return io.ReadAll(decompressor)
}

func addEvent(events map[Kind][]Event, line string) error {
	fields := strings.Fields(line)
	var numbers [3]int64
	if len(fields) != 1+len(numbers) {
		return fmt.Errorf("the line %q has %d fields, expected %d", line, len(fields), 1+len(numbers))
	}
	for index := range numbers {
		number, err := strconv.ParseInt(fields[1+index], 10, 64)
		if err != nil {
			return fmt.Errorf("the line %q: %w", line, err)
		}
		numbers[index] = number
	}
	kind := Kind(fields[0])
	events[kind] = append(events[kind], Event{Kind: kind, Time: certificate.Timestamp(numbers[0]), Key: numbers[1], Value: numbers[2]})
	return nil
}
