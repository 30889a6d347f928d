package tracing

import (
	"compress/gzip"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// UsageInterval is the time between two samples of the CPU times.
	UsageInterval = 100 * time.Millisecond
	// samplesPerFlush is the number of usage samples between two writes of the file.
	samplesPerFlush = 5
)

// Recorder is a member.Observer that writes the trace of one member. It ignores everything before Start. It is safe for concurrent use.
type Recorder struct {
	Self certificate.MemberID

	isActive atomic.Bool
	mutex    sync.Mutex
	events   []Event
	// lastCut is the height and the view of the last CutSent.
	lastCut Event
	// clocks holds the value of each member's next OwnClock or PeerClock.
	clocks map[certificate.MemberID]int64
}

// Start appends events to FileName in directory, until stop is called.
func (r *Recorder) Start(directory string) (stop func() error, err error) {
	file, err := os.OpenFile(filepath.Join(directory, FileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	stopped, result := make(chan struct{}), make(chan error, 1)
	r.takeEvents()
	r.isActive.Store(true)
	go func() { result <- r.writeTrace(file, stopped) }()
	return func() error {
		close(stopped)
		return errors.Join(<-result, file.Close())
	}, nil
}

func (r *Recorder) writeTrace(file *os.File, stopped <-chan struct{}) error {
	defer r.isActive.Store(false)
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // the level is valid
	ticker := time.NewTicker(UsageInterval)
	defer ticker.Stop()
	var sampler cpuSampler
	sampler.openFiles()
	defer sampler.close()
	totals := sampler.readTotals()
	for sampleCount := 1; ; sampleCount++ {
		select {
		case <-stopped:
			return WriteEvents(file, compressor, r.takeEvents())
		case <-ticker.C:
		}
		totals = r.recordUsage(&sampler, totals)
		if sampleCount%samplesPerFlush != 0 {
			continue
		}
		sampler.openFiles()
		if err := WriteEvents(file, compressor, r.takeEvents()); err != nil {
			return err
		}
	}
}

func (r *Recorder) takeEvents() []Event {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	events, now := r.events, certificate.TimestampOf(time.Now())
	for id, difference := range r.clocks {
		kind := PeerClock
		if id == r.Self {
			kind = OwnClock
		}
		events = append(events, Event{Kind: kind, Time: now, Key: int64(id), Value: difference})
	}
	r.events, r.clocks = nil, map[certificate.MemberID]int64{}
	return events
}

func (r *Recorder) addEvent(kind Kind, key, value int64) {
	if !r.isActive.Load() {
		return
	}
	event := Event{Kind: kind, Time: certificate.TimestampOf(time.Now()), Key: key, Value: value}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if kind == CutSent {
		// A member sends each cut to many members, and repeats earlier ones on request.
		if value == r.lastCut.Value && key <= r.lastCut.Key {
			return
		}
		r.lastCut = event
	}
	r.events = append(r.events, event)
}

// ObserveMessage takes each message that this member receives, and each that it sends, with Self as the sender.
func (r *Recorder) ObserveMessage(sender certificate.MemberID, message wire.Message) {
	if !r.isActive.Load() {
		return
	}
	switch message := message.(type) {
	case *wire.Cut:
		kind := CutReceived
		if sender == r.Self {
			kind = CutSent
		}
		r.addEvent(kind, int64(message.Height), int64(message.View))
	case *wire.Heartbeat:
		difference := time.Now().Add(-message.SentAt).UnixMicro()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		least, exists := r.clocks[sender]
		if !exists || difference < least {
			r.clocks[sender] = difference
		}
	}
}

// ObserveSubmission takes each input that the API passes to the replica.
func (r *Recorder) ObserveSubmission(input *state.Input) {
	if request := input.Request(); request != nil {
		r.addEvent(Submission, GetRequestKey(request.ID), 0)
	}
}

// ObserveWrite implements member.Observer.
func (r *Recorder) ObserveWrite(votes []certificate.SignedStatement, duration time.Duration) {
	r.addEvent(Write, 0, duration.Microseconds())
	for index := range votes {
		kind := CommitVote
		if votes[index].Kind == certificate.KindPrepare {
			kind = PrepareVote
		}
		r.addEvent(kind, int64(votes[index].Height), duration.Microseconds())
	}
}

// ObserveCommit implements member.Observer.
func (r *Recorder) ObserveCommit(blocks []*certificate.Block) {
	for _, block := range blocks {
		r.addEvent(Commit, int64(block.Header.Height), int64(block.Header.LogSize))
	}
}
