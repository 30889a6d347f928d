package lab

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// Machine is one machine's part in a run on several. The machines share only
// copies of the council directory, and the wall clock.
type Machine struct {
	// Directory is a council directory that InitCouncil created. A load machine
	// needs only its council.json and genesis-entries.json.
	Directory string
	// Site selects this machine's members or clients. By default it has those of every site.
	Site string
	// MemberIDs, if set, selects this machine's members instead of Site.
	MemberIDs []certificate.MemberID
	// StartAt is when the load and the fault schedule start. By default that is
	// as soon as this machine is ready.
	StartAt time.Time
	// EventsPath, if set, is the faults.EventLog of RunMembers. If it has events, the machine
	// has restarted, and resumes the schedule that began at StartAt.
	EventsPath string
	Logger     *slog.Logger
}

func (m *Machine) listMembers(council *certificate.Council) (ids []certificate.MemberID, err error) {
	for _, id := range m.MemberIDs {
		if _, found := council.Membership().Find(id); !found {
			return nil, fmt.Errorf("the council in %s has no member %d", m.Directory, id)
		}
	}
	if len(m.MemberIDs) > 0 {
		return m.MemberIDs, nil
	}
	for _, member := range council.Membership().Members() {
		if m.Site == "" || member.Site == m.Site {
			ids = append(ids, member.ID)
		}
	}
	if len(ids) == 0 {
		return nil, fmt.Errorf("site %q is not one of %q", m.Site, workload.ListSites(council.Membership()))
	}
	return ids, nil
}

// OfferLoad offers load to a running council, and checks the responses. Of the
// faults it carries out only request floods; the others just get a window in the summary.
func (m *Machine) OfferLoad(ctx context.Context, options Load) (*Summary, error) {
	// Machines at different sites may be given the same seed.
	options.Seed = deriveSeed(options.Seed, m.Site)
	c, err := newClientSide(options, m.Directory)
	if err != nil {
		return nil, err
	}
	defer c.close()
	if _, err := m.listMembers(c.council); err != nil {
		return nil, err
	}
	sites := slices.DeleteFunc(workload.ListSites(c.council.Membership()), func(site string) bool { return m.Site != "" && site != m.Site })
	if err := c.connectClients(ctx, sites, func(string) dialFunc { return nil }); err != nil {
		return nil, err
	}
	statusesBefore := c.fetchStatuses(ctx)
	c.origin, err = m.getOrigin()
	if err != nil {
		return nil, err
	}
	m.Logger.Info("offering load", "start", c.origin, "duration", c.getDuration())
	if err := c.offerLoad(ctx); err != nil {
		return nil, err
	}
	c.recorder.Retry(ctx, c.clients, max(c.Timeout, recoveryTimeout))
	records, err := c.checkResponses()
	if err != nil {
		return nil, err
	}
	summary := buildSummary(records, c.origin, c.getDuration(), c.Faults, nil)
	summary.addStatuses(statusesBefore, c.fetchStatuses(ctx), records, c.council.Membership().FaultLimit())
	summary.LoadCPUSeconds, summary.Violations = roundHundredths(c.cpuSeconds), c.report.ListViolations()
	return summary, nil
}

func (m *Machine) getOrigin() (time.Time, error) {
	now := time.Now()
	switch wait := m.StartAt.Sub(now); {
	case m.StartAt.IsZero():
		return now.Add(startDelay), nil
	case wait < 0:
		return now, fmt.Errorf("this machine was ready %v after the start time %s", -wait.Round(time.Millisecond), m.StartAt.Format(time.RFC3339))
	default:
		return now.Add(wait), nil // keeps the monotonic reading
	}
}

