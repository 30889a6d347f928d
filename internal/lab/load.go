package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"net"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
	"github.com/bulwark-council/bulwark/internal/lab/load"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// startTimeout bounds the wait for a council to start, on a busy machine too.
	startTimeout = 2 * time.Minute
	// LoadGCPercent makes collections in the load generator rare. They scan every
	// record, and would show up as the council's latency.
	LoadGCPercent = 400
	// Clients connect warmUpInterval apart, and the last has warmUpTime to finish.
	warmUpInterval = 3 * time.Millisecond
	warmUpTime     = 250 * time.Millisecond
	// warmUpConcurrency bounds the clients that connect at one time. One at a time would spend the setup time on round trips.
	warmUpConcurrency = 8
)

// Load describes the requests of a run.
type Load struct {
	Seed uint64
	// Phases repeats for Duration. Trace replaces both.
	Phases         []workload.Phase
	Duration       time.Duration
	Trace          *workload.Trace
	UrgentFraction float64
	// ClientCount is the number of clients, rounded up to equal numbers at each
	// site. Zero means one gateway a site.
	ClientCount int
	// ColdRate is the rate of further requests, each from a new client.
	ColdRate float64
	// BurstSite, if set, is a site whose clients send bursts of large requests instead of their share of the load.
	BurstSite string
	// RedeemFraction is the share of the approvals that devices redeem. If it is set, a few requests are reviewed ones or fleets.
	RedeemFraction float64
	// ReportsResults has the devices report the result of each redemption, after a delay as that before it.
	ReportsResults bool
	// MaxRedeemDelay bounds the time from an approval to its use. It defaults to a quarter of the
	// duration, so that most of a short run has the full load, and to at most workload.MaxUseDelay.
	MaxRedeemDelay time.Duration
	// Timeout is how long a client waits for one request.
	Timeout time.Duration
	// RetryCount is how many certified requests are repeated after the load.
	RetryCount int
	Faults     []faults.Fault
	// HistoryPath, if set, receives every record.
	HistoryPath string
}

func (l *Load) getDuration() time.Duration {
	if l.Trace != nil {
		return l.Trace.Duration()
	}
	return l.Duration
}

func (l *Load) getMaxRedeemDelay() time.Duration {
	return cmp.Or(l.MaxRedeemDelay, min(l.getDuration()/4, workload.MaxUseDelay))
}

type dialFunc = func(context.Context, certificate.Member) (net.Conn, error)

// clientSide is the clients of one run, and what they saw.
type clientSide struct {
	Load
	council   *certificate.Council
	oracle    *check.Oracle
	directory string
	// networkPath is the file of the emulated network, if there is one.
	networkPath string
	clients     []load.SiteClient
	// devices is nil unless RedeemFraction is set.
	devices    *load.Devices
	flood      *floodProcess
	closeOnce  sync.Once
	recorder   load.Recorder
	report     check.Report
	origin     time.Time
	cpuSeconds float64
	// calibrationFraction is this process's share of the calls that measure the capacity.
	calibrationFraction float64
}

func newClientSide(options Load, directory string) (*clientSide, error) {
	council, genesisEntries, err := memberdir.LoadGenesis(directory)
	if err != nil {
		return nil, err
	}
	c := &clientSide{Load: options, council: council, directory: directory, calibrationFraction: 1}
	c.recorder = load.Recorder{Certificates: new(check.Certificates), Report: &c.report, RetryCount: options.RetryCount}
	c.oracle, err = loadOracle(directory, genesisEntries)
	if err != nil {
		return nil, err
	}
	if last := workload.GetPopulation().Principals[workload.PrincipalCount-1].Name; !c.oracle.HasPrincipal(last) {
		return nil, fmt.Errorf("the council in %s has no principal %s: create it with `bulwark-lab init`", directory, last)
	}
	return c, validateSchedule(options.Faults, council.Membership())
}

