package harness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// step is one action of a schedule, at an offset from the start of the load.
type step struct {
	offset time.Duration
	run    func(*injection) error
	*injection
}

type injection struct {
	faults.Injection
	index    int
	isActive bool
	heal     func()
	// copiedStates holds the signer's state in each copy of a StaleDisk, unless its WAL was already lost.
	copiedStates map[certificate.MemberID]*signer.State
}

// injector carries out one schedule. Faults may overlap: a member's state is
// derived from all the active faults that hit it.
type injector struct {
	*Members
	random     *rand.Rand
	injections []*injection
	isDown     map[certificate.MemberID]bool
}

// InjectFaults carries out schedule from the time origin until it is complete or
// ctx has ended and no step is overdue, and then ends every fault. It returns the faults that it started,
// by their index in schedule, with nil for the others.
func (m *Members) InjectFaults(ctx context.Context, schedule []faults.Fault, origin time.Time, seed uint64) ([]*faults.Injection, error) {
	i := &injector{Members: m, random: rand.New(rand.NewPCG(seed, 1)), isDown: map[certificate.MemberID]bool{}}
	var steps []step
	for index, fault := range schedule {
		current := &injection{Injection: faults.Injection{Fault: fault}, index: index, copiedStates: map[certificate.MemberID]*signer.State{}}
		i.injections = append(i.injections, current)
		// After a restart, a fault in progress begins again unless it would hit other members or damage a disk twice.
		resumeOffset := m.options.ResumeOffset
		if fault.Start() < resumeOffset && (fault.End() <= resumeOffset || fault.Target.DependsOnLeader() || fault.Kind.DamagesDisk()) {
			continue
		}
		if fault.Kind == faults.StaleDisk {
			steps = append(steps, step{(resumeOffset + fault.Start()) / 2, i.backUpDisks, current})
		}
		if fault.IsExternal() && fault.Target.DependsOnLeader() {
			steps = append(steps, step{fault.Start(), i.recordExternalTarget, current})
		}
		if !fault.Kind.IsClientFlood() && !fault.IsExternal() {
			steps = append(steps, step{fault.Start(), i.beginFault, current}, step{fault.End(), i.endFault, current})
		}
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.offset, b.offset) })

	var err error
	for _, step := range steps {
		dueTime := origin.Add(step.offset)
		if wait.Sleep(ctx, time.Until(dueTime)) != nil && time.Now().Before(dueTime) {
			break
		}
		if err = step.run(step.injection); err != nil {
			break
		}
	}
	started := make([]*faults.Injection, len(schedule))
	for index, current := range i.injections {
		err = errors.Join(err, i.endFault(current))
		if !current.Began.IsZero() {
			started[index] = &current.Injection
		}
	}
	return started, err
}

var errNoLeader = errors.New("no member is running, so there is no leader")

func (i *injector) addEvent(kind faults.EventKind, faultKind faults.Kind, current *injection, ids ...certificate.MemberID) {
	i.options.Events.Add(faults.Event{Kind: kind, Index: current.index, FaultKind: faultKind, Members: faults.ConvertIDs(ids)})
}

// resolveTarget sets the members that the fault hits, unless they are set.
func (i *injector) resolveTarget(current *injection) (err error) {
	if current.Members != nil {
		return nil
	}
	membership := i.options.Council.Membership()
	leaderOrder := membership.Members()
	if current.Target.DependsOnLeader() {
		leaderOrder = nil
		for _, id := range i.findLatestReport().LeaderOrder {
			if member, found := membership.Find(id); found {
				leaderOrder = append(leaderOrder, *member)
			}
		}
		if len(leaderOrder) == 0 {
			return fmt.Errorf("%s at %v s: %w", current.Kind, current.StartSeconds, errNoLeader)
		}
	}
	current.Members, err = current.Resolve(leaderOrder)
	return err
}

// listLocalMembers returns the members of a fault that run on this machine.
func (i *injector) listLocalMembers(current *injection) []certificate.MemberID {
	return slices.DeleteFunc(slices.Clone(current.Members), func(id certificate.MemberID) bool { return !slices.Contains(i.options.IDs, id) })
}

// recordExternalTarget records whom the operator's fault must hit. Other machines do so if this one's members are down.
func (i *injector) recordExternalTarget(current *injection) error {
	err := i.resolveTarget(current)
	if err == nil {
		current.Began = time.Now()
	}
	if errors.Is(err, errNoLeader) {
		return nil
	}
	return err
}

