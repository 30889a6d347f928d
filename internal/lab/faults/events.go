package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// EventKind says what a machine did or saw.
type EventKind string

// The events of a machine's process, for all of its Members.
const (
	// EventStart is the first event of a process. An earlier process of the same log was killed or lost power.
	EventStart EventKind = "start"
	// EventAlive is written every AliveInterval, so the last one dates a power loss.
	EventAlive EventKind = "alive"
	// EventFailure means that the machine has given up its schedule.
	EventFailure EventKind = "failure"
)

// The events of a fault. It may be in force from EventInjecting on, and certainly is from EventInjected to EventEnding.
const (
	EventInjecting EventKind = "injecting"
	EventInjected  EventKind = "injected"
	EventEnding    EventKind = "ending"
)

// The events of one member.
const (
	// EventView means that the member reported another Epoch, View or Leader.
	EventView EventKind = "view"
	// EventExit means that the member stopped by itself.
	EventExit EventKind = "exit"
)

// AliveInterval is the time between two EventAlive.
const AliveInterval = 100 * time.Millisecond

// Event is one line of an EventLog.
type Event struct {
	Time    time.Time `json:"time"`
	Kind    EventKind `json:"event"`
	Members []int     `json:"members,omitzero"`
	// Origin is time 0 of the schedule, in an EventStart.
	Origin time.Time `json:"origin,omitzero"`
	// Index is that of the fault in the schedule. The pause for the copy of a StaleDisk has the same one.
	Index     int    `json:"index,omitzero"`
	FaultKind Kind   `json:"fault,omitzero"`
	Epoch     uint64 `json:"epoch,omitzero"`
	View      uint64 `json:"view,omitzero"`
	Leader    int    `json:"leader,omitzero"`
	Error     string `json:"error,omitzero"`
}

// ConvertIDs returns ids in the form of Event.Members.
func ConvertIDs(ids []certificate.MemberID) (converted []int) {
	for _, id := range ids {
		converted = append(converted, int(id))
	}
	return converted
}

// EventLog records when one machine really carried out its faults, as JSON lines. It is safe for concurrent use. A nil log discards events.
type EventLog struct {
	// IsResumed reports that the file had events when it was opened.
	IsResumed bool

	mutex sync.Mutex
	file  *os.File
	err   error
}

// OpenEventLog appends to the file at path. The caller must close the result.
func OpenEventLog(path string) (*EventLog, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &EventLog{IsResumed: info.Size() > 0, file: file}, nil
}

// Add writes event with the current time. Close returns any error.
func (l *EventLog) Add(event Event) {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	event.Time = time.Now()
	if l.err == nil {
		l.err = json.NewEncoder(l.file).Encode(event)
	}
}

// Close closes the file, and returns the first error of the log.
func (l *EventLog) Close() error {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return errors.Join(l.err, l.file.Close())
}

// ReadEvents reads the log at path. It ignores an unfinished last line, which a copy of a growing file can have.
func ReadEvents(path string) (events []Event, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for decoder := json.NewDecoder(file); ; {
		var event Event
		if err := decoder.Decode(&event); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return events, nil
		} else if err != nil {
			return nil, fmt.Errorf("event %d of %s: %w", len(events)+1, path, err)
		}
		events = append(events, event)
	}
}
