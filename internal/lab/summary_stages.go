package lab

import (
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/bulwark-council/bulwark/internal/lab/harness"
)

// stageSample matches the buckets and sums of the members' stage histogram, in the Prometheus text format.
var stageSample = regexp.MustCompile(`(?m)^bulwark_request_stage_seconds_(?:bucket|sum)\{stage="(\w+)"(?:,le="([^"]+)")?\} (\S+)$`)

// stageOrder lists the stages in the order in which a request passes them.
var stageOrder = []string{"admit", "verify", "order", "commit", "respond"}

// StageSummary describes one stage of the requests that the members answered, floods and copies included.
// A member that was restarted reports only those since then. P99 and Max are the upper bounds of histogram buckets, which are 41% apart.
type StageSummary struct {
	Mean float64 `json:"mean_ms"`
	P99  float64 `json:"p99_ms"`
	Max  float64 `json:"max_ms"`
}

// stageHistogram is the sum of the members' histograms for one stage.
type stageHistogram struct {
	totalSeconds float64
	// counts is cumulative, and indexed by the bucket's upper bound in seconds.
	counts map[float64]float64
}

// readStageSamples returns the lines that match stageSample in the metrics that the members of the council in directory have left.
// They are only for diagnosis, so it skips a missing file.
func readStageSamples(directory string) (samples []string) {
	paths, _ := filepath.Glob(filepath.Join(directory, "members", "*", harness.MetricsFile))
	for _, path := range paths {
		metrics, _ := os.ReadFile(path)
		samples = append(samples, stageSample.FindAllString(string(metrics), -1)...)
	}
	return samples
}

// summarizeStages adds up the histograms in samples, which readStageSamples returned.
func summarizeStages(samples []string) map[string]StageSummary {
	histograms := map[string]*stageHistogram{}
	for _, sample := range samples {
		if match := stageSample.FindStringSubmatch(sample); match != nil {
			name := match[1]
			if histograms[name] == nil {
				histograms[name] = &stageHistogram{counts: map[float64]float64{}}
			}
			value, _ := strconv.ParseFloat(match[3], 64)
			if bound, err := strconv.ParseFloat(match[2], 64); err == nil {
				histograms[name].counts[bound] += value
			} else {
				histograms[name].totalSeconds += value
			}
		}
	}
	summaries := map[string]StageSummary{}
	for name, histogram := range histograms {
		if count := histogram.counts[math.Inf(1)]; count > 0 {
			summaries[name] = StageSummary{Mean: 1000 * histogram.totalSeconds / count, P99: histogram.findBound(0.99 * count), Max: histogram.findBound(count)}
		}
	}
	return summaries
}

// findBound returns the lowest finite bound, in milliseconds, that count observations do not exceed, or else the highest.
func (h *stageHistogram) findBound(count float64) (milliseconds float64) {
	for _, bound := range slices.Sorted(maps.Keys(h.counts)) {
		if !math.IsInf(bound, 1) {
			milliseconds = 1000 * bound
		}
		if h.counts[bound] >= count {
			break
		}
	}
	return milliseconds
}

// WriteStages writes one line with the stages, if they were measured.
func (s *Summary) WriteStages(output io.Writer) {
	var parts []string
	for _, name := range stageOrder {
		if stage, found := s.MemberStages[name]; found {
			parts = append(parts, fmt.Sprintf("%s %.1f (%.1f)", name, stage.Mean, stage.P99))
		}
	}
	if len(parts) > 0 {
		fmt.Fprintf(output, "Mean (p99) ms in the members' stages: %s.\n", strings.Join(parts, ", "))
	}
}
