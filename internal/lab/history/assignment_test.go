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
	"github.com/bulwark-council/bulwark/internal/ledger/assignment"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Every member has evicted its old segments to one bucket, as an earlier release did.
func TestCouncilOutlivesItsOnlyArchive(t *testing.T) {
	t.Parallel()
	config := archive.Config{URL: newArchiveURL(t), RetentionDays: 1}
	directory := generateCouncil(t, 4, Options{RequestCount: 900, Rate: 0.005, layout: smallLayout})
	if require.Value(disk.GetFreeBytes(directory)) < archive.MinFreeBytes {
		t.Skip("a member fetches no assigned segment on a disk with so little free space")
	}
	require.NoError(t, installTemplates(directory, nil, smallLayout))
	var evicted []logstore.SealedSegment
	for id := range certificate.MemberID(4) {
		evicted = slices.DeleteFunc(slices.Clone(archiveLog(t, directory, id, config)), func(segment logstore.SealedSegment) bool { return !segment.IsEvicted })
		writeArchiveConfig(t, directory, id, config)
	}
	councilClient, auditor, err := provision.Connect(directory, "auditor-0")
	require.NoError(t, err)
	defer councilClient.Close()
	listStoringMembers := func(segment logstore.SealedSegment) (ids []certificate.MemberID) {
		for id := range certificate.MemberID(4) {
			if _, err := os.Stat(filepath.Join(getLogPath(directory, id), "segments", segment.FileName())); err == nil {
				ids = append(ids, id)
			}
		}
		return ids
	}
	if len(evicted) < 3 || len(listStoringMembers(evicted[0])) > 0 {
		t.Fatalf("%d segments are evicted, expected at least 3 that no disk holds", len(evicted))
	}

	t.Run("the holders fetch their segments", func(t *testing.T) {
		runMembers(t, directory, 0)
		require.WaitUntil(t, counciltest.Timeout, "each segment is on the disks of its holders alone", func() bool {
			return !slices.ContainsFunc(evicted, func(segment logstore.SealedSegment) bool {
				holders := assignment.ListHolders(councilClient.Council().Membership(), segment.Start.BlockCount)
				return !slices.Equal(listStoringMembers(segment), slices.Sorted(slices.Values(holders)))
			})
		})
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
