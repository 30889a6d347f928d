package statesync

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"net"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const (
	// A peer must start a response within the response timeout and then deliver
	// minByteRate on average, so one that trickles is dropped like one that stalls.
	// Each failure of a peer halves both demands on it, at most maxBackoffExponent
	// times: on a slow network all peers fail until the demands fit.
	defaultResponseTimeout = 500 * time.Millisecond
	minByteRate            = 8 << 20
	maxBackoffExponent     = 8
)

// A peer is a source of data. The holder of its lease (see peerSet) has
// exclusive use of its methods.
type peer struct {
	id     certificate.MemberID
	config *Config
	// removed is nil unless a membership change removed the peer. A current member may then have the same id.
	removed *certificate.Member

	stream net.Conn // nil while closed
	// readBudget is how long the response may still keep the reader waiting.
	readBudget time.Duration
	// backoffExponent is set by peerSet with the lease.
	backoffExponent int
}

func (p *peer) getResponseTimeout() time.Duration {
	return p.config.ResponseTimeout << p.backoffExponent
}

func (p *peer) closeStream() {
	if p.stream != nil {
		_ = p.stream.Close()
		p.stream = nil
	}
}

// Read reads from the stream, within the budget. Time spent outside Read, such
// as for verification, is not held against the peer.
func (p *peer) Read(buffer []byte) (int, error) {
	start := time.Now()
	if err := p.stream.SetReadDeadline(start.Add(p.readBudget)); err != nil {
		return 0, err
	}
	count, err := p.stream.Read(buffer)
	credit := time.Duration(count) * time.Second / minByteRate << p.backoffExponent
	p.readBudget = min(p.readBudget-time.Since(start)+credit, 2*p.getResponseTimeout())
	return count, err
}

func (p *peer) openStream(ctx context.Context) error {
	if p.stream != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*p.getResponseTimeout())
	defer cancel()
	stream, err := p.dialStream(ctx)
	if err == nil {
		p.stream = stream
	}
	return err
}

func (p *peer) dialStream(ctx context.Context) (net.Conn, error) {
	if p.isRemoved() {
		return p.config.OpenRemovedMemberStream(ctx, *p.removed)
	}
	return p.config.OpenStream(ctx, p.id)
}

// isRemoved reports that the fault limit f does not cover p, so it must not count towards f + 1 peers.
func (p *peer) isRemoved() bool { return p.removed != nil }

// fetchChunks yields the data chunks of the response to r. A caller that stops
// early closes the stream, and the next request opens another. A chunk that is
// a frame overwrites the previous one.
func (p *peer) fetchChunks(ctx context.Context, r request, maxChunkSize int) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if err := p.openStream(ctx); err != nil {
			yield(nil, err)
			return
		}
		stream := p.stream
		stopCancel := context.AfterFunc(ctx, func() { _ = stream.Close() })
		err := p.sendRequest(r)
		var chunk, buffer []byte
		for isReading := err == nil; isReading; {
			// A parsed frame does not alias its encoding, but other values may.
			if chunk, err = readChunk(p, maxChunkSize, buffer); r.kind == requestFrames {
				buffer = chunk
			}
			// Only accepted chunks count, so invalid ones cannot delay the other peers.
			if isReading = err == nil && yield(chunk, nil); isReading && p.config.Throttle != nil {
				err = p.config.Throttle(ctx, len(chunk))
				isReading = err == nil
			}
		}
		isComplete := errors.Is(err, errEndOfResponse)
		if !stopCancel() || !isComplete {
			p.closeStream()
		}
		if err != nil && !isComplete {
			yield(nil, fmt.Errorf("read from member %d: %w", p.id, err))
		}
	}
}

func (p *peer) sendRequest(r request) error {
	p.readBudget = p.getResponseTimeout()
	if err := p.stream.SetWriteDeadline(time.Now().Add(p.readBudget)); err != nil {
		return err
	}
	_, err := p.stream.Write(r.encode())
	return err
}

// fetchValue returns the only chunk of the response to r.
func (p *peer) fetchValue(ctx context.Context, r request) (value []byte, err error) {
	for chunk, err := range p.fetchChunks(ctx, r, maxValueSize) {
		if err != nil {
			return nil, err
		}
		if value != nil {
			return nil, fmt.Errorf("member %d sent several chunks, expected one", p.id)
		}
		value = chunk
	}
	return value, nil
}

// FindSegment implements logstore.Source.
func (p *peer) FindSegment(ctx context.Context, height uint64) (uint64, error) {
	value, err := p.fetchValue(ctx, request{kind: requestSegment, first: height})
	if err != nil {
		return 0, err
	}
	if len(value) != 8 {
		return 0, fmt.Errorf("member %d sent a height of %d bytes, expected 8", p.id, len(value))
	}
	return binary.BigEndian.Uint64(value), nil
}

// ReadFrames implements logstore.Source.
func (p *peer) ReadFrames(ctx context.Context, firstHeight, lastHeight uint64) iter.Seq2[[]byte, error] {
	return p.fetchChunks(ctx, request{requestFrames, firstHeight, lastHeight}, segment.MaxFrameSize)
}
