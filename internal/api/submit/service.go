// Package submit serves the submissions of the API port.
//
// A submission passes through admission (admit.go), waits under its key until
// the consensus goroutine resolves or refuses it (waiters.go), and is proved
// and sent by the goroutine of its caller (submit.go). The consensus goroutine
// only appends to queues, so no client can delay it. Package admission says who pays for what.
package submit

import (
	"context"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/admission"
	"github.com/bulwark-council/bulwark/internal/api/listener"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	"github.com/bulwark-council/bulwark/internal/state"
)

// Backend orders requests.
type Backend interface {
	// Submit asks for authenticated inputs to be ordered. The result comes later,
	// through Service.Resolve or Service.Refuse.
	Submit([]*state.Input)
	// SubmitStatement signs statement with the member's key in directory, and asks for it to be ordered. It reports no result.
	SubmitStatement(directory *state.Directory, statement certificate.Statement)
	// GetLoad is called for each load report, and must be cheap and current.
	GetLoad() admission.Load
}

// Config holds what a Service needs.
type Config struct {
	Prover       *prover.Prover
	Backend      Backend
	Waiters      *WaiterTable
	Accounts     admission.Accounts
	InactiveKeys *listener.InactiveKeyLog
	// WorkerCount bounds the goroutines that verify signatures.
	WorkerCount int
}

// Service implements the RPCs Submit and SubmitStream.
type Service struct {
	*prover.Prover
	backend          Backend
	metrics          *metrics
	authenticator    *batchAuthenticator
	gate             admission.Gate
	waiters          *WaiterTable
	congestion       *congestionWatcher
	lookupSlots      listener.Semaphore
	keyRefusalSlots  listener.Semaphore
	suspendedLimiter *denialLimiter
	inactiveKeys     *listener.InactiveKeyLog
	proposals        *proposalChecker
}

// NewService returns a service whose timeouts need Run.
func NewService(config Config) *Service {
	return &Service{
		Prover:           config.Prover,
		backend:          config.Backend,
		metrics:          newMetrics(config.Prover.Registerer),
		authenticator:    newBatchAuthenticator(config.Prover.Machine.Authenticate, config.WorkerCount),
		gate:             admission.Gate{Machine: config.Prover.Machine, Accounts: config.Accounts, Waiters: config.Waiters},
		waiters:          config.Waiters,
		congestion:       newCongestionWatcher(),
		lookupSlots:      make(listener.Semaphore, maxLookupCount),
		keyRefusalSlots:  make(listener.Semaphore, maxLookupCount),
		suspendedLimiter: newDenialLimiter(),
		inactiveKeys:     config.InactiveKeys,
		proposals:        newProposalChecker(),
	}
}

// Run expires waits, watches congestion, checks proposals and logs slow requests until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var background sync.WaitGroup
	background.Go(func() { s.metrics.stages.runSlowLog(ctx, s.Logger) })
	background.Go(func() { s.congestion.run(ctx, s.makeLoadReport) })
	background.Go(func() { s.runProposalChecks(ctx) })
	s.waiters.runSweeper(ctx)
	background.Wait()
}
