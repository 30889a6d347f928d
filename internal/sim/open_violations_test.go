package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// openViolation is the class of a score over its bound, and a substring of its detail.
type openViolation struct {
	class  Class
	reason string
}

var slowRecovery = openViolation{ClassStability, "3s later the bound is 250ms"}

// expectFailureAtSomeSeed is an expected failure of check. Any change to the members'
// messages changes every run, so it tries consecutive seeds from firstSeed until one fails.
func expectFailureAtSomeSeed(t *testing.T, reason string, firstSeed uint64, check func(seed uint64) error) {
	t.Helper()
	const maxSeedCount = 32
	for seed := firstSeed; seed < firstSeed+maxSeedCount; seed++ {
		if err := check(seed); err != nil {
			require.ExpectFailure(t, reason, fmt.Errorf("seed %d: %w", seed, err))
			return
		}
	}
	require.ExpectFailure(t, reason, nil)
}

// findIn returns an error if outcome has the violation.
func (v openViolation) findIn(outcome *Outcome) error {
	if score := outcome.Scores[v.class]; score.Ratio > 1 && strings.Contains(score.Detail, v.reason) {
		return errors.New(score.Detail)
	}
	return nil
}

// expectViolation is an expected failure of strategy, with the extra load of addLoad unless that is nil.
func expectViolation(t *testing.T, expected openViolation, strategy *Strategy, addLoad func(*livenessRun)) {
	t.Helper()
	expectFailureAtSomeSeed(t, expected.reason, strategy.Seed, func(seed uint64) error {
		seeded := strategy.clone()
		seeded.Seed = seed
		r := newLivenessRun(seeded, Trace{}) // the cleanup of startLivenessRun would keep the run of every seed in memory
		r.startCouncil()
		r.startAttack()
		if addLoad != nil {
			addLoad(r)
		}
		for r.result.Violation == nil && !r.isFinished() && r.outcome.Scores[expected.class].Ratio <= 1 {
			r.runFor(100 * time.Millisecond)
		}
		if r.result.Violation != nil {
			t.Fatal(r.result.Violation)
		}
		r.addFinalScores()
		return expected.findIn(&r.outcome)
	})
}

// The load of TestCostlyFloodsOfTwelvePrincipalsReplaceNoLeader.
func TestRecoveryFromCostlyFloodsOfTwelvePrincipals(t *testing.T) {
	t.Parallel()
	expectViolation(t, slowRecovery, &Strategy{
		Seed: 1, MemberCount: 7, Byzantine: "last", RequestRate: 300, IsLoadSkewed: true, LinkMegabits: 1000, DurationMs: 4000,
		Stress: &Stress{CPUPercent: slowHostPercent}, Tactics: []Tactic{complaints, withheldVotes},
	}, func(r *livenessRun) {
		stressCase{r.stress, t}.addHonestLoad(300, 12, requestShape{gateCount: 371}, false)
	})
}

// The scores excuse this handover, which the restarted member's fence forces.
func TestRestartBesideWithheldVotesReplacesNoLeader(t *testing.T) {
	t.Parallel()
	outcome := requireWithinBounds(t, &Strategy{
		Seed: 1, MemberCount: 7, Byzantine: "last", RequestRate: 100, LinkMegabits: 1000, DurationMs: 2000,
		Restart: &Restart{Member: "one", StartMs: 200, DowntimeMs: 100}, Tactics: []Tactic{{Action: "withhold", Messages: []string{"Votes", "PrepareQC"}}},
	})
	var err error
	if outcome.LeaderCount > 1 {
		err = fmt.Errorf("%d members have led", outcome.LeaderCount)
	}
	require.ExpectFailure(t, "2 members have led", err)
}

// The leader names each manifest 200 ms late, keeps its cuts from f members, and seals. Its allies withhold calls, beside ten floods.
func TestLeaderThatCombinesAttacksMeetsItsBoundInAnIncident(t *testing.T) {
	t.Parallel()
	strategy := makeIncident("even", true, censoredInline, Tactic{Action: actionCensor, DelayMs: 200}, withheldVotes,
		Tactic{Action: "withhold", Messages: []string{"Cut"}, To: "last_f"}, neverComplaining, makeFlood(2000, 0, 1)[0], Tactic{Action: "seal", IntervalMs: 700})
	expected := openViolation{ClassOneLeader, "the bound for 1 Byzantine leaders is 1.2s"}
	expectFailureAtSomeSeed(t, expected.reason, 1, func(seed uint64) error {
		strategy.Seed = seed
		r := newLivenessRun(strategy, Trace{})
		r.startCouncil()
		r.startAttack()
		// RunStrategy would go on for 25 s, to prove the p99 of a leader that stays.
		r.runUntil(3*time.Second, func() bool { return expected.findIn(&r.outcome) != nil })
		if r.result.Violation != nil {
			t.Fatal(r.result.Violation)
		}
		return expected.findIn(&r.outcome)
	})
}
