package lab

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// LoadShare is one machine's part of the load of a run on several.
type LoadShare struct {
	// MachineIndex is unique in the run.
	MachineIndex int
	// Sites are the sites whose clients the machine runs.
	Sites []string
	// Fraction is its part of the rate and of the clients.
	Fraction float64
	// AttackFraction is its part of the floods. It is zero on all machines of a site but one, which also sends the bursts.
	AttackFraction float64
}

// applyTo returns the part of total that the machine offers.
func (s *LoadShare) applyTo(total Load) Load {
	scaleCount := func(count int, fraction float64) int {
		if count == 0 {
			return 0
		}
		return max(1, int(float64(count)*fraction+0.5))
	}
	part := total
	part.Seed = deriveSeed(total.Seed, fmt.Sprint("machine ", s.MachineIndex))
	part.ClientCount, part.RetryCount = scaleCount(total.ClientCount, s.Fraction), scaleCount(total.RetryCount, s.Fraction)
	part.ColdRate *= s.Fraction
	rateFraction := s.Fraction
	if s.AttackFraction == 0 && slices.Contains(s.Sites, total.BurstSite) {
		part.BurstSite, rateFraction = "", 0
	}
	part.Phases = slices.Clone(total.Phases)
	for index := range part.Phases {
		part.Phases[index].Rate *= rateFraction
	}
	part.Faults = nil
	for _, fault := range total.Faults {
		if fault.Kind.IsClientFlood() {
			if s.AttackFraction == 0 {
				continue
			}
			fault.Rate *= s.AttackFraction
			fault.ConnectionCount = scaleCount(fault.ConnectionCount, s.AttackFraction)
		}
		part.Faults = append(part.Faults, fault)
	}
	return part
}

// OfferTimedLoad offers share of total to members that TimedMembers runs with the same timeline, and checks
// the responses. The summary covers only this machine's clients. With isProfiling it writes the load's CPU profile to directory.
func OfferTimedLoad(ctx context.Context, directory string, total *Load, share LoadShare, timeline Timeline, isProfiling bool) (*Summary, error) {
	c, err := newClientSide(share.applyTo(*total), directory)
	if err != nil {
		return nil, err
	}
	defer c.close()
	c.origin, c.calibrationFraction = timeline.Start, share.AttackFraction
	capacity, err := c.prepareTimedLoad(ctx, share.Sites)
	if err != nil {
		return nil, err
	}
	// The clients must not reach the members of the next run.
	defer time.AfterFunc(time.Until(timeline.End), c.closeClients).Stop()
	stopProfile := func() error { return nil }
	if isProfiling {
		if stopProfile, err = harness.StartProfile(directory); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(c.offerLoad(ctx), stopProfile()); err != nil {
		return nil, err
	}
	retryTimeout := timeline.End.Sub(timeline.FaultsEnd) / 2
	if delay := time.Until(timeline.End.Add(-retryTimeout)); delay > 0 && wait.Sleep(ctx, delay) == nil {
		c.recorder.Retry(ctx, c.clients, retryTimeout)
	}
	c.closeClients()
	records, err := c.checkResponses()
	if err != nil {
		return nil, err
	}
	// A member that is stopping may sign a block and never store it in its log.
	stopTime := certificate.TimestampOf(timeline.End.Add(stopDelay - maxClockOffset))
	c.report.Expect(runValidity, !slices.ContainsFunc(records, func(r *record.Record) bool { return r.IsCertified() && r.Completed > stopTime }),
		"the clients were still getting certificates when the members stopped: this machine is overloaded")
	summary := buildSummary(records, c.origin, c.getDuration(), c.Faults, nil)
	summary.Phases = total.summarizePhases(records, c.origin, phaseMeasurements{})
	summary.Capacity, summary.LoadCPUSeconds, summary.Violations = capacity, roundHundredths(c.cpuSeconds), c.report.ListViolations()
	return summary, context.Cause(ctx)
}

// prepareTimedLoad connects the clients, and measures their share of the capacity if a flood needs it.
// It fails if that is not done by c.origin.
func (c *clientSide) prepareTimedLoad(ctx context.Context, sites []string) (capacity float64, err error) {
	ctx, cancel := context.WithDeadlineCause(ctx, c.origin, fmt.Errorf("the load was due at %s: allow a longer setup time", c.origin.Format(time.RFC3339)))
	defer cancel()
	newDialer := func(string) dialFunc { return nil }
	// The emulated network tells a member the site of each client. It adds framing, so only these runs use it.
	if slices.ContainsFunc(c.Faults, func(fault faults.Fault) bool { return fault.WithClients && !fault.IsExternal() }) {
		network, err := wan.Create(filepath.Join(c.directory, "client-network"), new(wan.Profile))
		if err != nil {
			return 0, err
		}
		network.UsesRuntimeTimers = true
		allSites := workload.ListSites(c.council.Membership())
		newDialer = func(site string) dialFunc { return harness.NewClientDialer(network, allSites, site) }
	}
	if err := c.connectClients(ctx, sites, newDialer); err != nil {
		return 0, err
	}
	if slices.ContainsFunc(c.Faults, hasCapacityFactor) {
		// All machines measure at the same time, so that their results add up.
		if err := wait.Sleep(ctx, time.Until(c.origin.Add(-calibrationTime))); err != nil {
			return 0, err
		}
		if capacity, err = c.calibrateFloods(ctx); err != nil {
			return 0, err
		}
	}
	return capacity, context.Cause(ctx)
}
