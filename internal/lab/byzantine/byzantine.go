// Package byzantine makes a lab member misbehave. It wraps an unmodified member
// through the hooks of package member, and is never linked into bulwark.
package byzantine

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// maxDelayedCount bounds the messages that wait in the delay queue.
const maxDelayedCount = 1 << 16

// Behavior implements member.Interceptor. It is honest until SetFaults is called.
type Behavior struct {
	self    certificate.MemberID
	council *certificate.Council
	peers   []certificate.MemberID
	sites   []string

	network  member.Network
	attached chan struct{}
	active   atomic.Pointer[[]faults.Fault]
	delayed  chan delayedMessage
	templates
	censoredBatches *lru.Cache[wire.BatchID, struct{}]
	lane            forgedLane
	equivocator
}

type delayedMessage struct {
	due     time.Time
	to      certificate.MemberID
	message wire.Message
}

// New returns the behavior of the member in directory.
func New(directory *memberdir.Directory) (*Behavior, error) {
	membership := directory.Council.Membership()
	b := &Behavior{
		self: directory.Config.ID, council: directory.Council, sites: workload.ListSites(membership),
		attached: make(chan struct{}), delayed: make(chan delayedMessage, maxDelayedCount),
	}
	if len(directory.SigningKeys) == 0 {
		return nil, fmt.Errorf("member directory %s has no signing key", directory.Path)
	}
	b.key = directory.SigningKeys[0]
	var err error
	b.censoredBatches, err = lru.New[wire.BatchID, struct{}](maxCensoredBatchCount)
	if err != nil {
		return nil, err
	}
	for _, peer := range membership.Members() {
		if peer.ID != b.self {
			b.peers = append(b.peers, peer.ID)
		}
	}
	b.SetFaults(nil)
	return b, nil
}

// SetFaults replaces the faults in force.
func (b *Behavior) SetFaults(active []faults.Fault) { b.active.Store(&active) }

func (b *Behavior) findFault(kinds ...faults.Kind) *faults.Fault {
	active := *b.active.Load()
	for i := range active {
		if slices.Contains(kinds, active[i].Kind) {
			return &active[i]
		}
	}
	return nil
}

// Run sends delayed messages and floods until ctx ends.
func (b *Behavior) Run(ctx context.Context) {
	select {
	case <-b.attached:
	case <-ctx.Done():
		return
	}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { b.runFlood(ctx) })
	group.Go(func() { b.runBatchFlood(ctx) })
	for {
		select {
		case next := <-b.delayed:
			_ = wait.Sleep(ctx, time.Until(next.due))
			b.network.SendUnfiltered(next.to, next.message)
		case <-ctx.Done():
			return
		}
	}
}

// ReadWallClock is the member's wall clock.
func (b *Behavior) ReadWallClock() time.Time {
	if fault := b.findFault(faults.ClockSkew); fault != nil {
		return time.Now().Add(fault.Skew())
	}
	return time.Now()
}

// Attach implements member.Interceptor.
func (b *Behavior) Attach(network member.Network) {
	b.network = network
	close(b.attached)
}

// FilterOutgoing implements member.Interceptor.
func (b *Behavior) FilterOutgoing(to certificate.MemberID, message wire.Message) bool {
	b.recordTemplate(message)
	if manifest, isManifest := message.(*wire.Manifest); isManifest && manifest.Origin == b.self {
		return b.filterOwnManifest(manifest)
	}
	if len(*b.active.Load()) == 0 {
		return true
	}
	switch message := message.(type) {
	case *wire.Cut:
		return b.filterCut(to, message)
	case *wire.Batch:
		return message.Origin == b.self && b.findFault(faults.BatchFlood) == nil || message.Origin != b.self && b.filterRelayed(to, message)
	case *wire.ManifestQC:
		return message.Origin == b.self || b.filterRelayed(to, message)
	case *wire.Ack:
		return b.findFault(faults.MuteLeader, faults.SlowLeader, faults.Censorship, faults.WithholdRequests) == nil
	case *wire.Votes:
		return b.filterVotes(to, message)
	case *wire.QC, *wire.Manifest:
		return b.filterRelayed(to, message)
	case *wire.Blocks:
		return b.filterBlocks(to, message)
	case *wire.Heartbeat:
		content := *message
		// A bad leader and its accomplices do not help to replace it.
		if b.findFault(faults.MuteLeader, faults.SlowLeader, faults.Censorship) != nil {
			content.TargetView = 0
		}
		// A bad relay poses as the best relay of its site, however slow its machine is.
		if b.findFault(faults.DropRelayed, faults.CorruptRelayed, faults.SlowRelayed) != nil {
			content.Route, content.ResponseDelay = wire.Route{}, 0
		}
		if content != *message {
			b.network.SendUnfiltered(to, &content)
			return false
		}
	}
	return true
}

func (b *Behavior) filterCut(to certificate.MemberID, cut *wire.Cut) bool {
	if b.network.Status().Leader != b.self {
		return b.filterRelayed(to, cut)
	}
	fault := b.findFault(faults.MuteLeader, faults.SlowLeader, faults.Equivocation)
	switch {
	case fault == nil:
		return true
	case fault.Kind == faults.SlowLeader:
		b.sendLater(fault.Delay(), to, cut)
	case fault.Kind == faults.Equivocation:
		b.equivocateCut(to, cut)
	}
	return false
}

func (b *Behavior) sendToAll(message wire.Message) {
	for _, peer := range b.peers {
		b.network.SendUnfiltered(peer, message)
	}
}

func (b *Behavior) filterVotes(to certificate.MemberID, votes *wire.Votes) bool {
	isEquivocating, isDropping := b.findFault(faults.Equivocation) != nil, b.findFault(faults.DropRelayed) != nil
	if !isEquivocating && !isDropping {
		return true
	}
	var kept []certificate.SignedStatement
	for _, vote := range votes.Votes {
		switch isOwn := vote.Signer == b.self; {
		case isOwn && isEquivocating:
			b.equivocateVote(vote)
		case isOwn || !isDropping:
			kept = append(kept, vote)
		}
	}
	if len(kept) > 0 {
		b.network.SendUnfiltered(to, &wire.Votes{Votes: kept})
	}
	return false
}

// sendLater drops the message if the queue is full.
func (b *Behavior) sendLater(delay time.Duration, to certificate.MemberID, message wire.Message) {
	select {
	case b.delayed <- delayedMessage{time.Now().Add(delay), to, message}:
	default:
	}
}

// FilterIncoming implements member.Interceptor.
func (b *Behavior) FilterIncoming(from certificate.MemberID, message wire.Message) bool {
	b.recordTemplate(message)
	if ack, isAck := message.(*wire.Ack); isAck {
		b.collectAck(from, ack)
	}
	return b.findFault(faults.Censorship) == nil || b.censorIncoming(message)
}

// FilterSubmitted implements member.Interceptor.
func (b *Behavior) FilterSubmitted(input *state.Input) bool {
	return b.findFault(faults.WithholdRequests) == nil && !b.isCensored(input)
}