// RunMembers runs this machine's members until ctx ends, and carries out its part of schedule.
func (m *Machine) RunMembers(ctx context.Context, schedule []faults.Fault, seed uint64) (totals harness.Totals, err error) {
	council, _, err := memberdir.LoadGenesis(m.Directory)
	if err != nil {
		return totals, err
	}
	ids, err := m.listMembers(council)
	if err = errors.Join(err, validateSchedule(schedule, council.Membership())); err != nil {
		return totals, err
	}
	options := harness.Options{Directory: m.Directory, Council: council, IDs: ids, Profile: new(wan.Profile), IsVolatile: hasPowerLoss(schedule)}
	if m.EventsPath != "" {
		options.Events, err = faults.OpenEventLog(m.EventsPath)
		if err != nil {
			return totals, err
		}
		defer func() { err = errors.Join(err, options.Events.Close()) }()
	}
	origin, err := m.getOrigin()
	if err != nil && options.Events != nil && options.Events.IsResumed {
		origin, options.ResumeOffset = m.StartAt, time.Since(m.StartAt)
	} else if err != nil {
		return totals, err
	}
	options.Events.Add(faults.Event{Kind: faults.EventStart, Members: faults.ConvertIDs(ids), Origin: origin})
	members, err := harness.Start(options)
	if err != nil {
		return totals, err
	}
	defer func() { err = errors.Join(err, members.Close()) }()
	m.Logger.Info("started members", "member_count", len(ids))
	var injectError error
	var group sync.WaitGroup
	group.Go(func() {
		for wait.Sleep(ctx, faults.AliveInterval) == nil {
			options.Events.Add(faults.Event{Kind: faults.EventAlive})
		}
	})
	group.Go(func() {
		if _, injectError = members.InjectFaults(ctx, schedule, origin, seed); injectError != nil {
			m.Logger.Error("the fault schedule failed", "error", injectError)
			options.Events.Add(faults.Event{Kind: faults.EventFailure, Error: injectError.Error()})
		}
	})
	if err := members.WaitUntilHealthy(ctx, 0); err == nil {
		m.Logger.Info("ready")
	} else if ctx.Err() == nil {
		m.Logger.Error("the members are not healthy", "error", err)
	}
	group.Wait()
	members.SaveMetrics(context.WithoutCancel(ctx))
	return members.GetTotals(), injectError
}

// CheckHistories merges the histories of all load machines, and checks them
// against each other and against the logs of this machine's stopped members.
// Only members that schedule could have made equivocate may be convicted.
func (m *Machine) CheckHistories(ctx context.Context, paths []string, schedule []faults.Fault) (*Summary, error) {
	c, err := newClientSide(Load{Faults: schedule}, m.Directory)
	if err != nil {
		return nil, err
	}
	ids, err := m.listMembers(c.council)
	if err != nil {
		return nil, err
	}
	var records []*record.Record
	for _, path := range paths {
		part, err := record.Read(path)
		if err != nil {
			return nil, err
		}
		records = append(records, part...)
	}
	if len(records) == 0 {
		return nil, fmt.Errorf("the histories %q hold no request", paths)
	}
	check.History(records, &c.report)
	c.oracle.CheckOutcomes(records, &c.report)

	first, last := records[0].Scheduled, records[0].Scheduled
	for _, current := range records {
		if !current.Class.IsFollowUp() {
			first, last = min(first, current.Scheduled), max(last, current.Scheduled)
		}
	}
	origin := m.StartAt
	if origin.IsZero() {
		origin = first.Time()
	}
	summary := buildSummary(records, origin, last.Time().Sub(origin), schedule, nil)
	ledger, err := checkLogs(ctx, StoredLogs{Directory: m.Directory, IDs: ids}, records, summary, &c.report)
	if err != nil {
		return nil, err
	}
	ledger.CheckConvictions(listPossibleEquivocators(schedule, c.council.Membership()), false, &c.report)
	summary.Violations = c.report.ListViolations()
	return summary, nil
}

func listPossibleEquivocators(schedule []faults.Fault, membership *certificate.Membership) (equivocators []certificate.MemberID) {
	for _, fault := range schedule {
		if fault.Target.DependsOnLeader() {
			fault.Target = faults.Target{Name: faults.TargetAll}
		}
		if ids, err := fault.Resolve(membership.Members()); err == nil && fault.Kind == faults.Equivocation {
			equivocators = append(equivocators, ids...)
		}
	}
	return equivocators
}
