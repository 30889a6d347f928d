package evidence

import (
	"crypto/sha512"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
)

// firstByzantineID is the lowest of the ten Byzantine members of 31.
const firstByzantineID = 21

// network connects the detectors of honest members 0 and 1. Its signatures are
// hashes, so that a flood is cheap to simulate.
type network struct {
	membership                 *certificate.Membership
	detectors                  [2]*Detector
	now                        time.Duration
	verifiedCount, gossipCount int
}

func newNetwork(t testing.TB) *network {
	n := &network{membership: chaintest.New(t, 31).Council.Membership()}
	for id := range n.detectors {
		n.detectors[id] = New(certificate.Hash{}, certificate.MemberID(id), n.verify)
		n.detectors[id].SetMembership(n.membership, convictedKeys{})
	}
	return n
}

func hashCheck(check certificate.SignatureCheck) certificate.Signature {
	return sha512.Sum512(slices.Concat(check.Key[:], check.Message))
}

func (n *network) verify(checks []certificate.SignatureCheck) (results []bool) {
	for _, check := range checks {
		n.verifiedCount++
		results = append(results, check.Signature == hashCheck(check))
	}
	return results
}

func (n *network) sign(signer certificate.MemberID, statement certificate.Statement) *certificate.SignedStatement {
	member, _ := n.membership.Find(signer)
	signed := &certificate.SignedStatement{Statement: statement, Signer: signer}
	signed.Signature = hashCheck(signed.SignatureCheck(certificate.Hash{}, member.SigningKey))
	return signed
}

func (n *network) send(recipient int, signer certificate.MemberID, statement certificate.Statement) {
	n.detectors[recipient].Observe(n.now, signer, n.sign(signer, statement))
}

func (n *network) runFor(duration time.Duration) {
	for end := n.now + duration; n.now < end; n.now += passInterval {
		for id, detector := range n.detectors {
			statements := detector.TakeGossip(n.now)
			n.gossipCount += len(statements)
			n.detectors[1-id].ObserveGossip(n.now, certificate.MemberID(id), statements)
			votes := detector.TakeOverflow(n.now)
			n.gossipCount += len(votes)
			n.detectors[1-id].ObserveOverflow(n.now, certificate.MemberID(id), votes)
		}
	}
}

// commit shows both members a block that they have built, and returns its commit vote and cosignature.
func (n *network) commit(height uint64) (vote, cosignature certificate.Statement) {
	header := &certificate.Header{Epoch: 1, Height: height, LogSize: height, Root: certificate.Hash{7}}
	vote = certificate.Statement{Kind: certificate.KindPrepare, Epoch: 1, Height: height, Hash: header.Hash()}
	for _, detector := range n.detectors {
		detector.ExpectVotes(&vote)
		detector.ObserveCommit(header, vote.Hash)
	}
	vote.Kind = certificate.KindCommit
	return vote, certificate.CheckpointStatement(header)
}

func (n *network) listAccused() (accused []certificate.MemberID) {
	for _, member := range n.membership.Members() {
		if n.detectors[0].Proof(member.ID) != nil || n.detectors[1].Proof(member.ID) != nil {
			accused = append(accused, member.ID)
		}
	}
	return accused
}

func (n *network) requireAccused(t *testing.T, expected ...certificate.MemberID) {
	t.Helper()
	if accused := n.listAccused(); !slices.Equal(accused, expected) {
		t.Fatalf("at %s, evidence against members %v, expected %v", n.now, accused, expected)
	}
}

func alterHash(statement certificate.Statement) certificate.Statement {
	statement.Hash[0] ^= 1
	return statement
}

func makeDecoy(sequence int) certificate.Statement {
	return certificate.Statement{Kind: certificate.KindCommit, Epoch: 9, Height: uint64(sequence)}
}

