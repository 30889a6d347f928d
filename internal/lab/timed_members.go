package lab

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// MemberReport is what one machine with members measured in a run. MergeReports combines those of all machines.
type MemberReport struct {
	IDs         []int                  `json:"ids"`
	Phases      []harness.MachineUsage `json:"phases"`
	Seconds     []harness.MachineUsage `json:"seconds"`
	ViewChanges []harness.ViewChange   `json:"view_changes"`
	Leaders     []harness.ViewLeader   `json:"leaders"`
	Restarts    []*harness.Restart     `json:"restarts"`
	// IsResumed says that the machine restarted during the run.
	IsResumed    bool  `json:"is_resumed,omitzero"`
	PeakRSSBytes int64 `json:"max_member_rss_bytes"`
	// Injections is parallel to the schedule, with nil for a fault that this machine did not start.
	Injections   []*faults.Injection `json:"injections"`
	Equivocators []int               `json:"equivocators"`
	Convictions  []check.Conviction  `json:"convictions"`
	RejoinCount  int                 `json:"rejoin_count"`
	// StageSamples holds the members' stage histograms, in the Prometheus text format.
	StageSamples []string `json:"stage_samples"`
	// Roots holds the Merkle root of the stored entries at the log size of each block after the generated ones. It stands in for the log,
	// which is too large to copy from every machine.
	Roots      map[uint64]certificate.Hash `json:"roots"`
	Violations []string                    `json:"violations"`
}

// TimedMembers is the members of one machine in a run on several.
type TimedMembers struct {
	// StoredLogs names the members.
	StoredLogs
	Load     *Load
	Timeline Timeline
	// IsProfiling has each member write a CPU profile of the load.
	IsProfiling bool
	// IsResumed says that the machine has restarted since the load began.
	IsResumed bool
}

// Run runs the members through the timeline, and carries out their part of the faults. It then stops them and checks their logs.
func (t *TimedMembers) Run(ctx context.Context) (_ *MemberReport, err error) {
	members, err := t.startMembers()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, members.Close()) }()
	timeline := t.Timeline
	restartContext, endRestarts := context.WithDeadline(ctx, timeline.End)
	defer endRestarts()
	restarts := make(chan []*harness.Restart, 1)
	go func() { restarts <- members.MeasureRestarts(restartContext, timeline.Start) }()
	var report check.Report
	if !t.IsResumed {
		startContext, cancel := context.WithDeadline(ctx, timeline.Start)
		defer cancel()
		// The members keep running after a late start, since the others may need them for a quorum.
		if err := members.WaitUntilHealthy(startContext, 0); err != nil {
			report.Addf(runValidity, "the members were not ready within the setup time: %v", err)
		}
	}
	result, err := measureMembers(ctx, members, t.Load, timeline, t.IsProfiling)
	if err != nil {
		return nil, err
	}
	result.IDs, result.IsResumed = faults.ConvertIDs(t.IDs), t.IsResumed

	recoveryContext, cancel := context.WithDeadline(ctx, timeline.End)
	defer cancel()
	if err := errors.Join(members.WaitUntilHealthy(recoveryContext, 0), members.WaitUntilBackfilled(recoveryContext)); err != nil {
		report.Addf(check.P6, "the members are not healthy %v after the faults ended: %v", timeline.End.Sub(timeline.FaultsEnd), err)
	}
	members.SaveMetrics(recoveryContext)
	result.StageSamples = readStageSamples(t.Directory)
	if err := wait.Sleep(ctx, time.Until(timeline.End)); err != nil {
		return nil, err
	}
	totals := members.GetTotals()
	result.ViewChanges, result.PeakRSSBytes, result.Equivocators = members.ListViewChanges(), totals.PeakRSSBytes, faults.ConvertIDs(totals.Equivocators)
	result.Leaders, result.Restarts = members.ListLeaders(), <-restarts
	for _, exit := range totals.Exits {
		report.Addf(check.P6, "%s", exit)
	}
	if err := errors.Join(wait.Sleep(ctx, stopDelay), members.Close()); err != nil {
		return nil, err
	}
	err = t.read(&report, func(ledger *check.Ledger, longest *logstore.Store) error {
		return result.addLog(ledger, longest, t.GeneratedSize, &report)
	})
	result.Violations = report.ListViolations()
	return result, err
}

