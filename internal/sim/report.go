package sim

import (
	"fmt"
	"time"
)

// ViolationKind names a check.
type ViolationKind string

// The checks. The package comment describes each.
const (
	ViolationFork             ViolationKind = "fork"
	ViolationInvalidCommit    ViolationKind = "invalid commit"
	ViolationDivergence       ViolationKind = "divergent block"
	ViolationDuplicateRequest ViolationKind = "duplicate request"
	ViolationEquivocation     ViolationKind = "honest equivocation"
	ViolationConviction       ViolationKind = "honest member convicted"
	ViolationInvalidVote      ViolationKind = "invalid vote"
	ViolationInvalidNewView   ViolationKind = "invalid new view"
	ViolationLostSignature    ViolationKind = "lost signature"
	ViolationVoteAfterLoss    ViolationKind = "vote after loss"
	ViolationFalseObserver    ViolationKind = "false observer"
	ViolationFalsePenalty     ViolationKind = "false penalty"
	ViolationMemberFailure    ViolationKind = "member failure"
	ViolationNoProgress       ViolationKind = "no progress"
	ViolationNoRecovery       ViolationKind = "no recovery"
	ViolationPanic            ViolationKind = "panic"
)

// Violation is a failed check.
type Violation struct {
	Kind   ViolationKind
	Time   time.Duration
	Detail string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("%s at %.6f s: %s", v.Kind, v.Time.Seconds(), v.Detail)
}

// Counter names an event that shows what a run exercised.
type Counter string

// The events that the protocol reaches. Each injected fault has a counter too.
const (
	CounterBlock              Counter = "block"
	CounterRequest            Counter = "request"
	CounterViewChange         Counter = "view_change"
	CounterUncommittedBase    Counter = "view_from_uncommitted_base"
	CounterCompetingBlocks    Counter = "competing_blocks"
	CounterRejoin             Counter = "rejoin"
	CounterConviction         Counter = "conviction"
	CounterMembershipChange   Counter = "membership_change"
	CounterBulkSync           Counter = "bulk_sync"
	CounterSignatureLoss      Counter = "signature_loss"
	CounterUndetectedRollback Counter = "undetectable_rollback"
	CounterInlineInput        Counter = "inline_input"
	CounterManifest           Counter = "manifest_in_cut"
	CounterForgedManifest     Counter = "forged_manifest_qc"
	CounterByzantineManifest  Counter = "byzantine_manifest_in_cut"
	CounterSeal               Counter = "seal"
	CounterPenalty            Counter = "penalty"
	CounterFetchedBatch       Counter = "fetched_batch"
	CounterRepairedCut        Counter = "repaired_cut"
	CounterJob                Counter = "job"
	CounterPreverifiedBlock   Counter = "preverified_block"
	CounterResourceLimits     Counter = "resource_limits"
	CounterTwins              Counter = "twins"
	CounterScriptedByzantine  Counter = "scripted_byzantine"
)

// What the tactics of a liveness run have done.
const (
	CounterCensoredMessage  Counter = "censored_message"
	CounterRewrittenMessage Counter = "rewritten_message"
	CounterForgedCut        Counter = "forged_cut"
	CounterAlteredUse       Counter = "altered_use"
	// CounterThrottledPeer counts the pauses in reading from an honest member.
	CounterThrottledPeer Counter = "throttled_peer"
)

// Coverage counts events.
type Coverage map[Counter]int
