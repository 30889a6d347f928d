// Package harness runs members as real processes and injects faults into them.
//
// A member process is the lab's own executable running RunAgent: the product's
// member.Run with the lab's network, file system and Byzantine hooks. It reads
// commands from standard input and writes reports to standard output, as JSON lines.
package harness

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/lab/byzantine"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/tracing"
	"github.com/bulwark-council/bulwark/internal/lab/volatile"
	"github.com/bulwark-council/bulwark/internal/lab/wan"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// AgentCommand is the argument with which the executable must call RunAgent.
const AgentCommand = "agent"

const reportInterval = 100 * time.Millisecond

// command is the state that a member process should be in.
type command struct {
	// These fields take effect only in the first command.
	Directory   string
	NetworkPath string
	IsVolatile  bool

	Faults      []faults.Fault
	IsProfiling bool
}

// viewID identifies a view.
type viewID struct{ Epoch, View uint64 }

// watermark is the number of signatures that a member has released.
type watermark struct{ Epoch, SignatureCount uint64 }

// report is the state of a member process.
type report struct {
	State, Reason string
	viewID
	// LeaderOrder is the leader and then its successors.
	LeaderOrder     []certificate.MemberID
	Height, LogSize uint64
	Convicted       []certificate.MemberID
	// NewViews lists the views whose new-view message it saw since its last report.
	NewViews       []viewID
	HasEquivocated bool
	CPUSeconds     float64
	PeakRSSBytes   int64
	// PeerWatermarks holds the watermark of each peer's last heartbeat.
	PeerWatermarks map[certificate.MemberID]watermark
}

// agent adds observation to a member's behavior.
type agent struct {
	*byzantine.Behavior
	directory string
	recorder  *tracing.Recorder

	mutex          sync.Mutex
	network        member.Network
	newViews       []viewID
	stopProfile    func() error
	peerWatermarks map[certificate.MemberID]watermark
}

// RunAgent runs one member until ctx or input ends.
func RunAgent(ctx context.Context, input io.Reader, output io.Writer) error {
	commands := json.NewDecoder(input)
	var first command
	if err := commands.Decode(&first); err != nil {
		return fmt.Errorf("read the first command from standard input: %w", err)
	}
	directory, err := memberdir.Load(first.Directory)
	if err != nil {
		return err
	}
	behavior, err := byzantine.New(directory)
	if err != nil {
		return err
	}
	recorder := &tracing.Recorder{Self: directory.Config.ID}
	a := &agent{Behavior: behavior, directory: first.Directory, recorder: recorder, peerWatermarks: map[certificate.MemberID]watermark{}}
	options := member.Options{
		Directory: first.Directory, Logger: slog.New(slog.NewJSONHandler(os.Stderr, nil)),
		Interceptor: a, Observer: recorder, WallClock: a.ReadWallClock, WrapAPI: a.WrapAPI, WrapQueries: a.WrapQueries, WrapStream: a.WrapStream,
	}
	if err := joinNetwork(&options, first.NetworkPath, directory); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fileSystem := new(volatile.FS)
	options.FS = disk.OS{}
	if first.IsVolatile {
		options.FS = fileSystem
	}
	options.FS = a.AddDiskErrors(a.WrapFS(ctx, options.FS))
	if err := a.applyCommand(first); err != nil {
		return err
	}

	go func() {
		defer cancel()
		for {
			var next command
			if commands.Decode(&next) != nil {
				return
			}
			if err := a.applyCommand(next); err != nil {
				options.Logger.Error("lab command failed", "error", err)
			}
		}
	}()
	go a.Run(ctx)
	go a.sendReports(ctx, output)
	return errors.Join(member.Run(ctx, options), fileSystem.SyncAll(), a.applyCommand(command{}))
}

func getEndpoint(sites []string, member *certificate.Member) wan.Endpoint {
	return wan.NewMemberEndpoint(uint8(member.ID), max(0, slices.Index(sites, member.Site)))
}

func joinNetwork(options *member.Options, path string, directory *memberdir.Directory) error {
	network, err := wan.Open(path)
	if err != nil {
		return err
	}
	membership := directory.Council.Membership()
	self, found := membership.Find(directory.Config.ID)
	if !found {
		return fmt.Errorf("member %d is not in the council of %s", directory.Config.ID, directory.Path)
	}
	sites := workload.ListSites(membership)
	local := getEndpoint(sites, self)
	options.Dial = func(ctx context.Context, peer certificate.Member) (net.Conn, error) {
		return network.Dial(ctx, local, getEndpoint(sites, &peer), peer.PeerAddress)
	}
	options.Listen = func(address string) (net.Listener, error) {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return nil, err
		}
		return network.Wrap(listener, local), nil
	}
	return nil
}

func (a *agent) applyCommand(next command) (err error) {
	a.SetFaults(next.Faults)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case next.IsProfiling && a.stopProfile == nil:
		a.stopProfile, err = a.startProfileAndTrace()
	case !next.IsProfiling && a.stopProfile != nil:
		err, a.stopProfile = a.stopProfile(), nil
	}
	return err
}

func (a *agent) startProfileAndTrace() (stop func() error, err error) {
	stopProfile, err := StartProfile(a.directory)
	if err != nil {
		return nil, err
	}
	stopTrace, err := a.recorder.Start(a.directory)
	if err != nil {
		return nil, errors.Join(err, stopProfile())
	}
	return func() error { return errors.Join(stopProfile(), stopTrace()) }, nil
}

func (a *agent) Attach(network member.Network) {
	a.Behavior.Attach(network)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.network = network
}

func (a *agent) FilterOutgoing(to certificate.MemberID, message wire.Message) bool {
	a.recorder.ObserveMessage(a.recorder.Self, message)
	return a.Behavior.FilterOutgoing(to, message)
}

func (a *agent) FilterSubmitted(input *state.Input) bool {
	a.recorder.ObserveSubmission(input)
	return a.Behavior.FilterSubmitted(input)
}

func (a *agent) FilterIncoming(from certificate.MemberID, message wire.Message) bool {
	a.recorder.ObserveMessage(from, message)
	if newView, isNewView := message.(*wire.NewView); isNewView {
		a.mutex.Lock()
		a.newViews = append(a.newViews, viewID{newView.Statement.Epoch, newView.Statement.View})
		a.mutex.Unlock()
	}
	if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat && heartbeat.Watermark != nil {
		a.mutex.Lock()
		a.peerWatermarks[from] = watermark{heartbeat.Watermark.Epoch, heartbeat.Watermark.Height}
		a.mutex.Unlock()
	}
	return a.Behavior.FilterIncoming(from, message)
}

func (a *agent) sendReports(ctx context.Context, output io.Writer) {
	encoder := json.NewEncoder(output)
	for ticks := time.Tick(reportInterval); encoder.Encode(a.buildReport()) == nil; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func (a *agent) buildReport() report {
	result := report{State: "starting", HasEquivocated: a.HasEquivocated()}
	result.CPUSeconds, result.PeakRSSBytes = ReadUsage()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	result.NewViews, a.newViews = a.newViews, nil
	result.PeerWatermarks = maps.Clone(a.peerWatermarks)
	if a.network != nil {
		status := a.network.Status()
		result.State, result.Reason, result.viewID = status.State.String(), status.Reason, viewID{status.Epoch, status.View}
		result.LeaderOrder = append([]certificate.MemberID{status.Leader}, status.Successors...)
		result.Height, result.LogSize, result.Convicted = status.Height, status.LogSize, status.Convicted
	}
	return result
}
