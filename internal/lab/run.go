package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/provision"
)

const (
	// recoveryTimeout is how long all members have to vote again after the last fault.
	recoveryTimeout = time.Minute
	// startDelay lets the generators start before their first request is due.
	startDelay = 50 * time.Millisecond
)

// Options configures Run.
type Options struct {
	Load
	// MemberCount defaults to the total of Profile, or else to 31.
	MemberCount int
	// Profile is nil for no delay.
	Profile *wan.Profile
	// LeaderOrder lists the preferred sites of the leader, best first.
	LeaderOrder []string
	// MemberCPUs, if set, is a CPU list for taskset, such as "0-7", to which the members are confined.
	MemberCPUs string
	// Policy is Cedar text that replaces the workload's.
	Policy string
	// Directory, if set, is a new directory that keeps the council with its
	// members' data, logs and final metrics.
	Directory string
	// IsProfiling writes a CPU profile of the load to each member's directory,
	// and one of the clients to Directory.
	IsProfiling bool
	// MeasuresPhases adds Summary.Phases, for which it reads every member's metrics during the load.
	MeasuresPhases bool
	Logger         *slog.Logger
}

// experiment is one run on a council of local processes.
type experiment struct {
	*clientSide
	options    Options
	ids        []certificate.MemberID
	members    *harness.Members
	injections []*faults.Injection
	// before and after are the totals at the start and the end of the load.
	before, after harness.Totals
	phaseUsage    []harness.MachineUsage
	haltReason    string
	capacity      float64
}

// Run creates a council, starts it, runs the load and the faults, and checks the result.
func Run(ctx context.Context, options Options) (summary *Summary, err error) {
	if options.Directory == "" {
		options.Directory, err = os.MkdirTemp("", "bulwark-lab-")
		if err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(options.Directory)) }()
	}
	e := &experiment{options: options}
	if err := e.startCouncil(); err != nil {
		return nil, err
	}
	defer func() { e.close(); err = errors.Join(err, e.members.Close()) }()
	if err := e.waitUntilReady(ctx); err != nil {
		return nil, err
	}
	e.capacity, err = e.calibrateFloods(ctx)
	if err != nil {
		return nil, err
	}
	if err := e.runLoadAndFaults(ctx); err != nil {
		return nil, err
	}
	e.checkRecovery(ctx)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	e.close()
	e.members.SaveMetrics(ctx)
	if err := e.members.Close(); err != nil {
		return nil, err
	}
	return e.checkResults(ctx)
}

func (e *experiment) startCouncil() (err error) {
	options := &e.options
	layout := provision.Options{
		Directory: options.Directory, MemberCount: cmp.Or(options.MemberCount, provision.DefaultMemberCount),
		Policy: options.Policy, LeaderOrder: options.LeaderOrder,
	}
	if options.Profile != nil {
		layout.Sites = planSites(options.Profile, options.MemberCount)
	}
	if _, err := InitCouncil(layout); err != nil {
		return err
	}
	e.clientSide, err = newClientSide(options.Load, options.Directory)
	if err != nil {
		return err
	}
	e.ids, err = provision.ListMembers(options.Directory)
	if err != nil {
		return err
	}
	options.Logger.Info("starting the council", "member_count", len(e.ids), "directory", options.Directory)
	e.members, err = harness.Start(harness.Options{
		Directory: options.Directory, Council: e.council, IDs: e.ids,
		Profile: cmp.Or(options.Profile, new(wan.Profile)), IsVolatile: hasPowerLoss(e.Faults), CPUs: options.MemberCPUs,
	})
	return err
}

func (e *experiment) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := e.members.WaitUntilHealthy(ctx, 0); err != nil {
		return fmt.Errorf("the council did not start: %w", err)
	}
	if e.ClientCount > 0 {
		e.members.UseRuntimeTimers()
	}
	e.networkPath = e.members.GetNetworkPath()
	return e.connectClients(ctx, workload.ListSites(e.council.Membership()), e.members.NewClientDialer)
}

