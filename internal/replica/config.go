package replica

import (
	"errors"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ordering"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// ErrNotReady means that the member is not voting, so it takes no requests.
var ErrNotReady = errors.New("member is catching up or observing; try another member")

// Host carries out a Replica's effects. Its methods must not block, and must
// not call the Replica.
type Host interface {
	// Send delivers a message directly to one peer, or loses it.
	Send(to certificate.MemberID, message wire.Message)
	// Multicast is Send to each of several peers.
	Multicast(to []certificate.MemberID, message wire.Message)
	// Broadcast delivers a message to every peer, by any route, or loses it.
	Broadcast(message wire.Message)
	// SendSeal reads the commit QC that sealed epoch from the log store and sends it to a peer, or loses it.
	SendSeal(to certificate.MemberID, epoch uint64)

	// StartPreverify asks the host to run state.Machine.Preverify on the block's entries, and then
	// to call FinishPreverify. At most consensus.MaxPreverifyCount are in flight.
	StartPreverify(block *certificate.Block)
	// StartJob asks the host to run the job, and then to call FinishJob. At most ordering.MaxJobCount are in flight.
	StartJob(job *ordering.Job)
	// StartLogSync asks the host to make the log store durable, and then to call FinishLogSync with epoch.
	StartLogSync(epoch uint64)
	// StartBulkSync asks the host to catch up. The host owns the log store and
	// the state machine from the return of Advance until it calls FinishBulkSync.
	StartBulkSync()
	// StartQCLookup asks the host to read the stored commit QC of a height, and then to
	// call FinishQCLookup. One lookup is in flight at a time.
	StartQCLookup(height uint64)

	// GetStoredHeight returns the highest block that is durable in the log store.
	GetStoredHeight() uint64

	// Commit reports blocks that are now in the log store and the state machine.
	Commit(commit *consensus.Commit)
	// Refuse reports that a submitted input will not be ordered through this member.
	Refuse(input *state.Input, err error)
	// ObserveLatency reports the duration of one stage for one block or input.
	ObserveLatency(stage Stage, duration time.Duration)
}

// Stage names a part of a request's latency.
type Stage string

// The stages, as one member sees them.
const (
	// StageOrder runs from admission of an input to the building of its block.
	StageOrder Stage = "order"
	// StageVote covers verification, execution and fsync before a vote's release.
	StageVote Stage = "vote"
	// StagePrepare runs from the arrival of a cut to its prepare QC.
	StagePrepare Stage = "prepare"
	// StageCommit runs from the arrival of a cut to its commit.
	StageCommit Stage = "commit"
	// StageRequest runs from admission of an input to its commit.
	StageRequest Stage = "request"
)

// Config holds what a Replica is made of. Store and Machine must be at the same height.
type Config struct {
	consensus.Config
	Store *logstore.Store
	Host  Host
	// LeadEnd is the last Status.LeadEnd of the member's previous process, or 0.
	LeadEnd certificate.Timestamp
}
