// Package prover has what submissions and reads share: it proves the entries of a member's log,
// decides whether the member is current enough for an answer without a proof, and counts refusals.
package prover

import (
	"context"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/listener"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/state"
)

// maxArchiveReadCount bounds the reads that wait for the archive, and so their buffers.
const maxArchiveReadCount = 16

// Replica reports the progress of the member's consensus side.
type Replica interface {
	Status() replica.Status
	// GetVotedHeight returns the height up to which the member's votes may be in a certificate.
	GetVotedHeight() uint64
	// GetTimes is the source of every time that is compared with a timestamp.
	GetTimes() replica.Times
}

// Commits reports the member's commits.
type Commits interface {
	// WatchNextCommit returns a channel that the next commit closes.
	WatchNextCommit() <-chan struct{}
	// HasRecentCommit reports whether the last commit was within MaxCommitAge.
	HasRecentCommit() bool
}

// Member holds the parts of a member from which the API answers.
type Member struct {
	Self certificate.MemberID
	// Council returns the genesis and every committed membership change.
	Council func() *certificate.Council
	Store   *logstore.Store
	Machine *state.Machine
	Replica Replica
	Commits Commits
	Logger  *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Prover is safe for concurrent use.
type Prover struct {
	Member
	// ReadSlots bounds the reads of the disk and the evaluations of the policy.
	ReadSlots listener.ReadSlots
	// StoreUsers is read-locked by each goroutine that may read Store, and locked for good when the server stops.
	StoreUsers sync.RWMutex

	archiveSlots listener.ReadSlots
	votes        voteHistory
	refusals     *prometheus.CounterVec
}

// New returns a Prover that runs up to workerCount reads at a time.
func New(member Member, workerCount int) *Prover {
	return &Prover{
		Member: member, ReadSlots: listener.NewReadSlots(workerCount), archiveSlots: listener.NewReadSlots(maxArchiveReadCount),
		refusals: promauto.With(member.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "bulwark_api_refusals_total", Help: "Requests and reads that were refused, by reason.",
		}, []string{"reason"}),
	}
}

// Run samples the member's votes until ctx ends.
func (p *Prover) Run(ctx context.Context) { p.votes.runSampler(ctx, p.Replica) }
