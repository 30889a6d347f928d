package timing

import (
	"fmt"
	"io"

	"github.com/bulwark-council/bulwark/internal/lab/tracing"
)

// writeRequests writes the means of the typical requests, which are the middle fifth, and of the slowest 1%. requests is sorted by wait.
func writeRequests(table io.Writer, requests []*request) {
	typical, slowest := requests[len(requests)*2/5:len(requests)*3/5+1], requests[len(requests)*99/100:]
	writeRow := func(name string, getValue func(*request) float64, limit string) {
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%s\n", name, computeMean(typical, getValue), computeMean(slowest, getValue), limit)
	}
	writeDuration := func(name string, getDuration func(*phaseDurations) int64) {
		getLimit := func(r *request) float64 { return convertToMilliseconds(getDuration(&r.limit)) }
		writeRow(name, func(r *request) float64 { return convertToMilliseconds(getDuration(&r.actual)) },
			fmt.Sprintf("%.1f\t%.1f", computeMean(typical, getLimit), computeMean(slowest, getLimit)))
	}
	fmt.Fprintln(table, "phase, ms\ttypical\tslowest 1%\tlimit of typical\tof slowest")
	for index, name := range phaseNames {
		writeDuration(name, func(durations *phaseDurations) int64 { return durations[index] })
	}
	writeDuration("total", (*phaseDurations).computeTotal)

	for _, role := range []struct {
		name      string
		getMember func(*request) *memberTrace
	}{
		{"origin", func(r *request) *memberTrace { return r.origin }},
		{"leader", func(r *request) *memberTrace { return r.block.leader }},
		{"last prepare voter", func(r *request) *memberTrace { return r.block.actual.prepareVoter.member }},
	} {
		for _, kind := range []tracing.Kind{tracing.StolenTime, tracing.RunDelay} {
			writeRow(fmt.Sprintf("%s of the %s, %% of a core", cpuNames[kind], role.name), func(r *request) float64 {
				return 100 * role.getMember(r).measureCores(kind, r.submittedAt, r.committedAt.Add(tracing.UsageInterval))
			}, "\t")
		}
	}
	writePercent := func(name string, isTrue func(*request) bool) {
		writeRow(name, func(r *request) float64 {
			if isTrue(r) {
				return 100
			}
			return 0
		}, "\t")
	}
	writePercent("origin at another site, %", func(r *request) bool { return r.origin.Site != r.Site })
	writePercent("answered by another member, %", func(r *request) bool { return r.origin.ID != r.responderID })
	fmt.Fprintln(table)
}
