package member

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/transport"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func classifyMessage(message wire.Message) transport.Class {
	switch message := message.(type) {
	case *wire.Gossip:
		if message.IsOverflow {
			return transport.Blocks
		}
	case *wire.Blocks:
		return transport.Blocks
	case *wire.Forward, *wire.Batch:
		return transport.Requests
	}
	return transport.Consensus
}

func (m *member) sendEncoded(to certificate.MemberID, message wire.Message, frame []byte) {
	if m.options.Interceptor != nil && !m.options.Interceptor.FilterOutgoing(to, message) {
		return
	}
	switch message.(type) {
	case *wire.Cosignature:
		m.transport.SendDeferred(to, frame) // with the next heartbeat
	case *wire.Heartbeat, *wire.Manifest, *wire.Batch, *wire.ManifestQC, *wire.Gossip:
		m.transport.Enqueue(to, classifyMessage(message), frame) // these go to every peer, and no vote should wait for those writes
	default:
		m.transport.Send(to, classifyMessage(message), frame)
	}
}

// multicast encodes message once for all of recipients.
func (m *member) multicast(recipients []certificate.MemberID, message wire.Message) {
	if len(recipients) == 0 {
		return
	}
	frame := wire.Encode(message)
	for _, id := range recipients {
		m.sendEncoded(id, message, frame)
	}
}

func (m *member) broadcast(message wire.Message) {
	recipients := make([]certificate.MemberID, 0, certificate.MaxMemberCount)
	for _, peer := range m.ledger.Council().Membership().Members() {
		if peer.ID != m.self {
			recipients = append(recipients, peer.ID)
		}
	}
	m.multicast(recipients, message)
}

// SendUnfiltered implements Network.
func (m *member) SendUnfiltered(to certificate.MemberID, message wire.Message) {
	m.transport.Send(to, classifyMessage(message), wire.Encode(message))
}

// SendFrame implements Network.
func (m *member) SendFrame(to certificate.MemberID, class transport.Class, frame []byte) {
	m.transport.Send(to, class, frame)
}
