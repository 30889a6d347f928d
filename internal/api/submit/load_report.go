package submit

import (
	"context"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// congestionWatcher tells the streams that have reported a stall or an overload when it has
// ended, and all streams when the member's lag changes, so that clients need not poll.
type congestionWatcher struct {
	requested wait.Signal

	mutex sync.Mutex
	// ended is nil unless a stream waits for it.
	ended chan struct{}
	lag   admission.LagFilter
	// lagChanged is closed and replaced at each change of lag.
	lagChanged chan struct{}
}

func newCongestionWatcher() *congestionWatcher {
	return &congestionWatcher{requested: wait.NewSignal(), lagChanged: make(chan struct{})}
}

// watchLag returns the lag to report, and a channel that is closed once it changes.
func (w *congestionWatcher) watchLag() (time.Duration, <-chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.lag.GetLag(), w.lagChanged
}

// ObserveLag takes the replica's latest measurement of its lag. It does not block.
func (s *Service) ObserveLag(measured time.Duration) {
	w := s.congestion
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.lag.Update(measured, time.Now()) {
		s.Logger.Info("reporting another lag to clients", "lag", w.lag.GetLag().String())
		close(w.lagChanged)
		w.lagChanged = make(chan struct{})
	}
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
	lag, lagChanged := s.congestion.watchLag()
	s.response.LoadReport = bulwarkv1.NewLoadReport(report.Delay, report.IsStalled, report.IsOverloaded)
	s.response.LoadReport.SetLag(lag)
	s.congestionEnded, s.lagChanged = nil, lagChanged
	if report.IsCongested() {
		s.congestionEnded = s.congestion.watchEnd()
	}
}
