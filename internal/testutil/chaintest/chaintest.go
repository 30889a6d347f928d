// Package chaintest gives tests a council whose private keys they hold, so
// that they can sign anything without running consensus. All keys are derived
// from public constants.
package chaintest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// GenesisTime is the genesis time of every test council: 2027-01-01T00:00:00Z.
const GenesisTime certificate.Timestamp = 1_798_761_600_000_000

// Chain is a council and the log that it has committed.
type Chain struct {
	Council *certificate.Council
	Entries [][]byte
	Tip     certificate.Header

	t        testing.TB
	keys     map[certificate.PublicKey]ed25519.PrivateKey
	frontier merkle.Frontier
}

// New returns a chain at genesis with members 0 to memberCount-1.
func New(t testing.TB, memberCount int, genesisEntries ...[]byte) *Chain {
	t.Helper()
	chain := &Chain{Entries: slices.Clone(genesisEntries), t: t, keys: make(map[certificate.PublicKey]ed25519.PrivateKey)}
	chain.frontier.AppendEntries(genesisEntries)
	council, err := certificate.NewCouncil(certificate.Genesis{
		Name:       "example",
		Time:       GenesisTime,
		Membership: chain.NewMembership(0, memberCount),
		LogSize:    chain.frontier.Size(),
		Root:       chain.frontier.Root(),
	})
	chain.checkError(err)
	chain.Council, chain.Tip = council, council.Genesis().Header()
	return chain
}

func (c *Chain) checkError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// Fork returns a copy of c that grows independently.
func (c *Chain) Fork() *Chain {
	fork := *c
	fork.Entries = slices.Clone(c.Entries)
	return &fork
}

// NewMembership returns a membership whose keys depend on sequence. The seed of
// a key is SHA-256 of "signing SEQUENCE ID" or "transport SEQUENCE ID".
func (c *Chain) NewMembership(sequence uint64, memberCount int) *certificate.Membership {
	deriveKey := func(purpose string, id int) certificate.PublicKey {
		seed := sha256.Sum256(fmt.Appendf(nil, "%s %d %d", purpose, sequence, id))
		key := ed25519.NewKeyFromSeed(seed[:])
		c.keys[certificate.PublicKeyOf(key)] = key
		return certificate.PublicKeyOf(key)
	}
	members := make([]certificate.Member, memberCount)
	for id := range members {
		members[id] = certificate.Member{
			ID:           certificate.MemberID(id),
			Site:         []string{"north", "south"}[id%2],
			SigningKey:   deriveKey("signing", id),
			TransportKey: deriveKey("transport", id),
			PeerAddress:  fmt.Sprintf("127.0.0.1:%d", 7000+3*id),
			APIAddress:   fmt.Sprintf("127.0.0.1:%d", 7001+3*id),
		}
	}
	membership, err := certificate.NewMembership(sequence, members)
	c.checkError(err)
	return membership
}

// PrivateKey returns the private half of a key that NewMembership derived.
func (c *Chain) PrivateKey(key certificate.PublicKey) ed25519.PrivateKey { return c.keys[key] }

// Sign signs statement as a member of the latest membership.
func (c *Chain) Sign(id certificate.MemberID, statement certificate.Statement) certificate.SignedStatement {
	member, _ := c.Council.Membership().Find(id)
	signature := ed25519.Sign(c.keys[member.SigningKey], statement.SigningBytes(c.Council.ID()))
	return certificate.SignedStatement{Statement: statement, Signer: id, Signature: certificate.Signature(signature)}
}

// SignByQuorum signs statement as each of the lowest member IDs that make a quorum.
func (c *Chain) SignByQuorum(statement certificate.Statement) []certificate.SignedStatement {
	votes := make([]certificate.SignedStatement, c.Council.Membership().QuorumSize())
	for id := range votes {
		votes[id] = c.Sign(certificate.MemberID(id), statement)
	}
	return votes
}

// Certify returns header with a QC of the given kind, in view 0.
func (c *Chain) Certify(kind certificate.StatementKind, header certificate.Header) certificate.CertifiedHeader {
	qc := certificate.QC{Statement: certificate.Statement{Kind: kind, Epoch: header.Epoch, Height: header.Height, Hash: header.Hash()}}
	for _, vote := range c.SignByQuorum(qc.Statement) {
		qc.Signers, qc.Signatures = append(qc.Signers, vote.Signer), append(qc.Signatures, vote.Signature)
	}
	return certificate.CertifiedHeader{Header: header, QC: qc}
}

// Append adds a block that is interval later than the tip, and returns it.
func (c *Chain) Append(interval time.Duration, entries ...[]byte) *certificate.Block {
	c.Entries = append(c.Entries, entries...)
	c.frontier.AppendEntries(entries)
	c.Tip = certificate.Header{
		CouncilID:          c.Council.ID(),
		MembershipHash:     c.Tip.NextMembershipHash,
		NextMembershipHash: c.Tip.NextMembershipHash,
		Epoch:              c.Tip.ChildEpoch(),
		Height:             c.Tip.Height + 1,
		Parent:             c.Tip.Hash(),
		Time:               c.Tip.Time.Add(interval),
		LogSize:            c.frontier.Size(),
		Root:               c.frontier.Root(),
	}
	return &certificate.Block{Header: c.Tip, Entries: entries}
}

// Seal makes the tip the last block of its epoch and hands the council to next.
func (c *Chain) Seal(next *certificate.Membership) certificate.Transition {
	c.Tip.Sealed, c.Tip.NextMembershipHash = true, next.Hash()
	transition := certificate.Transition{CertifiedHeader: c.Certify(certificate.KindCommit, c.Tip), Next: next}
	council, err := c.Council.Follow(transition)
	c.checkError(err)
	c.Council = council
	return transition
}

// Cosign returns a checkpoint of the tip that a quorum cosigned.
func (c *Chain) Cosign() []byte {
	return certificate.EncodeCheckpoint(c.Council.ID(), c.Council.Membership(), c.SignByQuorum(certificate.CheckpointStatement(&c.Tip)))
}

// Prove returns a certificate for the entry at index under the tip. The proof
// comes from package tlog, which makes it a check on package merkle.
func (c *Chain) Prove(index uint64) *certificate.Certificate {
	proof, err := tlog.ProveRecord(int64(len(c.Entries)), int64(index), c.BuildHashReader())
	c.checkError(err)
	result := &certificate.Certificate{Entry: c.Entries[index], Index: index, CertifiedHeader: c.Certify(certificate.KindCommit, c.Tip)}
	for _, hash := range proof {
		result.Proof = append(result.Proof, certificate.Hash(hash))
	}
	return result
}

// BuildHashReader returns the tree of the entries so far, as package tlog computes it.
func (c *Chain) BuildHashReader() tlog.HashReader {
	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, err error) {
		for _, storedIndex := range indexes {
			hashes = append(hashes, stored[storedIndex])
		}
		return hashes, nil
	})
	for i, entry := range c.Entries {
		hashes, err := tlog.StoredHashes(int64(i), entry, reader)
		c.checkError(err)
		stored = append(stored, hashes...)
	}
	return reader
}
