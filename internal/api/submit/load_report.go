package submit

import (
	"context"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// congestionWatcher tells the streams that have reported a stall or an overload when it has ended, so that clients need not poll.
type congestionWatcher struct {
	requested wait.Signal

	mutex sync.Mutex
	// ended is nil unless a stream waits for it.
	ended chan struct{}
}

func newCongestionWatcher() *congestionWatcher {
	return &congestionWatcher{requested: wait.NewSignal()}
}

// watchEnd returns a channel that is closed once the member's load report shows no congestion.
func (w *congestionWatcher) watchEnd() <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.ended == nil {
		w.ended = make(chan struct{})
		w.requested.Notify()
	}
	return w.ended
}

// run polls makeReport while a stream waits.
func (w *congestionWatcher) run(ctx context.Context, makeReport func() admission.Report) {
	for {
		select {
		case <-w.requested:
		case <-ctx.Done():
			return
		}
		for isCongested := true; isCongested; isCongested = makeReport().IsCongested() {
			if wait.Sleep(ctx, admission.ReportInterval) != nil {
				return
			}
		}
		w.mutex.Lock()
		close(w.ended)
		w.ended = nil
		w.mutex.Unlock()
	}
}

func (s *Service) makeLoadReport() admission.Report {
	load := s.backend.GetLoad()
	s.waiters.mutex.Lock()
	defer s.waiters.mutex.Unlock()
	return s.waiters.table.MakeReport(load, time.Now())
}

func (s *Service) hasSpareCapacity() bool {
	return !s.Replica.Status().IsBusy && s.makeLoadReport().HasSpareCapacity()
}

// addLoadReport adds a report to the next response.
func (s *streamSession) addLoadReport() {
	s.metrics.loadReports.Inc()
	report := s.makeLoadReport()
	s.response.LoadReport, s.congestionEnded = bulwarkv1.NewLoadReport(report.Delay, report.IsStalled, report.IsOverloaded), nil
	if report.IsCongested() {
		s.congestionEnded = s.congestion.watchEnd()
	}
}
