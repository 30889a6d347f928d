package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
)

// machineOutageIndex is the schedule index of a power loss of a whole machine, which no schedule has.
const machineOutageIndex = -1

// injectedFault is a fault as one machine carried it out.
type injectedFault struct {
	index int
	kind  faults.Kind
	// members are all that this machine took for the target, and machineMembers those that it runs.
	members, machineMembers []int
	// The fault may have been in force during possible, and was throughout certain, which can be empty.
	possible, certain period
	// copiedAt is when the copy of a stale disk was complete, and 0 for other faults.
	copiedAt certificate.Timestamp
	// isInterrupted means that the machine's log ends or restarts before the fault does.
	isInterrupted bool
}

func (f *injectedFault) listLocalMembers() []int {
	return slices.DeleteFunc(slices.Clone(f.members), func(id int) bool { return !slices.Contains(f.machineMembers, id) })
}

// faultHistory is what the members' machines really did. No check takes the time of a member's fault from the schedule.
type faultHistory struct {
	injected []*injectedFault
	// faultyPeriods has, for each member, the times from a fault to the member's recovery.
	faultyPeriods [][]period
	// exits has the error of each member that stopped by itself.
	exits map[int]string
	views []faults.Event
}

func buildFaultHistory(recorded *record, memberCount int) (*faultHistory, error) {
	h := &faultHistory{faultyPeriods: make([][]period, memberCount), exits: map[int]string{}}
	var ids []int
	for i, events := range recorded.EventLogs {
		if len(events) == 0 || events[0].Kind != faults.EventStart || certificate.TimestampOf(events[0].Origin).Sub(recorded.StartAt).Abs() > time.Millisecond {
			return nil, fmt.Errorf("event log %d does not begin with the start of a run at %v", i+1, recorded.StartAt.Time())
		}
		ids = append(ids, events[0].Members...)
		h.addMachine(events)
	}
	if slices.Sort(ids); len(ids) != memberCount || len(slices.Compact(slices.Clone(ids))) != memberCount {
		return nil, fmt.Errorf("the event logs are those of members %v, expected each of %d members once", ids, memberCount)
	}
	for _, fault := range h.injected {
		members := fault.listLocalMembers()
		if fault.kind == faults.Partition { // any machine can block any member
			members = fault.members
		}
		for _, member := range members {
			end := fault.possible.end
			// Samples are in the order of time. Without one the fault is not extended, and checkMemberLogs reports a member that stays away.
			if fault.kind.IsInProcess() && !fault.kind.DelaysFsync() && end != never {
				end = end.Add(clockTolerance) // joins the behaviors of a Byzantine member
			} else if i := slices.IndexFunc(recorded.Samples, func(s sample) bool { return s.Member == member && s.VotingAt > end }); i >= 0 {
				end = recorded.Samples[i].VotingAt
			}
			h.faultyPeriods[member] = append(h.faultyPeriods[member], period{fault.possible.start, end})
		}
	}
	return h, nil
}

func (h *faultHistory) addMachine(events []faults.Event) {
	type faultKey struct {
		index int
		kind  faults.Kind
	}
	machineMembers := events[0].Members
	active, copyTimes := map[faultKey]*injectedFault{}, map[int]certificate.Timestamp{}
	var exits []faults.Event
	var lastAt certificate.Timestamp
	for _, event := range events {
		at, key := certificate.TimestampOf(event.Time), faultKey{event.Index, event.FaultKind}
		switch event.Kind {
		case faults.EventStart:
			if lastAt == 0 {
				break
			}
			// In a power loss a member can fail just before its machine's process does.
			possible := period{lastAt.Add(-clockTolerance), at}
			exits = slices.DeleteFunc(exits, func(exit faults.Event) bool { return possible.contains(certificate.TimestampOf(exit.Time)) })
			h.injected = append(h.injected, &injectedFault{
				index: machineOutageIndex, kind: faults.PowerLoss, members: machineMembers, machineMembers: machineMembers,
				possible: possible, certain: period{lastAt.Add(faults.AliveInterval), at},
			})
			for _, fault := range active {
				fault.possible.end, fault.certain.end = at, lastAt
			}
			clear(active)
		case faults.EventInjecting:
			active[key] = &injectedFault{
				index: event.Index, kind: event.FaultKind, members: event.Members, machineMembers: machineMembers,
				possible: period{at, never}, certain: period{never, 0}, copiedAt: copyTimes[event.Index], isInterrupted: true,
			}
			h.injected = append(h.injected, active[key])
		case faults.EventInjected:
			active[key].certain.start = at
		case faults.EventEnding:
			active[key].possible.end, active[key].certain.end, active[key].isInterrupted = at, at, false
			if delete(active, key); event.FaultKind == faults.Pause {
				copyTimes[event.Index] = at
			}
		case faults.EventView:
			h.views = append(h.views, event)
		case faults.EventExit:
			exits = append(exits, event)
		case faults.EventAlive, faults.EventFailure:
		}
		lastAt = at
	}
	for _, exit := range exits {
		h.exits[exit.Members[0]] = cmp.Or(h.exits[exit.Members[0]], exit.Error)
	}
}

// listCertainInjections returns the faults with the periods in which they certainly were in force, by the load machine's clock.
func (h *faultHistory) listCertainInjections() (injections []*faults.Injection) {
	for _, fault := range h.injected {
		certain, members := fault.certain, fault.listLocalMembers()
		if fault.kind == faults.Partition {
			// A partition holds only while all machines block the same members.
			members = fault.members
			for _, other := range h.injected {
				if other.index == fault.index {
					certain = period{max(certain.start, other.certain.start), min(certain.end, other.certain.end)}
					members = slices.DeleteFunc(slices.Clone(members), func(int) bool { return !slices.Equal(other.members, fault.members) })
				}
			}
		}
		if len(members) == 0 || certain.start >= certain.end.Add(-2*clockTolerance) {
			continue
		}
		injection := &faults.Injection{
			Fault: faults.Fault{Kind: fault.kind}, Began: certain.start.Add(clockTolerance).Time(), Ended: certain.end.Add(-clockTolerance).Time(),
		}
		for _, id := range members {
			injection.Members = append(injection.Members, certificate.MemberID(id))
		}
		isRepeated := slices.ContainsFunc(injections, func(other *faults.Injection) bool {
			return other.Began.Equal(injection.Began) && slices.Equal(other.Members, injection.Members)
		})
		if injection.StopsVotes() && !isRepeated {
			injections = append(injections, injection)
		}
	}
	return injections
}

// isFaulty reports whether member was faulty at any time of during.
func (h *faultHistory) isFaulty(member int, during period) bool {
	return slices.ContainsFunc(h.faultyPeriods[member], during.overlaps)
}
