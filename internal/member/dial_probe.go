package member

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/transport"
)

// Either side dials a frame connection, so heartbeats do not show that this member can dial a peer. It needs
// that for a catch-up and for the confirmation after a stall. The probes affect only what the member reports.

const (
	// dialProbeInterval separates the probes, which take the live peers in turn.
	dialProbeInterval = 5 * time.Second
	// dialProbeTimeout bounds one of the dialProbeAttemptCount attempts of a probe.
	dialProbeTimeout      = 5 * time.Second
	dialProbeAttemptCount = 2
)

// peerDialState records a failed probe for one frame connection only, since the peer may have been restarting.
type peerDialState struct {
	// connectionCount numbers the frame connections from 1.
	connectionCount atomic.Uint64
	// failedConnection is connectionCount at the start of the last probe if that failed, or else 0.
	failedConnection atomic.Uint64
}

// startDialProbes probes the next live peer and the undialable ones at each interval, and all after a new failure.
func (m *member) startDialProbes() {
	probeCount := int(m.self)
	m.runPeriodically(dialProbeInterval, func() error {
		liveIDs, probedIDs := slices.Sorted(maps.Keys(m.status.Load().RoundTrips)), m.ListUndialablePeers()
		if len(liveIDs) == 0 {
			return nil
		}
		probeCount++
		if id := liveIDs[probeCount%len(liveIDs)]; !slices.Contains(probedIDs, id) && m.attemptDial(id) != nil {
			probedIDs = liveIDs
		}
		var probes sync.WaitGroup
		for _, id := range probedIDs {
			probes.Go(func() { m.probePeer(id) })
		}
		probes.Wait()
		return nil
	})
}

func (m *member) probePeer(id certificate.MemberID) {
	state := &m.dialStates[id]
	connection := state.connectionCount.Load()
	var err error
	for range dialProbeAttemptCount {
		if err = m.attemptDial(id); err == nil {
			state.failedConnection.Store(0)
			return
		}
	}
	if state.failedConnection.Swap(connection) != connection && m.ctx.Err() == nil && slices.Contains(m.ListUndialablePeers(), id) {
		m.logger.Warn("cannot dial a peer that is connected", "peer", id, "error", err)
	}
}

// attemptDial opens and closes a stream. A key refusal, as during a rotation, also shows that the peer's port is reachable.
func (m *member) attemptDial(id certificate.MemberID) error {
	ctx, cancel := context.WithTimeout(m.ctx, dialProbeTimeout)
	defer cancel()
	stream, err := m.transport.OpenStream(ctx, id)
	if err == nil {
		_ = stream.Close() // nothing was written
	} else if transport.IsKeyRefusal(err) {
		return nil
	}
	return err
}

// ListUndialablePeers implements api.Backend.
func (m *member) ListUndialablePeers() []certificate.MemberID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.status.Load().RoundTrips)), func(id certificate.MemberID) bool {
		failedConnection := m.dialStates[id].failedConnection.Load()
		return failedConnection == 0 || failedConnection != m.dialStates[id].connectionCount.Load()
	})
}
