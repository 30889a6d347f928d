package check

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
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
		report.Addf(ValidCertificate, "a client accepted an invalid certificate for request %s of %q: %v", request.ID, request.Principal, err)
	}
}

func checkEntry(request *certificate.Request, candidate *certificate.Certificate) error {
	if err := VerifyInclusion(&candidate.Header, candidate.Index, candidate.Entry, candidate.Proof); err != nil {
		return err
	}
	entry, err := certificate.ParseEntry(candidate.Entry)
	if err != nil {
		return err
	}
	if entry.Request == nil || !bytes.Equal(encodeWithoutSignature(*entry.Request), encodeWithoutSignature(*request)) {
		return fmt.Errorf("entry %d does not hold the request that was sent", candidate.Index)
	}
	return nil
}

// encodeWithoutSignature omits the signature, because a retry is signed again and ECDSA is randomized.
func encodeWithoutSignature(request certificate.Request) []byte {
	request.Signature, request.Assertion = certificate.Signature{}, nil
	return request.Encode()
}

func (c *Certificates) addVotes(council *certificate.Council, certified *certificate.CertifiedHeader) error {
	verifier, qc := newVerifier(council), &certified.QC
	for _, transition := range council.Transitions() {
		verifier.tenures = append(verifier.tenures, tenure{transition.Next, transition.Header.Time, transition.Header.LogSize})
	}
	keys, err := verifier.findVoterKeys(certified, codec.Encode(headerSize, certified.Header.Write))
	if err != nil {
		return err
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
	for i, key := range keys {
		votes[vote{key, qc.Signatures[i]}] = struct{}{}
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
			for vote := range votes {
				if err := vote.verifySignature(councilID, &statement); err != nil {
					report.Addf(ValidCertificate, "a client accepted an %v", err)
				}
			}
			return nil
		})
	}
	_ = group.Wait() // no task fails
}
