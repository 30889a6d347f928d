package main

import (
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
)

func TestOnlyFaultsJustifyAViewChange(t *testing.T) {
	// Members 0 and 1 are Byzantine. Member 2 is down from 20 to 30 s.
	recorded := record{Faults: []faults.Fault{
		{Kind: faults.MuteLeader, EndSeconds: 100, Target: faults.Target{IDs: []int{0, 1}}},
		{Kind: faults.Kill, StartSeconds: 20, EndSeconds: 30, Target: faults.Target{IDs: []int{2}}},
		{Kind: faults.RequestFlood, StartSeconds: 70, EndSeconds: 75},
	}}
	for name, test := range map[string]struct {
		leader, reporter int
		epoch            uint64
		seconds          float64
		isViolation      bool
	}{
		"correct leader":             {leader: 3, reporter: 4, epoch: 1, seconds: 10, isViolation: true},
		"in an overload":             {leader: 3, reporter: 4, epoch: 1, seconds: 72, isViolation: true},
		"Byzantine leader":           {leader: 1, reporter: 4, epoch: 1, seconds: 10},
		"one fault too many":         {leader: 3, reporter: 4, epoch: 1, seconds: 31.9},
		"after the fault":            {leader: 3, reporter: 4, epoch: 1, seconds: 32.1, isViolation: true},
		"next epoch":                 {leader: 3, reporter: 4, epoch: 2, seconds: 10},
		"report of a faulty process": {leader: 3, reporter: 0, epoch: 1, seconds: 10},
	} {
		c := newTestChecker(recorded,
			faults.Event{Time: getTime(1).Time(), Kind: faults.EventView, Members: []int{5}, Epoch: 1, View: 4, Leader: test.leader},
			faults.Event{Time: getTime(test.seconds).Time(), Kind: faults.EventView, Members: []int{test.reporter}, Epoch: test.epoch, View: 5, Leader: 6})
		if c.checkTiming(nil); c.hasViolation(checkCorrectLeader) != test.isViolation {
			t.Errorf("%s: found %q, expected a violation of P8: %t", name, c.ListViolations(), test.isViolation)
		}
	}
}

func TestOverloadMustReachACouncilThatDecidesBesideTooManyFaults(t *testing.T) {
	otherEntry := &certificate.Entry{Time: getTime(11), Request: &certificate.Request{Principal: "engineer"}}
	surgeEntry := &certificate.Entry{Time: getTime(12), Request: &certificate.Request{Principal: formatName(surgePrefix, 0)}}
	for name, test := range map[string]struct {
		entries     []*certificate.Entry
		isViolation bool
	}{
		"halted council":      {nil, false},
		"only other requests": {[]*certificate.Entry{otherEntry}, true},
		"logged overload":     {[]*certificate.Entry{otherEntry, surgeEntry}, false},
	} {
		c := newTestChecker(record{Faults: []faults.Fault{
			{Kind: faults.Kill, StartSeconds: 5, EndSeconds: 20, Target: faults.Target{IDs: []int{0, 1, 2}}},
			{Kind: faults.RequestFlood, StartSeconds: 10, EndSeconds: 15},
		}})
		c.entries = test.entries
		c.checkTiming(nil)
		if c.Counts["overloads with more than f faults"] != 1 || c.hasViolation(checkCoverage) != test.isViolation {
			t.Errorf("%s: counted %v and found %q, expected one exempt overload and a violation of the coverage: %t", name, c.Counts, c.ListViolations(), test.isViolation)
		}
	}
}

func TestLatencyIsNormalThreeSecondsAfterAnOverload(t *testing.T) {
	for name, test := range map[string]struct {
		slow        observation
		isViolation bool
	}{
		"within 3 s":       {newWait(17.9, 19), false},
		"within the bound": {newWait(18.1, 18.5), false},
		"still slow":       {newWait(18.1, 18.6), true},
	} {
		c := newTestChecker(record{Faults: []faults.Fault{{Kind: faults.RequestFlood, StartSeconds: 10, EndSeconds: 15}}})
		c.entries = []*certificate.Entry{{Time: getTime(12), Request: &certificate.Request{Principal: formatName(surgePrefix, 0)}}}
		c.checkTiming(append(slices.Repeat([]observation{newWait(20, 20.1)}, 98), test.slow, test.slow))
		if c.hasViolation(checkAfterOverload) != test.isViolation || c.hasViolation(checkCoverage) {
			t.Errorf("%s: found %q, expected a violation of P8: %t", name, c.ListViolations(), test.isViolation)
		}
	}
}
