package wire

import (
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// MemberState says whether a member takes part in consensus.
type MemberState uint8

// The states of a member.
const (
	// StateSyncing means that the member is checking its disk against its peers,
	// or catching up.
	StateSyncing MemberState = iota
	// StateVoting means that the member votes and answers clients.
	StateVoting
	// StateObserver means that the member follows the log but may not vote.
	StateObserver
)

func (s MemberState) String() string {
	return [...]string{"syncing", "voting", "observer"}[s]
}

// Availability says whether a member offers to lead.
type Availability uint8

// The availability states of a member.
const (
	AvailabilityAvailable Availability = iota
	// AvailabilitySlow means that the member's links or disk are slower than they were.
	AvailabilitySlow
	// AvailabilityStopping means that the member is about to stop, so it is no relay either.
	AvailabilityStopping
)

// Route is a member's announced choice of relay. The zero value receives votes directly.
type Route struct {
	HasRelay bool
	Relay    certificate.MemberID
}

// UsesRelay reports whether the route takes its QCs from relay.
func (r Route) UsesRelay(relay certificate.MemberID) bool { return r.HasRelay && r.Relay == relay }

// Heartbeat reports the sender's position. It is also the complaint, and the
// probe for round-trip times. Only the connection authenticates it.
type Heartbeat struct {
	State        MemberState
	Availability Availability
	Epoch        uint64
	View         uint64
	// TargetView above View is a complaint that accuses View.
	TargetView uint64
	// HasBase reports that the sender knows the base of View.
	HasBase bool
	// IsIdle reports that the sender has no work. Two idle members omit heartbeats that repeat the last.
	IsIdle bool
	// HasMissedDeadline reports that the leader of View has not had the input of the sender's OverdueForward committed in time.
	HasMissedDeadline bool
	Route             Route
	CommittedHeight   uint64
	// PreparedHeight is the height of the sender's last prepare vote in View.
	PreparedHeight uint64
	// CutHeight is the height up to which the sender holds every cut of View.
	CutHeight uint64
	// NextCutHash is the hash of its cut above CommittedHeight, or zero.
	NextCutHash certificate.Hash
	// Fence is the height that must be committed before the sender, which has restarted, signs prepare votes in View, or 0.
	Fence uint64
	// SentAt is the sender's monotonic time. Echo is the SentAt last received
	// from the addressee plus the time since then, or 0.
	SentAt, Echo time.Duration
	// ProcessingDelay is the longest that the sender recently took to verify a block and release its vote.
	ProcessingDelay time.Duration
	// BlockCost is the cost of the costliest block that it handled in that time.
	BlockCost uint32
	// WriteDelay is how long its WAL writes usually take.
	WriteDelay time.Duration
	// ResponseDelay is by how much its recent round trips to half of its peers exceed the shortest ones, on average.
	ResponseDelay time.Duration
	Watermark     *certificate.SignedStatement
}

func (*Heartbeat) messageType() messageType { return typeHeartbeat }

func (m *Heartbeat) write(builder *cryptobyte.Builder) {
	builder.AddUint8(uint8(m.State))
	builder.AddUint8(uint8(m.Availability))
	codec.AddBool(builder, m.HasBase)
	codec.AddBool(builder, m.Route.HasRelay)
	builder.AddUint8(uint8(m.Route.Relay))
	codec.AddBool(builder, m.IsIdle)
	codec.AddBool(builder, m.HasMissedDeadline)
	for _, value := range [...]uint64{
		m.Epoch, m.View, m.TargetView, m.CommittedHeight, m.PreparedHeight, m.CutHeight, m.Fence,
		uint64(m.SentAt), uint64(m.Echo), uint64(m.ProcessingDelay), uint64(m.WriteDelay), uint64(m.ResponseDelay),
	} {
		builder.AddUint64(value)
	}
	builder.AddUint32(m.BlockCost)
	builder.AddBytes(m.NextCutHash[:])
	codec.AddOptional(builder, m.Watermark, (*certificate.SignedStatement).Write)
}

func (m *Heartbeat) read(input *cryptobyte.String) bool {
	return codec.ReadByte(input, &m.State) && m.State <= StateObserver &&
		codec.ReadByte(input, &m.Availability) && m.Availability <= AvailabilityStopping && codec.ReadBool(input, &m.HasBase) &&
		codec.ReadBool(input, &m.Route.HasRelay) && codec.ReadByte(input, &m.Route.Relay) &&
		codec.ReadBool(input, &m.IsIdle) && codec.ReadBool(input, &m.HasMissedDeadline) &&
		input.ReadUint64(&m.Epoch) && input.ReadUint64(&m.View) && input.ReadUint64(&m.TargetView) &&
		input.ReadUint64(&m.CommittedHeight) && input.ReadUint64(&m.PreparedHeight) && input.ReadUint64(&m.CutHeight) && input.ReadUint64(&m.Fence) &&
		codec.ReadInt64(input, &m.SentAt) && codec.ReadInt64(input, &m.Echo) && codec.ReadInt64(input, &m.ProcessingDelay) &&
		codec.ReadInt64(input, &m.WriteDelay) && codec.ReadInt64(input, &m.ResponseDelay) && input.ReadUint32(&m.BlockCost) && input.CopyBytes(m.NextCutHash[:]) &&
		codec.ReadOptional(input, &m.Watermark, (*certificate.SignedStatement).Read)
}

// QCRequest asks for the receiver's highest commit QC of an epoch.
type QCRequest struct {
	Epoch uint64
}

func (*QCRequest) messageType() messageType             { return typeQCRequest }
func (m *QCRequest) write(builder *cryptobyte.Builder)  { builder.AddUint64(m.Epoch) }
func (m *QCRequest) read(input *cryptobyte.String) bool { return input.ReadUint64(&m.Epoch) }

// BlockRequest asks for a block and its ancestors above a height.
type BlockRequest struct {
	Hash        certificate.Hash
	AboveHeight uint64
}

func (*BlockRequest) messageType() messageType { return typeBlockRequest }

func (m *BlockRequest) write(builder *cryptobyte.Builder) {
	builder.AddBytes(m.Hash[:])
	builder.AddUint64(m.AboveHeight)
}

func (m *BlockRequest) read(input *cryptobyte.String) bool {
	return input.CopyBytes(m.Hash[:]) && input.ReadUint64(&m.AboveHeight)
}

// Blocks answers a BlockRequest. Each block is followed by its parent.
type Blocks struct {
	Blocks []*certificate.Block
}

func (*Blocks) messageType() messageType { return typeBlocks }

func (m *Blocks) write(builder *cryptobyte.Builder) {
	codec.AddList(builder, m.Blocks, func(block **certificate.Block, builder *cryptobyte.Builder) { (*block).Write(builder) })
}

func (m *Blocks) read(input *cryptobyte.String) bool {
	return codec.ReadList(input, &m.Blocks, MaxBlockCount, func(block **certificate.Block, input *cryptobyte.String) bool {
		*block = new(certificate.Block)
		return (*block).Read(input)
	})
}
