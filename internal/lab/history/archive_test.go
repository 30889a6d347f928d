package history

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/archive"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var smallLayout = segment.Layout{FrameBits: 8, SegmentBits: 11}

// newArchiveURL returns an empty prefix on the S3 server of .ci/with-s3.
func newArchiveURL(t testing.TB) string {
	bucketURL := os.Getenv("BULWARK_TEST_S3_URL")
	if bucketURL == "" {
		t.Skip("BULWARK_TEST_S3_URL is not set; run .ci/with-s3 go test ./internal/lab/history")
	}
	return bucketURL + "/" + rand.Text()
}

// archiveLog makes one pass of the archiver over a stopped member, and returns its sealed segments.
func archiveLog(t *testing.T, directory string, id certificate.MemberID, config archive.Config) (sealed []logstore.SealedSegment) {
	t.Run("archive", func(t *testing.T) { // its cleanup closes the ledger
		ledger, memberDirectory := openLedger(t, directory, id, smallLayout)
		bucket := require.Value(archive.Open(config, memberDirectory.Council.ID()))
		archiver := archive.NewArchiver(bucket, ledger.Store, config, ledger.VerifyLinkedQC, func(context.Context, int) error { return nil }, slog.New(slog.DiscardHandler))
		require.NoError(t, archiver.Synchronize(t.Context()))
		sealed = ledger.Store.ListSealed()
	})
	return sealed
}

func writeArchiveConfig(t testing.TB, directory string, id certificate.MemberID, config archive.Config) {
	require.NoError(t, os.WriteFile(filepath.Join(provision.GetMemberPath(directory, id), archive.ConfigFile), require.Value(json.Marshal(config)), 0o600))
}

// runWithArchive is runMembers with an archive for member id.
func runWithArchive(t *testing.T, directory string, id certificate.MemberID, config archive.Config) string {
	writeArchiveConfig(t, directory, id, config)
	return runMembers(t, directory, id)
}

// runMembers runs four members until the end of the test, and returns the path of the log messages of member id.
func runMembers(t *testing.T, directory string, id certificate.MemberID) string {
	return runSelectedMembers(t, directory, id, 0, 1, 2, 3)
}

// runSelectedMembers is runMembers for runningIDs.
func runSelectedMembers(t *testing.T, directory string, id certificate.MemberID, runningIDs ...certificate.MemberID) string {
	messages := require.Value(os.Create(filepath.Join(t.TempDir(), "messages")))
	t.Cleanup(func() { require.NoError(t, messages.Close()) })
	for _, current := range runningIDs {
		options := member.Options{
			Directory: provision.GetMemberPath(directory, current),
			Ledger:    ledger.Options{Store: logstore.Options{Layout: smallLayout}, SnapshotLag: 3 << smallLayout.SegmentBits},

			StorageTaskInterval: 100 * time.Millisecond,
		}
		if current == id {
			options.Logger = slog.New(slog.NewTextHandler(messages, nil))
		}
		startMember(t, options)
	}
	return messages.Name()
}

// startMember runs a member until the end of the test.
func startMember(t testing.TB, options member.Options) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := member.Run(t.Context(), options); err != nil {
			t.Errorf("member %s: %v", options.Directory, err)
		}
	})
}

func countMessages(path, message string) int {
	return strings.Count(string(require.Value(os.ReadFile(path))), message)
}

func TestRunningMemberBackfillsFromTheArchive(t *testing.T) {
	t.Parallel()
	const id, lag = 3, 11_900
	config := archive.Config{URL: newArchiveURL(t)}
	directory := generateCouncil(t, 4, Options{RequestCount: lag + 100, Rate: 3, Lags: []uint64{lag}, layout: smallLayout})
	require.NoError(t, installTemplates(directory, map[certificate.MemberID]uint64{id: lag}, smallLayout))
	sealed := archiveLog(t, directory, 0, config)
	config.IsReadOnly = true
	messages := runWithArchive(t, directory, id, config)
	require.WaitUntil(t, counciltest.Timeout, "every sealed segment is restored from the archive", func() bool {
		return countMessages(messages, "restored a log segment from the archive") == len(sealed)
	})
	if count := countMessages(messages, "restored a log segment from a peer"); count > 0 || len(sealed) < 5 {
		t.Errorf("%d of %d segments came from peers, expected 0 of at least 5", count, len(sealed))
	}

	unrestricted, auditor, err := provision.Connect(directory, "auditor-0")
	require.NoError(t, err)
	defer unrestricted.Close()
	memberClient := client.New(unrestricted.Council(), client.Options{Members: []certificate.MemberID{id}})
	defer memberClient.Close()
	for _, segment := range sealed {
		_, err := memberClient.Prove(counciltest.NewContext(t), auditor, segment.End.LogSize-1)
		require.NoError(t, err)
	}
}

func TestRunningMemberRepairsASegmentThatItsArchiveLost(t *testing.T) {
	t.Parallel()
	const id = 3
	config := archive.Config{URL: newArchiveURL(t), RetentionDays: 1}
	directory := generateCouncil(t, 4, Options{RequestCount: 600, Rate: 0.005, layout: smallLayout})
	require.NoError(t, installTemplates(directory, nil, smallLayout))
	sealed := archiveLog(t, directory, id, config)
	if !sealed[0].IsEvicted {
		t.Fatalf("no segment of %v is evicted", sealed)
	}
	// Nothing reads the evicted segments, so only the scrub can find that this prefix lacks them.
	messages := runWithArchive(t, directory, id, archive.Config{URL: newArchiveURL(t), IsReadOnly: true})
	require.WaitUntil(t, counciltest.Timeout, "an evicted segment is restored from a peer", func() bool {
		return countMessages(messages, "restored a log segment from a peer") > 0
	})
	paths := require.Value(filepath.Glob(filepath.Join(getLogPath(directory, id), "segments", "*.segment")))
	if restored, _ := segment.ParseSegmentName(filepath.Base(paths[0])); !slices.Contains(sealed, logstore.SealedSegment{SegmentRange: restored, IsEvicted: true}) {
		t.Errorf("the oldest segment on the disk is %s, which was not evicted", paths[0])
	}
}
