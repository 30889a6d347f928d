package harness

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/byzantine"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
	"github.com/bulwark-council/bulwark/internal/replica"
)

// Options configures Members.
type Options struct {
	// Directory is a council directory.
	Directory string
	Council   *certificate.Council
	// IDs are the members that run on this machine.
	IDs []certificate.MemberID
	// AbsentIDs are those of IDs that start only when a fault that kills them has ended.
	AbsentIDs []certificate.MemberID
	// Profile lists the sites in the order of workload.ListSites.
	Profile *wan.Profile
	// HasRemoteClients says that the clients run on other machines.
	HasRemoteClients bool
	// IsVolatile makes a killed member lose its unsynced writes.
	IsVolatile bool
	// CPUs, if set, is the CPU list with which taskset starts each member.
	CPUs string
	// Events, if set, gets the faults as they are carried out, and the members' views and exits.
	Events *faults.EventLog
	// ResumeOffset is the part of a schedule that had passed when this machine restarted, or 0.
	ResumeOffset time.Duration
	// KeepsUsage has MeasurePhases keep its results in Directory, for a machine that restarts.
	KeepsUsage bool
}

// Members is the member processes on this machine. It is safe for concurrent use.
type Members struct {
	options    Options
	executable string
	scratch    string
	sites      []string
	network    *wan.Network
	processes  *localcouncil.Council

	mutex       sync.Mutex
	states      map[certificate.MemberID]*memberState
	isProfiling bool
	totals      Totals
	// newViews holds the time at which each view was first reported.
	newViews map[viewID]time.Time
	// leaders holds the leader of each view in which a member has been.
	leaders map[viewID]certificate.MemberID
	// isClosing ends the count of newViews, since a leader that stops hands over.
	isClosing bool
}

type memberState struct {
	faults []faults.Fault
	// cpuSeconds covers all processes of the member.
	cpuSeconds float64
	// commands, latest and startTime belong to the current process. commands is nil before the first.
	commands  io.Writer
	latest    *report
	startTime time.Time
}

// Totals is what all processes, including killed ones, have reported so far.
type Totals struct {
	CPUSeconds     float64 `json:"member_cpu_seconds"`
	PeakRSSBytes   int64   `json:"max_member_rss_bytes"`
	InterSiteBytes uint64  `json:"inter_site_bytes"`
	// ViewChangeCount is the number of views whose new-view message reached a member.
	ViewChangeCount int `json:"view_change_count"`
	// Equivocators are the members that have sent conflicting votes.
	Equivocators []certificate.MemberID `json:"-"`
	// Exits describes each process that ended by itself.
	Exits []string `json:"-"`
}

