package wire

import (
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// A ClockReply ends with a byte of these flags, unless it has none.
const (
	discontinuityFlag = 1 << iota
	unloggedStepFlag
)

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
	// HasUnloggedStep reports a step forward of the wall clock, for which decisions do not allow yet.
	HasUnloggedStep bool
}

func (*ClockReply) messageType() messageType { return typeClockReply }

func (m *ClockReply) write(builder *cryptobyte.Builder) {
	builder.AddUint64(uint64(m.RequestedAt))
	builder.AddUint64(uint64(m.SteadyTime))
	builder.AddUint64(uint64(m.CouncilTime))
	var flags uint8
	if m.HasDiscontinuity {
		flags |= discontinuityFlag
	}
	if m.HasUnloggedStep {
		flags |= unloggedStepFlag
	}
	if flags != 0 {
		builder.AddUint8(flags)
	}
}

func (m *ClockReply) read(input *cryptobyte.String) bool {
	if !codec.ReadInt64(input, &m.RequestedAt) || !codec.ReadInt64(input, &m.SteadyTime) || !codec.ReadInt64(input, &m.CouncilTime) {
		return false
	}
	var flags uint8
	hasFlags := input.ReadUint8(&flags)
	m.HasDiscontinuity, m.HasUnloggedStep = flags&discontinuityFlag != 0, flags&unloggedStepFlag != 0
	return !hasFlags || flags != 0 && flags <= discontinuityFlag|unloggedStepFlag
}
