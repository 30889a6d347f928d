package scenario

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// listMembers returns members on five sites, with a host for each site or for each member.
func listMembers(memberCount int, hasOwnHost bool) (members []certificate.Member) {
	for _, site := range provision.SpreadMembers(memberCount, 5) {
		for range site.MemberCount {
			host := site.Name
			if hasOwnHost {
				host = fmt.Sprint("host", len(members))
			}
			members = append(members, certificate.Member{ID: certificate.MemberID(len(members)), Site: site.Name, PeerAddress: host + ":7000"})
		}
	}
	return members
}

func TestEveryScenarioFitsLargeAndSmallCouncils(t *testing.T) {
	for index, listed := range List() {
		require.Equal(t, "the index of "+listed.Name, slices.IndexFunc(List(), func(other Scenario) bool { return other.Name == listed.Name }), index)
		for _, memberCount := range []int{5, 7, 31} {
			settings := DefaultSettings
			settings.MemberCount = memberCount
			load := require.Value(listed.BuildLoad(settings))
			if (len(load.Faults) == 0) != (listed.Schedule == "") {
				t.Errorf("%s has %d faults for %d members", listed.Name, len(load.Faults), memberCount)
			}
			for _, fault := range load.Faults {
				if _, err := fault.Resolve(listMembers(memberCount, false)); err != nil || fault.CopyCount > memberCount || fault.Start() >= load.Duration {
					t.Errorf("%s for %d members has the fault %+v: %v", listed.Name, memberCount, fault, err)
				}
			}
		}
	}
}

func TestShrunkScheduleKeepsOrTakesTheQuorumAsTheLargeOne(t *testing.T) {
	for name, expectedCount := range map[string]int{"bad-disks": 2, "ten-members-lie": 2, "split-20-11": 3} {
		found := require.Value(Find(name))
		isHit := map[int]bool{}
		for _, fault := range require.Value(found.BuildLoad(Settings{MemberCount: 7, RateFactor: 1})).Faults {
			for _, id := range fault.Target.IDs {
				isHit[id] = true
			}
		}
		require.Equal(t, "the members that "+name+" hits", len(isHit), expectedCount)
	}
}

func TestEveryFaultHasEveryKind(t *testing.T) {
	found := require.Value(Find("every-fault"))
	schedule := require.Value(found.BuildLoad(DefaultSettings)).Faults
	for _, kind := range faults.ListKinds() {
		if !slices.ContainsFunc(schedule, func(fault faults.Fault) bool { return fault.Kind == kind }) {
			t.Errorf("examples/faults/every-fault.json lacks %s", kind)
		}
	}
}

// A target would panic at the end of a long run if it named a phase or a fault that its scenario lacks.
func TestEveryTargetCanBeEvaluated(t *testing.T) {
	for _, listed := range List() {
		load := require.Value(listed.BuildLoad(DefaultSettings))
		summary := require.Value(lab.MergeReports(t.Context(), nil, &load, time.Now(), lab.MachineOutputs{}))
		targets := slices.Concat(listed.Targets, listed.LightTargets)
		require.Equal(t, "the results of "+listed.Name, len(evaluateTargets(targets, summary, 2)), len(targets))
	}
}

func TestEveryAttackMissesATargetJustOverItsBound(t *testing.T) {
	for _, listed := range slices.Concat(leaderScenarios, memberScenarios, floodScenarios, combinedScenarios) {
		load, wait := require.Value(listed.BuildLoad(DefaultSettings)), oneLeaderMilliseconds+1.0
		if slices.ContainsFunc(load.Faults, func(fault faults.Fault) bool { return fault.Count > 1 }) {
			wait = 5001
		}
		for _, name := range []string{listed.Name, listed.Name + LightSuffix} {
			summary, targets := require.Value(lab.MergeReports(t.Context(), nil, &load, time.Now(), lab.MachineOutputs{})), require.Value(Find(name)).Targets
			before := evaluateTargets(targets, summary, 1)
			summary.Max, summary.Phases[1].Max = wait, wait
			if !slices.ContainsFunc(evaluateTargets(targets, summary, 1), func(result TargetResult) bool { return !result.IsMet && !slices.Contains(before, result) }) {
				t.Errorf("%s meets its targets with a wait of %v ms", name, wait)
			}
		}
	}
}

func TestMissedTargetFailsOnlyAFullSizeRun(t *testing.T) {
	found, summary := require.Value(Find("leader-killed")), new(lab.Summary)
	summary.Max = 601
	require.Equal(t, "the failures at full size", len(found.buildResult(DefaultSettings, 1, summary).ListFailures()), 1)
	require.Equal(t, "the failures of a rehearsal", len(found.buildResult(Settings{MemberCount: 7, RateFactor: 1}, 1, summary).ListFailures()), 0)
	summary.Max = 600
	require.Equal(t, "the failures at the limit", len(found.buildResult(DefaultSettings, 1, summary).ListFailures()), 0)
}

func TestRolesCoverEveryMemberAndTheWholeLoad(t *testing.T) {
	for _, layout := range []struct {
		hasOwnHost              bool
		hostCount, machineCount int
	}{{false, 5, 6}, {false, 5, 8}, {false, 5, 10}, {true, 31, 36}, {true, 31, 1000}} {
		members := listMembers(31, layout.hasOwnHost)
		roles := require.Value(AssignRoles(members, layout.machineCount, 0))
		require.Equal(t, "the role count", len(roles), layout.machineCount)
		memberCount, siteFractions, attackFraction := 0, map[string]float64{}, 0.0
		for _, role := range roles[:layout.hostCount] {
			memberCount += len(role.MemberIDs)
		}
		require.Equal(t, "the members of the hosts", memberCount, 31)
		for _, role := range roles[layout.hostCount:] {
			attackFraction += role.Share.AttackFraction
			for _, site := range role.Share.Sites {
				siteFractions[site] += role.Share.Fraction / float64(len(role.Share.Sites))
			}
		}
		for _, member := range members {
			if math.Abs(siteFractions[member.Site]-0.2) > 1e-9 || math.Abs(attackFraction-1) > 1e-9 {
				t.Fatalf("%+v: the sites have %v of the load, and all have %v of the floods", layout, siteFractions, attackFraction)
			}
		}
		if _, err := AssignRoles(members, layout.hostCount, 0); err == nil {
			t.Errorf("%+v: AssignRoles accepted a run without a load machine", layout)
		}
	}
}

func TestAuditorsCoverEachSiteAndEachShardOnce(t *testing.T) {
	for auditorCount, expectedShardCount := range map[int]int{3: 0, 7: 2, 100: 20} {
		roles := require.Value(AssignRoles(listMembers(31, true), 200, auditorCount))
		var mirrorSites []string
		shardCount := 0
		for _, role := range roles[len(roles)-auditorCount:] {
			require.Equal(t, "the shard count", role.Auditor.ShardCount, expectedShardCount)
			if role.Auditor.HasMirror {
				mirrorSites = append(mirrorSites, role.Auditor.Site)
			}
			if role.Auditor.ShardNumber > 0 {
				shardCount++
				require.Equal(t, "the next shard", role.Auditor.ShardNumber, shardCount)
			}
		}
		require.Equal(t, "the role count", len(roles), 200)
		require.Equal(t, "the shards", shardCount, expectedShardCount)
		require.Equal(t, "the sites with a mirror", len(slices.Compact(mirrorSites)), min(auditorCount, 5))
	}
}
