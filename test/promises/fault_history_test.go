package main

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	labrecord "github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
)

// Each outage is scheduled from 10 to 20 s. One machine carries it out from 10 to 20 s, and the other from 15 to 25 s.
func TestOutageCountsOnlyWhileItWasInForce(t *testing.T) {
	membership := chaintest.New(t, 7).Council.Membership()
	listEvents := func(kind faults.Kind, startSeconds float64, ids ...int) []faults.Event {
		if kind == faults.PowerLoss {
			return []faults.Event{newStartEvent(-1, ids...), {Time: getTime(startSeconds).Time(), Kind: faults.EventAlive}, newStartEvent(startSeconds+10, ids...)}
		}
		fault := faults.Fault{Kind: kind, StartSeconds: startSeconds, EndSeconds: startSeconds + 10, Target: faults.Target{IDs: []int{0, 1, 2, 3}}}
		return append([]faults.Event{newStartEvent(-1, ids...)}, listFaultEvents(testStartAt, 0, fault)...)
	}
	for _, kind := range []faults.Kind{faults.PowerLoss, faults.Kill, faults.Partition} {
		history := mustSucceed(buildFaultHistory(&record{StartAt: testStartAt, EventLogs: [][]faults.Event{
			listEvents(kind, 10, 0, 1), listEvents(kind, 15, 2, 3), {newStartEvent(-1, 4, 5, 6)},
		}}, 7))
		for seconds, isViolation := range map[float64]bool{14: false, 15.7: true, 19.3: true, 21: false} {
			var result check.Report
			submission := &labrecord.Record{
				ID: certificate.NewRequestID(getTime(seconds).Time()), Scheduled: getTime(seconds), Completed: getTime(seconds + 0.1), Decision: new(labrecord.Decision),
			}
			if check.Outages([]*labrecord.Record{submission}, membership, history.listCertainInjections(), &result); result.ViolationCount > 0 != isViolation {
				t.Errorf("%s: a certificate at %v s gave %q, expected a violation: %t", kind, seconds, result.ListViolations(), isViolation)
			}
		}
	}
}

func TestEventLogsMustCoverEachMemberOfThisRun(t *testing.T) {
	otherRun := newStartEvent(-1, 2, 3)
	otherRun.Origin = getTime(60).Time()
	for name, events := range map[string][]faults.Event{
		"empty log": nil, "missing member": {newStartEvent(-1, 2)}, "repeated log": {newStartEvent(-1, 0, 1)}, "another run": {otherRun},
	} {
		if _, err := buildFaultHistory(&record{StartAt: testStartAt, EventLogs: [][]faults.Event{{newStartEvent(-1, 0, 1)}, events}}, 4); err == nil {
			t.Errorf("%s: got no error", name)
		}
	}
}
