package sim

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// SearchConfig selects a search. With one worker and a RunCount, a seed repeats it exactly.
type SearchConfig struct {
	Seed        uint64
	WorkerCount int
	// MemberCount is the size of every council. Zero mixes sizes from 4 to 31.
	MemberCount int
	// LinkMegabits is the bandwidth between two sites, in Mbit/s.
	LinkMegabits int
	// IsStability selects stress runs, in which a view change or a slow recovery is a finding.
	IsStability bool
	// RunCount ends the search once that many runs have started, unless it is 0.
	RunCount int
	// Report, if not nil, is called for each new finding, one call at a time.
	Report func(*Finding)
}

// Finding is a strategy with its score in one class.
type Finding struct {
	Class Class `json:"class"`
	Score
	Strategy *Strategy `json:"strategy"`
	// RunNumber counts the runs that the search had finished when it met the strategy.
	RunNumber int `json:"run_number"`
	// fitness is Ratio, discounted for the cost and length of the strategy, so that cheap strategies get more mutations.
	fitness float64
}

// SearchSummary describes a finished search.
type SearchSummary struct {
	RunCount          int         `json:"run_count"`
	RunCountByMembers map[int]int `json:"run_count_by_members"`
	// TruncatedCount counts the runs that ended at the limit on memory.
	TruncatedCount   int                `json:"truncated_count"`
	SimulatedSeconds float64            `json:"simulated_seconds"`
	Worst            map[Class]*Finding `json:"worst"`
	// Findings holds the shrunk strategies over a bound, except those that only add to an earlier one.
	Findings []*Finding `json:"findings"`
}

const (
	// workExponent makes a strategy that costs ten times more as fit as one with a ratio 1.8 times lower.
	workExponent = 0.25
	// tacticDiscount applies for each tactic, so that useless ones do not accumulate.
	tacticDiscount = 0.96
)

// firstPlacements gives each action two runs with a Byzantine first leader, and two with a correct one.
var firstPlacements = []string{"first_and_last", "last", "first", "successors"}

// The severities of a score. Shrinking preserves them.
const (
	severityWithinBound = iota
	severityOverBound
	severityHalt
)

func (s Score) getSeverity() int {
	switch {
	case s.Ratio >= haltRatio:
		return severityHalt
	case s.Ratio > 1:
		return severityOverBound
	}
	return severityWithinBound
}

// explains reports that other is no worse than f, and does all that f does.
func (f *Finding) explains(other *Finding) bool {
	features := other.Strategy.listFeatures()
	return f.Class == other.Class && f.getSeverity() >= other.getSeverity() &&
		!slices.ContainsFunc(f.Strategy.listFeatures(), func(feature string) bool { return !slices.Contains(features, feature) })
}

// search keeps the worst strategy for each class, council size and set of features. It
// mutates those, so that one successful attack does not displace the parents of another.
type search struct {
	config SearchConfig

	mutex        sync.Mutex
	startedCount int
	summary      SearchSummary
	classes      []Class
	parents      map[Class][]*Finding
	parentIndex  map[string]int
}

func newSearch(config SearchConfig) *search {
	return &search{
		config: config, parents: make(map[Class][]*Finding), parentIndex: make(map[string]int),
		summary: SearchSummary{RunCountByMembers: make(map[int]int), Worst: make(map[Class]*Finding), Findings: []*Finding{}},
	}
}

// Search looks for the strategies with the worst waits until ctx ends or config.RunCount is reached.
func Search(ctx context.Context, config SearchConfig) *SearchSummary {
	s := newSearch(config)
	var workers sync.WaitGroup
	for worker := range uint64(config.WorkerCount) {
		workers.Go(func() {
			g := generator{rand.New(rand.NewPCG(config.Seed, worker)), config.MemberCount, config.LinkMegabits, math.MaxInt}
			for ctx.Err() == nil {
				strategy := s.chooseStrategy(g)
				if strategy == nil {
					return
				}
				for _, finding := range s.runStrategy(ctx, strategy) {
					if s.considerFinding(finding) {
						s.addFinding(s.shrinkFinding(ctx, finding))
					}
				}
			}
		})
	}
	workers.Wait()
	return &s.summary
}

