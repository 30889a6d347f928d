package wire

import (
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// discontinuityMarker ends a ClockReply that has HasDiscontinuity set.
const discontinuityMarker = 1

// ClockRequest asks for the receiver's times.
type ClockRequest struct {
	// RequestedAt is the sender's monotonic time at the start of its round of requests.
	RequestedAt time.Duration
}

func (*ClockRequest) messageType() messageType { return typeClockRequest }

func (m *ClockRequest) write(builder *cryptobyte.Builder) { builder.AddUint64(uint64(m.RequestedAt)) }

func (m *ClockRequest) read(input *cryptobyte.String) bool {
	return codec.ReadInt64(input, &m.RequestedAt)
}

// ClockReply answers the ClockRequest with the same RequestedAt. Only the connection authenticates it.
type ClockReply struct {
	RequestedAt             time.Duration
	SteadyTime, CouncilTime certificate.Timestamp
	// HasDiscontinuity reports that CouncilTime may omit an outage.
	HasDiscontinuity bool
}

func (*ClockReply) messageType() messageType { return typeClockReply }

func (m *ClockReply) write(builder *cryptobyte.Builder) {
	builder.AddUint64(uint64(m.RequestedAt))
	builder.AddUint64(uint64(m.SteadyTime))
	builder.AddUint64(uint64(m.CouncilTime))
	if m.HasDiscontinuity {
		builder.AddUint8(discontinuityMarker)
	}
}

func (m *ClockReply) read(input *cryptobyte.String) bool {
	if !codec.ReadInt64(input, &m.RequestedAt) || !codec.ReadInt64(input, &m.SteadyTime) || !codec.ReadInt64(input, &m.CouncilTime) {
		return false
	}
	m.HasDiscontinuity = !input.Empty()
	var marker uint8
	return !m.HasDiscontinuity || input.ReadUint8(&marker) && marker == discontinuityMarker
}
