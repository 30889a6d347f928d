package workload

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

const (
	maxTraceLineSize     = 1 << 20
	maxTraceMilliseconds = 1e11
)

type traceLine struct {
	AtMilliseconds float64             `json:"at_ms"`
	Principal      string              `json:"principal"`
	Action         string              `json:"action"`
	Resource       string              `json:"resource"`
	Context        certificate.Context `json:"context"`
	// Label is any JSON value.
	Label  json.RawMessage `json:"id"`
	Urgent bool            `json:"urgent"`
}

type labelledArrival struct {
	Arrival
	label string
}

// Trace is a recorded load, sorted by time.
type Trace struct {
	arrivals []labelledArrival
}

// LoadTrace reads the trace at path.
func LoadTrace(path string) (_ *Trace, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	trace, err := ReadTrace(file)
	if err != nil {
		return nil, fmt.Errorf("trace %s: %w", path, err)
	}
	return trace, nil
}

// ReadTrace parses JSON lines. It ignores blank lines and unknown keys.
func ReadTrace(input io.Reader) (*Trace, error) {
	trace := new(Trace)
	scanner := bufio.NewScanner(codec.NewTextReader(input))
	scanner.Buffer(nil, maxTraceLineSize)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		arrival, err := parseTraceLine(scanner.Bytes())
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		trace.arrivals = append(trace.arrivals, arrival)
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("line %d: %w", lineNumber, err)
	}
	if len(trace.arrivals) == 0 {
		return nil, errors.New("the trace has no requests")
	}
	slices.SortStableFunc(trace.arrivals, func(a, b labelledArrival) int { return cmp.Compare(a.Offset, b.Offset) })
	return trace, nil
}

func parseTraceLine(data []byte) (arrival labelledArrival, err error) {
	var line traceLine
	if err := json.Unmarshal(data, &line); err != nil {
		return arrival, err
	}
	if line.AtMilliseconds < 0 || line.AtMilliseconds > maxTraceMilliseconds {
		return arrival, fmt.Errorf("at_ms is %v, expected 0 to %v", line.AtMilliseconds, maxTraceMilliseconds)
	}
	arrival.Principal, err = GetPopulation().FindPrincipal(line.Principal)
	if err != nil {
		return arrival, err
	}
	if label := string(line.Label); label != "null" {
		arrival.label = label
	}
	arrival.Offset = time.Duration(line.AtMilliseconds * float64(time.Millisecond))
	arrival.Request = certificate.Request{
		Kind: certificate.RequestAction, Principal: line.Principal, Urgent: line.Urgent,
		Action: line.Action, Resource: line.Resource, Context: line.Context,
	}
	return arrival, nil
}

// Duration returns the offset of the last request.
func (t *Trace) Duration() time.Duration { return t.arrivals[len(t.arrivals)-1].Offset }

// Generate returns the arrivals of a load that starts at the time origin.
// Lines with one principal and label get the ID of the first of them.
func (t *Trace) Generate(origin time.Time) iter.Seq[Arrival] {
	return func(yield func(Arrival) bool) {
		type labelKey struct{ principal, label string }
		latest := map[labelKey]Arrival{}
		for _, arrival := range t.arrivals {
			key := labelKey{arrival.Principal.Name, arrival.label}
			if previous, exists := latest[key]; exists {
				arrival.Request.ID, arrival.RepeatCount = previous.Request.ID, previous.RepeatCount+1
			} else {
				arrival.Request.ID = certificate.NewRequestID(origin.Add(arrival.Offset))
			}
			if arrival.label != "" {
				latest[key] = arrival.Arrival
			}
			if !yield(arrival.Arrival) {
				return
			}
		}
	}
}
