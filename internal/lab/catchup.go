package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
	"github.com/bulwark-council/bulwark/internal/lab/load"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// catchUpTimeout bounds one measurement.
	catchUpTimeout        = 15 * time.Minute
	catchUpRequestTimeout = 30 * time.Second
)

// CatchUpOptions configures MeasureCatchUp.
type CatchUpOptions struct {
	// Directory is a stopped council, in which the members in Returning lag.
	Directory string
	Returning []certificate.MemberID
	Rate      float64
	// Window is the length of the load before the return, and after the catch-up.
	Window time.Duration
	// Faults count from the return, and end with the catch-up.
	Faults []faults.Fault
	Logger *slog.Logger
}

// CatchUpSummary is the result of MeasureCatchUp.
type CatchUpSummary struct {
	// VotingSeconds runs from the start of the returning processes until all of them vote.
	VotingSeconds float64 `json:"voting_s"`
	// CompleteSeconds runs until they also hold the whole log, which is later after a snapshot start.
	CompleteSeconds float64 `json:"complete_s"`
	// Before, During and After divide the requests at the return and at CompleteSeconds.
	Before record.Statistics `json:"before"`
	During record.Statistics `json:"during"`
	After  record.Statistics `json:"after"`

	ReturningCPUSeconds   float64  `json:"returning_cpu_seconds"`
	ReturningPeakRSSBytes int64    `json:"returning_max_rss_bytes"`
	ViewChangeCount       int      `json:"view_change_count"`
	Violations            []string `json:"violations"`
}

// WriteText writes the summary for a terminal.
func (s *CatchUpSummary) WriteText(output io.Writer) error {
	_, err := fmt.Fprintf(output, "Voting after %.1f s, complete after %.1f s (%.0f CPU seconds, %d MiB). Before, during, after: p50 %.1f, %.1f, %.1f ms; p99 %.1f, %.1f, %.1f ms. "+
		"Failed requests %d, view changes %d, violations %d.\n",
		s.VotingSeconds, s.CompleteSeconds, s.ReturningCPUSeconds, s.ReturningPeakRSSBytes>>20,
		s.Before.P50, s.During.P50, s.After.P50, s.Before.P99, s.During.P99, s.After.P99,
		s.Before.FailedCount+s.During.FailedCount+s.After.FailedCount, s.ViewChangeCount, len(s.Violations))
	return err
}

type catchUpExperiment struct {
	*clientSide
	options CatchUpOptions
	// present are the members that run from the start.
	present                 *harness.Members
	returnedAt, completedAt time.Time
	summary                 CatchUpSummary
}

// MeasureCatchUp runs a council under load without some members, then starts
// them and times how long they take to vote and to hold the whole log.
func MeasureCatchUp(ctx context.Context, options CatchUpOptions) (_ *CatchUpSummary, err error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	e := &catchUpExperiment{options: options}
	e.clientSide, err = newClientSide(Load{Faults: options.Faults}, options.Directory)
	if err != nil {
		return nil, err
	}
	ids, err := provision.ListMembers(options.Directory)
	if err != nil {
		return nil, err
	}
	present := slices.DeleteFunc(slices.Clone(ids), func(id certificate.MemberID) bool { return slices.Contains(options.Returning, id) })
	if len(present)+len(options.Returning) != len(ids) || len(present) < e.council.Membership().QuorumSize() {
		return nil, fmt.Errorf("the returning members %v must be distinct members and leave a quorum", options.Returning)
	}
	e.present, err = e.startMembers(present)
	if err != nil {
		return nil, err
	}
	defer func() { e.close(); err = errors.Join(err, e.present.Close()) }()
	if err := e.present.WaitUntilHealthy(ctx, 0); err != nil {
		return nil, fmt.Errorf("the council did not start: %w", err)
	}
	if err := e.connectClients(ctx, workload.ListSites(e.council.Membership()), e.present.NewClientDialer); err != nil {
		return nil, err
	}
	if err := e.runLoadAndReturn(ctx); err != nil {
		return nil, err
	}
	records, err := e.checkResponses()
	summarizeWindow := func(start, end time.Time) record.Statistics {
		return record.Summarize(record.SelectWindow(records, certificate.TimestampOf(start), certificate.TimestampOf(end)), end.Sub(start))
	}
	e.summary.Before = summarizeWindow(e.returnedAt.Add(-options.Window), e.returnedAt)
	e.summary.During = summarizeWindow(e.returnedAt, e.completedAt)
	e.summary.After = summarizeWindow(e.completedAt, e.completedAt.Add(options.Window))
	e.summary.CompleteSeconds, e.summary.Violations = roundHundredths(e.completedAt.Sub(e.returnedAt).Seconds()), e.report.ListViolations()
	return &e.summary, err
}

