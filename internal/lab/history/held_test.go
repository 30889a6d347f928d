package history

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/archive"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// generateExpiringCouncil returns a council whose members delete their first segments once they run, and the oldest of those.
func generateExpiringCouncil(t *testing.T) (directory string, oldest logstore.SealedSegment) {
	directory = generateCouncil(t, 4, Options{RequestCount: 40_000, Rate: 20, RetentionDays: 90, layout: smallLayout})
	require.NoError(t, installTemplates(directory, nil, smallLayout))
	return directory, logstore.SealedSegment{SegmentRange: require.Value(logstore.ListSegmentFiles(logstore.GetSegmentsPath(getLogPath(directory, 0))))[0]}
}

// placeHold returns the index of the hold's entry.
func placeHold(t *testing.T, directory string) uint64 {
	councilClient, administrator, err := provision.Connect(directory, "admin-0")
	require.NoError(t, err)
	defer councilClient.Close()
	request := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangePlaceHold, LegalHold: "case-1"}}, "test"))[0]
	return require.Value(councilClient.Submit(counciltest.NewContext(t), administrator, *request)).Certificate.Index
}

// startMembersWithoutStorageTasks starts members that delete nothing.
func startMembersWithoutStorageTasks(t *testing.T, directory string, ids ...certificate.MemberID) {
	for _, id := range ids {
		startMember(t, member.Options{
			Directory: provision.GetMemberPath(directory, id), Ledger: ledger.Options{Store: logstore.Options{Layout: smallLayout}}, StorageTaskInterval: maxDuration,
		})
	}
}

// waitUntilProved waits until the member id proves the entry at index.
func waitUntilProved(t *testing.T, directory string, id certificate.MemberID, index uint64) {
	councilClient, auditor, err := provision.Connect(directory, "auditor-0")
	require.NoError(t, err)
	defer councilClient.Close()
	memberClient := client.New(councilClient.Council(), client.Options{Members: []certificate.MemberID{id}, MaxPinAge: maxDuration})
	defer memberClient.Close()
	ctx := counciltest.NewContext(t)
	require.WaitUntil(t, counciltest.Timeout, "the member has the entry", func() bool {
		_, err := memberClient.Prove(ctx, auditor, index)
		return err == nil
	})
}

func readLogStart(t *testing.T, directory string, id certificate.MemberID) segment.Position {
	council := require.Value(certificate.LoadCouncil(provision.GetCouncilPath(directory)))
	return require.Value(logstore.ReadCopyStart(getLogPath(directory, id), council.ID()))
}

func waitForWholeLogs(t *testing.T, directory string, oldest logstore.SealedSegment) {
	require.WaitUntil(t, counciltest.Timeout, "every member has the first segment", func() bool { return len(listStoringMembers(directory, oldest)) == 4 })
	for id := range certificate.MemberID(4) {
		require.WaitUntil(t, counciltest.Timeout, "each log starts at the genesis", func() bool { return readLogStart(t, directory, id).BlockCount == 0 })
	}
}

func TestHeldSegmentsOfOneMemberReturnToAll(t *testing.T) {
	t.Parallel()
	directory, oldest := generateExpiringCouncil(t)
	t.Run("the others delete, and commit a hold", func(t *testing.T) {
		runSelectedMembers(t, directory, 0, presentIDs...)
		require.WaitUntil(t, counciltest.Timeout, "one member has the first segment", func() bool { return len(listStoringMembers(directory, oldest)) == 1 })
		placeHold(t, directory)
	})
	runMembers(t, directory, 0)
	waitForWholeLogs(t, directory, oldest)
}

func TestHeldObjectsOfTheArchiveReturnToTheMembers(t *testing.T) {
	t.Parallel()
	directory, _ := generateExpiringCouncil(t)
	config := archive.Config{URL: newArchiveURL(t)}
	oldest := archiveLog(t, directory, 0, config)[0]
	config.IsReadOnly = true // the objects outlast the members' delay
	for id := range certificate.MemberID(4) {
		writeArchiveConfig(t, directory, id, config)
	}
	runMembers(t, directory, 0)
	require.WaitUntil(t, counciltest.Timeout, "no member has the first segment", func() bool { return len(listStoringMembers(directory, oldest)) == 0 })
	placeHold(t, directory)
	waitForWholeLogs(t, directory, oldest)
}

// The archive lacks its third object.
func TestHeldObjectOfTheArchiveBeforeAHoleReturnsToTheMembers(t *testing.T) {
	t.Parallel()
	directory := generateCouncil(t, 4, Options{RequestCount: 40_000, Rate: 20, RetentionDays: 90, HasSearchIndex: true, layout: smallLayout})
	require.NoError(t, installTemplates(directory, nil, smallLayout))
	segmentsPath := logstore.GetSegmentsPath(getLogPath(directory, 0))
	segments, config := require.Value(logstore.ListSegmentFiles(segmentsPath)), archive.Config{URL: newArchiveURL(t)}
	require.NoError(t, os.Remove(filepath.Join(segmentsPath, segments[2].FileName())))
	archiveLog(t, directory, 0, config)
	config.IsReadOnly = true // the objects outlast the members' delay
	for id := range certificate.MemberID(4) {
		writeArchiveConfig(t, directory, id, config)
	}
	runMembers(t, directory, 0)
	waitForHolders := func(expectedCount int) {
		for _, segmentRange := range segments[:2] {
			require.WaitUntil(t, counciltest.Timeout, fmt.Sprint(expectedCount, " members have each segment before the hole"), func() bool {
				return len(listStoringMembers(directory, logstore.SealedSegment{SegmentRange: segmentRange})) == expectedCount
			})
		}
	}
	waitForHolders(0)
	placeHold(t, directory)
	waitForHolders(4)
}

