package sim

import (
	"cmp"
	"slices"
)

// These are drawn with equal probability.
var (
	stressMemberCounts = []int{4, 4, 4, 7, 7, 7, 7, 7, 7, 10, 13, 31}
	// The slowest hosts still serve 2,000 requests a second without a backlog.
	cpuPercents = []int{100, fastHostPercent, slowHostPercent, slowHostPercent, 200, 250}
)

// drawnUrgentRate is that of every drawn overload.
const drawnUrgentRate = 20

// drawStressStrategy returns floods, overloads or both, under a correct leader. Byzantine followers
// add load and complain, so that one honest complaint replaces the leader, and may withhold their votes.
func (g generator) drawStressStrategy() *Strategy {
	strategy := &Strategy{
		Version: strategyVersion, Seed: g.Uint64N(1 << 32), MemberCount: cmp.Or(g.memberCount, pickOption(g, stressMemberCounts...)),
		Byzantine: pickOption(g, "", "last", "last", "last"), RequestRate: pickOption(g, 100, 300, 300, 2000), IsLoadSkewed: g.IntN(4) > 0,
		LinkMegabits: g.linkMegabits, DurationMs: pickOption(g, 1000, 1500, 1500, 4000), Stress: &Stress{CPUPercent: pickOption(g, cpuPercents...)},
	}
	for range pickOption(g, 0, 0, 0, 1, 1, 3) {
		strategy.Stress.PeakRates = append(strategy.Stress.PeakRates, g.drawLogInt(4000, 60_000))
	}
	if len(strategy.Stress.PeakRates) > 0 {
		strategy.Stress.UrgentRate = drawnUrgentRate
	}
	for range max(pickOption(g, 0, 1, 1, 2, 3), 1-len(strategy.Stress.PeakRates)) {
		strategy.Tactics = append(strategy.Tactics, g.drawLoadTactic(strategy))
	}
	if strategy.Byzantine != "" {
		strategy.Tactics = append(strategy.Tactics, Tactic{Action: actionComplain})
		if g.IntN(2) == 0 {
			strategy.Tactics = append(strategy.Tactics, Tactic{Action: "withhold", Messages: []string{"Votes"}})
		}
	}
	return strategy
}

// drawLoadTactic draws the rate of a tactic, and derives its count from that. Most counts of drawActionTactic are no load.
func (g generator) drawLoadTactic(strategy *Strategy) Tactic {
	name := actionSubmit
	if strategy.Byzantine != "" {
		name = pickOption(g, actionSubmit, "flood", "pad")
	}
	tactic := g.drawActionTactic(name)
	if g.IntN(2) == 0 {
		tactic.Variant, tactic.To, tactic.SetSize = "", "", 0
	}
	tactic.IntervalMs = g.drawLogInt(5, 200)
	tactic.Count = max(g.drawLogInt(500, maxInputRate)*tactic.IntervalMs/1000, 1)
	return tactic
}

func (g generator) mutateStressStrategy(parent *Strategy) *Strategy {
	child := parent.clone()
	for isChanging := true; isChanging; isChanging = g.IntN(2) == 0 {
		switch other, choice, count := g.drawStressStrategy(), g.IntN(10), len(child.Tactics); {
		case choice == 0:
			child.MemberCount, child.Seed = other.MemberCount, other.Seed
		case choice == 1:
			child.RequestRate, child.IsLoadSkewed, child.DurationMs = other.RequestRate, other.IsLoadSkewed, other.DurationMs
		case choice == 2:
			child.Stress.CPUPercent = other.Stress.CPUPercent
		case choice == 3:
			child.Stress.PeakRates, child.Stress.UrgentRate = other.Stress.PeakRates, other.Stress.UrgentRate
		case choice < 6 && count < maxTacticCount || count == 0:
			child.Tactics = append(child.Tactics, g.drawLoadTactic(child))
		case choice == 6:
			index := g.IntN(count)
			child.Tactics = slices.Delete(child.Tactics, index, index+1)
		default:
			g.mutateTactic(&child.Tactics[g.IntN(count)])
		}
	}
	return child
}
