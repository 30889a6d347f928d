package lab

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"github.com/bulwark-council/bulwark/internal/lab/record"
)

// WriteText writes the summary for a terminal.
func (s *Summary) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\toffered\tfailed\tcertified/s\tp50 ms\tp99 ms\tp99.9 ms\tmax ms")
	addRow := func(name string, row record.Statistics) {
		if row.OfferedCount == 0 {
			return
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%.0f", name, row.OfferedCount, row.FailedCount, row.CertifiedPerSecond)
		for _, latency := range []float64{row.P50, row.P99, row.P999, row.Max} {
			fmt.Fprintf(table, "\t%.1f", restoreInfinity(latency))
		}
		fmt.Fprintln(table)
	}
	addRow("all", s.Statistics)
	for _, site := range slices.Sorted(maps.Keys(s.Sites)) {
		addRow("  "+site, s.Sites[site])
	}
	addRow("  urgent", s.Urgent)
	addRow("cold", s.Cold)
	addRow("flood", s.Flood)
	if s.Redeem != nil {
		s.Redeem.addRows(addRow)
	}
	for _, window := range s.FaultWindows {
		addRow(fmt.Sprintf("%s at %v s", window.Kind, window.StartSeconds), window.Statistics)
		addRow("  redemptions", window.Redeem)
		addRow("  before", window.Before)
		addRow("  settled", window.Settled)
		addRow("  recovered", window.Recovered)
	}
	fmt.Fprintf(table, "\nLongest gap %.0f ms; view changes %s, convictions %s, rejoins %s.\n", s.LongestGap, s.ViewChangeCount, s.EvidenceCount, s.RejoinCount)
	if s.Redeem != nil {
		s.Redeem.writeCounts(table)
	}
	s.WriteStages(table)
	if s.Capacity > 0 {
		fmt.Fprintf(table, "Capacity before the load: %.0f requests/s.\n", s.Capacity)
	}
	for _, window := range s.FaultWindows {
		if window.CommittedCount > 0 {
			fmt.Fprintf(table, "During %s at %v s: %d requests committed, %.0f%% of them to a waiting client.\n",
				window.Kind, window.StartSeconds, window.CommittedCount, 100*float64(window.DeliveredCount)/float64(window.CommittedCount))
		}
		if window.Recovery != nil {
			fmt.Fprintf(table, "After %s at %v s: latency is normal in %.0f ms.\n", window.Kind, window.StartSeconds, restoreInfinity(*window.Recovery))
		}
	}
	if s.MemberCount > 0 {
		fmt.Fprintf(table, "%d members: %.1f CPU seconds (clients %.1f), largest RSS %d MiB, %.1f MB between sites, %.0f bytes an entry on disk.\n",
			s.MemberCount, s.MemberCPUSeconds, s.LoadCPUSeconds, s.MaxMemberRSSBytes>>20, float64(s.InterSiteBytes)/1e6, s.DiskBytesPerEntry)
	}
	if s.HaltReason != "" {
		fmt.Fprintf(table, "More disks were lost than the council tolerates: %s\n", s.HaltReason)
	}
	fmt.Fprintf(table, "Violations: %d\n", len(s.Violations))
	for _, violation := range s.Violations {
		fmt.Fprintf(table, "  %q\n", violation)
	}
	return table.Flush()
}
