package history

import (
	"context"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/archive"
	"github.com/bulwark-council/bulwark/internal/ledger/assignment"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// absentID is stopped during a membership change, so it neither fetches nor verifies a segment.
const absentID = 3

var presentIDs = []certificate.MemberID{0, 1, 2}

// changeMembership has the administrators approve the current members after modify, and returns the new membership.
func changeMembership(t *testing.T, directory string, modify func(members []certificate.Member)) *certificate.Membership {
	var signers []client.Signer
	var councilClient *client.Client
	for _, principal := range []string{"admin-0", "admin-1"} {
		connected, signer, err := provision.Connect(directory, principal)
		require.NoError(t, err)
		defer connected.Close()
		councilClient, signers = connected, append(signers, signer)
	}
	members := slices.Clone(councilClient.Council().Membership().Members())
	modify(members)
	next := require.Value(certificate.NewMembership(1, members))
	requests := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSetMembership, Membership: next}}, "test"))
	pending := require.Value(councilClient.Submit(counciltest.NewContext(t), signers[0], *requests[0]))
	require.Value(councilClient.Review(counciltest.NewContext(t), signers[1], pending.Entry.Request, true, ""))
	return next
}

// waitForStatuses waits until each of presentIDs reports a status that meets condition.
func waitForStatuses(t *testing.T, directory, description string, condition func(client.MemberStatus) bool) {
	councilClient, auditor, err := provision.Connect(directory, "auditor-0")
	require.NoError(t, err)
	defer councilClient.Close()
	require.WaitUntil(t, counciltest.Timeout, description, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), counciltest.Timeout)
		defer cancel()
		return !slices.ContainsFunc(councilClient.Status(ctx, auditor), func(status client.MemberStatus) bool {
			return status.Member.ID != absentID && !condition(status)
		})
	})
}

// waitForCopies waits until each of segments is on the disks that listExpected returns for its holders in membership, and on no other.
// It fails as soon as one of those disks loses a segment.
func waitForCopies(t *testing.T, directory string, membership *certificate.Membership, segments []logstore.SealedSegment,
	listExpected func(segment logstore.SealedSegment, holders []certificate.MemberID) []certificate.MemberID,
) {
	t.Helper()
	previous := map[logstore.SealedSegment][]certificate.MemberID{}
	require.WaitUntil(t, counciltest.Timeout, "each segment is on the expected disks alone", func() bool {
		isDone := true
		for _, segment := range segments {
			expected := slices.Compact(slices.Sorted(slices.Values(listExpected(segment, assignment.ListHolders(membership, segment.Start.BlockCount)))))
			actual := listStoringMembers(directory, segment)
			for _, id := range previous[segment] {
				if slices.Contains(expected, id) && !slices.Contains(actual, id) {
					t.Fatalf("member %d has evicted %s, which leaves it on %v, expected %v", id, segment.FileName(), actual, expected)
				}
			}
			previous[segment], isDone = actual, isDone && slices.Equal(actual, expected)
		}
		return isDone
	})
}

func listOnlyHolders(_ logstore.SealedSegment, holders []certificate.MemberID) []certificate.MemberID {
	return holders
}

