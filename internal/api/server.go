// Package api serves a member's client API over TLS, as gRPC and as JSON.
//
// A submission passes through admission (admit.go), waits under its key until
// the consensus goroutine resolves or refuses it (waiters.go), and is proved
// and sent by the goroutine of its caller (submit.go). The consensus goroutine
// only appends to queues, so no client can delay it. Package admission says who pays for what.
package api

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

const (
	// callTimeout bounds a whole call. Streams extend it while they make progress.
	callTimeout      = time.Minute
	handshakeTimeout = 10 * time.Second
	maxHeaderSize    = 8 << 10
	// receiveBufferSize bounds the unread bytes of one connection.
	receiveBufferSize = 256 << 10
)

// Backend is the member's consensus side.
type Backend interface {
	// Submit asks for authenticated inputs to be ordered. The result comes later,
	// through Server.Resolve or Server.Refuse.
	Submit([]*state.Input)
	Status() replica.Status
	// GetLoad is called for each load report, and must be cheap and current.
	GetLoad() admission.Load
	// GetHealth and ListPublicKeys are only reported by GetStatus.
	GetHealth() replica.Health
	ListPublicKeys() []certificate.PublicKey
	// GetVotedHeight returns the height up to which the member's votes may be in a certificate.
	GetVotedHeight() uint64
	// GetTimes is the source of every time that is compared with a timestamp.
	GetTimes() replica.Times
}

// Config holds what a Server needs. The fields from Logger on are optional.
type Config struct {
	// ProgramVersion is reported by GetStatus.
	ProgramVersion string
	Self           certificate.MemberID
	// Council returns the genesis and every committed membership change.
	Council func() *certificate.Council
	Store   *logstore.Store
	Machine *state.Machine
	Backend Backend
	// Keys are the member's transport keys.
	Keys []ed25519.PrivateKey

	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Wrap intercepts every HTTP request.
	Wrap func(http.Handler) http.Handler
}

// Server is the API of one member.
type Server struct {
	config  Config
	keyring *auth.Keyring
	mux     *http.ServeMux
	metrics *metrics

	authenticator *batchAuthenticator
	gate          admission.Gate
	waiters       *waiterTable
	congestion    *congestionWatcher
	votes         voteHistory
	// tokens holds the verified read tokens of active keys, by header value.
	tokens       *lru.Cache[string, *auth.Token]
	remoteBudget *fairBudget

	readSlots, scanSlots readSlots
	archiveSlots         *fairSemaphore
	lookupSlots          semaphore
	keyRefusalSlots      semaphore
	suspendedLimiter     *denialLimiter
	endSearcher          *endSearcher
	inactiveKeys         *inactiveKeyLog
	handlers             sync.RWMutex
}

// NewServer returns a server that does not listen yet.
func NewServer(config Config) (*Server, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	keyring, err := auth.NewKeyring(config.Keys)
	if err != nil {
		return nil, err
	}
	workerCount := min(max(runtime.GOMAXPROCS(0)/2, 1), 4)
	s := &Server{
		config: config, keyring: keyring, mux: http.NewServeMux(), metrics: newMetrics(config.Registerer),
		authenticator:    newBatchAuthenticator(config.Machine.Authenticate, workerCount),
		endSearcher:      newEndSearcher(),
		inactiveKeys:     newInactiveKeyLog(config.Logger, config.Registerer),
		waiters:          newWaiterTable(),
		congestion:       newCongestionWatcher(),
		suspendedLimiter: newDenialLimiter(),
		tokens:           newCache[*auth.Token](maxCachedTokenCount),
		remoteBudget:     newFairBudget(remoteRate, 4*turnCost),
		lookupSlots:      make(semaphore, maxLookupCount),
		keyRefusalSlots:  make(semaphore, maxLookupCount),
		readSlots:        readSlots{newFairSemaphore(workerCount)},
		archiveSlots:     newFairSemaphore(maxArchiveReadCount),
		scanSlots:        readSlots{newFairSemaphore(1)},
	}
	s.gate = admission.Gate{Machine: config.Machine, Accounts: admission.NewAccounts(), Waiters: s.waiters}
	// Signatures and hashes do not compress, and decompression could amplify a request.
	path, handler := bulwarkv1connect.NewCouncilServiceHandler(service{s}, bulwarkv1.WithRequestLimits())
	s.mux.Handle(path, refuseCompression(handler))
	return s, nil
}

