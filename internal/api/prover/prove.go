package prover

import (
	"cmp"
	"context"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// ProveLatest proves the decision for a request, or else its pending entry. Only a decision is returned
// without waiting for the blocks that the member has voted for.
func (p *Prover) ProveLatest(ctx context.Context, key certificate.RequestKey, idTime certificate.Timestamp) (*certificate.Certificate, *bulwarkv1.Refusal) {
	height := p.Replica.GetVotedHeight()
	isSettled := p.HasCommitted(height)
	proved, refusal := p.proveCommitted(ctx, key, idTime)
	if isUndecided := refusal == notFoundRefusal || refusal == nil && IsPending(proved); isSettled || !isUndecided {
		return proved, refusal
	}
	if refusal := p.WaitForHeight(ctx, height); refusal != nil {
		return nil, refusal
	}
	return p.proveCommitted(ctx, key, idTime)
}

func (p *Prover) proveCommitted(ctx context.Context, key certificate.RequestKey, idTime certificate.Timestamp) (*certificate.Certificate, *bulwarkv1.Refusal) {
	ctx, release, hasSlot := p.ReadSlots.Acquire(ctx)
	if !hasSlot {
		return nil, OverloadedRefusal
	}
	defer release()
	if index, isFound := p.Store.FindRecentDecision(key); isFound {
		return p.ProveEntry(ctx, index)
	}
	notCurrent := p.CheckCurrent() // first, because the member may catch up during the lookup
	indexes, err := p.GetStore(ctx).Lookup(key, idTime)
	if err != nil {
		return nil, p.ConvertStoreError(err)
	}
	if len(indexes) == 0 {
		return nil, cmp.Or(notCurrent, notFoundRefusal)
	}
	proved, refusal := p.ProveEntry(ctx, indexes[len(indexes)-1])
	if refusal == nil && notCurrent != nil && IsPending(proved) {
		return nil, notCurrent
	}
	return proved, refusal
}

// ProveEntry returns the certificate of the entry at index, without transitions.
func (p *Prover) ProveEntry(ctx context.Context, index uint64) (*certificate.Certificate, *bulwarkv1.Refusal) {
	proved, err := p.GetStore(ctx).Prove(index)
	if err == nil && !isAcceptable(&proved.Header) {
		nextCommit := p.Commits.WatchNextCommit()
		if tip := p.Store.Tip(); !isAcceptable(&tip.Header) {
			select {
			case <-nextCommit:
			case <-time.After(MaxCommitAge):
			case <-ctx.Done():
			}
		}
		proved, err = p.GetStore(ctx).Prove(index)
	}
	switch {
	case err != nil:
		return nil, p.ConvertStoreError(err)
	case !isAcceptable(&proved.Header):
		return nil, bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_READY, "the current membership has not committed a block yet")
	}
	return proved, nil
}

// isAcceptable reports whether verifiers accept certificates under header. They
// refuse the genesis, which has no QC, and the last header of a membership.
func isAcceptable(header *certificate.Header) bool {
	return header.Height > 0 && header.NextMembershipHash == header.MembershipHash
}

// IsPending reports whether proved holds a request that waits for reviews.
func IsPending(proved *certificate.Certificate) bool {
	summary, err := certificate.PeekEntry(proved.Entry)
	return err == nil && summary.Outcome == certificate.OutcomePending
}

// EncodeCertificate returns a certificate file that verifies from the genesis, unless omitsTransitions.
func (p *Prover) EncodeCertificate(proved *certificate.Certificate, omitsTransitions bool) []byte {
	complete, council := *proved, p.Council()
	if membership, found := council.FindMembership(proved.Header.MembershipHash); found && !omitsTransitions {
		complete.Transitions = council.Transitions()[:membership.Sequence()]
	}
	return complete.Encode()
}

// EncodeTransitions returns the membership changes after sequence.
func (p *Prover) EncodeTransitions(sequence uint64) (encoded [][]byte) {
	transitions := p.Council().Transitions()
	for _, transition := range transitions[min(sequence, uint64(len(transitions))):] {
		encoded = append(encoded, transition.Encode())
	}
	return encoded
}

// EncodeRecentHeader returns the tip if clients can take the time from it, or else nil.
func (p *Prover) EncodeRecentHeader() []byte {
	tip := p.Store.Tip()
	if !p.IsRecentHeader(&tip.Header) {
		return nil
	}
	return tip.Encode()
}

// IsRecentHeader reports whether clients can take the time from tip.
func (p *Prover) IsRecentHeader(tip *certificate.Header) bool {
	return p.CheckCurrent() == nil && isAcceptable(tip)
}

// BuildSummary describes entry, which proved holds, for clients that do not parse certificates.
func BuildSummary(proved *certificate.Certificate, entry *certificate.Entry) *bulwarkv1.Summary {
	summary := &bulwarkv1.Summary{Index: proved.Index, SignerCount: uint32(len(proved.QC.Signers))}
	if entry.Request != nil {
		summary.Principal, summary.Id = entry.Request.Principal, entry.Request.ID.String()
		summary.Outcome, summary.Reason = entry.Decision.Outcome.String(), entry.Decision.Reason.String()
	}
	if entry.IsApproval() {
		summary.Approval = proved.Encode()
	}
	return summary
}

// GetStore returns the log for the call of ctx. While a read waits for the archive it holds
// only a slot of archiveSlots, so a stalled archive delays no read of local entries.
func (p *Prover) GetStore(ctx context.Context) logstore.Reader {
	return p.Store.NewReader(ctx, func(fetch func()) error { return p.archiveSlots.RunInstead(ctx, fetch) })
}
