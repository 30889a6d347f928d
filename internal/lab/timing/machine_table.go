package timing

import (
	"fmt"
	"io"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/tracing"
)

var cpuNames = map[tracing.Kind]string{tracing.StolenTime: "stolen time", tracing.RunDelay: "run delay"}

// measureCores returns the sum of the durations that were recorded from start until before end, divided by that time.
func (m *memberTrace) measureCores(kind tracing.Kind, start, end certificate.Timestamp) float64 {
	events := m.selectEvents(kind, start, end)
	var microseconds int64
	for _, event := range events {
		microseconds += event.Value
	}
	if kind == tracing.Write {
		return float64(microseconds) / float64(end-start)
	}
	// A sample covers one interval, or more if it was late.
	return float64(microseconds) / float64(max(int64(len(events))*tracing.UsageInterval.Microseconds(), int64(end-start)))
}

// writeMachines writes what the members' machines used. It assumes that each has one member.
func writeMachines(table io.Writer, members []*memberTrace, leader *memberTrace, start, end certificate.Timestamp) {
	fmt.Fprintf(table, "cores of a machine\tmedian\t90%%\thighest\tleader %d at %s\n", leader.ID, leader.Site)
	writeRow := func(name string, measure func(*memberTrace) float64) {
		var values []float64
		for _, member := range members {
			values = append(values, measure(member))
		}
		slices.Sort(values)
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.2f\t%.2f\n", name, getPercentile(values, 50), getPercentile(values, 90), getPercentile(values, 100), measure(leader))
	}
	measureSum := func(member *memberTrace, kinds ...tracing.Kind) (cores float64) {
		for _, kind := range kinds {
			cores += member.measureCores(kind, start, end)
		}
		return cores
	}
	writeKind := func(name string, kind tracing.Kind) {
		writeRow(name, func(member *memberTrace) float64 { return measureSum(member, kind) })
	}
	writeKind("the member computes", tracing.UserTime)
	writeKind("its system calls", tracing.SystemTime)
	writeRow("other processes and the kernel", func(member *memberTrace) float64 {
		return measureSum(member, tracing.BusyTime) - measureSum(member, tracing.UserTime, tracing.SystemTime)
	})
	writeKind("stolen by the hypervisor", tracing.StolenTime)
	writeKind("idle", tracing.IdleTime)
	writeKind("threads that wait for a core", tracing.RunDelay)
	writeKind("WAL writes in progress", tracing.Write)
	fmt.Fprintln(table)
}
