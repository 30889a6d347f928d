package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/harness"
	"github.com/bulwark-council/bulwark/internal/lab/load"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// Request floods run in a child process, as they would on other machines. A
// flood holds tens of thousands of goroutines, and collecting their garbage
// would stall the measured clients (journal/lab.md).
//
// The exchange is in JSON values. The parent sends floodConfig, and gets true
// when the child is connected. It sends floodStart, and gets true when the
// floods have ended. It sends true, and gets the records, null and the violations.

// FloodCommand is the argument with which the executable must call RunFlood.
const FloodCommand = "flood"

// maxFloodCores carries about 100,000 requests/s, and leaves the members the rest.
const maxFloodCores = 8

type floodConfig struct {
	Directory string
	// NetworkPath is empty for the real network.
	NetworkPath string
	Sites       []string
	Seed        uint64
	Duration    time.Duration
}

// floodStart follows the measurement of the capacity, on which the rates may depend.
type floodStart struct {
	Origin time.Time
	Faults []faults.Fault
}

// floodProcess is the parent's handle on the child.
type floodProcess struct {
	command *exec.Cmd
	encoder *json.Encoder
	decoder *json.Decoder
}

func startFloodProcess(config floodConfig) (*floodProcess, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.Command(executable, FloodCommand)
	command.Stderr = os.Stderr
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError, command.Start()); err != nil {
		return nil, fmt.Errorf("start the flood process: %w", err)
	}
	p := &floodProcess{command, json.NewEncoder(input), json.NewDecoder(output)}
	if err := p.call(config); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

// call sends value and waits for the child's acknowledgement.
func (p *floodProcess) call(value any) error {
	if err := errors.Join(p.encoder.Encode(value), p.decoder.Decode(new(bool))); err != nil {
		return fmt.Errorf("flood process: %w", err)
	}
	return nil
}

func (p *floodProcess) collectRecords(report *check.Report) (records []*record.Record, err error) {
	for err = p.encoder.Encode(true); err == nil; {
		var next *record.Record
		if err = p.decoder.Decode(&next); next == nil {
			break
		}
		records = append(records, next)
	}
	var violations []string
	if err = errors.Join(err, p.decoder.Decode(&violations)); err != nil {
		return nil, fmt.Errorf("read the records of the flood process: %w", err)
	}
	for _, violation := range violations {
		report.Addf(check.P1, "in the flood: %s", violation)
	}
	return records, nil
}

func (p *floodProcess) close() {
	_, _ = p.command.Process.Kill(), p.command.Wait() // it has nothing to save
}

// RunFlood is the child process.
func RunFlood(ctx context.Context, input io.Reader, output io.Writer) error {
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxFloodCores))
	decoder, encoder := json.NewDecoder(input), json.NewEncoder(output)
	var config floodConfig
	if err := decoder.Decode(&config); err != nil {
		return fmt.Errorf("read the configuration from standard input: %w", err)
	}
	c, err := newClientSide(Load{}, config.Directory)
	if err != nil {
		return err
	}
	defer c.close()
	newDialer := func(string) dialFunc { return nil }
	if config.NetworkPath != "" {
		network, err := wan.Open(config.NetworkPath)
		if err != nil {
			return err
		}
		newDialer = func(site string) dialFunc { return harness.NewClientDialer(network, config.Sites, site) }
	}
	if err := c.connectClients(ctx, config.Sites, newDialer); err != nil {
		return err
	}
	var start floodStart
	if err := errors.Join(encoder.Encode(true), decoder.Decode(&start)); err != nil {
		return err
	}
	c.origin, c.Faults = start.Origin, start.Faults
	// The next value ends the flood, also when it is the end of an exited parent's pipe.
	floodContext, cancel := context.WithCancel(ctx)
	go func() { _ = decoder.Decode(new(bool)); cancel() }()
	if err := errors.Join(c.offerFloods(floodContext, &config), encoder.Encode(true)); err != nil {
		return err
	}
	<-floodContext.Done()
	c.recorder.Certificates.VerifySignatures(c.council.ID(), &c.report)
	for _, current := range append(c.recorder.ListRecords(), nil) {
		if err := encoder.Encode(current); err != nil {
			return err
		}
	}
	return encoder.Encode(c.report.ListViolations())
}

func (c *clientSide) offerFloods(ctx context.Context, config *floodConfig) error {
	defer raiseGCPercent()()
	var group errgroup.Group
	for index, fault := range c.Faults {
		if fault.Kind == faults.ConnectionFlood {
			c.startConnectionFlood(ctx, &group, fault, min(fault.End(), config.Duration))
		}
		if fault.Kind != faults.RequestFlood {
			continue
		}
		flood := workload.Poisson{
			Seed: deriveSeed(config.Seed, fmt.Sprint("flood ", index)), Phases: []workload.Phase{{Rate: fault.Rate, Duration: fault.End()}},
			Start: fault.Start(), End: min(fault.End(), config.Duration), RequestSize: fault.RequestSize,
			Principals: workload.GetPopulation().Principals[workload.PrincipalCount-fault.PrincipalCount:],
		}
		if principal, err := workload.GetPopulation().FindPrincipal(fault.Principal); err == nil {
			flood.Principals = []*workload.Principal{principal}
		}
		stream := load.Stream{Arrivals: flood.Generate(c.origin), Clients: c.clients, Timeout: fault.Timeout(), Class: record.Flood}
		if fault.CopyCount > 0 {
			group.Go(func() error { return c.recorder.OfferCopies(ctx, c.origin, stream, fault.CopyCount) })
		} else {
			group.Go(func() error { return c.recorder.Offer(ctx, c.origin, stream) })
		}
	}
	return group.Wait()
}

// startConnectionFlood bypasses the emulated WAN, whose delays would only weaken the flood.
func (c *clientSide) startConnectionFlood(ctx context.Context, group *errgroup.Group, fault faults.Fault, end time.Duration) {
	dial := func(ctx context.Context, member certificate.Member) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", member.APIAddress)
	}
	for _, member := range c.council.Membership().Members() {
		group.Go(func() error {
			ctx, cancel := context.WithDeadline(ctx, c.origin.Add(end))
			defer cancel()
			if wait.Sleep(ctx, time.Until(c.origin.Add(fault.Start()))) == nil {
				faults.FloodConnections(ctx, dial, member, fault.Pattern, fault.ConnectionCount)
			}
			return nil
		})
	}
}
