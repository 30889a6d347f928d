package history

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// dropPageCache evicts the files of a log from the kernel's page cache.
func dropPageCache(b *testing.B, logPath string) {
	paths, err := filepath.Glob(filepath.Join(logPath, "segments", "*"))
	require.NoError(b, err)
	for _, path := range append(paths, filepath.Join(logPath, "active")) {
		file, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, file.Close())
	}
}

func readPeakMemoryMiB(b *testing.B, pid int) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(b, err)
	kibibytes, err := strconv.ParseFloat(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]), 64)
	require.NoError(b, err)
	return kibibytes / 1024
}

// BenchmarkMember restarts one member of the council in $BULWARK_HISTORY, which
// `bulwark-lab history` made, and then reads random entries from it. Each phase
// starts with a cold page cache. Latencies include the client's verification.
func BenchmarkMember(b *testing.B) {
	const id = 1
	directory := os.Getenv("BULWARK_HISTORY")
	if directory == "" {
		b.Skip("BULWARK_HISTORY is not set")
	}
	processes, memberClient, auditor := startCouncil(b, directory, id)
	config, err := memberdir.LoadConfig(provision.GetMemberPath(directory, id))
	require.NoError(b, err)
	ctx := counciltest.NewContext(b)

	processes.Kill(id)
	dropPageCache(b, getLogPath(directory, id))
	startedAt := time.Now()
	require.NoError(b, processes.StartMembers(id))
	require.WaitUntil(b, counciltest.Timeout, "the member votes", func() bool {
		response, err := http.Get("http://" + config.MetricsListen + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	b.ReportMetric(time.Since(startedAt).Seconds(), "start-s")

	tip, err := memberClient.GetLatestHeader(ctx)
	require.NoError(b, err)
	measure := func(name string, read func(ordinal int)) {
		dropPageCache(b, getLogPath(directory, id))
		latencies := make([]float64, 2000)
		for i := range latencies {
			sentAt := time.Now()
			read(i)
			latencies[i] = time.Since(sentAt).Seconds() * 1000
		}
		slices.Sort(latencies)
		b.ReportMetric(latencies[len(latencies)/2], name+"-p50-ms")
		b.ReportMetric(latencies[len(latencies)*99/100], name+"-p99-ms")
	}
	var lookups []func()
	measure("prove", func(int) {
		index := rand.Uint64N(tip.Header.LogSize)
		proved, err := memberClient.Prove(ctx, auditor, index)
		require.NoError(b, err)
		if request := proved.Entry.Request; request != nil {
			lookups = append(lookups, func() {
				if found, err := memberClient.Get(ctx, auditor, request.Principal, request.ID); err != nil || found.Certificate.Index != index {
					b.Fatalf("request %s is not found at index %d: %v", request.ID, index, err)
				}
			})
		}
	})
	measure("lookup", func(ordinal int) { lookups[ordinal%len(lookups)]() })
	pidText := require.Value(os.ReadFile(filepath.Join(provision.GetMemberPath(directory, id), memberdir.PIDFile)))
	pid := require.Value(strconv.Atoi(strings.TrimSpace(string(pidText))))
	b.ReportMetric(readPeakMemoryMiB(b, pid), "peak-MiB")
	b.ReportMetric(float64(tip.Header.LogSize), "entries")
	b.ReportMetric(0, "ns/op")
}
