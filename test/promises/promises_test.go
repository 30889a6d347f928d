package main

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/provision"
)

// TestPromises checks a short run, and then that each check finds a violation planted in its record.
func TestPromises(t *testing.T) {
	directory := t.TempDir()
	labPath, councilPath, recordPath := filepath.Join(directory, "bulwark-lab"), filepath.Join(directory, "council"), filepath.Join(directory, "record")
	if output, err := exec.Command("go", "build", "-o", labPath, "../../cmd/bulwark-lab").CombinedOutput(); err != nil {
		t.Fatalf("build bulwark-lab: %v\n%s", err, output)
	}
	if err := initCouncil(provision.Options{Directory: councilPath, MemberCount: 7}, faultPlan{Seed: 1, RoundCount: 3, RoundDuration: 9 * time.Second}); err != nil {
		t.Fatal(err)
	}
	recorded, err := recordLocalRun(t.Context(), labPath, councilPath, 150, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	if result := mustSucceed(checkRecord(recorded)); result.ViolationCount > 0 {
		t.Fatalf("the run broke a promise:\n%s", mustSucceed(json.MarshalIndent(result, "", "  ")))
	}
	if err := saveRecord(recordPath, recorded); err != nil {
		t.Fatal(err)
	}
	for _, planted := range plantedViolations {
		t.Run(planted.name, func(t *testing.T) {
			m := &mutator{t, mustSucceed(loadRecord(recordPath)), councilPath}
			planted.plant(m)
			if result := mustSucceed(checkRecord(m.record)).Checks[planted.check]; result == nil || result.ViolationCount == 0 {
				t.Errorf("the check %q found no violation", planted.check)
			}
		})
	}
}

func TestScheduleHasEveryFaultAndAtMostTenByzantineMembers(t *testing.T) {
	members := make([]certificate.Member, 31)
	for seed := range uint64(20) {
		kinds, byzantineIDs := map[faults.Kind]bool{}, map[int]bool{}
		for _, fault := range drawSchedule(faultPlan{seed, 40, 30 * time.Second}, members) {
			kinds[fault.Kind] = true
			if fault.Kind.IsInProcess() && fault.Kind != faults.ClockSkew {
				for _, id := range fault.Target.IDs {
					byzantineIDs[id] = true
				}
			}
		}
		if len(kinds) != 16 || len(byzantineIDs) != 10 {
			t.Errorf("seed %d gives %d kinds of fault and %d Byzantine members, expected 16 and 10", seed, len(kinds), len(byzantineIDs))
		}
	}
}

func TestQuorumSize(t *testing.T) {
	if sizes := []int{getQuorumSize(4), getQuorumSize(6), getQuorumSize(31)}; !slices.Equal(sizes, []int{3, 4, 21}) {
		t.Errorf("the quorums of 4, 6 and 31 members are %v, expected 3, 4 and 21", sizes)
	}
}
