package mempool

import (
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Forward is the message that carries inputs between pools.
type Forward = wire.Forward[*state.Input]

// DecodeMessage decodes any frame from a peer, and parses the inputs of a Forward.
// A connection's reader calls it, so the parsing does not delay consensus.
func DecodeMessage(frame []byte) (wire.Message, error) { return wire.Decode(frame, state.ParseInput) }
