// Package scenario names the lab's standard runs and their targets, and runs them on one machine or on several.
package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/examples"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/provision"
)

const (
	// LightSuffix may end the name of any scenario. It replaces the gateways with light clients.
	LightSuffix = "-light"
	// DefaultLightClientCount is the number of light clients for which the targets are set.
	DefaultLightClientCount = 1000
	retryCount              = 1000
)

// Scenario is a load, a fault schedule and their targets, for 31 members on five sites.
type Scenario struct {
	Name        string `json:"name"`
	Description string `json:"description"`
	// Phases is in the form of workload.ParsePhases. It runs once, or repeats for Duration if that is set.
	Phases   string        `json:"phases"`
	Duration time.Duration `json:"-"`
	Timeout  time.Duration `json:"-"`
	// Schedule is the name of a file in examples/faults, or empty for no fault.
	Schedule       string  `json:"schedule,omitzero"`
	UrgentFraction float64 `json:"urgent_fraction,omitzero"`
	BurstSite      string  `json:"burst_site,omitzero"`
	// RedeemFraction and MaxRedeemDelay are those of lab.Load. Settings can replace the fraction.
	RedeemFraction float64       `json:"redeem_fraction,omitzero"`
	MaxRedeemDelay time.Duration `json:"-"`
	// OmitsWAN leaves out the emulated WAN on one machine.
	OmitsWAN bool `json:"omits_wan,omitzero"`
	// Targets apply with gateways, and LightTargets with light clients.
	Targets      []Target `json:"targets"`
	LightTargets []Target `json:"light_targets"`
	// IsLight is set by Find.
	IsLight bool `json:"-"`
}

// List returns all scenarios, with gateways.
func List() []Scenario { return slices.Clone(catalog) }

// Find returns the scenario with name, which may end in LightSuffix.
func Find(name string) (Scenario, error) {
	baseName, isLight := strings.CutSuffix(name, LightSuffix)
	index := slices.IndexFunc(catalog, func(candidate Scenario) bool { return candidate.Name == baseName })
	if index < 0 {
		return Scenario{}, fmt.Errorf("there is no scenario %q: `bulwark-lab scenario list` prints the names", name)
	}
	found := catalog[index]
	found.Name, found.IsLight = name, isLight
	if isLight {
		found.Targets = found.LightTargets
	}
	return found, nil
}

// Settings are the choices that apply to every scenario of a series. All machines of a run must have the same.
type Settings struct {
	Seed uint64 `json:"seed"`
	// MemberCount may be below 31, and RateFactor other than 1, for a rehearsal.
	MemberCount int     `json:"member_count"`
	RateFactor  float64 `json:"rate_factor"`
	// TimeFactor, if set, multiplies the times of the load and of the faults, for a rehearsal.
	TimeFactor float64 `json:"time_factor,omitzero"`
	// LightClientCount applies to the names that end in LightSuffix.
	LightClientCount int `json:"light_client_count"`
	// RedeemFraction is that of lab.Load.
	RedeemFraction float64 `json:"redeem_fraction,omitzero"`
	// AuditorCount is the number of machines that audit.
	AuditorCount int `json:"auditor_count,omitzero"`
	// ExternalDelaySeconds, if set, is that of each partition and power loss.
	ExternalDelaySeconds float64 `json:"external_delay_s,omitzero"`
}

// DefaultSettings are those for which the targets are set.
var DefaultSettings = Settings{Seed: 1, MemberCount: provision.DefaultMemberCount, RateFactor: 1, LightClientCount: DefaultLightClientCount}

// isFullSize reports whether the targets apply.
func (s Settings) isFullSize(isLight bool) bool {
	return s.MemberCount == DefaultSettings.MemberCount && s.RateFactor == 1 && s.getTimeFactor() == 1 && (!isLight || s.LightClientCount == DefaultLightClientCount)
}

