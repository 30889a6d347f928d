// Package api serves a member's client API over TLS, as gRPC and as JSON. It joins package listener,
// which limits connections, with package submit, which orders requests, and package query, which answers reads.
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

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/api/listener"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	"github.com/bulwark-council/bulwark/internal/api/query"
	"github.com/bulwark-council/bulwark/internal/api/submit"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/queryframe"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// Backend is the member's consensus side.
type Backend interface {
	prover.Replica
	submit.Backend
	query.Backend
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
	// WrapQueries intercepts every query frame.
	WrapQueries func(queryframe.Handler) queryframe.Handler
}

// Server is the API of one member.
type Server struct {
	Submissions *submit.Service
	Queries     *query.Service

	config      Config
	prover      *prover.Prover
	keyring     *auth.Keyring
	mux         *http.ServeMux
	connections prometheus.Gauge
}

// councilService has the RPC methods of both services. The aliases give the embedded fields different names.
type (
	councilService struct {
		submissions
		queries
	}
	submissions = *submit.Service
	queries     = *query.Service
)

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
	waiters, accounts, inactiveKeys := submit.NewWaiterTable(), admission.NewAccounts(), listener.NewInactiveKeyLog(config.Logger, config.Registerer)
	s := &Server{config: config, keyring: keyring, mux: http.NewServeMux()}
	s.connections = promauto.With(config.Registerer).NewGauge(prometheus.GaugeOpts{Name: "bulwark_api_connections", Help: "Open client connections."})
	s.prover = prover.New(prover.Member{
		Self: config.Self, Council: config.Council, Store: config.Store, Machine: config.Machine, Replica: config.Backend, Commits: waiters,
		Logger: config.Logger, Registerer: config.Registerer,
	}, workerCount)
	s.Submissions = submit.NewService(submit.Config{
		Prover: s.prover, Backend: config.Backend, Waiters: waiters, Accounts: accounts, InactiveKeys: inactiveKeys, WorkerCount: workerCount,
	})
	s.Queries = query.NewService(query.Config{
		Prover: s.prover, Backend: config.Backend, Waiters: waiters, Accounts: accounts, InactiveKeys: inactiveKeys, ProgramVersion: config.ProgramVersion,
	})
	// Signatures and hashes do not compress, and decompression could amplify a request.
	path, handler := bulwarkv1connect.NewCouncilServiceHandler(councilService{s.Submissions, s.Queries}, bulwarkv1.WithRequestLimits())
	s.mux.Handle(path, refuseCompression(handler))
	return s, nil
}

// Handle adds a plain HTTP route.
func (s *Server) Handle(pattern string, handler http.Handler) { s.mux.Handle(pattern, handler) }

// SetKeys replaces the transport keys for later connections.
func (s *Server) SetKeys(keys []ed25519.PrivateKey) error { return s.keyring.SetKeys(keys) }

// Serve serves on socket until ctx ends, and returns when no handler runs.
func (s *Server) Serve(ctx context.Context, socket net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	handler := s.refuseAfterShutdown(listener.Handler{Self: s.config.Self, Next: s.mux, Refusef: s.prover.Refusef})
	if s.config.Wrap != nil {
		handler = s.config.Wrap(handler)
	}
	tlsConfig := s.keyring.NewServerConfig(s.getTransportKey)
	tlsConfig.NextProtos = []string{queryframe.Protocol, "h2", "http/1.1"}
	tlsConfig.SessionTicketsDisabled = true
	server := listener.NewHTTPServer(ctx, handler, s.config.Logger)
	var background sync.WaitGroup
	background.Go(func() { s.prover.Run(ctx) })
	background.Go(func() { s.Submissions.Run(ctx) })
	background.Go(func() { s.Queries.Run(ctx) })
	background.Go(func() {
		<-ctx.Done()
		_ = server.Close() // its only errors come from closing the listener
	})
	port := listener.New(socket, tlsConfig, s.connections, s.countSiteMembers)
	port.AnswerQuery = s.Queries.AnswerQueryFrame
	if s.config.WrapQueries != nil {
		port.AnswerQuery = s.config.WrapQueries(port.AnswerQuery)
	}
	err := server.Serve(port)
	cancel()
	background.Wait()
	// The member closes the store next, so wait for its readers and admit no more.
	s.prover.StoreUsers.Lock()
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return fmt.Errorf("serve the client API on %s: %w", socket.Addr(), err)
}

func (s *Server) getTransportKey() [ed25519.PublicKeySize]byte {
	if member, found := s.config.Council().Membership().Find(s.config.Self); found {
		return member.TransportKey
	}
	return [ed25519.PublicKeySize]byte{} // no keyring has this key, so any other is presented
}

// countSiteMembers returns the number of members at this member's site. An observer counts all members.
func (s *Server) countSiteMembers() (count int) {
	membership := s.config.Council().Membership()
	self, isMember := membership.Find(s.config.Self)
	for _, member := range membership.Members() {
		if !isMember || member.Site == self.Site {
			count++
		}
	}
	return count
}

func (s *Server) refuseAfterShutdown(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !s.prover.StoreUsers.TryRLock() {
			listener.WriteError(writer, request, s.prover.Refusef(bulwarkv1.Reason_REASON_NOT_READY, "member %d is shutting down", s.config.Self))
			return
		}
		defer s.prover.StoreUsers.RUnlock()
		next.ServeHTTP(writer, request)
	})
}