func (i *injector) beginFault(current *injection) error {
	// This machine's members may be down or starting while another machine has the leader.
	mayLackLeader := i.options.ResumeOffset > 0 || len(i.options.IDs) < len(i.options.Council.Membership().Members())
	if err := i.resolveTarget(current); errors.Is(err, errNoLeader) && mayLackLeader {
		return nil
	} else if err != nil {
		return err
	}
	i.waitUntilCopiesAreStale(current)
	current.isActive = true
	i.addEvent(faults.EventInjecting, current.Kind, current, current.Members...)
	switch current.Kind {
	case faults.Partition:
		current.heal = i.blockTraffic(&current.Injection)
	case faults.BrokenLinks:
		current.heal = i.breakLinks(&current.Injection)
	}
	if err := i.reconcileMembers(i.listLocalMembers(current)); err != nil {
		return err
	}
	current.Began = time.Now()
	i.addEvent(faults.EventInjected, current.Kind, current)
	return i.damageDisks(current)
}

func (i *injector) endFault(current *injection) error {
	if !current.isActive {
		return nil
	}
	current.isActive, current.Ended = false, time.Now()
	i.addEvent(faults.EventEnding, current.Kind, current)
	if current.heal != nil {
		current.heal()
	}
	if current.Kind.FailsWrites() {
		// A member that still runs may be about to exit, so every one is restarted.
		for _, id := range i.listLocalMembers(current) {
			i.processes.Kill(id)
			i.isDown[id] = true
		}
	}
	return i.reconcileMembers(i.listLocalMembers(current))
}

// listActiveFaults returns the active faults that hit a member and whose kind matches.
func (i *injector) listActiveFaults(id certificate.MemberID, matches func(faults.Kind) bool) (active []faults.Fault) {
	for _, current := range i.injections {
		if current.isActive && matches(current.Kind) && slices.Contains(current.Members, id) {
			active = append(active, current.Fault)
		}
	}
	return active
}

// reconcileMembers puts members into the state that the active faults call for.
func (i *injector) reconcileMembers(ids []certificate.MemberID) error {
	var toKill, toTerminate, toStart []certificate.MemberID
	for _, id := range ids {
		isDown := len(i.listActiveFaults(id, faults.Kind.IsCrash)) > 0
		isTerminated := len(i.listActiveFaults(id, func(kind faults.Kind) bool { return kind == faults.Terminate })) > 0
		switch {
		case isDown && !i.isDown[id] && isTerminated:
			toTerminate = append(toTerminate, id)
		case isDown && !i.isDown[id]:
			toKill = append(toKill, id)
		case !isDown && i.isDown[id]:
			toStart = append(toStart, id)
		}
		i.isDown[id] = isDown
		i.mutex.Lock()
		i.states[id].faults = i.listActiveFaults(id, faults.Kind.IsInProcess)
		i.sendCommand(id)
		i.mutex.Unlock()
	}
	if len(toKill) > 0 {
		i.processes.Kill(toKill...)
	}
	if len(toTerminate) > 0 {
		i.processes.Stop(toTerminate...)
	}
	if err := i.processes.StartMembers(toStart...); err != nil {
		return err
	}
	for _, id := range ids {
		signal := syscall.SIGCONT
		if len(i.listActiveFaults(id, func(kind faults.Kind) bool { return kind == faults.Pause })) > 0 {
			signal = syscall.SIGSTOP
		}
		_ = i.processes.Signal(id, signal) // fails only for a member that is down
	}
	return nil
}

// blockTraffic separates the target from the other members. The target "all"
// separates every member from every other.
func (i *injector) blockTraffic(partition *faults.Injection) (heal func()) {
	membership := i.options.Council.Membership()
	var inside, outside []wan.Endpoint
	for _, member := range membership.Members() {
		if slices.Contains(partition.Members, member.ID) {
			inside = append(inside, getEndpoint(i.sites, &member))
		} else {
			outside = append(outside, getEndpoint(i.sites, &member))
		}
	}
	if len(outside) == 0 {
		return i.network.Block(inside, inside)
	}
	if partition.WithClients {
		for index, site := range i.sites {
			if slices.Contains(partition.ListSites(membership), site) {
				inside = append(inside, wan.NewClientEndpoint(index))
			} else {
				outside = append(outside, wan.NewClientEndpoint(index))
			}
		}
	}
	return i.blockEndpoints(inside, outside, partition.OneWay)
}

// breakLinks separates the target from the fault's peers.
func (i *injector) breakLinks(links *faults.Injection) (heal func()) {
	members := i.options.Council.Membership().Members()
	peers, _ := links.ResolvePeers(members) // resolveTarget has checked them
	var inside, outside []wan.Endpoint
	for _, member := range members {
		if slices.Contains(links.Members, member.ID) {
			inside = append(inside, getEndpoint(i.sites, &member))
		}
		if slices.Contains(peers, member.ID) {
			outside = append(outside, getEndpoint(i.sites, &member))
		}
	}
	return i.blockEndpoints(inside, outside, links.OneWay)
}

func (i *injector) blockEndpoints(inside, outside []wan.Endpoint, isOneWay bool) (heal func()) {
	healOutbound := i.network.Block(inside, outside)
	if isOneWay {
		return healOutbound
	}
	healInbound := i.network.Block(outside, inside)
	return func() { healOutbound(); healInbound() }
}
