package sim

import (
	"cmp"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
)

// These are drawn with equal probability. A run's cost grows with the square of its member count, and with its rate.
var (
	memberCounts = []int{4, 4, 4, 4, 4, 7, 7, 7, 7, 7, 10, 13, 31}
	requestRates = []int{30, 30, 30, 100, 100, 300, 300, 2000}
	// Most attacks need a Byzantine leader, so placements that include the first one are repeated.
	placementNames = append(listKeys(placements), "first", "first", "first_and_last", "first_and_last", "first_and_last")
)

// scheduleFields are the fields of Tactic that every action reads.
var scheduleFields = []string{"StartMs", "ActiveMs", "PeriodMs", "PerView", "When", "From"}

// generator draws and mutates strategies.
type generator struct {
	*rand.Rand
	// memberCount is that of every strategy, or 0 to draw it.
	memberCount  int
	linkMegabits int
	// maxRound leaves out the actions of later rounds, so that a test's seed keeps its strategies when actions are added.
	maxRound int
}

func pickOption[T any](g generator, options ...T) T { return options[g.IntN(len(options))] }

// drawLogInt makes every order of magnitude between low and high equally likely.
func (g generator) drawLogInt(low, high int) int {
	return int(math.Round(float64(low) * math.Pow(float64(high)/float64(low), g.Float64())))
}

func (g generator) drawStrategy() *Strategy {
	strategy := &Strategy{
		Version: strategyVersion, Seed: g.Uint64N(1 << 32), MemberCount: cmp.Or(g.memberCount, pickOption(g, memberCounts...)),
		Byzantine: pickOption(g, placementNames...), RequestRate: pickOption(g, requestRates...), LightClients: g.IntN(2) == 0,
		IsLoadSkewed: g.IntN(4) > 0, LinkMegabits: g.linkMegabits, DurationMs: pickOption(g, 1500, 3000, 3000, 6000),
	}
	if g.IntN(12) == 0 {
		strategy.Byzantine = ""
	}
	if g.IntN(10) == 0 { // A handover to a site whose leader has failed comes after a hold-down of 10 s.
		strategy.HasLeaderOrder, strategy.DurationMs, strategy.RequestRate = true, 14_000, min(strategy.RequestRate, 100)
	}
	if strategy.RequestRate == incidentRequestRate && g.IntN(2) == 0 {
		strategy.DeviceRate = incidentDeviceRate
	}
	strategy.ByzantineAPI = pickOption(g, "", apiWithhold, apiRefuse, apiServe)
	if g.IntN(5) == 0 {
		strategy.Restart = g.drawRestart()
	}
	for range 1 + g.IntN(5) {
		strategy.Tactics = append(strategy.Tactics, g.drawTactic(strategy))
	}
	return strategy
}

// listSingleTactics returns one tactic for each action and variant.
func listSingleTactics() (tactics []Tactic) {
	for _, name := range listKeys(actions) {
		for _, variant := range append([]string{""}, actions[name].variants...) {
			tactics = append(tactics, Tactic{Action: name, Variant: variant})
		}
	}
	slices.SortStableFunc(tactics, func(a, b Tactic) int { return actions[a.Action].round - actions[b.Action].round })
	return tactics
}

// drawSingleTacticStrategy returns a cheap strategy in which every Byzantine member
// applies tactic's action and variant to every peer, always and at a high rate.
func (g generator) drawSingleTacticStrategy(tactic Tactic, placement string) *Strategy {
	for _, name := range actions[tactic.Action].fields {
		switch name {
		case "To", "Size", "SetSize", "PrincipalCount", "CopyCount":
		case "IntervalMs":
			tactic.IntervalMs = pickOption(g, 10, 20, 50)
		case "Count":
			tactic.Count = g.drawLogInt(64, maxItemCount)
		default:
			g.redrawField(&tactic, name)
		}
	}
	return &Strategy{
		Version: strategyVersion, Seed: g.Uint64N(1 << 32), MemberCount: cmp.Or(g.memberCount, 7), Byzantine: placement,
		RequestRate: 30, LinkMegabits: g.linkMegabits, DurationMs: 1500, Tactics: []Tactic{tactic},
	}
}

func (g generator) drawRestart() *Restart {
	return &Restart{Member: pickOption(g, "one", "one", "one", "leader", "next_leader"), StartMs: g.IntN(1000), DowntimeMs: g.drawLogInt(20, 2000)}
}

