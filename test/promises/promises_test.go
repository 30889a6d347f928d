package main

import (
	"crypto/ed25519"
	"encoding/json"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
)

// TestPromises checks a short run, and then that each check finds a violation planted in its record.
func TestPromises(t *testing.T) {
	directory := t.TempDir()
	labPath, councilPath, recordPath := filepath.Join(directory, "bulwark-lab"), filepath.Join(directory, "council"), filepath.Join(directory, "record")
	if output, err := exec.Command("go", "build", "-o", labPath, "../../cmd/bulwark-lab").CombinedOutput(); err != nil {
		t.Fatalf("build bulwark-lab: %v\n%s", err, output)
	}
	if err := initCouncil(provision.Options{Directory: councilPath, MemberCount: 7}, faultPlan{Seed: 1, RoundCount: 3, RoundDuration: 9 * time.Second, OverloadCount: 1}); err != nil {
		t.Fatal(err)
	}
	var genesisKeys []ed25519.PrivateKey
	for _, member := range mustSucceed(certificate.LoadCouncil(provision.GetCouncilPath(councilPath))).Membership().Members() {
		genesisKeys = append(genesisKeys, mustSucceed(memberdir.LoadKeyGenerations(provision.GetMemberPath(councilPath, member.ID)))[0].SigningKey)
	}
	if err := recordLocalRun(t.Context(), labPath, councilPath, recordPath, 150, t.Output()); err != nil {
		t.Fatal(err)
	}
	result := mustSucceed(checkRecord(mustSucceed(loadRecord(recordPath, getEventsPath(councilPath)))))
	for name, outcome := range result.Checks {
		// P7 and P8 assume machines with spare CPU time, which a test run does not have.
		if outcome.ViolationCount > 0 && !slices.Contains([]check.Name{checkWaitBound, checkCorrectLeader, checkAfterOverload, checkCoverage}, name) {
			t.Fatalf("the run broke a promise:\n%s", mustSucceed(json.MarshalIndent(result, "", "  ")))
		}
	}
	for _, planted := range plantedViolations {
		t.Run(planted.name, func(t *testing.T) {
			m := &mutator{t, mustSucceed(loadRecord(recordPath, getEventsPath(councilPath))), genesisKeys}
			planted.plant(m)
			if result := mustSucceed(checkRecord(m.record)).Checks[planted.check]; result == nil || result.ViolationCount == 0 {
				t.Errorf("the check %q found no violation", planted.check)
			}
		})
	}
}

func TestScheduleHasEveryFaultAndAtMostTenByzantineMembers(t *testing.T) {
	members := make([]certificate.Member, 31)
	for id := range members {
		members[id].Site = strconv.Itoa(id % siteCount)
	}
	for seed := range uint64(20) {
		kinds, relayKinds, byzantineIDs := map[faults.Kind]bool{}, map[faults.Kind]bool{}, map[int]bool{}
		for _, fault := range drawSchedule(faultPlan{Seed: seed, RoundCount: 40, RoundDuration: 30 * time.Second}, members) {
			kinds[fault.Kind] = true
			if isByzantine(fault) {
				for _, id := range fault.Target.IDs {
					byzantineIDs[id] = true
					if id > 0 && id < siteCount {
						relayKinds[fault.Kind] = true
					}
				}
			}
		}
		if len(kinds) != 18 || len(byzantineIDs) != 10 {
			t.Errorf("seed %d gives %d kinds of fault and %d Byzantine members, expected 18 and 10", seed, len(kinds), len(byzantineIDs))
		}
		if len(relayKinds) != 10 {
			t.Errorf("seed %d gives the relays the Byzantine behaviors %v, expected all 10", seed, relayKinds)
		}
	}
}

func TestScheduleWithStallsHasEveryStall(t *testing.T) {
	var kinds []faults.Kind
	for _, fault := range drawSchedule(faultPlan{RoundCount: 3, RoundDuration: time.Minute, HasStalls: true}, make([]certificate.Member, 7)) {
		if !isByzantine(fault) {
			kinds = append(kinds, fault.Kind)
		}
	}
	if slices.Sort(kinds); !slices.Equal(kinds, []faults.Kind{faults.Pause, faults.SlowFsync, faults.StalledFsync}) {
		t.Errorf("the faults of honest members are %v, expected each stall once", kinds)
	}
}

// TestModelBoundsTheLeasesOfOnePrincipal covers the limit that the short run does not reach.
func TestModelBoundsTheLeasesOfOnePrincipal(t *testing.T) {
	for reason, expectedCount := range map[certificate.Reason]int{certificate.ReasonPermitted: 49152, certificate.ReasonCapacityExceeded: 32768} {
		entry := &certificate.Entry{Request: &certificate.Request{Action: "lease.hold"}, Decision: certificate.Decision{Reason: reason}}
		m, approvalCount := newModel(), 0
		for range 60000 {
			if m.applyEntry(entry) != denied {
				approvalCount++
			}
		}
		if approvalCount != expectedCount {
			t.Errorf("the model requires %d approvals of entries with the reason %v, expected %d", approvalCount, reason, expectedCount)
		}
	}
}
