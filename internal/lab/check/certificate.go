package check

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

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