func listConflictingPairs(n *network) map[string][2]certificate.Statement {
	vote, cosignature := n.commit(5)
	otherView := certificate.Statement{Kind: certificate.KindCommit, Epoch: 1, View: 3, Height: 5, Hash: vote.Hash}
	viewChange := certificate.Statement{Kind: certificate.KindViewChange, Epoch: 1, View: 1, Height: 4}
	newView := certificate.Statement{Kind: certificate.KindNewView, Epoch: 1, View: 1}
	pairs := map[string][2]certificate.Statement{"hidden commit vote": {vote, viewChange}}
	for name, statement := range map[string]certificate.Statement{
		"committed block": vote, "view without a block": otherView, "view change": viewChange, "new view": newView, "cosignature": cosignature,
	} {
		pairs[name] = [2]certificate.Statement{statement, alterHash(statement)}
	}
	return pairs
}

// Ten Byzantine members fill their backlogs at both members, so each half of the pair waits as long as it can.
func TestSplitPairIsFoundBehindTenFullBacklogs(t *testing.T) {
	for name := range listConflictingPairs(newNetwork(t)) {
		for first := range 2 {
			t.Run(fmt.Sprintf("%s/%d first", name, first), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t)
				pair := listConflictingPairs(n)[name]
				for recipient, index := range []int{first, 1 - first} {
					for byzantineID := certificate.MemberID(firstByzantineID); byzantineID < 31; byzantineID++ {
						for sequence := range maxBacklog - 1 {
							n.send(recipient, byzantineID, makeDecoy(recipient*maxBacklog+sequence))
						}
					}
					n.requireAccused(t)
					n.send(recipient, 30, pair[index])
					n.runFor(time.Minute)
				}
				n.requireAccused(t, 30)
			})
		}
	}
}

func TestRepeatedStatementIsRetainedFromItsLastArrival(t *testing.T) {
	n := newNetwork(t)
	vote, _ := n.commit(5)
	n.send(0, 30, vote)
	n.runFor(retention - time.Second)
	n.send(0, 30, vote)
	n.runFor(time.Minute)
	n.send(1, 30, alterHash(vote))
	n.runFor(time.Second)
	n.requireAccused(t, 30)
}

func TestVoteInQCIsComparedDespiteFullBacklog(t *testing.T) {
	n := newNetwork(t)
	vote := certificate.Statement{Kind: certificate.KindPrepare, Epoch: 1, Height: 5}
	for recipient, statement := range []certificate.Statement{vote, alterHash(vote)} {
		for sequence := range 2 * maxBacklog {
			n.send(recipient, 30, makeDecoy(sequence))
		}
		n.detectors[recipient].ObserveQC(n.now, &certificate.QC{
			Statement: statement, Signers: []certificate.MemberID{30}, Signatures: []certificate.Signature{n.sign(30, statement).Signature},
		})
	}
	n.runFor(10 * time.Second)
	n.requireAccused(t, 30)
}

func TestVoteForAnotherBlockIsFoundBeforeSettleTimeout(t *testing.T) {
	n := newNetwork(t)
	vote := certificate.Statement{Kind: certificate.KindPrepare, Epoch: 1, Height: 5}
	n.detectors[0].ExpectVotes(&vote)
	n.detectors[1].ExpectVotes(&vote)
	n.send(1, 30, vote)
	n.send(0, 30, alterHash(vote))
	if deadline := n.detectors[0].Deadline(); deadline > n.now {
		t.Errorf("deadline %s, expected at most %s", deadline, n.now)
	}
	n.runFor(passInterval)
	n.requireAccused(t, 30)
}

func TestForgeryNeitherAccusesNorHides(t *testing.T) {
	n := newNetwork(t)
	vote, _ := n.commit(5)
	for _, signer := range []certificate.MemberID{2, 30} {
		for _, statement := range []certificate.Statement{vote, alterHash(vote), {Kind: certificate.KindViewChange, Epoch: 1, View: 1}} {
			n.detectors[0].ObserveGossip(n.now, firstByzantineID, []certificate.SignedStatement{{Statement: statement, Signer: signer}})
			n.detectors[1].Observe(n.now, firstByzantineID, &certificate.SignedStatement{Statement: statement, Signer: signer})
		}
		n.send(0, signer, vote)
	}
	n.runFor(2 * settleTimeout)
	n.requireAccused(t)
	n.send(1, 30, alterHash(vote))
	n.runFor(time.Second)
	n.requireAccused(t, 30)
}

