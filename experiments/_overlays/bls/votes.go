package check

import (
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
)

// vote is one encoded certified header, with its aggregate.
type vote struct {
	membership *certificate.Membership
	encoded    string
}

func (c *Certificates) addVotes(council *certificate.Council, certified *certificate.CertifiedHeader) error {
	membership, found := council.FindMembership(certified.Header.MembershipHash)
	if !found {
		return fmt.Errorf("the header names the unknown membership %s", certified.Header.MembershipHash)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.votes == nil {
		c.votes = map[certificate.Statement]map[vote]struct{}{}
	}
	statement := certified.QC.Statement
	if c.votes[statement] == nil {
		c.votes[statement] = map[vote]struct{}{}
	}
	c.votes[statement][vote{membership, string(certified.Encode())}] = struct{}{}
	return nil
}

// VerifySignatures verifies each distinct aggregate of the added certificates.
func (c *Certificates) VerifySignatures(councilID certificate.Hash, report *Report) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for statement, votes := range c.votes {
		for vote := range votes {
			certified, err := certificate.ParseCertifiedHeader([]byte(vote.encoded))
			if err == nil {
				err = certified.Verify(councilID, vote.membership)
			}
			if err != nil {
				report.Addf(P1, "a client accepted an invalid QC for height %d: %v", statement.Height, err)
			}
		}
	}
}
