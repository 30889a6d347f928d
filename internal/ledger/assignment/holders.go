// Package assignment decides which members keep each log segment on their own disks.
//
// An archive is untrusted and may be shared, so it counts as no copy. Every
// segment has f + 1 holders, of which at least one is honest, and a holder never evicts it.
package assignment

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

const scoreDomain = "bulwark/segment-holder/v1\x00"

// ListHolders returns the f + 1 holders of the segment that starts at firstHeight. All members must
// compute the same result, so this function is part of the storage format.
//
// It is rendezvous hashing within each site: the member with the lowest score of every site comes
// first, then the second of every site, and so on. Only IDs and sites enter it, so a key
// rotation or the replacement of a machine moves no segment.
func ListHolders(membership *certificate.Membership, firstHeight uint64) []certificate.MemberID {
	type candidate struct {
		*certificate.Member
		score    uint64
		siteRank int
	}
	members := membership.Members()
	candidates := make([]candidate, len(members))
	for i := range members {
		candidates[i] = candidate{Member: &members[i], score: computeScore(members[i].ID, firstHeight)}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.score, b.score) })
	countsBySite := make(map[string]int)
	for i := range candidates {
		candidates[i].siteRank = countsBySite[candidates[i].Site]
		countsBySite[candidates[i].Site]++
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.siteRank, b.siteRank) })
	holders := make([]certificate.MemberID, membership.FaultLimit()+1)
	for i := range holders {
		holders[i] = candidates[i].ID
	}
	return holders
}

func computeScore(id certificate.MemberID, firstHeight uint64) uint64 {
	input := append(make([]byte, 0, sha256.BlockSize), scoreDomain...)
	input = binary.BigEndian.AppendUint64(input, firstHeight)
	digest := sha256.Sum256(append(input, byte(id)))
	return binary.BigEndian.Uint64(digest[:])
}