// startMembers leaves out the members that a fault kills at the start of the load, so that they do not catch up before it ends.
func (t *TimedMembers) startMembers() (*harness.Members, error) {
	council, _, err := memberdir.LoadGenesis(t.Directory)
	if err != nil {
		return nil, err
	}
	if err := validateSchedule(t.Load.Faults, council.Membership()); err != nil {
		return nil, err
	}
	options := harness.Options{
		Directory: t.Directory, Council: council, IDs: t.IDs, Profile: new(wan.Profile), HasRemoteClients: true, IsVolatile: hasPowerLoss(t.Load.Faults),
	}
	if t.IsResumed {
		options.ResumeOffset = time.Since(t.Timeline.Start)
	}
	for _, fault := range t.Load.Faults {
		if fault.Kind == faults.Kill && fault.Start() == 0 && fault.End() > options.ResumeOffset && !fault.Target.DependsOnLeader() {
			ids, _ := fault.Resolve(council.Membership().Members()) // validateSchedule has checked it
			options.AbsentIDs = append(options.AbsentIDs, ids...)
		}
		if fault.Kind == faults.PowerLoss && fault.IsExternal() {
			options.KeepsUsage = true
		}
	}
	return harness.Start(options)
}

// measureMembers carries out the faults and samples the phases. It returns at timeline.FaultsEnd or later.
func measureMembers(ctx context.Context, members *harness.Members, load *Load, timeline Timeline, isProfiling bool) (*MemberReport, error) {
	result := new(MemberReport)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		faultContext, cancel := context.WithDeadline(ctx, timeline.FaultsEnd)
		defer cancel()
		result.Injections, err = members.InjectFaults(faultContext, load.Faults, timeline.Start, load.Seed)
		if err != nil {
			return err
		}
		return wait.Sleep(ctx, time.Until(timeline.FaultsEnd))
	})
	group.Go(func() (err error) {
		result.Phases, err = members.MeasurePhases(ctx, "phases", timeline.Start, load.ListBoundaries(), load.Faults)
		return err
	})
	group.Go(func() (err error) {
		result.Seconds, err = members.MeasurePhases(ctx, "seconds", timeline.Start, load.listSecondBoundaries(), load.Faults)
		return err
	})
	if isProfiling {
		group.Go(func() error {
			if err := wait.Sleep(ctx, time.Until(timeline.Start)); err != nil {
				return err
			}
			members.SetProfiling(true)
			defer members.SetProfiling(false)
			return wait.Sleep(ctx, time.Until(timeline.Start.Add(load.getDuration())))
		})
	}
	return result, group.Wait()
}

// addLog takes only those roots from the block headers of longest that the checker computes from the entries too.
func (r *MemberReport) addLog(ledger *check.Ledger, longest *logstore.Store, generatedSize uint64, report *check.Report) error {
	r.Convictions, r.RejoinCount, r.Roots = ledger.Convictions, ledger.RejoinCount, map[uint64]certificate.Hash{}
	if longest == nil {
		return nil // the check of the logs has reported it
	}
	if err := longest.ScanBlocks(1, func(block *certificate.Block) error {
		header := &block.Header
		if header.LogSize >= generatedSize && report.Expect(check.SignedRoot, ledger.HasRoot(header.LogSize, header.Root), "the root of block %d is not that of its entries", header.Height) {
			r.Roots[header.LogSize] = header.Root
		}
		return nil
	}); err != nil {
		return fmt.Errorf("read the blocks of the longest log: %w", err)
	}
	return nil
}
