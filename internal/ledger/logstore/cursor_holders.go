package logstore

import (
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// A proof, a tile or a run up to a QC can span two segments that share no holder. So a member that
// has evicted one of them reads its frames from a holder while the archive does not serve them.

type holderSources struct {
	list     func(firstHeight uint64) []Source
	verifyQC segment.VerifyQCFunc
}

// SetHolders sets the function that returns the other members that hold the segment at firstHeight, in the order
// in which to ask them. The store verifies what they return against the local index, and with verifyQC.
func (s *Store) SetHolders(list func(firstHeight uint64) []Source, verifyQC segment.VerifyQCFunc) {
	s.holders.Store(&holderSources{list, verifyQC})
}

// holderRelay reads the frames of one segment from its holders.
type holderRelay struct {
	// sources has the holders that have not failed yet. The first serves stream.
	sources []Source
	stream  frameStream
}

func (r *holderRelay) isActive() bool { return len(r.sources) > 0 }

func (r *holderRelay) reset() {
	r.stream.close()
	*r = holderRelay{}
}

// readFromHolders returns the verified frame at a location in the open segment, from the first holder that serves it.
func (c *cursor) readFromHolders(location segment.FrameLocation) (data []byte, isRead bool) {
	holders, relay := c.store.holders.Load(), &c.relay
	if holders == nil || !c.asksHolders {
		return nil, false
	}
	if !relay.isActive() {
		relay.sources = holders.list(c.segment.Start.BlockCount)
	}
	fetch := func() {
		for ; relay.isActive() && c.ctx.Err() == nil; relay.sources = relay.sources[1:] {
			var err error
			data, err = relay.stream.readFrame(c.ctx, relay.sources[0], location.FirstHeight, c.segment.End.BlockCount-1)
			if err == nil && verifyExpectedFrame(data, location.FrameRecord, holders.verifyQC) == nil {
				relay.stream.nextHeight, isRead = location.End.BlockCount, true
				return
			}
			relay.stream.close()
		}
	}
	if c.gate == nil {
		fetch()
	} else if c.gate(fetch) != nil {
		return nil, false
	}
	return data, isRead
}
