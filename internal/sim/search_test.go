package sim

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func requireWithinBounds(t *testing.T, strategy *Strategy) *Outcome {
	t.Helper()
	outcome := RunStrategy(t.Context(), strategy, Trace{})
	for class, score := range outcome.Scores {
		if score.Ratio > 1 {
			t.Errorf("%s: %s\n%s", class, score.Detail, strategy.Encode())
		}
	}
	if len(outcome.Scores) == 0 {
		t.Errorf("the run has no score\n%s", strategy.Encode())
	}
	return outcome
}

// The files are shrunk strategies that once broke a bound, and the attacks that the bounds name.
func TestKnownStrategiesMeetTheirBounds(t *testing.T) {
	t.Parallel()
	for _, entry := range must(os.ReadDir("testdata/strategies")) {
		t.Run(entry.Name(), func(t *testing.T) {
			t.Parallel()
			requireWithinBounds(t, must(ParseStrategy(must(os.ReadFile(filepath.Join("testdata/strategies", entry.Name()))))))
		})
	}
}

func TestSeededSearchBreaksNoBound(t *testing.T) {
	t.Parallel()
	runCount := len(listSingleTactics()) // each action once, under a Byzantine leader
	summary := Search(t.Context(), SearchConfig{Seed: 1, WorkerCount: 1, MemberCount: 7, LinkMegabits: 1000, RunCount: runCount})
	for _, finding := range summary.Findings {
		t.Errorf("%s: %s\nreplay with bulwark-lab search --replay:\n%s", finding.Class, finding.Detail, finding.Strategy.Encode())
	}
	if summary.RunCount < runCount || len(summary.Worst) < 3 {
		t.Errorf("%d runs reached %d classes, expected %d runs and at least 3", summary.RunCount, len(summary.Worst), runCount)
	}
}

// No protocol can carry 2,000 requests a second over links of 1 Mbit/s.
func TestShrinkingKeepsOnlyTheCause(t *testing.T) {
	t.Parallel()
	s := newSearch(SearchConfig{MemberCount: 4})
	findings := s.runStrategy(t.Context(), &Strategy{
		MemberCount: 4, RequestRate: 2000, LinkMegabits: 1, DurationMs: 1500, LightClients: true,
		Tactics: []Tactic{{Action: actionSubmit, Count: 1}},
	})
	if len(findings) != 1 || findings[0].Ratio <= 1 || !s.considerFinding(findings[0]) {
		t.Fatalf("the findings are %+v, expected a new one over its bound", findings)
	}
	shrunk := s.shrinkFinding(t.Context(), findings[0])
	if strategy := shrunk.Strategy; shrunk.Ratio <= 1 || strategy.LinkMegabits != 1 || len(strategy.Tactics) > 0 || strategy.LightClients {
		t.Errorf("shrinking left the ratio %g and %s, expected only the slow links", shrunk.Ratio, strategy.Encode())
	}
	if s.addFinding(shrunk); s.considerFinding(findings[0]) {
		t.Error("the original strategy still counts as a new attack")
	}
}

func TestGeneratedStrategiesAreValidAndCoverEveryAction(t *testing.T) {
	t.Parallel()
	checkGeneratedStrategies(t, 0, 3000)
}

// With more actions each variant is rarer, so this needs more mutations.
func TestGeneratedStrategiesCoverTheActionsOfEveryRound(t *testing.T) {
	t.Parallel()
	checkGeneratedStrategies(t, math.MaxInt, 15_000)
}

func checkGeneratedStrategies(t *testing.T, maxRound, mutationCount int) {
	t.Helper()
	g, isDrawn := generator{Rand: rand.New(rand.NewPCG(1, 2)), linkMegabits: 1000, maxRound: maxRound}, make(map[string]bool)
	strategy := g.drawStrategy()
	for range mutationCount {
		original := strategy.Encode()
		child := g.mutateStrategy(strategy, g.drawStrategy())
		parsed, err := ParseStrategy(child.Encode())
		if err != nil || !reflect.DeepEqual(parsed, child) || !slices.Equal(original, strategy.Encode()) {
			t.Fatalf("the mutation %s parses as %+v, %v, or changed its parent", child.Encode(), parsed, err)
		}
		for _, feature := range child.listFeatures() {
			isDrawn[feature] = true
		}
		isDrawn["withheld calls of gateways"] = isDrawn["withheld calls of gateways"] || child.Byzantine != "" && child.ByzantineAPI == apiWithhold && !child.LightClients
		isDrawn["the load of an incident"] = isDrawn["the load of an incident"] || child.DeviceRate == incidentDeviceRate && child.IsLoadSkewed
		strategy = child
	}
	for _, setting := range []string{"withheld calls of gateways", "the load of an incident"} {
		if !isDrawn[setting] {
			t.Errorf("no strategy has %s", setting)
		}
	}
	for name, action := range actions {
		for _, variant := range append([]string{""}, action.variants...) {
			if feature := strings.TrimSuffix(name+":"+variant, ":"); action.round <= maxRound && !isDrawn[feature] {
				t.Errorf("no strategy has %s", feature)
			}
		}
	}
}

func TestInvalidStrategyIsRefused(t *testing.T) {
	t.Parallel()
	const valid = `{"version":1,"member_count":4,"request_rate":30,"link_megabits":1000,"duration_ms":100,"tactics":[{"action":"delay"}]}`
	must(ParseStrategy([]byte(valid)))
	for _, testCase := range []struct{ old, replacement, expected string }{
		{`"version":1`, `"version":2`, "version"},
		{`"member_count":4`, `"member_count":41`, "member_count is 41"},
		{`"request_rate":30`, `"request_rate":0`, "request_rate is 0"},
		{`"delay"`, `"wait"`, `tactics[0]: action is "wait"`},
		{`"delay"`, `"delay","delay_ms":-1`, "delay_ms is -1"},
		{`"delay"`, `"delay","to":"nobody"`, `to is "nobody"`},
		{`"delay"`, `"delay","messages":["Vote"]`, `messages is "Vote"`},
		{`"delay"`, `"delay","speed":1`, "speed"},
	} {
		if _, err := ParseStrategy([]byte(strings.Replace(valid, testCase.old, testCase.replacement, 1))); err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("%s gave the error %v, expected one with %q", testCase.replacement, err, testCase.expected)
		}
	}
}
