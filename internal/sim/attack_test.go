package sim

import (
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// useNationalWAN installs the round trips of examples/national-wan.json. Member i is at site i mod 5.
func (s scenario) useNationalWAN() {
	s.network.useNationalDelays()
	s.runFor(3 * time.Second)
}

// sendOnlyHeartbeats is a rewrite that withholds every message except heartbeats without a complaint.
func sendOnlyHeartbeats(a *adversary, from *node, message wire.Message, targets []*node) bool {
	if original, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat {
		forged := *original
		forged.State, forged.View, forged.TargetView = wire.StateVoting, 0, 0
		a.sim.send(from, &forged, targets...)
	}
	return true
}

// sendViewChange reports lock to the leader of view in sender's view change.
func (s scenario) sendViewChange(sender, leader *node, view uint64, lock *certificate.QC) {
	statement := certificate.Statement{Kind: certificate.KindViewChange, Epoch: lock.Epoch, View: view, LockView: lock.View, Height: lock.Height, Hash: lock.Hash}
	s.send(sender, &wire.ViewChange{Statement: s.adversary.sign(sender, statement), Lock: lock}, leader)
}