// service keeps the RPC methods out of Server's exported API.
type service struct{ *Server }

// Handle adds a plain HTTP route.
func (s *Server) Handle(pattern string, handler http.Handler) { s.mux.Handle(pattern, handler) }

// SetKeys replaces the transport keys for later connections.
func (s *Server) SetKeys(keys []ed25519.PrivateKey) error { return s.keyring.SetKeys(keys) }

// Serve serves on listener until ctx ends, and returns when no handler runs.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	handler := http.Handler(http.HandlerFunc(s.serveHTTP))
	if s.config.Wrap != nil {
		handler = s.config.Wrap(handler)
	}
	tlsConfig := s.keyring.NewServerConfig(s.getTransportKey)
	tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	tlsConfig.SessionTicketsDisabled = true
	// The listener serves TLS itself, so that it can charge for each frame.
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{
		Handler:           handler,
		Protocols:         protocols,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       addConnection,
		ReadHeaderTimeout: handshakeTimeout,
		ReadTimeout:       callTimeout,
		WriteTimeout:      callTimeout,
		IdleTimeout:       callTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		ErrorLog:          slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			MaxReadFrameSize:              16 << 10,
			MaxReceiveBufferPerConnection: 2 * receiveBufferSize,
			MaxReceiveBufferPerStream:     receiveBufferSize,
			SendPingTimeout:               callTimeout / 2,
			WriteByteTimeout:              callTimeout / 2,
		},
	}
	var background sync.WaitGroup
	background.Go(func() { s.metrics.stages.runSlowLog(ctx, s.config.Logger) })
	background.Go(func() { s.votes.runSampler(ctx, s.config.Backend) })
	background.Go(func() { s.congestion.run(ctx, s.makeLoadReport) })
	background.Go(func() { s.endSearcher.run(ctx, s.config.Store) })
	background.Go(func() {
		s.waiters.runSweeper(ctx)
		_ = server.Close() // its only errors come from closing the listener
	})
	err := server.Serve(newMeteredListener(listener, tlsConfig, s.metrics.connections))
	cancel()
	background.Wait()
	// The member closes the store next, so wait for its readers and admit no more.
	s.handlers.Lock()
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return fmt.Errorf("serve the client API on %s: %w", listener.Addr(), err)
}

func (s *Server) getTransportKey() [ed25519.PublicKeySize]byte {
	if member, found := s.config.Council().Membership().Find(s.config.Self); found {
		return member.TransportKey
	}
	return [ed25519.PublicKeySize]byte{} // no keyring has this key, so any other is presented
}

func (s *Server) serveHTTP(writer http.ResponseWriter, request *http.Request) {
	if !s.handlers.TryRLock() {
		writeError(writer, request, s.refuse(bulwarkv1.Reason_REASON_NOT_READY, "member %d is shutting down", s.config.Self))
		return
	}
	defer s.handlers.RUnlock()
	conn, _ := request.Context().Value(connectionKey{}).(*connection) // addConnection adds it to every request
	// The overhead includes the frames of the headers, which the connection has paid for.
	current := &call{ResponseWriter: writer, server: s, connection: conn, overhead: callCost + frameOverhead}
	current.ctx = context.WithValue(request.Context(), callKey{}, current)
	if !conn.listener.startCall(conn) {
		conn.addCredit(-callCost)
		writeError(writer, request, s.refuse(bulwarkv1.Reason_REASON_OVERLOADED, "member %d has %d calls in progress", s.config.Self, maxOpenCount))
		return
	}
	defer conn.listener.endCall(conn)
	if err := conn.spend(current.ctx, callCost); err != nil {
		writeError(writer, request, s.refuse(bulwarkv1.Reason_REASON_NOT_READY, "member %d has not started the call: %v", s.config.Self, err))
		return
	}
	s.mux.ServeHTTP(current, request.WithContext(current.ctx))
	if current.isTruncated.Load() {
		panic(http.ErrAbortHandler) // net/http would end the response as complete, and an empty body is a valid protobuf message
	}
}

// writeError answers in the caller's protocol, or else with Connect's JSON.
func writeError(writer http.ResponseWriter, request *http.Request, err error) {
	_ = connect.NewErrorWriter().Write(writer, request, err) // fails only if the client is gone
}
