package consensus

import (
	"log/slog"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
)

// Limits on blocks and on the heights that a member handles.
const (
	// VoteWindow is how far above its committed height a member votes.
	VoteWindow = 32
	// receiveWindow is how far above it a member keeps votes.
	receiveWindow = 2 * VoteWindow
	// HistoryWindow is how far below it a member keeps blocks for lagging peers.
	HistoryWindow = 128

	// maxBlockBytes adds the last input, outcomes and system entries to state.MaxBlockSize.
	maxBlockBytes = 3 << 20
)

// Host answers a Core's queries. Its methods must not block, and may
// call only the Core's methods that change nothing.
type Host interface {
	// ReadClocks returns the monotonic time, with which blocks are stamped on arrival, and the council time.
	ReadClocks() (time.Duration, certificate.Timestamp)
	// OrderLeaders returns the leaders of views 0, 1, ... of the epoch after seal. The order then repeats.
	OrderLeaders(membership *certificate.Membership, seal *certificate.Header) []certificate.MemberID
	// IsBehindPeers reports that an honest peer claims a later epoch, or a log that is VoteWindow longer.
	IsBehindPeers() bool
	// MayRejoinSeal reports whether the member votes now for a block that holds a rejoin. It only delays a vote.
	MayRejoinSeal() bool
	// MayRedeem reports whether the member knows the age of every approval, which a vote for a redemption needs.
	MayRedeem() bool
	// IsIgnoring reports whether peer is serving a penalty.
	IsIgnoring(peer certificate.MemberID) bool
}

// Effects has the two effects that cannot wait for the end of a step. All others are events.
type Effects interface {
	// Append adds blocks to the log, before the state machine applies them. An error is final.
	Append(blocks []*certificate.Block, qc *certificate.QC) error
	// StartPreverify asks for state.Machine.Preverify of the block's entries, while the Core executes
	// its ancestors, and then for a call of FinishPreverify. At most MaxPreverifyCount are in flight.
	StartPreverify(block *certificate.Block)
}

// Config holds what a Core is made of.
type Config struct {
	CouncilID certificate.Hash
	Self      certificate.MemberID
	// Nonce must be random and new for each process.
	Nonce   certificate.Hash
	Machine *state.Machine
	// Signer and Stored are the results of signer.Open.
	Signer *signer.Signer
	Stored *signer.Stored
	Logger *slog.Logger
	// Verify checks members' signatures. It is certificate.VerifyBatch, or a
	// function with the same results.
	Verify certificate.VerifyFunc
}
