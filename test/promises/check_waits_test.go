package main

import (
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
)

const testStartAt = certificate.Timestamp(1e15)

func getTime(seconds float64) certificate.Timestamp {
	return testStartAt.Add(time.Duration(seconds * float64(time.Second)))
}

// listFaultEvents returns the events of a fault that is carried out on time.
func listFaultEvents(startAt certificate.Timestamp, index int, fault faults.Fault) []faults.Event {
	start, end := startAt.Add(fault.Start()).Time(), startAt.Add(fault.End()).Time()
	return []faults.Event{
		{Time: start, Kind: faults.EventInjecting, Index: index, FaultKind: fault.Kind, Members: fault.Target.IDs},
		{Time: start, Kind: faults.EventInjected, Index: index, FaultKind: fault.Kind},
		{Time: end, Kind: faults.EventEnding, Index: index, FaultKind: fault.Kind},
	}
}

func newStartEvent(seconds float64, ids ...int) faults.Event {
	return faults.Event{Time: getTime(seconds).Time(), Kind: faults.EventStart, Origin: testStartAt.Time(), Members: ids}
}

// newTestChecker returns a checker for 7 members on one machine, which carried out the faults of recorded on time, and then logged events.
func newTestChecker(recorded record, events ...faults.Event) *checker {
	eventLog := []faults.Event{newStartEvent(-1, 0, 1, 2, 3, 4, 5, 6)}
	for index, fault := range recorded.Faults {
		eventLog = append(eventLog, listFaultEvents(testStartAt, index, fault)...)
	}
	recorded.StartAt, recorded.EventLogs = testStartAt, [][]faults.Event{append(eventLog, events...)}
	return &checker{record: &recorded, report: newReport(), memberCount: 7, model: newModel(), faultHistory: mustSucceed(buildFaultHistory(&recorded, 7))}
}

func (c *checker) hasViolation(name check.Name) bool {
	return c.Checks[name] != nil && c.Checks[name].ViolationCount > 0
}

func newWait(sentSeconds, endedSeconds float64) observation {
	return observation{operation: &operation{Member: viaClient, SentAt: getTime(sentSeconds), EndedAt: getTime(endedSeconds)}}
}

func TestWaitOverItsBoundNeedsMoreThanFFaults(t *testing.T) {
	// Members 0 and 1 of 7 are Byzantine. Member 2 is down from 20 to 30 s and votes at 32 s, and the backlog ends at 35 s.
	recorded := record{
		Faults: []faults.Fault{
			{Kind: faults.MuteLeader, EndSeconds: 100, Target: faults.Target{IDs: []int{0, 1}}},
			{Kind: faults.Kill, StartSeconds: 20, EndSeconds: 30, Target: faults.Target{IDs: []int{2}}},
			{Kind: faults.Kill, StartSeconds: 50, EndSeconds: 60, Target: faults.Target{IDs: []int{1}}},
			{Kind: faults.RequestFlood, StartSeconds: 70, EndSeconds: 75},
		},
		Samples: []sample{{Member: 2, VotingAt: getTime(10)}, {Member: 2, VotingAt: getTime(32)}},
	}
	for name, test := range map[string]struct {
		sentSeconds, endedSeconds        float64
		view                             uint64
		isHostile, isUrgent, isViolation bool
	}{
		"one leader in time":          {sentSeconds: 5, endedSeconds: 6.1, view: 1},
		"one leader late":             {sentSeconds: 5, endedSeconds: 6.3, view: 1, isViolation: true},
		"p99 under one leader":        {sentSeconds: 5, endedSeconds: 6.1, isViolation: true},
		"several leaders in time":     {sentSeconds: 5, endedSeconds: 9.9, view: 2},
		"several leaders late":        {sentSeconds: 5, endedSeconds: 10.1, view: 2, isViolation: true},
		"hostile principal":           {sentSeconds: 5, endedSeconds: 15, isHostile: true},
		"one fault too many":          {sentSeconds: 19, endedSeconds: 31},
		"behind the backlog":          {sentSeconds: 34, endedSeconds: 37},
		"after the backlog":           {sentSeconds: 36, endedSeconds: 39, isViolation: true},
		"crash of a Byzantine member": {sentSeconds: 52, endedSeconds: 55, isViolation: true},
		"long before the fault":       {sentSeconds: 14.9, endedSeconds: 31, isViolation: true},
		"backlog that drains late":    {sentSeconds: 25, endedSeconds: 46.9},
		"backlog that never drains":   {sentSeconds: 25, endedSeconds: 47.1, isViolation: true},
		"in an overload":              {sentSeconds: 71, endedSeconds: 78},
		"urgent in an overload":       {sentSeconds: 71, endedSeconds: 73, isUrgent: true, isViolation: true},
	} {
		c := newTestChecker(recorded)
		c.headers = []*certificate.CertifiedHeader{{QC: certificate.QC{Statement: certificate.Statement{View: test.view}}}}
		c.checkTiming([]observation{
			newWait(31, 35),
			{operation: &operation{Member: viaClient, SentAt: getTime(test.sentSeconds), EndedAt: getTime(test.endedSeconds), IsHostile: test.isHostile, IsUrgent: test.isUrgent}, isProven: true},
		})
		if c.hasViolation(checkWaitBound) != test.isViolation {
			t.Errorf("%s: found %q, expected a violation of P7: %t", name, c.ListViolations(), test.isViolation)
		}
	}
}

func TestRunThatExemptsNearlyEveryWaitFails(t *testing.T) {
	for exemptCount, isViolation := range map[int]bool{4: false, 5: true} {
		c := newTestChecker(record{Faults: []faults.Fault{{Kind: faults.Kill, StartSeconds: 10, EndSeconds: 20, Target: faults.Target{IDs: []int{0, 1, 2}}}}})
		c.checkTiming(append(slices.Repeat([]observation{newWait(15, 21)}, exemptCount), newWait(5, 5.1)))
		if c.hasViolation(checkCoverage) != isViolation {
			t.Errorf("%d exempt waits and one other gave %q, expected a violation: %t", exemptCount, c.ListViolations(), isViolation)
		}
	}
}
