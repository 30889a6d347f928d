package member

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus/clock"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// keyedReply is a recovery reply with the transport key of its connection, which alone authenticates it.
type keyedReply struct {
	reply        *wire.RecoveryReply
	transportKey certificate.PublicKey
}

// newRecoveryEvent runs on the sender's goroutine, so the sender's present connection is that of reply.
func (m *member) newRecoveryEvent(from certificate.MemberID, reply *wire.RecoveryReply) event {
	keyed := keyedReply{reply, m.transport.GetProvenKey(from)}
	return func(r *replica.Replica, now clock.Reading) {
		m.confirmation.deferredReplies[from] = keyed // another request would delay the first vote
		m.deliverRecoveryReplies(r, now)
	}
}

// deliverRecoveryReplies passes the deferred replies to the replica once the membership is confirmed. It drops
// those under keys that the membership does not name, and the replica asks again. It runs on the consensus goroutine.
func (m *member) deliverRecoveryReplies(r *replica.Replica, now clock.Reading) {
	if !m.isMembershipConfirmed() {
		return
	}
	for from, keyed := range m.confirmation.deferredReplies {
		if sender, found := m.ledger.Council().Membership().Find(from); found && sender.TransportKey == keyed.transportKey {
			r.Receive(now, from, keyed.reply)
		}
	}
	clear(m.confirmation.deferredReplies)
}