func (g generator) drawTactic(strategy *Strategy) Tactic {
	if strategy.Byzantine == "" {
		return g.drawActionTactic(actionSubmit)
	}
	var names []string
	for _, name := range listKeys(actions) {
		if actions[name].round <= g.maxRound {
			names = append(names, slices.Repeat([]string{name}, actions[name].weight)...)
		}
	}
	return g.drawActionTactic(pickOption(g, names...))
}

func (g generator) drawActionTactic(action string) Tactic {
	tactic := Tactic{Action: action}
	g.redrawField(&tactic, "Variant")
	for _, name := range actions[tactic.Action].fields {
		g.redrawField(&tactic, name)
	}
	if g.IntN(2) == 0 { // Half of the tactics have no schedule, and those that repeat do so as fast as they can.
		if actions[tactic.Action].repeat != nil {
			tactic.IntervalMs = pickOption(g, 5, 10, 20)
		}
		return tactic
	}
	for _, name := range scheduleFields {
		if g.IntN(4) == 0 {
			g.redrawField(&tactic, name)
		}
	}
	return tactic
}

// redrawField gives the named field of t a random value.
func (g generator) redrawField(t *Tactic, name string) {
	var value any
	switch name {
	case "Variant":
		value = pickOption(g, append([]string{""}, actions[t.Action].variants...)...)
	case "StartMs", "ActiveMs", "PeriodMs":
		value = g.drawLogInt(30, 3000)
	case "PerView":
		value = !t.PerView
	case "When":
		value = pickOption(g, "", whenByzantineLeader, whenCorrectLeader)
	case "From":
		value = pickOption(g, "", "leader", "followers", "one", "all_but_one")
	case "To":
		value = pickOption(g, append(listKeys(memberSets), "", "", "", "", "", "", "one", "last_f")...)
	case "Messages":
		value = g.drawMessageKinds()
	case "Field":
		value = pickOption(g, listHeartbeatFields()...)
	case "DelayMs":
		value = pickOption(g, 0, g.drawLogInt(5, 1500), g.drawLogInt(20, 500))
		if t.Variant == variantExpiring || t.Variant == variantEarly { // Members time no request within 10 s of its limits.
			value = pickOption(g, g.drawLogInt(5, 1500), 9800+g.IntN(800), g.IntN(maxMilliseconds))
		}
	case "PrincipalCount":
		value = pickOption(g, 0, 0, 0, 1, 1+g.IntN(colluderCount))
	case "CopyCount":
		value = pickOption(g, 0, 0, 1, 3, MaxMemberCount)
	case "IntervalMs":
		value = g.drawLogInt(4, 1000)
	case "Count":
		value = pickOption(g, 0, g.drawLogInt(1, 32), g.drawLogInt(16, 1024), g.drawLogInt(128, maxItemCount))
	case "Size":
		value = pickOption(g, 0, 0, 0, 0, g.drawLogInt(100, maxPaddingSize), maxPaddingSize)
	case "SetSize":
		value = pickOption(g, 0, 1+g.IntN(maxSetSize))
	case "Mode":
		value = pickOption(g, 0, 0, 0, 1, 1, 1, 2, 2, 3) // The last is no mode, and makes a malformed frame.
	}
	reflect.ValueOf(t).Elem().FieldByName(name).Set(reflect.ValueOf(value))
}