func (s Settings) getTimeFactor() float64 { return cmp.Or(s.TimeFactor, 1) }

func (s Settings) scaleDuration(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * s.getTimeFactor()).Round(time.Millisecond)
}

// BuildLoad returns the load and the faults of all machines together.
func (s *Scenario) BuildLoad(settings Settings) (load lab.Load, err error) {
	load = lab.Load{
		Seed: settings.Seed, Duration: settings.scaleDuration(s.Duration), Timeout: s.Timeout, RetryCount: retryCount,
		UrgentFraction: s.UrgentFraction, BurstSite: s.BurstSite,
		RedeemFraction: cmp.Or(settings.RedeemFraction, s.RedeemFraction), MaxRedeemDelay: settings.scaleDuration(s.MaxRedeemDelay),
	}
	if s.IsLight {
		load.ClientCount = settings.LightClientCount
	}
	load.Phases, err = workload.ParsePhases(s.Phases)
	if err != nil {
		return load, fmt.Errorf("scenario %s: %w", s.Name, err)
	}
	for index := range load.Phases {
		load.Phases[index].Rate *= settings.RateFactor
		load.Phases[index].Duration = settings.scaleDuration(load.Phases[index].Duration)
		if s.Duration == 0 {
			load.Duration += load.Phases[index].Duration
		}
	}
	if s.Schedule == "" {
		return load, nil
	}
	text, err := examples.FaultSchedules.ReadFile("faults/" + s.Schedule + ".json")
	if err == nil {
		load.Faults, err = faults.Parse(text)
	}
	if err != nil {
		return load, fmt.Errorf("scenario %s: %w", s.Name, err)
	}
	for index := range load.Faults {
		fault := &load.Faults[index]
		fault.Rate *= settings.RateFactor
		fault.StartSeconds *= settings.getTimeFactor()
		fault.EndSeconds *= settings.getTimeFactor()
		if fault.Kind.CanBeExternal() {
			fault.ExternalDelaySeconds = settings.ExternalDelaySeconds
		}
	}
	if settings.MemberCount < DefaultSettings.MemberCount {
		load.Faults = shrinkSchedule(load.Faults, settings.MemberCount)
	}
	return load, nil
}

// shrinkSchedule fits a schedule for 31 members to a council of memberCount. Faults that the large council
// tolerates hit at most f members at a time, and one that takes its quorum takes that of the small one too.
func shrinkSchedule(schedule []faults.Fault, memberCount int) (shrunk []faults.Fault) {
	fullCount := DefaultSettings.MemberCount
	faultLimit, fullFaultLimit := memberCount-certificate.ComputeQuorumSize(memberCount), fullCount-certificate.ComputeQuorumSize(fullCount)
	// faultyIDs holds the members that the faults with one start time hit.
	faultyIDs := map[time.Duration][]int{}
	for _, fault := range schedule {
		fault.Count, fault.CopyCount = min(fault.Count, faultLimit), min(fault.CopyCount, memberCount)
		if len(fault.Target.IDs) == 0 {
			shrunk = append(shrunk, fault)
			continue
		}
		if len(fault.Target.IDs) > fullFaultLimit {
			fault.Target.IDs = nil
			for id := memberCount - faultLimit - 1; id < memberCount; id++ {
				fault.Target.IDs = append(fault.Target.IDs, id)
			}
			shrunk = append(shrunk, fault)
			continue
		}
		faulty := faultyIDs[fault.Start()]
		var ids []int
		for _, fullID := range fault.Target.IDs {
			id := fullID * memberCount / fullCount
			if !slices.Contains(faulty, id) && len(faulty) < faultLimit {
				faulty = append(faulty, id)
			}
			if slices.Contains(faulty, id) && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
		faultyIDs[fault.Start()], fault.Target.IDs = faulty, ids
		if len(ids) > 0 {
			shrunk = append(shrunk, fault)
		}
	}
	return shrunk
}
