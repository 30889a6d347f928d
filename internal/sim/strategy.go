package sim

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

const strategyVersion = 1

// Strategy is the whole input of a liveness run: the council, the honest load and the attack.
// It names members by their role, so that it applies to a council of any size.
// The package comment describes the actions.
type Strategy struct {
	Version     int    `json:"version"`
	Seed        uint64 `json:"seed"`
	MemberCount int    `json:"member_count"`
	// Byzantine is a key of placements. It chooses f members, or none if it is empty.
	Byzantine   string `json:"byzantine,omitempty"`
	RequestRate int    `json:"request_rate"`
	// DeviceRate further ordinary requests a second stand for the devices' redemptions. The least busy principals share them equally.
	DeviceRate   int  `json:"device_rate,omitempty"`
	LightClients bool `json:"light_clients,omitempty"`
	// ByzantineAPI is what Byzantine members do with the requests of clients. If it is empty,
	// they withhold those of light clients, and gateways are restricted to the honest members.
	ByzantineAPI string `json:"byzantine_api,omitempty"`
	// IsLoadSkewed gives the honest load a few busy principals and some larger requests.
	IsLoadSkewed bool `json:"skewed_load,omitempty"`
	LinkMegabits int  `json:"link_megabits"`
	DurationMs   int  `json:"duration_ms"`
	// HasLeaderOrder prefers the sites in the order of their indexes, so that leaders hand over.
	HasLeaderOrder bool     `json:"leader_order,omitempty"`
	Restart        *Restart `json:"restart,omitempty"`
	Stress         *Stress  `json:"stress,omitempty"`
	Tactics        []Tactic `json:"tactics"`
}

// Restart cuts the power of the first honest member in the set Member.
type Restart struct {
	Member     string `json:"member"`
	StartMs    int    `json:"start_ms"`
	DowntimeMs int    `json:"downtime_ms"`
}

// Tactic is one thing that the attacker does. The zero value of each field but Action is its simplest.
type Tactic struct {
	// Action is a key of actions, and Variant one of that action's variants.
	Action  string `json:"action"`
	Variant string `json:"variant,omitempty"`

	// The tactic is active from StartMs for ActiveMs, and again every PeriodMs. With
	// PerView, that schedule restarts in each view. When restricts it to one kind of leader.
	StartMs  int    `json:"start_ms,omitempty"`
	ActiveMs int    `json:"active_ms,omitempty"`
	PeriodMs int    `json:"period_ms,omitempty"`
	PerView  bool   `json:"per_view,omitempty"`
	When     string `json:"when,omitempty"`

	// From selects Byzantine members, and To their peers. Both are keys of memberSets.
	From     string   `json:"from,omitempty"`
	To       string   `json:"to,omitempty"`
	Messages []string `json:"messages,omitempty"`
	// Field names the field of a heartbeat that is falsified.
	Field string `json:"field,omitempty"`

	DelayMs    int `json:"delay_ms,omitempty"`
	IntervalMs int `json:"interval_ms,omitempty"`
	Count      int `json:"count,omitempty"`
	// Size is the bytes of padding in each request. SetSize raises its cost with far fewer bytes.
	Size    int `json:"size,omitempty"`
	SetSize int `json:"set_size,omitempty"`
	// PrincipalCount is the number of colluding principals that send them, or 0 for all.
	PrincipalCount int `json:"principal_count,omitempty"`
	// CopyCount, unless it is 0, is the number of random members to which each request is submitted.
	CopyCount int `json:"copy_count,omitempty"`
	// Mode is an inputRoute for a flood. The other actions say how they read it.
	Mode int `json:"mode,omitempty"`
}

// The values of Tactic.When.
const (
	whenByzantineLeader = "byzantine_leader"
	whenCorrectLeader   = "correct_leader"
)

// The values of Strategy.ByzantineAPI.
const (
	apiServe    = "serve"
	apiWithhold = "withhold"
	// apiRefuse refuses every second request of a stream for overload, and withholds the others.
	apiRefuse = "refuse"
)

// Limits on a strategy, which bound the time and memory of its run.
const (
	maxMilliseconds = 60_000
	maxTacticCount  = 8
	maxItemCount    = 8000
	maxPaddingSize  = 28_000
	maxSetSize      = 400
	maxRequestRate  = 20_000
)

// placements return the index of the i-th of f Byzantine members among n. Members lead in the order of their indexes.
var placements = map[string]func(i, f, n int) int{
	"first":          func(i, _, _ int) int { return i },
	"successors":     func(i, _, _ int) int { return i + 1 },
	"last":           func(i, f, n int) int { return n - f + i },
	"first_and_last": func(i, _, n int) int { return (n - i) % n },
	"even":           func(i, _, _ int) int { return 2 * i },
	"odd":            func(i, _, _ int) int { return 2*i + 1 },
	// These fill the first leader's site and then the next one, with or without that leader.
	"sites":     func(i, _, n int) int { return findIndexBySite(i, n) },
	"neighbors": func(i, _, n int) int { return findIndexBySite(i+1, n) },
}

