package listener

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/admission"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// Handler starts a Call for each HTTP request on a connection of a Listener, and passes the request to Next.
type Handler struct {
	Self certificate.MemberID
	Next http.Handler
	// Refusef returns the RPC error for a call that is not started.
	Refusef func(reason bulwarkv1.Reason, format string, arguments ...any) error
}

func (h Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	conn, _ := request.Context().Value(connectionKey{}).(*Connection) // addConnection adds it to every request
	// The overhead includes the frames of the headers, which the connection has paid for.
	current := &Call{ResponseWriter: writer, Connection: conn, overhead: callCost + admission.FrameOverhead}
	current.Context = context.WithValue(request.Context(), callKey{}, current)
	if !conn.listener.startCall(conn) {
		conn.AddCredit(-callCost)
		WriteError(writer, request, h.Refusef(bulwarkv1.Reason_REASON_OVERLOADED, "member %d has %d calls in progress", h.Self, MaxOpenCount))
		return
	}
	defer conn.listener.endCall(conn)
	if err := conn.Spend(current.Context, callCost); err != nil {
		WriteError(writer, request, h.Refusef(bulwarkv1.Reason_REASON_NOT_READY, "member %d has not started the call: %v", h.Self, err))
		return
	}
	h.Next.ServeHTTP(current, request.WithContext(current.Context))
	if current.isTruncated.Load() {
		panic(http.ErrAbortHandler) // net/http would end the response as complete, and an empty body is a valid protobuf message
	}
}

// NewHTTPServer returns the server for a Listener. The contexts of its calls end with ctx.
func NewHTTPServer(ctx context.Context, handler http.Handler, logger *slog.Logger) *http.Server {
	// The listener serves TLS itself, so that it can charge for each frame.
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Handler:           handler,
		Protocols:         protocols,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       addConnection,
		ReadHeaderTimeout: handshakeTimeout,
		ReadTimeout:       CallTimeout,
		WriteTimeout:      CallTimeout,
		IdleTimeout:       CallTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			MaxReadFrameSize:              16 << 10,
			MaxReceiveBufferPerConnection: 2 * receiveBufferSize,
			MaxReceiveBufferPerStream:     receiveBufferSize,
			SendPingTimeout:               CallTimeout / 2,
			WriteByteTimeout:              CallTimeout / 2,
		},
	}
}

// IgnoreEOF returns nil for the error with which a client closes its side of a stream.
func IgnoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// WriteError answers in the caller's protocol, or else with Connect's JSON.
func WriteError(writer http.ResponseWriter, request *http.Request, err error) {
	_ = connect.NewErrorWriter().Write(writer, request, err) // fails only if the client is gone
}
