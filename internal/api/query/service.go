// Package query serves the reads of the API port. It authenticates each reader (access.go),
// and decides which entries that reader may see (entry_access.go).
package query

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/api/listener"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/replica"
)

// Backend supplies what only GetStatus reports.
type Backend interface {
	GetHealth() replica.Health
	// ListUndialablePeers returns the live peers to which the member cannot open a connection itself.
	ListUndialablePeers() []certificate.MemberID
	MeasureDiskWait() time.Duration
	ListPublicKeys() []certificate.PublicKey
}

// Waiters is the table of the calls that wait for a commit.
type Waiters interface {
	// WatchRequest returns a channel that is signaled by the next entry with key, or after admission.WaitTimeout.
	WatchRequest(key certificate.RequestKey) (signal <-chan struct{}, stop func())
	// GetLatency describes the recent commits of this member's submissions.
	GetLatency() (p50, p99 time.Duration, sampleCount int)
}

// Config holds what a Service needs.
type Config struct {
	Prover         *prover.Prover
	Backend        Backend
	Waiters        Waiters
	Accounts       admission.Accounts
	InactiveKeys   *listener.InactiveKeyLog
	ProgramVersion string
}

// Service implements every RPC that submits nothing.
type Service struct {
	*prover.Prover
	backend        Backend
	waiters        Waiters
	accounts       admission.Accounts
	inactiveKeys   *listener.InactiveKeyLog
	programVersion string
	// tokens holds the verified read tokens of active keys, by header value.
	tokens      *lru.Cache[string, *auth.Token]
	scanSlots   listener.ReadSlots
	endSearcher *endSearcher
}

// NewService returns a service whose background searches need Run.
func NewService(config Config) *Service {
	tokens, _ := lru.New[string, *auth.Token](maxCachedTokenCount) // the size is positive
	return &Service{
		Prover: config.Prover, backend: config.Backend, waiters: config.Waiters, accounts: config.Accounts, inactiveKeys: config.InactiveKeys,
		programVersion: config.ProgramVersion, tokens: tokens, scanSlots: listener.NewReadSlots(1), endSearcher: newEndSearcher(),
	}
}

// Run searches for the ends of leases and freezes until ctx ends.
func (s *Service) Run(ctx context.Context) { s.endSearcher.run(ctx, s.Store) }
