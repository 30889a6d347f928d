package statesync

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	// DefaultServeRate is the bytes a second that a member serves to all peers together.
	// It feeds two peers at MaxDownloadRate.
	DefaultServeRate = 64 << 20

	// serveBurst is also the largest single write.
	serveBurst = 256 << 10
	// requestCost is charged for each request, which bounds the rate of small ones.
	requestCost = 32 << 10
	// streamTimeout closes a stream on which the peer neither asks nor reads.
	streamTimeout = time.Minute
	// streamBufferSize is the plaintext of one TLS record.
	streamBufferSize = 16 << 10
)

// A Server serves a Ledger to peers. It is safe for concurrent use.
type Server struct {
	// IsCurrent, if set before the first stream, is what FetchSuccessor tells a peer.
	IsCurrent func() bool
	// ReadSummary, if set before the first stream, is searchindex.Directory.ReadSummary. It lets a peer authenticate a segment without its successor.
	ReadSummary func(certified []state.SearchRoot, firstHeight uint64) ([]byte, error)

	ledger  *ledger.Ledger
	limiter *rate.Limiter
	// turns lets only one stream of each peer wait for the limiter, so that peers share the rate equally.
	turns [certificate.MaxMemberCount]sync.Mutex
}

// NewServer returns a server that sends at most byteRate bytes a second in total.
func NewServer(source *ledger.Ledger, byteRate int) *Server {
	return &Server{ledger: source, limiter: rate.NewLimiter(rate.Limit(byteRate), serveBurst)}
}

// ServeStream answers the requests of an authenticated peer until the stream
// fails or a request is malformed. It is a transport.StreamHandler.
func (s *Server) ServeStream(ctx context.Context, from certificate.MemberID, stream net.Conn) {
	output := bufio.NewWriterSize(&limitedWriter{ctx, s, from, stream}, streamBufferSize)
	for stream.SetReadDeadline(time.Now().Add(streamTimeout)) == nil {
		r, err := readRequest(stream)
		if err != nil || s.waitForBudget(ctx, from, requestCost) != nil {
			return
		}
		lastChunk := chunkEnd
		// A failed write is sticky in output, so it also fails below.
		if s.answerRequest(ctx, r, output) != nil {
			lastChunk = chunkUnavailable
		}
		if writeChunk(output, lastChunk, nil) != nil || output.Flush() != nil {
			return
		}
	}
}

func (s *Server) answerRequest(ctx context.Context, r request, output io.Writer) error {
	store := s.ledger.Store
	switch r.kind {
	case requestStatus:
		return s.writeStatus(r.first, r.last == statusAsksCurrent, output)
	case requestFrames:
		for frame, err := range store.ScanFrames(ctx, r.first, r.last) {
			if err == nil {
				err = writeChunk(output, chunkData, frame)
			}
			if err != nil {
				return err
			}
		}
		return nil
	case requestSegment:
		height, err := store.FindSegment(ctx, r.first)
		if err != nil {
			return err
		}
		return writeChunk(output, chunkData, binary.BigEndian.AppendUint64(nil, height))
	case requestSeal:
		seal, err := store.ReadSeal(r.first)
		if err != nil || seal.Header.Height == 0 {
			return err
		}
		return writeChunk(output, chunkData, seal.Encode())
	case requestSnapshotList:
		return s.writeSnapshotList(r.first, output)
	case requestKeptSnapshot:
		return s.writeKeptSnapshot(ctx, r.first, output)
	case requestEdge:
		return s.writeEdge(ctx, r.first, output)
	case requestMinIndex:
		return s.writeMinIndex(output)
	case requestSummary:
		return s.writeSummary(r.first, r.last, output)
	default:
		snapshot, digestIndex, err := s.ledger.OpenSnapshot(ctx)
		if err != nil {
			return err
		}
		return s.writeSnapshot(ctx, digestIndex, snapshot, output)
	}
}

func (s *Server) writeStatus(knownSequence uint64, asksCurrent bool, output io.Writer) error {
	// The transitions are read last, so that they lead at least to the membership of the tip and of IsCurrent.
	isCurrent := asksCurrent && s.IsCurrent != nil && s.IsCurrent()
	tip, transitions := s.ledger.Store.Tip(), s.ledger.Council().Transitions()
	for _, transition := range transitions[min(knownSequence, uint64(len(transitions))):] {
		if err := writeChunk(output, chunkData, transition.Encode()); err != nil {
			return err
		}
	}
	if err := writeChunk(output, chunkData, nil); err != nil || tip.Header.Height == 0 {
		return err
	}
	if err := writeChunk(output, chunkData, tip.Encode()); err != nil || !isCurrent {
		return err
	}
	return writeChunk(output, chunkData, []byte(currentMarker))
}

// writeSnapshot closes snapshot.
func (s *Server) writeSnapshot(ctx context.Context, digestIndex uint64, snapshot *logstore.SnapshotReader, output io.Writer) error {
	defer func() { _ = snapshot.Close() }() // nothing is written
	proof, err := s.ledger.Store.NewReader(ctx, nil).Prove(digestIndex)
	if err != nil {
		return err
	}
	if err := writeChunk(output, chunkData, proof.Encode()); err != nil {
		return err
	}
	buffer := make([]byte, maxValueSize)
	for remainingSize := snapshot.Size(); remainingSize > 0; remainingSize -= maxValueSize {
		part := buffer[:min(remainingSize, maxValueSize)]
		if _, err := io.ReadFull(snapshot, part); err != nil {
			return err
		}
		if err := writeChunk(output, chunkData, part); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) waitForBudget(ctx context.Context, id certificate.MemberID, byteCount int) error {
	s.turns[id].Lock()
	defer s.turns[id].Unlock()
	return s.limiter.WaitN(ctx, byteCount)
}

// limitedWriter writes to a peer's stream within the server's rate.
type limitedWriter struct {
	ctx    context.Context
	server *Server
	peer   certificate.MemberID
	stream net.Conn
}

func (w *limitedWriter) Write(data []byte) (writtenCount int, err error) {
	for part := range slices.Chunk(data, serveBurst) {
		if err := w.server.waitForBudget(w.ctx, w.peer, len(part)); err != nil {
			return writtenCount, err
		}
		if err := w.stream.SetWriteDeadline(time.Now().Add(streamTimeout)); err != nil {
			return writtenCount, err
		}
		count, err := w.stream.Write(part)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}