// connectClients opens the clients of each site. The caller must call close, also after an error.
func (c *clientSide) connectClients(ctx context.Context, sites []string, newDialer func(site string) dialFunc) (err error) {
	for len(c.clients) < max(c.ClientCount, 1) {
		for _, site := range sites {
			options := client.Options{Site: site, Dial: newDialer(site)}
			c.clients = append(c.clients, load.SiteClient{Site: site, Client: client.New(c.council, options), Options: options})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	// A client opens one connection at first, and the others at a later call.
	for range 2 {
		var group errgroup.Group
		group.SetLimit(warmUpConcurrency)
		for _, siteClient := range c.clients {
			group.Go(func() error {
				if err := siteClient.WaitReady(ctx); err != nil {
					return fmt.Errorf("connect a client of site %s: %w", siteClient.Site, err)
				}
				return nil
			})
			time.Sleep(warmUpInterval)
		}
		if err := cmp.Or(group.Wait(), wait.Sleep(ctx, warmUpTime)); err != nil {
			return err
		}
	}
	if err := c.connectDevices(ctx); err != nil {
		return err
	}
	if slices.ContainsFunc(c.Faults, func(fault faults.Fault) bool { return fault.Kind.IsClientFlood() }) {
		c.flood, err = startFloodProcess(floodConfig{c.directory, c.networkPath, sites, c.Seed, c.getDuration()})
	}
	return err
}

func (c *clientSide) connectDevices(ctx context.Context) (err error) {
	if c.RedeemFraction == 0 {
		return nil
	}
	if last := workload.GetPopulation().Devices[workload.DeviceCount-1].Name; !c.oracle.HasPrincipal(last) {
		return fmt.Errorf("the council in %s has no principal %s to redeem approvals: create it with this program's `init`", c.directory, last)
	}
	mix := workload.UseMix{Fraction: c.RedeemFraction, MaxDelay: c.getMaxRedeemDelay(), HasResults: c.ReportsResults}
	c.devices, err = load.NewDevices(&c.recorder, c.clients, mix, c.Timeout)
	if err != nil {
		return err
	}
	return c.devices.Connect(ctx)
}

func (c *clientSide) close() {
	c.closeClients()
	if c.flood != nil {
		c.closeOnce.Do(c.flood.close)
	}
}

func (c *clientSide) closeClients() {
	for _, siteClient := range c.clients {
		siteClient.Close()
	}
	if c.devices != nil {
		c.devices.Close()
	}
}

// raiseGCPercent sets LoadGCPercent until restore is called.
func raiseGCPercent() (restore func()) {
	previous := debug.SetGCPercent(LoadGCPercent)
	return func() { debug.SetGCPercent(previous) }
}

func hasCapacityFactor(fault faults.Fault) bool { return fault.CapacityFactor > 0 }

// calibrateFloods sets the rate of each fault that has a CapacityFactor, and returns
// the capacity in requests a second. It returns zero if there is no such fault.
func (c *clientSide) calibrateFloods(ctx context.Context) (capacity float64, err error) {
	if !slices.ContainsFunc(c.Faults, hasCapacityFactor) {
		return 0, nil
	}
	capacity = c.recorder.MeasureCapacity(ctx, c.clients, deriveSeed(c.Seed, "calibration"), c.calibrationFraction)
	if capacity == 0 {
		return 0, errors.Join(errors.New("measure the capacity: the council certified no request"), context.Cause(ctx))
	}
	c.Faults = slices.Clone(c.Faults)
	for i := range c.Faults {
		if hasCapacityFactor(c.Faults[i]) {
			c.Faults[i].Rate = min(c.Faults[i].CapacityFactor*capacity, workload.MaxRate)
		}
	}
	return capacity, wait.Sleep(ctx, settlingTime)
}

// offerLoad offers the load and the request floods from c.origin, and returns
// when every request has ended and the duration has passed.
func (c *clientSide) offerLoad(ctx context.Context) error {
	defer context.AfterFunc(ctx, c.close)()
	defer raiseGCPercent()()
	startCPUSeconds, _ := harness.ReadUsage()
	stream := load.Stream{Clients: c.clients, Timeout: c.Timeout, Devices: c.devices}
	if c.Trace != nil {
		stream.Arrivals = c.Trace.Generate(c.origin)
	} else {
		arrivals := workload.Poisson{Seed: c.Seed, Phases: c.Phases, End: c.Duration, UrgentFraction: c.UrgentFraction, IsVaried: c.devices != nil}
		stream.Arrivals = arrivals.Generate(c.origin)
	}
	var group errgroup.Group
	if c.BurstSite != "" {
		stream.Arrivals = c.omitBurstSite(stream.Arrivals)
		group.Go(func() error { return c.offerBursts(ctx) })
	}
	group.Go(func() error { return c.recorder.Offer(ctx, c.origin, stream) })
	if c.ColdRate > 0 {
		arrivals := workload.Poisson{Seed: deriveSeed(c.Seed, "cold"), Phases: []workload.Phase{{Rate: c.ColdRate, Duration: c.getDuration()}}, End: c.getDuration()}
		cold := load.Stream{Arrivals: arrivals.Generate(c.origin), Clients: c.clients, Timeout: c.Timeout, Class: record.Cold}
		group.Go(func() error { return c.recorder.Offer(ctx, c.origin, cold) })
	}
	if c.flood != nil {
		group.Go(func() error { return c.flood.call(floodStart{c.origin, c.Faults}) })
	}
	err := errors.Join(group.Wait(), wait.Sleep(ctx, time.Until(c.origin.Add(c.getDuration()))))
	endCPUSeconds, _ := harness.ReadUsage()
	c.cpuSeconds = endCPUSeconds - startCPUSeconds
	if err != nil || c.flood == nil {
		return err
	}
	floodRecords, err := c.flood.collectRecords(&c.report)
	c.recorder.AddRecords(floodRecords)
	return err
}

func deriveSeed(seed uint64, purpose string) uint64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, seed, " ", purpose)
	return hash.Sum64()
}

// checkResponses runs the checks that need only the responses, and writes the history.
func (c *clientSide) checkResponses() ([]*record.Record, error) {
	records := c.recorder.ListRecords()
	c.recorder.Certificates.VerifySignatures(c.council.ID(), &c.report)
	check.History(records, &c.report)
	c.oracle.CheckOutcomes(records, &c.report)
	if c.HistoryPath == "" {
		return records, nil
	}
	return records, record.Write(c.HistoryPath, records)
}
