package state

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// A member may rejoin rejoinBurst times at once, and then once per
// rejoinInterval. Each rejoin seals an epoch, which drains the pipeline.
const (
	rejoinBurst    = 5
	rejoinInterval = 15 * time.Second
)

// retirementGrace is the time for which certificates of a superseded membership
// can still be redeemed under Rules1. Rules2 needs a current proof instead.
const retirementGrace = certificate.RequestWindow

// Conviction is logged evidence against one member key.
type Conviction struct {
	Index    uint64
	Time     certificate.Timestamp
	Evidence certificate.Evidence
}

type rejoinRecord struct {
	nonce       certificate.Hash
	sealedEpoch uint64
	// refillTime is when the member has its whole burst again.
	refillTime certificate.Timestamp
}

type retiredMembership struct {
	membership *certificate.Membership
	expiry     certificate.Timestamp
}

type memberKey struct {
	id  certificate.MemberID
	key certificate.PublicKey
}

// memberState is the state about members. It is immutable: each change makes a copy.
type memberState struct {
	membership  *certificate.Membership
	retired     []retiredMembership
	keys        []memberKey // every signing key that a member of this council or of a predecessor has had
	convictions []Conviction
	rejoins     map[certificate.MemberID]rejoinRecord
	// ready holds, sorted, the members of membership that implement the next rules version.
	ready        []certificate.MemberID
	verification logVerification
}

func (r *memberState) hasHeldKey(id certificate.MemberID, key certificate.PublicKey) bool {
	return slices.Contains(r.listOwnKeys(), memberKey{id, key})
}

func (r *memberState) findConviction(key certificate.PublicKey) (index uint64, ok bool) {
	for i := range r.convictions {
		if logged := &r.convictions[i].Evidence; logged.Key == key && !logged.MayBeRollback() {
			return r.convictions[i].Index, true
		}
	}
	return 0, false
}

func (r *memberState) findRecentMembership(hash certificate.Hash, now certificate.Timestamp) (*certificate.Membership, bool) {
	for _, retired := range r.retired {
		if retired.membership.Hash() == hash && now < retired.expiry {
			return retired.membership, true
		}
	}
	return r.membership, r.membership.Hash() == hash
}

// checkSuccessor refuses a membership that brings back a retired key, which may
// have leaked, or that gives a member's key to another member. From Rules5 it also limits the members that leave.
func (d *Directory) checkSuccessor(next *certificate.Membership) error {
	r := d.members
	if expected := r.membership.Sequence() + 1; next.Sequence() != expected {
		return fmt.Errorf("the membership has sequence number %d, expected %d; propose it again from the current membership", next.Sequence(), expected)
	}
	for _, member := range next.Members() {
		if current, ok := r.membership.Find(member.ID); ok && current.SigningKey == member.SigningKey {
			continue
		}
		if slices.ContainsFunc(r.keys, func(held memberKey) bool { return held.key == member.SigningKey }) {
			return fmt.Errorf("the new signing key %s of member %d has been used before", member.SigningKey, member.ID)
		}
	}
	if d.Rules() < certificate.Rules5 {
		return nil
	}
	return certificate.CheckDepartures(r.membership, next)
}

func (r memberState) withMembership(next *certificate.Membership, now certificate.Timestamp) *memberState {
	if r.membership != nil {
		r.retired = slices.DeleteFunc(slices.Clone(r.retired), func(retired retiredMembership) bool { return retired.expiry <= now })
		r.retired = append(r.retired, retiredMembership{r.membership, now.Add(retirementGrace)})
	}
	r.membership, r.keys, r.ready = next, slices.Clone(r.keys), nil
	r.verification.verifiers = nil
	for _, member := range next.Members() {
		if !r.hasHeldKey(member.ID, member.SigningKey) {
			r.keys = append(r.keys, memberKey{member.ID, member.SigningKey})
		}
	}
	return &r
}

func (r memberState) withConviction(conviction Conviction) *memberState {
	r.convictions = append(slices.Clip(r.convictions), conviction)
	return &r
}

func (r memberState) withRejoin(rejoin *certificate.SignedStatement, now certificate.Timestamp) *memberState {
	rejoins := map[certificate.MemberID]rejoinRecord{}
	maps.Copy(rejoins, r.rejoins)
	rejoins[rejoin.Signer] = rejoinRecord{rejoin.Hash, rejoin.Epoch, max(now, rejoins[rejoin.Signer].refillTime).Add(rejoinInterval)}
	r.rejoins = rejoins
	r.verification.verifiers = r.listVerifiersAfterRejoin(rejoin.Signer)
	return &r
}

// authenticateStatement verifies the rejoin or the other statement of a current member that input holds.
func (d *Directory) authenticateStatement(input *Input, statement *certificate.SignedStatement, kind certificate.StatementKind) error {
	member, ok := d.members.membership.Find(statement.Signer)
	if !ok {
		return fmt.Errorf("%w: %s of member %d, which is not in the membership", ErrObsolete, kind, statement.Signer)
	}
	return input.verifyUnlessForged(member.SigningKey, func() error {
		if statement.Kind != kind || !d.verify([]certificate.SignatureCheck{statement.SignatureCheck(d.councilID, member.SigningKey)})[0] {
			return fmt.Errorf("%w on the %s of member %d", ErrBadSignature, kind, statement.Signer)
		}
		return nil
	})
}

// checkMemberInput checks that a member's message still applies at now. It
// verifies no signature, so it comes first.
func (d *Directory) checkMemberInput(input *Input, now certificate.Timestamp) error {
	if input.approverProof != nil {
		return d.checkApproverProof(input.approverProof, now)
	}
	if err := d.checkObsolete(input); err != nil || input.rejoin == nil {
		return err
	}
	signer := input.rejoin.Signer
	if allowedAt := d.members.rejoins[signer].refillTime.Add(-(rejoinBurst - 1) * rejoinInterval); now < allowedAt {
		return fmt.Errorf("%w: member %d can rejoin in %s", ErrRateLimited, signer, allowedAt.Sub(now))
	}
	return nil
}

// checkObsolete is the part of checkMemberInput that needs no time. A request passes.
func (d *Directory) checkObsolete(input *Input) error {
	switch rejoin := input.rejoin; {
	case input.statement != nil:
		return d.checkStatement(input.statement)
	case input.approverProof != nil:
		return d.checkApproverProof(input.approverProof, d.time)
	case rejoin != nil:
		if last, hasRejoined := d.members.rejoins[rejoin.Signer]; rejoin.Epoch != d.epoch || hasRejoined && last.sealedEpoch == d.epoch {
			return fmt.Errorf("%w: member %d cannot rejoin in epoch %d; the current epoch is %d", ErrObsolete, rejoin.Signer, rejoin.Epoch, d.epoch)
		}
	case input.Request() == nil:
		if index, ok := d.members.findEarlierEvidence(input.evidence, d.Rules()); ok {
			return fmt.Errorf("%w: entry %d already holds evidence against the key of member %d", ErrObsolete, index, input.evidence.Member())
		}
	}
	return nil
}