func TestSettledStatementsCostNoGossipAndNoVerification(t *testing.T) {
	n := newNetwork(t)
	for height := range uint64(1000) {
		vote, cosignature := n.commit(height + 1)
		for _, member := range n.membership.Members() {
			n.send(0, member.ID, vote)
			n.send(0, member.ID, cosignature)
		}
		n.runFor(passInterval)
	}
	n.runFor(retention + time.Second)
	if store := &n.detectors[0].store; n.gossipCount+n.verifiedCount+len(store.slots)+len(store.groups)+store.commits.Len() != 0 {
		t.Errorf("%d statements gossiped, %d verified, and %d slots, %d groups and %d commit votes retained, expected none",
			n.gossipCount, n.verifiedCount, len(store.slots), len(store.groups), store.commits.Len())
	}
}

func TestFloodsCostBoundedMemoryGossipAndVerification(t *testing.T) {
	const seconds, floodRate, byzantineCount = 150, 400, 10
	floods := map[string]func(n *network, byzantineID certificate.MemberID, sequence int){
		"own votes": func(n *network, byzantineID certificate.MemberID, sequence int) {
			n.send(0, byzantineID, makeDecoy(sequence))
		},
		"forged gossip": func(n *network, byzantineID certificate.MemberID, sequence int) {
			n.detectors[0].ObserveGossip(n.now, byzantineID, []certificate.SignedStatement{{Statement: makeDecoy(sequence), Signer: byzantineID - 10}})
		},
		"forgeries for one slot": func(n *network, byzantineID certificate.MemberID, sequence int) {
			n.detectors[0].Observe(n.now, byzantineID, &certificate.SignedStatement{Statement: makeDecoy(1), Signer: byzantineID, Signature: certificate.Signature{byte(sequence)}})
		},
	}
	for name, flood := range floods {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			for second := range seconds {
				for i := range floodRate * byzantineCount {
					flood(n, certificate.MemberID(firstByzantineID+i%byzantineCount), second*floodRate+i/byzantineCount)
				}
				n.runFor(time.Second)
			}
			gossipLimit := gossipBurst + seconds*gossipRate
			verifiedLimit := gossipLimit + byzantineCount*2*gossipBurst
			retainedLimit := byzantineCount * (maxBacklog + int(retention.Seconds())*gossipRate)
			if retained := len(n.detectors[0].store.groups); n.gossipCount > gossipLimit || n.verifiedCount > 2*verifiedLimit || retained > retainedLimit {
				t.Errorf("%d statements gossiped, %d verified and %d retained, expected at most %d, %d and %d",
					n.gossipCount, n.verifiedCount, retained, gossipLimit, 2*verifiedLimit, retainedLimit)
			}
			n.requireAccused(t)
		})
	}
}

// BenchmarkBlock is the detector's work for one block at a relay: 62 votes and two QCs.
func BenchmarkBlock(b *testing.B) {
	n := newNetwork(b)
	detector, header := n.detectors[0], &certificate.Header{Epoch: 1}
	qc := &certificate.QC{Signatures: make([]certificate.Signature, 21)}
	for id := range certificate.MemberID(21) {
		qc.Signers = append(qc.Signers, id)
	}
	for b.Loop() {
		header.Height++
		n.now += 10 * time.Millisecond
		for _, kind := range []certificate.StatementKind{certificate.KindPrepare, certificate.KindCommit} {
			qc.Statement = certificate.Statement{Kind: kind, Epoch: 1, Height: header.Height}
			for id := range certificate.MemberID(31) {
				detector.Observe(n.now, id, &certificate.SignedStatement{Statement: qc.Statement, Signer: id})
			}
			detector.ObserveQC(n.now, qc)
		}
		detector.ObserveCommit(header, qc.Hash)
		detector.TakeGossip(n.now)
	}
}