// Start starts the members. The caller must close the result.
func Start(options Options) (_ *Members, err error) {
	m := &Members{
		options: options, sites: workload.ListSites(options.Council.Membership()),
		states: map[certificate.MemberID]*memberState{}, newViews: map[viewID]time.Time{}, leaders: map[viewID]certificate.MemberID{},
	}
	if len(m.sites) > wan.MaxSiteCount {
		return nil, fmt.Errorf("the council has %d sites, and the lab supports %d", len(m.sites), wan.MaxSiteCount)
	}
	for _, id := range options.IDs {
		m.states[id] = &memberState{latest: new(report)}
	}
	m.executable, err = os.Executable()
	if err != nil {
		return nil, err
	}
	if options.CPUs != "" {
		if output, err := exec.Command("taskset", "--cpu-list", options.CPUs, "true").CombinedOutput(); err != nil {
			return nil, fmt.Errorf("confine the members to CPUs %q: %w: %.200q", options.CPUs, err, output)
		}
	}
	m.scratch, err = os.MkdirTemp(options.Directory, "scratch-")
	if err != nil {
		return nil, err
	}
	m.processes = localcouncil.New(localcouncil.Options{Directory: options.Directory, Command: m.buildCommand, OnExit: m.recordExit})
	m.network, err = wan.Create(m.GetNetworkPath(), options.Profile)
	if err != nil {
		return nil, errors.Join(err, m.Close())
	}
	if options.HasRemoteClients {
		m.network.SetRemoteClients()
	}
	presentIDs := slices.DeleteFunc(slices.Clone(options.IDs), func(id certificate.MemberID) bool { return slices.Contains(options.AbsentIDs, id) })
	if err := m.processes.StartMembers(presentIDs...); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

// Close stops the members cleanly. It may be called again.
func (m *Members) Close() error {
	m.mutex.Lock()
	m.isClosing = true
	m.mutex.Unlock()
	m.processes.Close()
	return os.RemoveAll(m.scratch)
}

// GetNetworkPath returns the file with which another process joins the emulated network.
func (m *Members) GetNetworkPath() string { return filepath.Join(m.scratch, "network") }

func (m *Members) buildCommand(id certificate.MemberID, _ string) *exec.Cmd {
	process := exec.Command(m.executable, AgentCommand)
	if m.options.CPUs != "" {
		process = exec.Command("taskset", "--cpu-list", m.options.CPUs, m.executable, AgentCommand)
	}
	commands, inputError := process.StdinPipe()
	reports, outputError := process.StdoutPipe()
	process.Err = errors.Join(process.Err, inputError, outputError)
	if process.Err != nil {
		return process
	}
	latest := new(report)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.states[id].commands, m.states[id].latest = commands, latest
	m.states[id].startTime = time.Now()
	m.sendCommand(id)
	go m.readReports(id, reports, latest)
	return process
}

// sendCommand needs the mutex.
func (m *Members) sendCommand(id certificate.MemberID) {
	state := m.states[id]
	if state.commands == nil {
		return
	}
	// A dead process cannot be written to. Its successor gets the command at its start.
	_ = json.NewEncoder(state.commands).Encode(command{
		Directory: provision.GetMemberPath(m.options.Directory, id), NetworkPath: m.GetNetworkPath(), IsVolatile: m.options.IsVolatile,
		Faults: state.faults, IsProfiling: m.isProfiling,
	})
}

func (m *Members) readReports(id certificate.MemberID, reports io.Reader, latest *report) {
	for decoder := json.NewDecoder(reports); ; {
		var next report
		err := decoder.Decode(&next)
		m.mutex.Lock()
		if err != nil {
			*latest = report{State: "stopped"}
			m.mutex.Unlock()
			return
		}
		m.totals.CPUSeconds += next.CPUSeconds - latest.CPUSeconds
		m.states[id].cpuSeconds += next.CPUSeconds - latest.CPUSeconds
		m.totals.PeakRSSBytes = max(m.totals.PeakRSSBytes, next.PeakRSSBytes)
		if next.HasEquivocated && !slices.Contains(m.totals.Equivocators, id) {
			m.totals.Equivocators = append(m.totals.Equivocators, id)
		}
		for _, view := range next.NewViews {
			if !m.isClosing && m.newViews[view].IsZero() {
				m.newViews[view] = time.Now()
			}
		}
		isNewView := len(next.LeaderOrder) > 0 && (len(latest.LeaderOrder) == 0 || next.viewID != latest.viewID || next.LeaderOrder[0] != latest.LeaderOrder[0])
		if len(next.LeaderOrder) > 0 && next.State == replica.StateVoting.String() {
			m.leaders[next.viewID] = next.LeaderOrder[0]
		}
		*latest = next
		m.mutex.Unlock()
		if isNewView {
			m.options.Events.Add(faults.Event{Kind: faults.EventView, Members: []int{int(id)}, Epoch: next.Epoch, View: next.View, Leader: int(next.LeaderOrder[0])})
		}
	}
}

// recordExit ignores a member that exits with an injected disk error, as the manual says it does.
func (m *Members) recordExit(id certificate.MemberID, err error) {
	if strings.Contains(err.Error(), byzantine.InjectedErrorText) {
		return
	}
	m.options.Events.Add(faults.Event{Kind: faults.EventExit, Members: []int{int(id)}, Error: err.Error()})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.totals.Exits = append(m.totals.Exits, fmt.Sprintf("member %d stopped by itself: %v", id, err))
}

// GetTotals returns the totals, which are at most one report interval old.
func (m *Members) GetTotals() Totals {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	totals := m.totals
	totals.ViewChangeCount, totals.InterSiteBytes = len(m.newViews), m.network.CountInterSiteBytes()
	return totals
}

// SetProfiling starts or ends a CPU profile, cpu.pprof, in each member's directory.
func (m *Members) SetProfiling(isProfiling bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isProfiling = isProfiling
	for id := range m.states {
		m.sendCommand(id)
	}
}

// UseRuntimeTimers sets wan.Network.UsesRuntimeTimers for the clients. Call it before they connect.
func (m *Members) UseRuntimeTimers() { m.network.UsesRuntimeTimers = true }

// NewClientDialer returns the dial function of the clients at site.
func (m *Members) NewClientDialer(site string) func(context.Context, certificate.Member) (net.Conn, error) {
	return NewClientDialer(m.network, m.sites, site)
}

// NewClientDialer returns the dial function of the clients at site, which is one of sites.
func NewClientDialer(network *wan.Network, sites []string, site string) func(context.Context, certificate.Member) (net.Conn, error) {
	local := wan.NewClientEndpoint(slices.Index(sites, site))
	return func(ctx context.Context, member certificate.Member) (net.Conn, error) {
		return network.Dial(ctx, local, getEndpoint(sites, &member), member.APIAddress)
	}
}

// ErrHalted means that too many members lost their disks for the council to continue.
var ErrHalted = errors.New("the council is halted")

// WaitUntilHealthy waits until every member that has been started votes, has at least logSize entries,
// has convicted every equivocator, and has committed a block since the call.
func (m *Members) WaitUntilHealthy(ctx context.Context, logSize uint64) error {
	height := m.findLatestReport().Height + 1
	for ticks := time.Tick(reportInterval / 2); ; {
		isFinal, err := m.checkHealth(height, logSize)
		if isFinal {
			return err
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return err
		}
	}
}

func (m *Members) checkHealth(height, logSize uint64) (isFinal bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.totals.Exits) > 0 {
		return true, errors.New(m.totals.Exits[0])
	}
	for _, id := range m.options.IDs {
		latest := m.states[id].latest
		switch {
		case strings.HasPrefix(latest.Reason, "council is halted"):
			return true, fmt.Errorf("%w: member %d says: %s", ErrHalted, id, latest.Reason)
		case err != nil || m.states[id].commands == nil:
		case latest.State != replica.StateVoting.String():
			err = fmt.Errorf("member %d is %s (%s)", id, cmp.Or(latest.State, "starting"), latest.Reason)
		case latest.Height < height || latest.LogSize < logSize:
			err = fmt.Errorf("member %d has height %d and %d entries, expected at least %d and %d", id, latest.Height, latest.LogSize, height, logSize)
		case len(latest.Convicted) < len(m.totals.Equivocators):
			err = fmt.Errorf("member %d has convicted %v, expected %v", id, latest.Convicted, m.totals.Equivocators)
		}
	}
	return err == nil, err
}

// findLatestReport returns the report of the member that is furthest ahead.
func (m *Members) findLatestReport() (latest report) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, state := range m.states {
		other := state.latest
		if cmp.Or(cmp.Compare(other.Epoch, latest.Epoch), cmp.Compare(other.View, latest.View), cmp.Compare(other.Height, latest.Height)) > 0 {
			latest = *other
		}
	}
	return latest
}