// The members' periodic search never runs, so only the verification can fetch the segments.
func TestVerificationOfAMembershipFetchesTheHeldSegmentsFirst(t *testing.T) {
	t.Parallel()
	directory, oldest := generateExpiringCouncil(t)
	var holdIndex uint64
	t.Run("the others delete, and commit a hold", func(t *testing.T) {
		runSelectedMembers(t, directory, 0, presentIDs...)
		require.WaitUntil(t, counciltest.Timeout, "one member has the first segment", func() bool { return len(listStoringMembers(directory, oldest)) == 1 })
		holdIndex = placeHold(t, directory)
	})
	startMembersWithoutStorageTasks(t, directory, 0, 1, 2, 3)
	waitUntilProved(t, directory, absentID, holdIndex)
	changeMembership(t, directory, func(members []certificate.Member) { members[1].Site = members[0].Site })
	waitForStatuses(t, directory, "a quorum has verified its log", func(status client.MemberStatus) bool { return status.VerifiedSequence == 1 })
	if ids := listStoringMembers(directory, oldest); len(ids) < 3 {
		t.Fatalf("the members %v store the first segment, expected a quorum", ids)
	}
}

// deletionInterceptor pauses a member before it stores where its log starts, can cut it off, and counts its removals of segments.
type deletionInterceptor struct {
	disk.OS
	pauseOnce       sync.Once
	paused, resumed chan struct{}
	isCutOff        atomic.Bool
	removedCount    atomic.Int64
}

func (d *deletionInterceptor) Rename(oldPath, newPath string) error {
	if filepath.Base(newPath) == "log-start" {
		d.pauseOnce.Do(func() { close(d.paused); <-d.resumed })
	}
	return d.OS.Rename(oldPath, newPath)
}

func (d *deletionInterceptor) Remove(path string) error {
	if filepath.Ext(path) == segment.Extension {
		d.removedCount.Add(1)
	}
	return d.OS.Remove(path)
}

func (d *deletionInterceptor) Attach(member.Network)             {}
func (d *deletionInterceptor) FilterSubmitted(*state.Input) bool { return true }

func (d *deletionInterceptor) FilterOutgoing(certificate.MemberID, wire.Message) bool {
	return !d.isCutOff.Load()
}

func (d *deletionInterceptor) FilterIncoming(certificate.MemberID, wire.Message) bool {
	return !d.isCutOff.Load()
}

func TestMemberThatIsCutOffBeforeAHoldRemovesNoSegment(t *testing.T) {
	t.Parallel()
	directory, oldest := generateExpiringCouncil(t)
	interceptor := &deletionInterceptor{paused: make(chan struct{}), resumed: make(chan struct{})}
	startMembersWithoutStorageTasks(t, directory, presentIDs...)
	startMember(t, member.Options{
		Directory: provision.GetMemberPath(directory, absentID), Ledger: ledger.Options{Store: logstore.Options{Layout: smallLayout}},
		StorageTaskInterval: 100 * time.Millisecond, FS: interceptor, Interceptor: interceptor,
	})
	resume := sync.OnceFunc(func() { close(interceptor.resumed) })
	defer resume()
	select {
	case <-interceptor.paused:
	case <-counciltest.NewContext(t).Done():
		t.Fatal("the member has not begun its deletion")
	}
	interceptor.isCutOff.Store(true)
	placeHold(t, directory)
	resume()
	time.Sleep(2 * time.Second) // the member still counts as current in that time
	interceptor.isCutOff.Store(false)
	waitForWholeLogs(t, directory, oldest)
	require.Equal(t, "the number of removed segments", interceptor.removedCount.Load(), 0)
}

// No hash links the segments before the lost one to the log of a member that lacks them.
func TestRunningMemberBackfillsUpToASegmentThatIsLostEverywhere(t *testing.T) {
	t.Parallel()
	const lostIndex = 2
	directory := generateCouncil(t, 4, Options{RequestCount: 12_000, Rate: 3, HasSearchIndex: true, layout: smallLayout})
	require.NoError(t, installTemplates(directory, nil, smallLayout))
	segments := require.Value(logstore.ListSegmentFiles(logstore.GetSegmentsPath(getLogPath(directory, 0))))
	for id := range certificate.MemberID(4) {
		for index, segmentRange := range segments[:lostIndex+1] {
			if index == lostIndex || id != absentID {
				require.NoError(t, os.Remove(filepath.Join(logstore.GetSegmentsPath(getLogPath(directory, id)), segmentRange.FileName())))
			}
		}
	}
	runMembers(t, directory, 0)
	for _, segmentRange := range segments[:lostIndex] {
		require.WaitUntil(t, counciltest.Timeout, "every member has each earlier segment", func() bool {
			return len(listStoringMembers(directory, logstore.SealedSegment{SegmentRange: segmentRange})) == 4
		})
	}
}