// findIndexBySite returns the member at position in a list of memberCount that is sorted by site.
func findIndexBySite(position, memberCount int) int {
	index, site, siteCount := 0, 0, countSites(memberCount)
	for range position {
		if index += siteCount; index >= memberCount {
			site++
			index = site
		}
	}
	return index
}

func convertToDuration(milliseconds int) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

func (t *Tactic) getInterval() time.Duration { return convertToDuration(cmp.Or(t.IntervalMs, 50)) }

// ParseStrategy is the inverse of Strategy.Encode.
func ParseStrategy(data []byte) (*Strategy, error) {
	strategy := new(Strategy)
	if err := codec.ParseVersionedJSON(data, strategyVersion, strategy); err != nil {
		return nil, err
	}
	return strategy, strategy.validate()
}

// Encode returns the strategy as indented JSON.
func (s *Strategy) Encode() []byte { return codec.EncodeJSON(s) }

func listKeys[V any](table map[string]V) []string { return slices.Sorted(maps.Keys(table)) }

func checkRange(name string, value, low, high int) error {
	if value < low || value > high {
		return fmt.Errorf("%s is %d, expected %d to %d", name, value, low, high)
	}
	return nil
}

// checkName accepts the empty value, and any of names.
func checkName(field, value string, names []string) error {
	if value != "" && !slices.Contains(names, value) {
		return fmt.Errorf("%s is %q, expected one of %q", field, value, names)
	}
	return nil
}

func (s *Strategy) validate() error {
	err := cmp.Or(
		checkRange("member_count", s.MemberCount, certificate.MinMemberCount, MaxMemberCount),
		checkRange("request_rate", s.RequestRate, 1, maxRequestRate),
		checkRange("device_rate", s.DeviceRate, 0, maxRequestRate),
		checkRange("link_megabits", s.LinkMegabits, 1, MaxLinkMegabits),
		checkRange("duration_ms", s.DurationMs, 1, maxMilliseconds),
		checkRange("the number of tactics", len(s.Tactics), 0, maxTacticCount),
		checkName("byzantine", s.Byzantine, listKeys(placements)),
		checkName("byzantine_api", s.ByzantineAPI, []string{apiServe, apiWithhold, apiRefuse}),
	)
	if restart := s.Restart; restart != nil {
		err = cmp.Or(err, checkName("restart.member", restart.Member, listKeys(memberSets)),
			checkRange("restart.start_ms", restart.StartMs, 0, maxMilliseconds), checkRange("restart.downtime_ms", restart.DowntimeMs, 0, maxMilliseconds))
	}
	if s.Stress != nil {
		err = cmp.Or(err, s.Stress.validate())
	}
	for i := range s.Tactics {
		if tacticErr := s.Tactics[i].validate(); err == nil && tacticErr != nil {
			err = fmt.Errorf("tactics[%d]: %w", i, tacticErr)
		}
	}
	return err
}

func (t *Tactic) validate() error {
	action, found := actions[t.Action]
	if !found {
		return fmt.Errorf("action is %q, expected one of %q", t.Action, listKeys(actions))
	}
	errs := []error{
		checkName("variant", t.Variant, action.variants),
		checkName("when", t.When, []string{whenByzantineLeader, whenCorrectLeader}),
		checkName("from", t.From, listKeys(memberSets)), checkName("to", t.To, listKeys(memberSets)),
		checkName("field", t.Field, listHeartbeatFields()),
		checkRange("count", t.Count, 0, maxItemCount), checkRange("size", t.Size, 0, maxPaddingSize),
		checkRange("set_size", t.SetSize, 0, maxSetSize), checkRange("mode", t.Mode, 0, 255),
		checkRange("principal_count", t.PrincipalCount, 0, colluderCount), checkRange("copy_count", t.CopyCount, 0, MaxMemberCount),
	}
	for _, kind := range t.Messages {
		errs = append(errs, checkName("messages", kind, messageKinds))
	}
	for field, value := range reflect.ValueOf(*t).Fields() {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); strings.HasSuffix(name, "_ms") {
			errs = append(errs, checkRange(name, int(value.Int()), 0, maxMilliseconds))
		}
	}
	return cmp.Or(errs...)
}

func (s *Strategy) clone() *Strategy {
	cloned := *s
	cloned.Tactics = slices.Clone(s.Tactics)
	if s.Restart != nil {
		cloned.Restart = new(*s.Restart)
	}
	if s.Stress != nil {
		cloned.Stress = new(*s.Stress)
		cloned.Stress.PeakRates = slices.Clone(s.Stress.PeakRates)
	}
	return &cloned
}

// listFeatures returns the distinct actions and variants, which tell one attack from another.
func (s *Strategy) listFeatures() (features []string) {
	for _, tactic := range s.Tactics {
		features = append(features, strings.TrimSuffix(tactic.Action+":"+tactic.Variant, ":"))
	}
	if s.Restart != nil {
		features = append(features, "restart")
	}
	if s.Stress != nil && len(s.Stress.PeakRates) > 0 {
		features = append(features, "overload")
	}
	slices.Sort(features)
	return slices.Compact(features)
}