func (e *catchUpExperiment) startMembers(ids []certificate.MemberID) (*harness.Members, error) {
	return harness.Start(harness.Options{
		Directory: e.options.Directory, Council: e.council, IDs: ids, Profile: new(wan.Profile), IsVolatile: hasPowerLoss(e.Faults),
	})
}

func (e *catchUpExperiment) runLoadAndReturn(ctx context.Context) (err error) {
	e.origin = time.Now().Add(startDelay)
	var isFinished atomic.Bool
	arrivals := workload.Poisson{Seed: 1, Phases: []workload.Phase{{Rate: e.options.Rate, Duration: catchUpTimeout}}, End: catchUpTimeout}.Generate(e.origin)
	var group errgroup.Group
	group.Go(func() error {
		return e.recorder.Offer(ctx, e.origin, load.Stream{Clients: e.clients, Timeout: catchUpRequestTimeout, Arrivals: func(yield func(workload.Arrival) bool) {
			arrivals(func(arrival workload.Arrival) bool { return !isFinished.Load() && yield(arrival) })
		}})
	})
	var returning *harness.Members
	defer func() {
		isFinished.Store(true)
		if err = errors.Join(err, group.Wait()); returning != nil {
			err = errors.Join(err, returning.Close())
		}
	}()
	if err := wait.Sleep(ctx, time.Until(e.origin.Add(settlingTime+e.options.Window))); err != nil {
		return err
	}
	e.options.Logger.Info("starting the returning members", "count", len(e.options.Returning))
	viewChangeCount := e.present.GetTotals().ViewChangeCount
	e.returnedAt = time.Now()
	if returning, err = e.startMembers(e.options.Returning); err != nil {
		return err
	}
	if err := e.waitUntilComplete(ctx, returning); err != nil {
		return err
	}
	totals := returning.GetTotals()
	e.summary.ReturningCPUSeconds, e.summary.ReturningPeakRSSBytes = roundHundredths(totals.CPUSeconds), totals.PeakRSSBytes
	e.summary.ViewChangeCount = e.present.GetTotals().ViewChangeCount - viewChangeCount
	return wait.Sleep(ctx, time.Until(e.completedAt.Add(e.options.Window)))
}

// waitUntilComplete injects the faults until the returning members vote and hold the whole log.
func (e *catchUpExperiment) waitUntilComplete(ctx context.Context, returning *harness.Members) error {
	var logSize uint64
	for _, current := range e.recorder.ListRecords() {
		if current.IsCertified() {
			logSize = max(logSize, current.LogSize)
		}
	}
	faultContext, endFaults := context.WithCancel(ctx)
	var injectors errgroup.Group
	for _, members := range []*harness.Members{e.present, returning} {
		injectors.Go(func() error {
			_, err := members.InjectFaults(faultContext, e.Faults, e.returnedAt, 1)
			return err
		})
	}
	err := returning.WaitUntilHealthy(ctx, logSize)
	e.summary.VotingSeconds = roundHundredths(time.Since(e.returnedAt).Seconds())
	if err == nil {
		err = returning.WaitUntilBackfilled(ctx)
	}
	e.completedAt = time.Now()
	endFaults()
	return errors.Join(err, injectors.Wait())
}
