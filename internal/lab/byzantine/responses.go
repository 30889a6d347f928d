package byzantine

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/queryframe"
	"github.com/bulwark-council/bulwark/internal/transport"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// framingSize is the length of the prefix that corruption spares. The receiver
// then usually decodes the data, and has to detect the change by verification.
const framingSize = 16

// flipBit returns a copy of data with one wrong bit.
func flipBit(data []byte) []byte {
	if len(data) <= framingSize {
		return data
	}
	data = slices.Clone(data)
	data[framingSize+rand.IntN(len(data)-framingSize)] ^= 1 << rand.IntN(8)
	return data
}

// distortResponse applies the faults in force to one write.
func (b *Behavior) distortResponse(ctx context.Context, data []byte) []byte {
	if fault := b.findFault(faults.SlowResponses); fault != nil && len(data) > framingSize {
		_ = wait.Sleep(ctx, fault.Delay())
	}
	if b.findFault(faults.CorruptResponses) != nil {
		return flipBit(data)
	}
	return data
}

func (b *Behavior) filterBlocks(to certificate.MemberID, blocks *wire.Blocks) bool {
	switch fault := b.findFault(faults.SlowResponses, faults.CorruptResponses); {
	case fault == nil:
		return true
	case fault.Kind == faults.SlowResponses:
		b.sendLater(fault.Delay(), to, blocks)
	default:
		b.network.SendFrame(to, transport.Blocks, flipBit(wire.Encode(blocks)))
	}
	return false
}

// WrapAPI applies corrupt_responses and slow_responses to the client API.
func (b *Behavior) WrapAPI(inner http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		inner.ServeHTTP(&responseWriter{ResponseWriter: writer, behavior: b, request: request}, request)
	})
}

// WrapQueries applies corrupt_responses and slow_responses to query frames.
func (b *Behavior) WrapQueries(inner queryframe.Handler) queryframe.Handler {
	return func(query []byte, send func([]byte)) {
		inner(query, func(answer []byte) {
			if b.findFault(faults.SlowResponses, faults.CorruptResponses) == nil {
				send(answer)
				return
			}
			go func() { send(b.distortResponse(context.Background(), answer)) }() // the connection's reader must not wait
		})
	}
}

type responseWriter struct {
	http.ResponseWriter
	behavior *Behavior
	request  *http.Request
}

func (w *responseWriter) Write(data []byte) (int, error) {
	return w.ResponseWriter.Write(w.behavior.distortResponse(w.request.Context(), data))
}

func (w *responseWriter) Flush() {
	_ = http.NewResponseController(w.ResponseWriter).Flush() // the next write fails too
}

func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// WrapStream applies corrupt_responses and slow_responses to a catch-up stream.
func (b *Behavior) WrapStream(inner net.Conn) net.Conn {
	ctx, cancel := context.WithCancel(context.Background())
	return &stream{Conn: inner, cancel: cancel, distort: func(data []byte) []byte { return b.distortResponse(ctx, data) }}
}

type stream struct {
	net.Conn
	distort func([]byte) []byte
	cancel  context.CancelFunc
}

func (s *stream) Write(data []byte) (int, error) { return s.Conn.Write(s.distort(data)) }

func (s *stream) Close() error {
	s.cancel()
	return s.Conn.Close()
}
