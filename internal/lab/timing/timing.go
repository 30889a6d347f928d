// Package timing shows where the time of a run went, from the members' traces and the clients' histories.
package timing

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/tracing"
)

const (
	// maxWait bounds the search for the steps of a block or a request.
	maxWait = 30 * time.Second
	// maxClockError is what may remain of the difference between two aligned clocks.
	maxClockError = 2 * time.Millisecond
)

// Run is what the machines of one run recorded.
type Run struct {
	Membership *certificate.Membership
	// Histories has the honest clients' records of each load machine.
	Histories [][]*record.Record
	traces    []*memberTrace
}

// AddTrace reads the trace of member at path. A member that never ran has none.
func (r *Run) AddTrace(member certificate.Member, path string) error {
	events, err := tracing.ReadEvents(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	// Concurrent goroutines may record their events out of order.
	for _, sameKind := range events {
		slices.SortStableFunc(sameKind, func(a, b tracing.Event) int { return cmp.Compare(a.Time, b.Time) })
	}
	r.traces = append(r.traces, &memberTrace{Member: member, events: events})
	return nil
}

// WriteTables writes the tables of the requests that were scheduled, and the blocks that were cut, from start until before end.
func (r *Run) WriteTables(output io.Writer, start, end certificate.Timestamp) error {
	if len(r.traces) < r.Membership.QuorumSize() {
		return fmt.Errorf("the run has %d traces, expected at least %d: it needs --profile", len(r.traces), r.Membership.QuorumSize())
	}
	members := alignClocks(r.traces, start, end)
	// A member that is down or cut off in the second half of the period does not lower the limits.
	voters := slices.DeleteFunc(slices.Clone(members), func(member *memberTrace) bool {
		return len(member.selectEvents(tracing.PrepareVote, start+(end-start)/2, end)) == 0
	})
	if len(voters) < r.Membership.QuorumSize() {
		voters = members
	}
	blocks := listBlocks(members, voters, r.Membership.QuorumSize())
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	var histories [][]*record.Record
	for _, history := range r.Histories {
		histories = append(histories, record.SelectWindow(history, start, end))
	}
	requests := traceRequests(histories, members, blocks)
	writeGroup := func(name string, classes ...record.Class) {
		selected := slices.DeleteFunc(slices.Clone(requests), func(candidate *request) bool { return !slices.Contains(classes, candidate.Class) })
		if len(selected) > 0 {
			fmt.Fprintf(table, "The traces cover %d of %d %s.\n", len(selected), len(record.SelectClasses(slices.Concat(histories...), classes...)), name)
			writeRequests(table, selected)
		}
	}
	writeGroup("requests", record.Normal, record.Urgent)
	writeGroup("redemptions", record.Redeem)
	blocks = slices.DeleteFunc(blocks, func(candidate *block) bool { return candidate.cutAt < start || candidate.cutAt >= end })
	if len(blocks) == 0 {
		fmt.Fprint(table, "The traces cover no block.\n\n")
		return table.Flush()
	}
	fmt.Fprintf(table, "The traces cover %d blocks.\n", len(blocks))
	writeSteps(table, blocks)
	writeShares(table, blocks)
	writeMachines(table, members, blocks[len(blocks)/2].leader, start, end)
	writeLastMembers(table, blocks, start, end)
	return table.Flush()
}

// getPercentile returns the element of sorted with the nearest rank.
func getPercentile[T any](sorted []T, percent int) T {
	return sorted[max(1, (len(sorted)*percent+99)/100)-1]
}

// computeMean returns 0 for no elements.
func computeMean[T any](elements []T, getValue func(T) float64) (mean float64) {
	for _, element := range elements {
		mean += getValue(element) / float64(len(elements))
	}
	return mean
}

func convertToMilliseconds(microseconds int64) float64 { return float64(microseconds) / 1000 }
