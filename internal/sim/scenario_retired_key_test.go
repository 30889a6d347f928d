package sim

import (
	"crypto/ed25519"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// One Byzantine member withholds its recovery replies until 11 members have rotated their
// keys. It then replies with watermarks that it has signed with the leaked retired keys.
func TestRetiredKeyProvesNoRollback(t *testing.T) {
	t.Parallel()
	s := scenario{newSimulation(Config{Seed: 1, MemberCount: 31}), t}
	byzantine, rotated := s.nodes[30], s.nodes[1:12]
	s.makeByzantineNodes([]*node{byzantine}, false)
	nonces := map[*node]certificate.Hash{}
	allowReplies := s.dropMessages(func(from, to *node, message wire.Message) bool {
		if request, isRequest := message.(*wire.RecoveryRequest); isRequest && to == byzantine {
			nonces[from] = request.Nonce
			return true
		}
		return false
	})
	defer allowReplies()
	s.startAll()
	s.requireVoting(s.nodes, 2*time.Second)

	s.require(s.rotateKeys(rotated), "a key rotation to be proposed")
	s.require(s.runUntil(5*time.Second, func() bool { return !s.isMembershipChanging() }), "the key rotation to be committed")
	s.requireCertificate(s.nodes, 2*time.Second)

	for _, member := range rotated {
		member.history.hasUndetectedRollback = true // otherwise ViolationFalseObserver ends the run before the halt
		s.send(byzantine, s.forgeRollbackProof(member, nonces[member]), member)
	}
	s.runFor(time.Second)

	// From here on all 31 members follow the protocol, and the retired keys are deleted.
	allowReplies()
	for _, member := range rotated {
		member.keys = member.keys[1:]
	}
	cutPower(s.nodes)
	restorePower(s.nodes)
	if !s.certifyRequest(s.nodes, 30*time.Second) {
		t.Fatalf("no certificate within 30 s of a restart of all members, expected one; member 0 reports %q at %s, violation %v",
			getStatus(s.nodes[0]).Reason, s.now, s.result.Violation)
	}
}

// forgeRollbackProof returns a recovery reply with a watermark that the first key of member has signed.
func (s scenario) forgeRollbackProof(member *node, nonce certificate.Hash) *wire.RecoveryReply {
	watermark := certificate.Statement{Kind: certificate.KindWatermark, Epoch: math.MaxUint64, Height: 1}
	signature := ed25519.Sign(member.keys[0], watermark.SigningBytes(s.council.ID()))
	return &wire.RecoveryReply{
		Nonce:      nonce,
		Statements: []certificate.SignedStatement{{Statement: watermark, Signer: member.id, Signature: certificate.Signature(signature)}},
	}
}

// Members that were down during the rotation cannot know that their keys are retired when the forged proof
// arrives. The Byzantine member then stops, so too few members vote to commit a rejoin.
func TestKeyRetiredWhileAMemberWasDownProvesNoRollback(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 7, 6)
	byzantine, rotated, others := s.nodes[6], s.nodes[4:6], s.nodes[:4]
	cutPower(rotated)
	s.require(s.rotateKeys(rotated), "a key rotation to be proposed")
	s.require(s.runUntil(5*time.Second, func() bool { return !s.isMembershipChanging() }), "the key rotation to be committed")
	s.requireCertificate(others, 2*time.Second)

	allowMessages := s.dropMessages(func(_, to *node, _ wire.Message) bool { return slices.Contains(rotated, to) })
	restorePower(rotated)
	s.runFor(100 * time.Millisecond)
	for _, member := range rotated {
		member.history.hasUndetectedRollback = true // otherwise ViolationFalseObserver ends the run
		member.process.replica.Receive(member.process.readClocks(), byzantine.id, s.forgeRollbackProof(member, member.process.nonce))
	}
	byzantine.holdDown()
	s.runFor(100 * time.Millisecond)
	cutPower(rotated) // the status must survive a restart, and still end
	restorePower(rotated)
	for _, member := range rotated {
		s.require(member.process.signer.Current().Observer, "the forged proof to make an observer of a member that lags")
	}

	allowMessages()
	s.requireCertificate(s.nodes[:6], 10*time.Second)
}

// The peers hold only signatures of the retired key, which prove nothing, so the member may vote without a rejoin.
func TestRollbackThatOnlyARetiredKeyShowsIsUndetected(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 4)
	member := s.nodes[1]
	backup := member.disk.Clone(0)
	s.runFor(3 * time.Second)
	allowMessages := s.dropMessages(func(from, _ *node, _ wire.Message) bool { return from == member })
	s.require(s.rotateKeys([]*node{member}), "a key rotation to be proposed")
	s.require(s.runUntil(5*time.Second, func() bool { return !s.isMembershipChanging() }), "the key rotation to be committed")
	s.runFor(2 * time.Second)
	replaceDisk(member, backup)
	allowMessages()
	s.requireVoting(s.nodes, 5*time.Second)
	s.requireCertificate(s.nodes, time.Second)
	s.require(s.result.Coverage[CounterUndetectedRollback] == 1, "a vote in the epoch of the lost signatures")
}
