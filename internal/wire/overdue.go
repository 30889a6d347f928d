package wire

import (
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

const (
	// MaxOverdueSize is the size in bytes of the largest input: a request and its proof.
	MaxOverdueSize = 2*certificate.MaxEncodedRequestSize + 5
	// CheapForwardInterval is the least time from an OverdueForward to its sender's next.
	CheapForwardInterval = 100 * time.Millisecond
	// CostlyForwardInterval replaces it after a costly input, which can cause eight cuts.
	CostlyForwardInterval = 500 * time.Millisecond
)

// readOverdueInput accepts an empty input.
func readOverdueInput(input *cryptobyte.String, out *[]byte) bool {
	return codec.ReadBytes24(input, out) && len(*out) <= MaxOverdueSize
}

// OverdueOffer asks every member to time the leader on the sender's oldest input. Package deadline has the rule.
type OverdueOffer struct {
	Input []byte
}

func (*OverdueOffer) messageType() messageType            { return typeOverdueOffer }
func (m *OverdueOffer) write(builder *cryptobyte.Builder) { codec.AddBytes24(builder, m.Input) }

func (m *OverdueOffer) read(input *cryptobyte.String) bool {
	return readOverdueInput(input, &m.Input) && len(m.Input) > 0
}

// OverdueForward tells the leader the input on which the sender times it, and replaces the sender's earlier one.
type OverdueForward struct {
	Input []byte
	// IsCostly reports that only the blocks at some heights take the input first.
	IsCostly bool
}

// GetInterval returns the least time until the sender's next forward.
func (m *OverdueForward) GetInterval() time.Duration {
	if m.IsCostly {
		return CostlyForwardInterval
	}
	return CheapForwardInterval
}

func (*OverdueForward) messageType() messageType { return typeOverdueForward }

func (m *OverdueForward) write(builder *cryptobyte.Builder) {
	codec.AddBytes24(builder, m.Input)
	codec.AddBool(builder, m.IsCostly)
}

func (m *OverdueForward) read(input *cryptobyte.String) bool {
	return readOverdueInput(input, &m.Input) && len(m.Input) > 0 && codec.ReadBool(input, &m.IsCostly)
}
