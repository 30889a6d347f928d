package main

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
)

func TestWaitOverItsBoundNeedsMoreThanFFaults(t *testing.T) {
	getTime := func(seconds float64) certificate.Timestamp {
		return certificate.Timestamp(0).Add(time.Duration(seconds * float64(time.Second)))
	}
	// Members 0 and 1 of 7 are Byzantine. Member 2 is down from 20 to 30 s and votes at 32 s, and the backlog ends at 35 s.
	recorded := &record{
		Faults: []faults.Fault{
			{Kind: faults.MuteLeader, EndSeconds: 100, Target: faults.Target{IDs: []int{0, 1}}},
			{Kind: faults.Kill, StartSeconds: 20, EndSeconds: 30, Target: faults.Target{IDs: []int{2}}},
			{Kind: faults.Kill, StartSeconds: 50, EndSeconds: 60, Target: faults.Target{IDs: []int{1}}},
		},
		Samples: []sample{{Member: 2, VotingAt: getTime(10)}, {Member: 2, VotingAt: getTime(32)}},
	}
	for name, test := range map[string]struct {
		sentSeconds, endedSeconds float64
		view                      uint64
		isHostile, isViolation    bool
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
	} {
		c := &checker{record: recorded, report: newReport(), memberCount: 7}
		c.headers = []*certificate.CertifiedHeader{{QC: certificate.QC{Statement: certificate.Statement{View: test.view}}}}
		c.checkWaits([]observation{
			{operation: &operation{Member: viaClient, SentAt: getTime(31), EndedAt: getTime(35)}},
			{operation: &operation{Member: viaClient, SentAt: getTime(test.sentSeconds), EndedAt: getTime(test.endedSeconds), IsHostile: test.isHostile}, isProven: true},
		})
		if isViolation := c.ViolationCount > 0; isViolation != test.isViolation {
			t.Errorf("%s: found %d violations, expected any: %t", name, c.ViolationCount, test.isViolation)
		}
	}
}
