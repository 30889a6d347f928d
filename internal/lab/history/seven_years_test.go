package history

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// openHistory returns the council in $BULWARK_HISTORY, which `bulwark-lab history` made, with a fresh copy of its log.
func openHistory(b *testing.B) (directory string, layout segment.Layout) {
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

// startAuditedMembers starts four members, and returns a function that makes a reader of them.
func startAuditedMembers(t testing.TB, directory string, options member.Options) func() *audit.Reader {
	for id := range certificate.MemberID(4) {
		options.Directory = provision.GetMemberPath(directory, id)
		startMember(t, options)
	}
	councilClient, auditor, err := provision.Connect(directory, "auditor-0")
	require.NoError(t, err)
	t.Cleanup(func() { councilClient.Close() })
	return func() *audit.Reader {
		return audit.NewReader(audit.Config{
			Council: councilClient.Council, Timeout: counciltest.Timeout, Layout: options.Ledger.Store.Layout, Site: "any",
			Connect: func(id certificate.MemberID) (*http.Client, string, error) {
				return councilClient.HTTPClient(auditor, id)
			},
			OnWarning: func(err error) { t.Log(err) },
		})
	}
}

// BenchmarkSearch needs a history with --search-index. It searches a tenth of the indexed segments, and then all, for the median principal and
// resource of the first entries, and for a pattern that needs a scan. The processor time includes the members', which run no storage task.
func BenchmarkSearch(b *testing.B) {
	directory, layout := openHistory(b)
	newReader := startAuditedMembers(b, directory, member.Options{Ledger: ledger.Options{Store: logstore.Options{Layout: layout}}, StorageTaskInterval: maxDuration})
	principals, resources := map[string]int{}, map[string]int{}
	require.Value(newReader().Search(b.Context(), logrecord.Filter{Range: logrecord.Range{ToIndex: 300_000}, Outcome: certificate.OutcomeApproved}, func(record logrecord.Record) bool {
		principals[record.Request.Principal]++
		resources[record.Request.Resource]++
		return true
	}))
	findMedian := func(counts map[string]int) string {
		return slices.SortedFunc(maps.Keys(counts), func(x, y string) int { return cmp.Or(counts[x]-counts[y], cmp.Compare(x, y)) })[len(counts)/2]
	}
	principal, resource := findMedian(principals), findMedian(resources)
	ctx, segments := b.Context(), require.Value(logstore.ListSegmentFiles(logstore.GetSegmentsPath(getLogPath(directory, 0))))
	indexedCount := len(segments) - 4 // no kept snapshot has the roots of the last ones
	for _, segmentCount := range []int{indexedCount / 10, indexedCount / 10 * 10} {
		selection := logrecord.Range{ToIndex: segments[segmentCount].Start.LogSize}
		search := func(filter logrecord.Filter) func(*testing.B) {
			filter.Range = selection
			return func(*testing.B) {
				require.Value(newReader().Search(ctx, filter, func(logrecord.Record) bool { return true }))
			}
		}
		byPrincipal, takeRow := logrecord.Filter{Range: selection, Principal: principal}, func(*audit.ReportRow) bool { return true }
		jobs := map[string]func(*testing.B){
			"principal": search(byPrincipal), "resource": search(logrecord.Filter{Resource: resource}), "scan": search(logrecord.Filter{Resource: "?" + resource[1:]}),
			"report":      func(*testing.B) { require.Value(newReader().ReportAll(ctx, byPrincipal, takeRow)) },
			"report-scan": func(*testing.B) { require.Value(newReader().Report(ctx, byPrincipal, takeRow)) },
			"parquet": func(b *testing.B) {
				export := require.Value(newReader().OpenParquetExport(b.TempDir(), byPrincipal))
				defer export.Close()
				require.Value(export.Update(ctx, nil))
			},
		}
		for _, name := range slices.Sorted(maps.Keys(jobs)) {
			b.Run(fmt.Sprintf("entries=%d/%s", selection.ToIndex, name), func(b *testing.B) {
				previousTime := readProcessorTime(b)
				for b.Loop() {
					jobs[name](b)
				}
				b.ReportMetric((readProcessorTime(b)-previousTime).Seconds()/float64(b.N), "cpu-s/op")
			})
		}
	}
}

func readProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkAuditor measures, against four idle members, the start of a shard and the update of a mirror that lacks almost nothing.
func BenchmarkAuditor(b *testing.B) {
	directory, layout := openHistory(b)
	newReader := startAuditedMembers(b, directory, member.Options{Ledger: ledger.Options{Store: logstore.Options{Layout: layout}}})
	ctx, mirrorPath := b.Context(), b.TempDir()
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
