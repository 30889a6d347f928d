package history

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// openHistory returns the council in $BULWARK_HISTORY, which `bulwark-lab history` made, with a fresh copy of its log.
func openHistory(b *testing.B) (directory string, layout logstore.Layout) {
	directory = os.Getenv("BULWARK_HISTORY")
	if directory == "" {
		b.Skip("BULWARK_HISTORY is not set")
	}
	require.NoError(b, Install(directory, nil))
	b.ReportMetric(0, "ns/op")
	return directory, require.Value(readLayout(directory))
}

func reportSeconds(b *testing.B, name string, run func()) {
	startedAt := time.Now()
	run()
	b.ReportMetric(time.Since(startedAt).Seconds(), name+"-s")
}

// BenchmarkDeletion needs a history with --retention-days.
func BenchmarkDeletion(b *testing.B) {
	directory, layout := openHistory(b)
	local, _ := openLedger(b, directory, 0, layout)
	segmentCount := len(local.Store.ListSealed())
	reportSeconds(b, "delete", func() { require.NoError(b, local.DeleteExpired(b.Context(), nil)) })
	reportSeconds(b, "idle-pass", func() { require.NoError(b, local.DeleteExpired(b.Context(), nil)) })
	require.NoError(b, require.Value(local.Store.Prove(local.Store.GetStart().LogSize)).VerifyInclusion())
	b.ReportMetric(float64(segmentCount), "segments")
	b.ReportMetric(float64(segmentCount-len(local.Store.ListSealed())), "deleted")
}

// BenchmarkAuditor measures, against four idle members, the start of a shard and the update of a mirror that lacks almost nothing.
func BenchmarkAuditor(b *testing.B) {
	directory, layout := openHistory(b)
	for id := range certificate.MemberID(4) {
		startMember(b, member.Options{Directory: provision.GetMemberPath(directory, id), Ledger: ledger.Options{Store: logstore.Options{Layout: layout}}})
	}
	councilClient, auditor, err := provision.Connect(directory, "auditor-0")
	require.NoError(b, err)
	defer councilClient.Close()
	ctx, mirrorPath := b.Context(), b.TempDir()
	newReader := func() *audit.Reader {
		return audit.NewReader(audit.Config{
			Council: councilClient.Council, Timeout: counciltest.Timeout, Layout: layout, Site: "any",
			Connect: func(id certificate.MemberID) (*http.Client, string, error) {
				return councilClient.HTTPClient(auditor, id)
			},
		})
	}
	updateMirror := func(checksAll bool) {
		mirror := require.Value(newReader().OpenMirror(mirrorPath))
		defer mirror.Close()
		if checksAll {
			mirror.CheckAllFiles()
		}
		b.ReportMetric(float64(require.Value(mirror.Update(ctx, nil)).EntryCount), "entries")
	}
	updateMirror(false)
	reportSeconds(b, "mirror-update", func() { updateMirror(false) })
	reportSeconds(b, "mirror-check-all", func() { updateMirror(true) })
	var slowest time.Duration
	for number := range uint64(8) { // each shard has about one block
		startedAt := time.Now()
		require.Value(newReader().Replay(ctx, audit.ReplayOptions{Full: true, Shard: audit.Shard{Number: (number+1)*audit.MaxShardCount/8 - 1, Count: audit.MaxShardCount}}))
		slowest = max(slowest, time.Since(startedAt))
	}
	b.ReportMetric(slowest.Seconds(), "slowest-shard-start-s")
	b.ReportMetric(float64(len(require.Value(logstore.ListSegmentFiles(logstore.GetSegmentsPath(mirrorPath))))), "segments")
}
