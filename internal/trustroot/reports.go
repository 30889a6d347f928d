package trustroot

import (
	"errors"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
)

var errSilent = errors.New("no answer within the grace period of an earlier poll")

// Reports passes what each API address has answered to the polls of the following memberships, so
// that a run of changes takes one round of queries. The zero value is empty. Use one for each run.
type Reports struct {
	byAddress map[string]report
}

type report struct {
	// transitions are encoded and unverified. The first one retires the membership firstSequence.
	transitions   [][]byte
	firstSequence uint64
	isSilent      bool
}

// HasSuccessor reports whether an address has named a successor of council's membership, valid or not.
func (r *Reports) HasSuccessor(council *certificate.Council) bool {
	for _, found := range r.byAddress {
		if found.hasSuccessor(council) {
			return true
		}
	}
	return false
}

func (r report) hasSuccessor(council *certificate.Council) bool {
	return len(r.transitions) > 0 && r.firstSequence == council.Membership().Sequence()
}

// addResults records the results of a poll of members. r may be nil.
func (r *Reports) addResults(members []certificate.Member, results []*queryResult, isGraceOver bool) {
	if r == nil {
		return
	}
	if r.byAddress == nil {
		r.byAddress = map[string]report{}
	}
	for index, result := range results {
		if address := members[index].APIAddress; result.hasSuccessor() {
			r.byAddress[address] = report{transitions: result.later, firstSequence: result.Next.Membership().Sequence()}
		} else if result == nil && isGraceOver {
			r.byAddress[address] = report{isSilent: true}
		}
	}
}

// listResults returns what each of members has already reported on council, or nil for it. r may be nil.
func (r *Reports) listResults(council *certificate.Council, members []certificate.Member) []*queryResult {
	results := make([]*queryResult, len(members))
	if r == nil {
		return results
	}
	verified := map[certificate.Header]*certificate.Council{} // one valid QC for each seal is enough
	for index, member := range members {
		found := r.byAddress[member.APIAddress]
		if found.isSilent {
			results[index] = &queryResult{index: index, err: errSilent}
		}
		if !found.hasSuccessor(council) {
			continue
		}
		var seal certificate.CertifiedHeader
		if !seal.Read(new(cryptobyte.String(found.transitions[0]))) {
			continue
		}
		if verified[seal.Header] == nil {
			verified[seal.Header], _ = extendCouncil(council, found.transitions[0]) // after an error the member is asked again
		}
		if next := verified[seal.Header]; next != nil {
			results[index] = &queryResult{Answer: Answer{Next: next, later: found.transitions[1:]}, index: index}
		}
	}
	return results
}