// runLoadAndFaults ends the faults that are still active only when every request has ended.
func (e *experiment) runLoadAndFaults(ctx context.Context) (resultError error) {
	e.options.Logger.Info("offering load", "duration", e.getDuration(), "fault_count", len(e.Faults))
	if e.options.IsProfiling {
		stopProfile, err := harness.StartProfile(e.options.Directory)
		if err != nil {
			return err
		}
		e.members.SetProfiling(true)
		defer func() {
			e.members.SetProfiling(false)
			resultError = errors.Join(resultError, stopProfile())
		}()
	}
	e.origin, e.before = time.Now().Add(startDelay), e.members.GetTotals()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	waitForSamples := e.startPhaseMeasurement(ctx)
	faultContext, endFaults := context.WithCancel(ctx)
	faultResult := make(chan error)
	go func() {
		var err error
		e.injections, err = e.members.InjectFaults(faultContext, e.Faults, e.origin, e.Seed)
		if err != nil {
			cancel(err)
		}
		faultResult <- err
	}()
	loadError := e.offerLoad(ctx)
	e.after = e.members.GetTotals()
	if loadError != nil {
		cancel(loadError)
	}
	waitForSamples()
	endFaults()
	return cmp.Or(<-faultResult, loadError)
}

// checkRecovery waits for every member to vote again, and then retries certified requests.
func (e *experiment) checkRecovery(ctx context.Context) {
	e.options.Logger.Info("waiting for all members to catch up")
	var logSize uint64
	for _, current := range e.recorder.ListRecords() {
		logSize = max(logSize, current.GetMinLogSize())
	}
	recoveryContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	switch err := e.members.WaitUntilHealthy(recoveryContext, logSize); {
	case err == nil:
		e.recorder.Retry(ctx, e.clients, max(e.Timeout, recoveryTimeout))
	case errors.Is(err, harness.ErrHalted) && e.countDamagedMembers() > e.council.Membership().FaultLimit():
		e.haltReason = err.Error()
	default:
		e.report.Addf(check.P6, "the council is not healthy after the faults ended: %v", err)
	}
}

func (e *experiment) countDamagedMembers() int {
	var damaged []certificate.MemberID
	for _, injection := range e.injections {
		if injection != nil && injection.Kind.DamagesDisk() {
			damaged = append(damaged, injection.Members...)
		}
	}
	slices.Sort(damaged)
	return len(slices.Compact(damaged))
}

func (e *experiment) checkResults(ctx context.Context) (*Summary, error) {
	e.options.Logger.Info("checking the responses and the members' logs")
	records, err := e.checkResponses()
	if err != nil {
		return nil, err
	}
	started := slices.DeleteFunc(slices.Clone(e.injections), func(injection *faults.Injection) bool { return injection == nil })
	check.Outages(records, e.council.Membership(), started, &e.report)

	summary := buildSummary(records, e.origin, e.getDuration(), e.Faults, e.injections)
	ledger, err := checkLogs(ctx, StoredLogs{Directory: e.options.Directory, IDs: e.ids}, records, summary, &e.report)
	if err != nil {
		return nil, err
	}
	totals := e.members.GetTotals()
	ledger.CheckConvictions(totals.Equivocators, e.haltReason == "", &e.report)
	summary.MemberCount, summary.HaltReason, summary.LoadCPUSeconds = len(e.ids), e.haltReason, roundHundredths(e.cpuSeconds)
	summary.Capacity, summary.MemberStages = e.capacity, summarizeStages(readStageSamples(e.options.Directory))
	e.addPhases(summary, records)
	summary.ViewChangeCount = Count(totals.ViewChangeCount - e.before.ViewChangeCount)
	summary.MemberCPUSeconds = roundHundredths(e.after.CPUSeconds - e.before.CPUSeconds)
	summary.MaxMemberRSSBytes, summary.InterSiteBytes = totals.PeakRSSBytes, Count(e.after.InterSiteBytes-e.before.InterSiteBytes)
	summary.Violations = e.report.ListViolations()
	return summary, nil
}
