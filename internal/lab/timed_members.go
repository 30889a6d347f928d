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
	IDs          []int                  `json:"ids"`
	Phases       []harness.MachineUsage `json:"phases"`
	ViewChanges  []harness.ViewChange   `json:"view_changes"`
	PeakRSSBytes int64                  `json:"max_member_rss_bytes"`
	// Injections is parallel to the schedule, with nil for a fault that this machine did not start.
	Injections   []*faults.Injection `json:"injections"`
	Equivocators []int               `json:"equivocators"`
	Convictions  []check.Conviction  `json:"convictions"`
	RejoinCount  int                 `json:"rejoin_count"`
	// StageSamples holds the members' stage histograms, in the Prometheus text format.
	StageSamples []string `json:"stage_samples"`
	// Roots holds the Merkle root of the stored entries at the log size of each block. It stands in for the log,
	// which is too large to copy from every machine.
	Roots      map[uint64]certificate.Hash `json:"roots"`
	Violations []string                    `json:"violations"`
}

// RunTimedMembers runs the members of the directory with the given IDs through timeline, and carries out their part of
// the faults of load. It then stops them and checks their logs. If isProfiling, each writes a CPU profile of the load.
func RunTimedMembers(ctx context.Context, directory string, ids []certificate.MemberID, load *Load, timeline Timeline, isProfiling bool) (_ *MemberReport, err error) {
	council, _, err := memberdir.LoadGenesis(directory)
	if err != nil {
		return nil, err
	}
	if err := validateSchedule(load.Faults, council.Membership()); err != nil {
		return nil, err
	}
	members, err := harness.Start(harness.Options{
		Directory: directory, Council: council, IDs: ids, Profile: new(wan.Profile), HasRemoteClients: true, IsVolatile: hasPowerLoss(load.Faults),
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, members.Close()) }()
	startContext, cancel := context.WithDeadline(ctx, timeline.Start)
	defer cancel()
	var report check.Report
	// The members keep running after a late start, since the others may need them for a quorum.
	if err := members.WaitUntilHealthy(startContext, 0); err != nil {
		report.Addf(runValidity, "the members were not ready within the setup time: %v", err)
	}
	result, err := measureMembers(ctx, members, load, timeline, isProfiling)
	if err != nil {
		return nil, err
	}
	result.IDs = faults.ConvertIDs(ids)

	recoveryContext, cancel := context.WithDeadline(ctx, timeline.End)
	defer cancel()
	if err := errors.Join(members.WaitUntilHealthy(recoveryContext, 0), members.WaitUntilBackfilled(recoveryContext)); err != nil {
		report.Addf(check.P6, "the members are not healthy %v after the faults ended: %v", timeline.End.Sub(timeline.FaultsEnd), err)
	}
	members.SaveMetrics(recoveryContext)
	result.StageSamples = readStageSamples(directory)
	if err := wait.Sleep(ctx, time.Until(timeline.End)); err != nil {
		return nil, err
	}
	totals := members.GetTotals()
	result.ViewChanges, result.PeakRSSBytes, result.Equivocators = members.ListViewChanges(), totals.PeakRSSBytes, faults.ConvertIDs(totals.Equivocators)
	for _, exit := range totals.Exits {
		report.Addf(check.P6, "%s", exit)
	}
	if err := errors.Join(wait.Sleep(ctx, stopDelay), members.Close()); err != nil {
		return nil, err
	}
	err = readLogs(directory, ids, &report, func(ledger *check.Ledger, longest *logstore.Store) error {
		return result.addLog(ledger, longest, &report)
	})
	result.Violations = report.ListViolations()
	return result, err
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
		result.Phases, err = members.MeasurePhases(ctx, timeline.Start, load.listBoundaries(), load.Faults)
		return err
	})
	if isProfiling {
		group.Go(func() error {
			if err := wait.Sleep(ctx, time.Until(timeline.Start)); err != nil {
				return err
			}
			members.SetProfiling(true)
			defer members.SetProfiling(false)
			return wait.Sleep(ctx, load.getDuration())
		})
	}
	return result, group.Wait()
}

// addLog takes only those roots from the block headers of longest that the checker computes from the entries too.
func (r *MemberReport) addLog(ledger *check.Ledger, longest *logstore.Store, report *check.Report) error {
	r.Convictions, r.RejoinCount, r.Roots = ledger.Convictions, ledger.RejoinCount, map[uint64]certificate.Hash{}
	if longest == nil {
		return nil // the check of the logs has reported it
	}
	if err := longest.ScanBlocks(1, func(block *certificate.Block) error {
		header := &block.Header
		if report.Expect(check.SignedRoot, ledger.HasRoot(header.LogSize, header.Root), "the root of block %d is not that of its entries", header.Height) {
			r.Roots[header.LogSize] = header.Root
		}
		return nil
	}); err != nil {
		return fmt.Errorf("read the blocks of the longest log: %w", err)
	}
	return nil
}