func (g generator) drawMessageKinds() (kinds []string) {
	probability := pickOption(g, 0, 0.15, 0.3, 0.8)
	for _, kind := range messageKinds {
		if g.Float64() < probability || probability > 0 && (kind == "Cut" || kind == "Votes") && g.IntN(3) == 0 {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

// listFields returns the names of the fields that t's action reads.
func (t *Tactic) listFields() []string {
	return slices.Concat([]string{"Variant"}, actions[t.Action].fields, scheduleFields)
}

// mutateStrategy returns parent with a few random changes, one of which may be a tactic of donor.
func (g generator) mutateStrategy(parent, donor *Strategy) *Strategy {
	child := parent.clone()
	for isChanging := true; isChanging; isChanging = g.IntN(2) == 0 {
		switch choice, count := g.IntN(20), len(child.Tactics); {
		case choice < 4:
			g.mutateSetting(child)
		case choice < 6 && count < maxTacticCount && len(donor.Tactics) > 0:
			child.Tactics = append(child.Tactics, pickOption(g, donor.Tactics...))
		case choice < 11 && count < maxTacticCount || count == 0:
			child.Tactics = append(child.Tactics, g.drawTactic(child))
		case choice < 13:
			index := g.IntN(count)
			child.Tactics = slices.Delete(child.Tactics, index, index+1)
		default:
			g.mutateTactic(&child.Tactics[g.IntN(count)])
		}
	}
	return child
}

func (g generator) mutateSetting(strategy *Strategy) {
	other := g.drawStrategy()
	switch g.IntN(8) {
	case 0, 1:
		strategy.MemberCount = other.MemberCount
	case 2:
		strategy.Byzantine = other.Byzantine
	case 3:
		strategy.RequestRate, strategy.LightClients, strategy.IsLoadSkewed = other.RequestRate, other.LightClients, other.IsLoadSkewed
		strategy.DeviceRate, strategy.ByzantineAPI = other.DeviceRate, other.ByzantineAPI
	case 4:
		strategy.DurationMs, strategy.HasLeaderOrder = other.DurationMs, other.HasLeaderOrder
	case 5:
		strategy.Seed = other.Seed
	default:
		strategy.Restart = pickOption(g, nil, g.drawRestart(), g.drawRestart())
	}
}

func (g generator) mutateTactic(t *Tactic) {
	name := pickOption(g, append(t.listFields(), actions[t.Action].fields...)...)
	field, original := reflect.ValueOf(t).Elem().FieldByName(name), *t
	switch choice := g.IntN(4); {
	case choice == 0 && !field.IsZero():
		field.SetZero()
	case choice < 3 && field.CanInt() && !field.IsZero(): // The worst value is often just inside a timeout.
		field.SetInt(int64(math.Ceil(float64(field.Int()) * math.Exp(0.3*g.NormFloat64()))))
	default:
		g.redrawField(t, name)
	}
	if t.validate() != nil {
		*t = original
	}
}

// listSimplifications returns changes that each make a strategy cheaper or simpler, the
// most effective first. A change reports false if it does not apply.
func listSimplifications(strategy *Strategy, isSizeFixed bool) (changes []func(*Strategy) bool) {
	reduce := func(getField func(*Strategy) *int, values ...int) {
		for _, value := range values {
			changes = append(changes, func(s *Strategy) bool {
				isReduced := *getField(s) > value
				*getField(s) = value
				return isReduced
			})
		}
	}
	reduce(func(s *Strategy) *int { return &s.DeviceRate }, 0)
	reduce(func(s *Strategy) *int { return &s.RequestRate }, 30, 300)
	if !isSizeFixed {
		reduce(func(s *Strategy) *int { return &s.MemberCount }, 4, 7)
	}
	changes = append(changes, func(s *Strategy) bool { return clearField(reflect.ValueOf(s), "Restart") })
	if strategy.Stress != nil {
		changes = append(changes, func(s *Strategy) bool { return clearField(reflect.ValueOf(s.Stress), "PeakRates") })
		reduce(func(s *Strategy) *int { return &s.Stress.CPUPercent }, fastHostPercent, slowHostPercent)
	}
	for index := range slices.Backward(strategy.Tactics) {
		changes = append(changes, func(s *Strategy) bool {
			s.Tactics = slices.Delete(s.Tactics, index, index+1)
			return true
		})
	}
	reduce(func(s *Strategy) *int { return &s.DurationMs }, 1500)
	for _, name := range []string{"LightClients", "ByzantineAPI", "IsLoadSkewed", "HasLeaderOrder"} {
		changes = append(changes, func(s *Strategy) bool { return clearField(reflect.ValueOf(s), name) })
	}
	for index := range strategy.Tactics {
		for field := range reflect.TypeFor[Tactic]().Fields() {
			changes = append(changes, func(s *Strategy) bool {
				return index < len(s.Tactics) && field.Name != "Action" && clearField(reflect.ValueOf(&s.Tactics[index]), field.Name)
			})
		}
		for _, kind := range messageKinds {
			changes = append(changes, func(s *Strategy) bool {
				if index >= len(s.Tactics) || len(s.Tactics[index].Messages) < 2 || !slices.Contains(s.Tactics[index].Messages, kind) {
					return false
				}
				s.Tactics[index].Messages = filter(s.Tactics[index].Messages, func(other string) bool { return other != kind })
				return true
			})
		}
	}
	return changes
}

// clearField zeroes a field of the struct at pointer, and reports whether that changed it.
func clearField(pointer reflect.Value, name string) bool {
	field := pointer.Elem().FieldByName(name)
	isChanged := !field.IsZero()
	field.SetZero()
	return isChanged
}