func TestSegmentsMoveToTheirNewHolders(t *testing.T) {
	t.Parallel()
	config := archive.Config{URL: newArchiveURL(t), RetentionDays: 1}
	directory, segments := generateEvictedCouncil(t, config)
	former := require.Value(certificate.LoadCouncil(provision.GetCouncilPath(directory))).Membership()
	t.Run("the holders fetch their segments", func(t *testing.T) {
		runMembers(t, directory, 0)
		waitForCopies(t, directory, former, segments, listOnlyHolders)
	})

	var next *certificate.Membership
	t.Run("a quorum verifies a change while a new holder is stopped", func(t *testing.T) {
		runSelectedMembers(t, directory, 0, presentIDs...)
		next = changeMembership(t, directory, func(members []certificate.Member) { // absentID is alone on its site, so it holds every segment
			members[1].Site, members[2].Site = members[0].Site, members[0].Site
		})
		waitForStatuses(t, directory, "a quorum has verified its log", func(status client.MemberStatus) bool { return len(status.LogVerifiers) == len(presentIDs) })
	})

	isKept := t.Run("the former holders keep their segments", func(t *testing.T) {
		// The eviction of these extra copies shows that the archivers have considered every segment.
		for _, segment := range segments {
			for _, id := range presentIDs {
				if !slices.Contains(listStoringMembers(directory, segment), id) {
					source := filepath.Join(getTemplatePath(directory, 0), ledger.LogDirectory, "segments", segment.FileName())
					require.NoError(t, copyFile(source, filepath.Join(getLogPath(directory, id), "segments", segment.FileName())))
				}
			}
		}
		runSelectedMembers(t, directory, 0, presentIDs...)
		waitForCopies(t, directory, next, segments, func(segment logstore.SealedSegment, holders []certificate.MemberID) []certificate.MemberID {
			holders = slices.DeleteFunc(holders, func(id certificate.MemberID) bool { return id == absentID })
			return append(holders, assignment.ListHolders(former, segment.Start.BlockCount)...)
		})
	})
	if !isKept {
		return
	}
	if !slices.ContainsFunc(segments, func(segment logstore.SealedSegment) bool {
		return !slices.Contains(listStoringMembers(directory, segment), absentID)
	}) {
		t.Fatal("the stopped member has every segment, expected the change to move one")
	}

	t.Run("they evict them once it has fetched its copies from them", func(t *testing.T) {
		writeArchiveConfig(t, directory, absentID, archive.Config{URL: newArchiveURL(t), RetentionDays: 1, IsReadOnly: true})
		runMembers(t, directory, 0)
		waitForCopies(t, directory, next, segments, listOnlyHolders)
	})
}

// The members that vouched for the whole log may have the only honest copies: of a segment's two holders, one is stopped and the other may lie.
func TestRetentionEvictsNoSegmentThatOnlyAWholeLogVouchedFor(t *testing.T) {
	t.Parallel()
	config := archive.Config{URL: newArchiveURL(t), RetentionDays: 1}
	directory := generateExpiredCouncil(t)
	segments := archiveLog(t, directory, absentID, config)
	segments = slices.DeleteFunc(slices.Clone(segments), func(segment logstore.SealedSegment) bool { return !segment.IsEvicted })
	var next *certificate.Membership
	t.Run("three whole logs verify a membership", func(t *testing.T) {
		runSelectedMembers(t, directory, 0, presentIDs...)
		next = changeMembership(t, directory, func(members []certificate.Member) { members[0].Site = "other" })
		waitForStatuses(t, directory, "the membership is verified", func(status client.MemberStatus) bool { return status.VerifiedSequence == 1 })
	})
	for id := range certificate.MemberID(4) {
		writeArchiveConfig(t, directory, id, config)
	}

	isKept := t.Run("a retention spares the segments of the stopped holder", func(t *testing.T) {
		runSelectedMembers(t, directory, 0, presentIDs...)
		countsByAbsence := map[bool]int{}
		waitForCopies(t, directory, next, segments, func(_ logstore.SealedSegment, holders []certificate.MemberID) []certificate.MemberID {
			isAbsent := slices.Contains(holders, absentID)
			countsByAbsence[isAbsent]++
			if isAbsent {
				return presentIDs
			}
			return holders
		})
		require.Equal(t, "the kinds of segment, with and without a stopped holder", len(countsByAbsence), 2)
	})
	if !isKept {
		return
	}

	t.Run("it evicts them once that holder has verified its copies", func(t *testing.T) {
		runMembers(t, directory, 0)
		waitForCopies(t, directory, next, segments, listOnlyHolders)
	})
}
