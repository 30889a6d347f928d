package history

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/ledger/archive"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMembersDeleteAndANewOneJoins(t *testing.T) {
	t.Parallel()
	const requestCount, newID = 40_000, 3
	config := archive.Config{URL: newArchiveURL(t), RetentionDays: 1}
	directory := generateCouncil(t, 4, Options{RequestCount: requestCount, Rate: 20, RetentionDays: 90, layout: smallLayout})
	require.NoError(t, installTemplates(directory, nil, smallLayout))
	oldest := archiveLog(t, directory, 0, config)[0]
	for id := range certificate.MemberID(4) {
		writeArchiveConfig(t, directory, id, config)
	}
	councilClient, auditor, err := provision.Connect(directory, "auditor-0")
	require.NoError(t, err)
	defer councilClient.Close()
	council := councilClient.Council()
	readStart := func(id certificate.MemberID) segment.Position {
		start, _ := logstore.ReadCopyStart(getLogPath(directory, id), council.ID())
		return start
	}

	t.Run("the members and the archive delete", func(t *testing.T) {
		runMembers(t, directory, 0)
		bucket := require.Value(archive.Open(config, council.ID()))
		require.WaitUntil(t, counciltest.Timeout, "no disk and no bucket has the first segment", func() bool {
			_, err := bucket.FindSegment(t.Context(), 0)
			return errors.Is(err, segment.ErrUnavailable) && len(listStoringMembers(directory, oldest)) == 0
		})
	})
	start := readStart(0)
	if start.LogSize < requestCount/8 || start.LogSize > requestCount/2 {
		t.Fatalf("the log starts at index %d, expected a part of the first %d", start.LogSize, requestCount/2)
	}

	require.NoError(t, os.RemoveAll(filepath.Dir(getLogPath(directory, newID))))
	require.NoError(t, os.Remove(filepath.Join(provision.GetMemberPath(directory, newID), archive.ConfigFile)))
	runMembers(t, directory, newID)
	newMember := client.New(council, client.Options{Members: []certificate.MemberID{newID}, MaxPinAge: maxDuration})
	defer newMember.Close()
	require.WaitUntil(t, counciltest.Timeout, "the new member has the retained log", func() bool { return readStart(newID) == start })
	ctx := counciltest.NewContext(t)
	// The file is visible before its directory is synced, and the member states its start only after that.
	require.WaitUntil(t, counciltest.Timeout, "the new member states its start", func() bool {
		httpClient, baseURL, err := councilClient.HTTPClient(auditor, newID)
		require.NoError(t, err)
		response, err := httpClient.Do(require.Value(http.NewRequestWithContext(ctx, http.MethodGet, baseURL+segment.RoutePrefix+"tip", nil)))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return response.Header.Get(segment.LogStartHeader) != ""
	})
	for _, index := range []uint64{start.LogSize, requestCount / 2, requestCount} {
		require.Value(newMember.Prove(ctx, auditor, index))
	}
	reader := audit.NewReader(audit.Config{
		Council: councilClient.Council, Member: new(certificate.MemberID(newID)), Timeout: counciltest.Timeout, Layout: smallLayout,
		Connect: func(id certificate.MemberID) (*http.Client, string, error) {
			return councilClient.HTTPClient(auditor, id)
		},
	})
	require.Equal(t, "the start that an audit states", require.Value(reader.Replay(ctx, audit.ReplayOptions{})).RetainedFromIndex, start.LogSize)
	require.Value(reader.Replay(ctx, audit.ReplayOptions{Full: true, Shard: audit.Shard{Number: 1, Count: 20}}))
}

func TestMemberThatMissedALegalHoldDeletesNothing(t *testing.T) {
	t.Parallel()
	const id = 0
	directory, oldest := generateExpiringCouncil(t)
	var holdIndex uint64
	t.Run("the others commit a hold", func(t *testing.T) {
		startMembersWithoutStorageTasks(t, directory, 1, 2, 3)
		holdIndex = placeHold(t, directory)
	})
	messages := runSelectedMembers(t, directory, id, id)
	require.WaitUntil(t, counciltest.Timeout, "the member has polled its peers in vain", func() bool { return countMessages(messages, "cannot confirm the membership") > 0 })
	startMembersWithoutStorageTasks(t, directory, 1, 2, 3)
	waitUntilProved(t, directory, id, holdIndex)
	require.Equal(t, "the members that store the first segment", len(listStoringMembers(directory, oldest)), 4)
}
