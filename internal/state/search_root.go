package state

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// Members build the search index of each sealed segment outside consensus, and log its root in a certificate.KindSearchRoot.
// The state keeps each root that a quorum has stated, so a snapshot lets an auditor check any source's answer to a query.

// minSearchVoteGap is the log time before a member can change its statement for one segment, which bounds a faulty member's entries.
const minSearchVoteGap = 10 * time.Minute

// SearchRoot describes the blocks from the end of the previous SearchRoot, or from the genesis.
type SearchRoot struct {
	EndHeight, EndIndex uint64
	// Root is zero if those blocks have no index.
	Root certificate.Hash
}

func (r *SearchRoot) write(builder *cryptobyte.Builder) {
	builder.AddUint64(r.EndHeight)
	builder.AddUint64(r.EndIndex)
	builder.AddBytes(r.Root[:])
}

func (r *SearchRoot) read(input *cryptobyte.String) bool {
	return input.ReadUint64(&r.EndHeight) && input.ReadUint64(&r.EndIndex) && input.CopyBytes(r.Root[:])
}

type searchVote struct {
	SearchRoot
	id       certificate.MemberID
	loggedAt certificate.Timestamp
}

// searchRoots has immutable slices.
type searchRoots struct {
	certified []SearchRoot
	// votes are for the next root, in log order, by members of the membership with the given sequence.
	votes    []searchVote
	sequence uint64
}

// searchRootSection has the body list32<root> ‖ membership_sequence: u64 ‖ list<root ‖ member: u8 ‖ logged_at: time>,
// where root = end_height: u64 ‖ end_index: u64 ‖ hash.
var searchRootSection = snapshotSection{
	name:      "search_roots",
	countRows: func(d *Directory) int { return len(d.searchRoots.certified) + len(d.searchRoots.votes) },
	write: func(d *Directory, builder *cryptobyte.Builder) {
		builder.AddUint32(uint32(len(d.searchRoots.certified)))
		for i := range d.searchRoots.certified {
			d.searchRoots.certified[i].write(builder)
		}
		builder.AddUint64(d.searchRoots.sequence)
		codec.AddList(builder, d.searchRoots.votes, func(vote *searchVote, builder *cryptobyte.Builder) {
			vote.write(builder)
			builder.AddUint8(uint8(vote.id))
			builder.AddUint64(uint64(vote.loggedAt))
		})
	},
	read: func(d *Directory, input *cryptobyte.String) bool {
		roots := &d.searchRoots
		return repeatCounted(input, func() bool {
			roots.certified = append(roots.certified, SearchRoot{})
			return roots.certified[len(roots.certified)-1].read(input)
		}) && input.ReadUint64(&roots.sequence) &&
			codec.ReadList(input, &roots.votes, certificate.MaxMemberCount, func(vote *searchVote, input *cryptobyte.String) bool {
				return vote.read(input) && codec.ReadByte(input, &vote.id) && codec.ReadInt64(input, &vote.loggedAt)
			})
	},
}

// ListSearchRoots returns the certified roots, in log order. The caller must not modify them.
func (d *Directory) ListSearchRoots() []SearchRoot { return d.searchRoots.certified }

func (d *Directory) listSearchVotes() []searchVote {
	if d.searchRoots.sequence != d.Membership().Sequence() {
		return nil
	}
	return d.searchRoots.votes
}

// FindDueSearchRoot returns the statement by which the member id proposes next as the root after ListSearchRoots.
// It names the time of the member's previous statement for that root, so that nobody can repeat an earlier one.
func (d *Directory) FindDueSearchRoot(id certificate.MemberID, next SearchRoot) (_ certificate.Statement, isDue bool) {
	var last SearchRoot
	if certified := d.searchRoots.certified; len(certified) > 0 {
		last = certified[len(certified)-1]
	}
	var previous searchVote
	for _, vote := range d.listSearchVotes() {
		if vote.id == id {
			previous = vote
		}
	}
	isDue = d.Rules() >= certificate.Rules5 && !d.IsLoading() && next.EndHeight > last.EndHeight && last.EndIndex <= next.EndIndex && next.EndIndex <= d.logSize &&
		next != previous.SearchRoot && d.time.Sub(previous.loggedAt) >= minSearchVoteGap
	return certificate.Statement{Kind: certificate.KindSearchRoot, Epoch: next.EndHeight, View: uint64(previous.loggedAt), Height: next.EndIndex, Hash: next.Root}, isDue
}

func parseSearchRoot(statement *certificate.SignedStatement) SearchRoot {
	return SearchRoot{EndHeight: statement.Epoch, EndIndex: statement.Height, Root: statement.Hash}
}

func (d *Directory) checkSearchRoot(statement *certificate.SignedStatement) error {
	if expected, isDue := d.FindDueSearchRoot(statement.Signer, parseSearchRoot(statement)); !isDue || statement.Statement != expected {
		return fmt.Errorf("%w: no search root of member %d is due for the blocks before height %d", ErrObsolete, statement.Signer, statement.Epoch)
	}
	return nil
}

func (e *executor) applySearchRoot(statement *certificate.SignedStatement) {
	root, roots := parseSearchRoot(statement), &e.searchRoots
	votes := slices.DeleteFunc(slices.Clone(e.listSearchVotes()), func(vote searchVote) bool { return vote.id == statement.Signer })
	roots.votes, roots.sequence = append(votes, searchVote{root, statement.Signer, e.time}), e.Membership().Sequence()
	agreeingCount := 0
	for _, vote := range roots.votes {
		if vote.SearchRoot == root {
			agreeingCount++
		}
	}
	if agreeingCount >= e.Membership().QuorumSize() {
		*roots = searchRoots{certified: append(slices.Clip(roots.certified), root)}
	}
}
