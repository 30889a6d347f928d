package check

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
)

// Certificates checks every certificate that a client accepted. It keeps each
// distinct vote and verifies it after the load, so that the check takes no CPU
// from the members being measured. The zero value is ready, and it is safe for
// concurrent use.
type Certificates struct {
	mutex sync.Mutex
	// votes holds the distinct votes for each commit statement.
	votes map[certificate.Statement]map[vote]struct{}
}

// Add checks everything but the signatures: that the certificate holds a quorum's
// commit votes for an entry that decides exactly request.
func (c *Certificates) Add(council *certificate.Council, request *certificate.Request, candidate *certificate.Certificate, report *Report) {
	if err := errors.Join(checkEntry(request, candidate), c.addVotes(council, &candidate.CertifiedHeader)); err != nil {
		report.Addf(P1, "a client accepted an invalid certificate for request %s of %q: %v", request.ID, request.Principal, err)
	}
}

func checkEntry(request *certificate.Request, candidate *certificate.Certificate) error {
	proof := make(tlog.RecordProof, len(candidate.Proof))
	for i, hash := range candidate.Proof {
		proof[i] = tlog.Hash(hash)
	}
	header := &candidate.Header
	if err := tlog.CheckRecord(proof, int64(header.LogSize), tlog.Hash(header.Root), int64(candidate.Index), tlog.RecordHash(candidate.Entry)); err != nil {
		return fmt.Errorf("inclusion proof of index %d: %w", candidate.Index, err)
	}
	entry, err := certificate.ParseEntry(candidate.Entry)
	if err != nil {
		return err
	}
	if !entry.Kind.HasRequest() || entry.Request.Digest() != request.Digest() {
		return fmt.Errorf("entry %d does not hold the request that was sent", candidate.Index)
	}
	return nil
}

// vote is one signature of a QC.
type vote struct {
	key       certificate.PublicKey
	signature certificate.Signature
}

func (c *Certificates) addVotes(council *certificate.Council, certified *certificate.CertifiedHeader) error {
	header, qc := &certified.Header, &certified.QC
	membership, found := council.FindMembership(header.MembershipHash)
	if !found || header.CouncilID != council.ID() {
		return errors.New("the header names another council or membership")
	}
	if qc.Kind != certificate.KindCommit || qc.Hash != header.Hash() || qc.Epoch != header.Epoch || qc.Height != header.Height {
		return fmt.Errorf("the %s QC for height %d is not a commit QC for the header", qc.Kind, qc.Height)
	}
	memberCount := len(membership.Members())
	faultLimit := (memberCount - 1) / 3
	if 2*len(qc.Signers)-memberCount <= faultLimit || len(qc.Signatures) != len(qc.Signers) {
		return fmt.Errorf("%d signers of %d members are not a quorum", len(qc.Signers), memberCount)
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.votes == nil {
		c.votes = map[certificate.Statement]map[vote]struct{}{}
	}
	votes := c.votes[qc.Statement]
	if votes == nil {
		votes = make(map[vote]struct{}, len(qc.Signers))
		c.votes[qc.Statement] = votes
	}
	var hasSigned [certificate.MaxMemberCount]bool
	for i, id := range qc.Signers {
		member, found := membership.Find(id)
		if !found || hasSigned[id] {
			return fmt.Errorf("signer %d is repeated or is not a member", id)
		}
		hasSigned[id] = true
		votes[vote{member.SigningKey, qc.Signatures[i]}] = struct{}{}
	}
	return nil
}

// VerifySignatures verifies the votes of all added certificates, on all cores.
func (c *Certificates) VerifySignatures(councilID certificate.Hash, report *Report) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for statement, votes := range c.votes {
		group.Go(func() error {
			message := statement.SigningBytes(councilID)
			for vote := range votes {
				if !ed25519.Verify(vote.key[:], message, vote.signature[:]) {
					report.Addf(P1, "a client accepted an invalid signature by key %s for height %d", vote.key, statement.Height)
				}
			}
			return nil
		})
	}
	_ = group.Wait() // no task fails
}
