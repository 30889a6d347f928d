package consensus

import (
	"errors"
	"log/slog"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/logstore"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Limits on blocks and on the heights that a member handles.
const (
	// voteWindow is how far above its committed height a member votes.
	voteWindow = 32
	// receiveWindow is how far above it a member keeps proposals and votes.
	receiveWindow = 2 * voteWindow
	// historyWindow is how far below it a member keeps votes, as evidence, and
	// blocks, for lagging peers. A member further behind uses bulk catch-up.
	historyWindow = 128

	// A leader stops filling a block at targetBlockBytes of inputs. Voters allow
	// maxBlockBytes, which adds the last input, outcomes and system entries.
	targetBlockBytes = 768 << 10
	maxBlockBytes    = 3 << 20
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
	// StartPreverify asks the host to run state.Machine.Preverify on the block's entries,
	// and then to call FinishPreverify. If it declines, the replica verifies them itself.
	StartPreverify(block *certificate.Block) (isStarted bool)
	// Commit reports blocks that are now in the log store and the state machine.
	Commit(commit *Commit)
	// Refuse reports that a submitted input will not be ordered through this member.
	Refuse(input *state.Input, err error)
	// StartBulkSync asks the host to catch up. The host owns the log store and
	// the state machine from the return of Advance until it calls FinishBulkSync.
	StartBulkSync()
	// StartQCLookup asks the host to read the stored commit QC of a height, and then to
	// call FinishQCLookup. One lookup is in flight at a time.
	StartQCLookup(height uint64)
	// ObserveLatency reports the duration of one stage for one block or input.
	ObserveLatency(stage Stage, duration time.Duration)
}

// Commit is a run of consecutive blocks of one epoch, finalized by one QC.
type Commit struct {
	Blocks []*certificate.Block
	QC     *certificate.QC
	// Membership is the one that voted on the blocks.
	Membership *certificate.Membership
	Ordered    []state.Ordered
}

// Stage names a part of a request's latency.
type Stage string

// The stages, as one member sees them.
const (
	// StageOrder runs from admission of an input to the proposal that holds it.
	StageOrder Stage = "order"
	// StageVote covers verification, execution and fsync before a vote's release.
	StageVote Stage = "vote"
	// StagePrepare runs from the arrival of a block to its prepare QC.
	StagePrepare Stage = "prepare"
	// StageCommit runs from the arrival of a block to its commit.
	StageCommit Stage = "commit"
	// StageRequest runs from admission of an input to its commit.
	StageRequest Stage = "request"
)

// Config holds what a Replica is made of. Store and Machine must be at the
// same height.
type Config struct {
	CouncilID certificate.Hash
	Self      certificate.MemberID
	// Nonce must be random and new for each process.
	Nonce   certificate.Hash
	Store   *logstore.Store
	Machine *state.Machine
	// Signer and Stored are the results of signer.Open.
	Signer *signer.Signer
	Stored *signer.Stored
	Host   Host
	Logger *slog.Logger
	// Verify checks members' signatures. It is certificate.VerifyBatch, or a
	// function with the same results.
	Verify certificate.VerifyFunc
}