// chooseStrategy returns the next strategy to run, or nil after the last.
func (s *search) chooseStrategy(g generator) *Strategy {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startedCount++
	if s.config.RunCount > 0 && s.startedCount > s.config.RunCount {
		return nil
	}
	if s.config.IsStability {
		if len(s.classes) == 0 || g.IntN(2) == 0 {
			return g.drawStressStrategy()
		}
		return g.mutateStressStrategy(s.chooseParent(g))
	}
	// The search begins with each action alone, so that every one has a score to improve on.
	if tactics, index := listSingleTactics(), s.startedCount-1; index < len(tactics)*len(firstPlacements) {
		return g.drawSingleTacticStrategy(tactics[index%len(tactics)], firstPlacements[index/len(tactics)])
	}
	if len(s.classes) == 0 || g.IntN(4) == 0 {
		return g.drawStrategy()
	}
	child := g.mutateStrategy(s.chooseParent(g), s.chooseParent(g))
	if s.config.MemberCount == 0 && g.IntN(2) == 0 { // Otherwise large councils, which score higher, would take all the time.
		child.MemberCount = min(child.MemberCount, pickOption(g, memberCounts...))
	}
	return child
}

// chooseParent returns the worst of a few strategies of one class. Half of
// the time it prefers those within the bound, since the others are known attacks.
func (s *search) chooseParent(g generator) *Strategy {
	candidates, maxSeverity := s.parents[pickOption(g, s.classes...)], g.IntN(2)
	best := pickOption(g, candidates...)
	for range pickOption(g, 2, 8, 32) {
		other := pickOption(g, candidates...)
		if other.getSeverity() <= maxSeverity && (other.fitness > best.fitness || best.getSeverity() > maxSeverity) {
			best = other
		}
	}
	return best.Strategy
}

// runStrategy returns the score of strategy in each class that it has one in.
func (s *search) runStrategy(ctx context.Context, strategy *Strategy) (findings []*Finding) {
	outcome := RunStrategy(ctx, strategy, Trace{})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.summary.RunCount++
	s.summary.RunCountByMembers[strategy.MemberCount]++
	s.summary.SimulatedSeconds += outcome.SimulatedSeconds
	if outcome.IsTruncated {
		s.summary.TruncatedCount++
	}
	for _, class := range outcome.ListClasses() {
		finding := &Finding{class, outcome.Scores[class], strategy, s.summary.RunCount, 0}
		finding.fitness = finding.Ratio / math.Pow(float64(outcome.work), workExponent) * math.Pow(tacticDiscount, float64(len(strategy.Tactics)))
		if worst := s.summary.Worst[class]; worst == nil || finding.Ratio > worst.Ratio {
			s.summary.Worst[class] = finding
		}
		findings = append(findings, finding)
	}
	return findings
}

func (s *search) isExplained(finding *Finding) bool {
	return slices.ContainsFunc(s.summary.Findings, func(known *Finding) bool { return known.explains(finding) })
}

// considerFinding keeps finding as a parent if it can still get worse, and reports whether it is a new attack.
func (s *search) considerFinding(finding *Finding) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if finding.getSeverity() < severityHalt && finding.Ratio != replacementRatio {
		key := fmt.Sprint(finding.Class, finding.Strategy.MemberCount, finding.Strategy.listFeatures())
		parents := s.parents[finding.Class]
		if len(parents) == 0 {
			s.classes = append(s.classes, finding.Class)
		}
		if index, found := s.parentIndex[key]; !found {
			s.parentIndex[key], s.parents[finding.Class] = len(parents), append(parents, finding)
		} else if finding.fitness >= parents[index].fitness {
			parents[index] = finding
		}
	}
	return finding.getSeverity() > severityWithinBound && !s.isExplained(finding)
}

func (s *search) addFinding(finding *Finding) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isExplained(finding) {
		s.summary.Findings = append(s.summary.Findings, finding)
		if s.config.Report != nil {
			s.config.Report(finding)
		}
	}
}

// shrinkFinding applies each simplification that keeps the class and severity of finding.
// It stops early if another worker has meanwhile found the same attack.
func (s *search) shrinkFinding(ctx context.Context, finding *Finding) *Finding {
	for _, simplify := range listSimplifications(finding.Strategy, s.config.MemberCount != 0) {
		candidate := finding.Strategy.clone()
		if ctx.Err() != nil || !simplify(candidate) {
			continue
		}
		for _, result := range s.runStrategy(ctx, candidate) {
			if result.Class == finding.Class && result.getSeverity() >= finding.getSeverity() {
				result.RunNumber, finding = finding.RunNumber, result
				if !s.considerFinding(finding) {
					return finding
				}
			}
		}
	}
	return finding
}
