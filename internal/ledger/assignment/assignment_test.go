package assignment

import (
	"fmt"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const segmentCount = 3000

// newMembership returns memberCount members on siteCount sites, in turn.
func newMembership(t *testing.T, memberCount, siteCount int) *certificate.Membership {
	members := slices.Clone(chaintest.New(t, memberCount).Council.Membership().Members())
	for i := range members {
		members[i].Site = fmt.Sprint("site-", i%siteCount)
	}
	return require.Value(certificate.NewMembership(0, members))
}

func TestHoldersAreSpreadOverSitesAndMembers(t *testing.T) {
	t.Parallel()
	membership, countsByMember := newMembership(t, 31, 5), make([]int, 31)
	for firstHeight := range uint64(segmentCount) {
		holders, countsBySite := ListHolders(membership, firstHeight), make([]int, 5)
		for _, id := range holders {
			countsByMember[id]++
			countsBySite[id%5]++
		}
		slices.Sort(holders)
		if len(slices.Compact(holders)) != 11 || slices.Min(countsBySite) != 2 || slices.Max(countsBySite) != 3 {
			t.Fatalf("the holders at height %d are %v, expected 11 with 2 or 3 on each site", firstHeight, holders)
		}
	}
	if least, most := slices.Min(countsByMember), slices.Max(countsByMember); least < segmentCount*29/100 || most > segmentCount*40/100 {
		t.Errorf("a member holds %d to %d of %d segments, expected 29%% to 40%%", least, most, segmentCount)
	}
}

// Members of different releases must agree on the holders.
func TestHoldersMatchFixture(t *testing.T) {
	t.Parallel()
	require.Equal(t, "the holders", fmt.Sprintf("%d", ListHolders(newMembership(t, 31, 5), 1_000_000)), "[18 25 11 9 2 30 7 3 24 1 20]")
}

func TestRemovalOfOneMemberMovesFewCopies(t *testing.T) {
	t.Parallel()
	before, after, movedCount := newMembership(t, 33, 5), newMembership(t, 32, 5), 0
	for firstHeight := range uint64(segmentCount) {
		earlier := ListHolders(before, firstHeight)
		movedCount += len(slices.DeleteFunc(ListHolders(after, firstHeight), func(id certificate.MemberID) bool { return slices.Contains(earlier, id) }))
	}
	// The member itself held a third of the segments.
	if movedCount > segmentCount/2 {
		t.Errorf("%d copies of %d segments move, expected at most %d", movedCount, segmentCount, segmentCount/2)
	}
}

func TestFormerHolderEvictsOnlyAfterAVerifiedMembership(t *testing.T) {
	t.Parallel()
	const self = 2
	chain, verifiedSequence, isMember := chaintest.New(t, 4), uint64(0), true
	tracker := NewTracker(Config{
		Self: self, GetCouncil: func() *certificate.Council { return chain.Council },
		GetVerifiedSequence: func() uint64 { return verifiedSequence }, IsMember: func(*certificate.Membership) bool { return isMember },
	})
	memberships := []*certificate.Membership{chain.Council.Membership()}
	// checkRoles returns the number of segments that the member keeps only as a former holder.
	checkRoles := func() (formerCount int) {
		t.Helper()
		for firstHeight := range uint64(200) {
			isHolder := func(membership *certificate.Membership) bool {
				return slices.Contains(ListHolders(membership, firstHeight), self)
			}
			isAssigned, isKept := isHolder(chain.Council.Membership()), slices.ContainsFunc(memberships[verifiedSequence:], isHolder)
			require.Equal(t, "IsAssigned", tracker.IsAssigned(firstHeight), isAssigned)
			require.Equal(t, "CanEvict", tracker.CanEvict(firstHeight), isMember && !isKept)
			if isKept && !isAssigned {
				formerCount++
			}
		}
		return formerCount
	}
	changeMembership := func(memberCount int) {
		next := chain.NewMembership(uint64(len(memberships)), memberCount)
		chain.Append(1)
		chain.Seal(next)
		memberships = append(memberships, next)
	}
	changeMembership(4)
	require.Equal(t, "former segments after a rotation", checkRoles(), 0)
	changeMembership(6)
	firstCount := checkRoles()
	changeMembership(12)
	secondCount := checkRoles()
	verifiedSequence = 2
	thirdCount := checkRoles()
	if firstCount == 0 || thirdCount == 0 || secondCount <= thirdCount {
		t.Errorf("the member keeps %d, %d and %d former segments, expected some, and fewer after the verification", firstCount, secondCount, thirdCount)
	}
	verifiedSequence = 3
	require.Equal(t, "former segments after the last verification", checkRoles(), 0)
	isMember = false
	checkRoles()
}

func TestStatementOfAWholeLogBindsUntilOthersVouchForASegment(t *testing.T) {
	t.Parallel()
	const self, absentID = 2, 3
	chain, verifiedSequence, verifiers := chaintest.New(t, 4), uint64(1), []certificate.MemberID{0, 1, self}
	tracker := NewTracker(Config{
		Self: self, GetCouncil: func() *certificate.Council { return chain.Council }, WholeLogSequence: 1,
		GetVerifiedSequence: func() uint64 { return verifiedSequence }, IsMember: func(*certificate.Membership) bool { return true },
		ListVerifiers: func(*certificate.Membership) []certificate.MemberID { return verifiers },
	})
	rotateKeys := func() (changeHeight uint64) {
		for range 30 {
			chain.Append(1)
		}
		chain.Seal(chain.NewMembership(chain.Council.Membership().Sequence()+1, 4))
		return chain.Tip.Height
	}
	statedHeight := rotateKeys()
	// checkEvictions expects that only the segments of keptIDs stay below statedHeight, and only the member's own above it.
	checkEvictions := func(keptIDs ...certificate.MemberID) {
		t.Helper()
		for firstHeight := range 3 * statedHeight {
			isKept := slices.ContainsFunc(ListHolders(chain.Council.Membership(), firstHeight), func(id certificate.MemberID) bool {
				return id == self || firstHeight <= statedHeight && slices.Contains(keptIDs, id)
			})
			require.Equal(t, fmt.Sprint("CanEvict at height ", firstHeight), tracker.CanEvict(firstHeight), !isKept)
		}
	}
	checkEvictions(absentID)
	verifiers = append(verifiers, absentID)
	checkEvictions()
	rotateKeys()
	verifiers = nil
	checkEvictions(0, 1, absentID)
	verifiedSequence = 2
	checkEvictions()
}
