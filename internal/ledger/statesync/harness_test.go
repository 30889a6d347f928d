package statesync

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

// A behavior answers a request in place of a peer, given the data chunks of the honest response.
type behavior func(stream net.Conn, r request, honest [][]byte)

func writeResponse(stream net.Conn, chunks [][]byte) {
	for _, chunk := range chunks {
		if writeChunk(stream, chunkData, chunk) != nil {
			return
		}
	}
	_ = writeChunk(stream, chunkEnd, nil)
}

// A network connects member 0 to peers that all serve one ledger.
type network struct {
	server    *Server
	behaviors map[certificate.MemberID]behavior
	leader    certificate.MemberID
	// responseTimeout is long unless a test has peers that stall.
	responseTimeout time.Duration
	isDown          atomic.Bool
	// frameRequestCounts counts the requests for frames that each peer received.
	frameRequestCounts [certificate.MaxMemberCount]atomic.Int64
	handlers           sync.WaitGroup
}

func newNetwork(t testing.TB, source *ledger.Ledger) *network {
	n := &network{server: NewServer(source, 1<<40), behaviors: map[certificate.MemberID]behavior{}, leader: 1, responseTimeout: 10 * time.Second}
	t.Cleanup(n.handlers.Wait) // A stream that the client leaks fails the test by its timeout.
	return n
}

func (n *network) newClient(local *ledger.Ledger) *Client {
	return NewClient(Config{
		Ledger: local, OpenStream: n.openStream, ResponseTimeout: n.responseTimeout, VerifySummary: searchindex.VerifySummary,
		GetLeader: func() certificate.MemberID { return n.leader },
	})
}

func (n *network) openStream(_ context.Context, to certificate.MemberID) (net.Conn, error) {
	if n.isDown.Load() {
		return nil, net.ErrClosed
	}
	local, remote := net.Pipe()
	n.handlers.Go(func() {
		defer remote.Close()
		stream := &countingStream{remote, &n.frameRequestCounts[to]}
		if answer := n.behaviors[to]; answer != nil {
			n.serveWith(answer, stream)
		} else {
			n.server.ServeStream(context.Background(), to, stream)
		}
	})
	return local, nil
}

func (n *network) serveWith(answer behavior, stream net.Conn) {
	for {
		r, err := readRequest(stream)
		if err != nil {
			return
		}
		answer(stream, r, listChunks(n.server, r))
	}
}

func listChunks(server *Server, r request) (chunks [][]byte) {
	var response bytes.Buffer
	_ = server.answerRequest(context.Background(), r, &response)
	for {
		chunk, err := readChunk(&response, segment.MaxFrameSize, nil)
		if errors.Is(err, io.EOF) {
			return chunks
		}
		chunks = append(chunks, chunk)
	}
}

type countingStream struct {
	net.Conn
	frameRequestCount *atomic.Int64
}

func (s *countingStream) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count == requestSize && requestKind(buffer[1]) == requestFrames {
		s.frameRequestCount.Add(1)
	}
	return count, err
}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}
