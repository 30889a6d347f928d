package timing

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/tracing"
)

// lastMemberCount is the number of members that writeLastMembers lists.
const lastMemberCount = 5

// writeSteps writes when half of the members, 90% and the last had passed each step. It leaves out a member that skipped the step.
func writeSteps(table io.Writer, blocks []*block) {
	fmt.Fprintln(table, "ms after the cut\tmedian block: half\t90%\tlast\tp99 of blocks: half\t90%\tlast\tlimit: half\t90%\tlast")
	for current, name := range stepNames {
		fmt.Fprint(table, name)
		writeColumns := func(blockPercent int, getCourse func(*block) *course) {
			for _, memberPercent := range []int{50, 90, 100} {
				var times []int64
				for _, next := range blocks {
					sorted := slices.DeleteFunc(getCourse(next).sortBy(step(current)), func(p passage) bool { return p.steps[current] > p.steps[stepCommit] })
					if len(sorted) > 0 {
						times = append(times, getPercentile(sorted, memberPercent).steps[current])
					}
				}
				slices.Sort(times)
				fmt.Fprintf(table, "\t%.1f", convertToMilliseconds(getPercentile(times, blockPercent)))
			}
		}
		writeColumns(50, func(b *block) *course { return b.actual })
		writeColumns(99, func(b *block) *course { return b.actual })
		writeColumns(50, func(b *block) *course { return b.limit })
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table)
}

var activityNames = [stepCount]string{"waiting for the cut", "building", "WAL write, prepare", "waiting for prepare votes", "WAL write, commit", "waiting for commit votes"}

// getDuration returns the milliseconds from the previous step to current. A step that the member skipped ends with its commit.
func (p passage) getDuration(current step) float64 {
	var start, end int64
	for _, next := range p.steps[:current+1] {
		start, end = end, min(max(end, next), p.steps[stepCommit])
	}
	return convertToMilliseconds(end - start)
}

// writeShares writes what the first 90% of the members to commit a block did until then.
func writeShares(table io.Writer, blocks []*block) {
	var first passages
	for _, next := range blocks {
		first = append(first, next.actual.passages[:(len(next.actual.passages)*90+99)/100]...)
	}
	total := computeMean(first, func(p passage) float64 { return convertToMilliseconds(p.steps[stepCommit]) })
	fmt.Fprintln(table, "the first 90% of members, from cut to commit\tmean ms\t%")
	for current, name := range activityNames {
		mean := computeMean(first, func(p passage) float64 { return p.getDuration(step(current)) })
		fmt.Fprintf(table, "%s\t%.1f\t%.0f\n", name, mean, 100*mean/total)
	}
	fmt.Fprintln(table)
}

// writeLastMembers writes the members that committed last most often, and how long their steps of those blocks took.
func writeLastMembers(table io.Writer, blocks []*block, start, end certificate.Timestamp) {
	byMember := map[*memberTrace]passages{}
	for _, next := range blocks {
		last := getPercentile(next.actual.passages, 100)
		byMember[last.member] = append(byMember[last.member], last)
	}
	members := slices.SortedFunc(maps.Keys(byMember), func(a, b *memberTrace) int {
		return cmp.Or(cmp.Compare(len(byMember[b]), len(byMember[a])), cmp.Compare(a.ID, b.ID))
	})
	fmt.Fprintln(table, "last to commit\t% of blocks\tms for: cut\tbuilding\twrite\tprepare votes\twrite\tcommit votes\tcores: busy\tstolen\trun delay")
	for _, member := range members[:min(len(members), lastMemberCount)] {
		fmt.Fprintf(table, "%d at %s\t%d", member.ID, member.Site, 100*len(byMember[member])/len(blocks))
		for current := range stepCount {
			fmt.Fprintf(table, "\t%.1f", computeMean(byMember[member], func(p passage) float64 { return p.getDuration(current) }))
		}
		for _, kind := range []tracing.Kind{tracing.BusyTime, tracing.StolenTime, tracing.RunDelay} {
			fmt.Fprintf(table, "\t%.2f", member.measureCores(kind, start, end))
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table)
}
