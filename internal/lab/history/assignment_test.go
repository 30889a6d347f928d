package history

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/archive"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// generateExpiredCouncil returns four members whose log has several segments that are older than a day.
func generateExpiredCouncil(t *testing.T) (directory string) {
	directory = generateCouncil(t, 4, Options{RequestCount: 900, Rate: 0.005, layout: smallLayout})
	if require.Value(disk.GetFreeBytes(directory)) < archive.MinFreeBytes {
		t.Skip("a member fetches no assigned segment on a disk with so little free space")
	}
	require.NoError(t, installTemplates(directory, nil, smallLayout))
	return directory
}

// generateEvictedCouncil returns four members that have all evicted their old segments to one bucket, as an earlier release did.
func generateEvictedCouncil(t *testing.T, config archive.Config) (directory string, evicted []logstore.SealedSegment) {
	directory = generateExpiredCouncil(t)
	for id := range certificate.MemberID(4) {
		evicted = slices.DeleteFunc(slices.Clone(archiveLog(t, directory, id, config)), func(segment logstore.SealedSegment) bool { return !segment.IsEvicted })
		writeArchiveConfig(t, directory, id, config)
	}
	if len(evicted) < 3 || len(listStoringMembers(directory, evicted[0])) > 0 {
		t.Fatalf("%d segments are evicted, expected at least 3 that no disk holds", len(evicted))
	}
	return directory, evicted
}

func listStoringMembers(directory string, segment logstore.SealedSegment) (ids []certificate.MemberID) {
	for id := range certificate.MemberID(4) {
		if _, err := os.Stat(filepath.Join(getLogPath(directory, id), "segments", segment.FileName())); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestCouncilOutlivesItsOnlyArchive(t *testing.T) {
	t.Parallel()
	config := archive.Config{URL: newArchiveURL(t), RetentionDays: 1}
	directory, evicted := generateEvictedCouncil(t, config)
	councilClient, auditor, err := provision.Connect(directory, "auditor-0")
	require.NoError(t, err)
	defer councilClient.Close()

	t.Run("the holders fetch their segments", func(t *testing.T) {
		runMembers(t, directory, 0)
		waitForCopies(t, directory, councilClient.Council().Membership(), evicted, listOnlyHolders)
	})

	t.Run("the log is served after the loss of the bucket", func(t *testing.T) {
		config.URL = newArchiveURL(t)
		for id := range certificate.MemberID(4) {
			writeArchiveConfig(t, directory, id, config)
		}
		runMembers(t, directory, 0)
		for _, segment := range evicted {
			require.WaitUntil(t, counciltest.Timeout, "an entry of each segment is proved", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), counciltest.Timeout)
				defer cancel()
				_, err := councilClient.Prove(ctx, auditor, (segment.Start.LogSize+segment.End.LogSize)/2)
				return err == nil
			})
		}
	})
}
