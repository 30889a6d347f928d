package ordering

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/wire"
)

func runTasksConcurrently(taskCount, _ int, task func(index int)) {
	var group sync.WaitGroup
	for index := range taskCount {
		group.Go(func() { task(index) })
	}
	group.Wait()
}

func TestParallelJobVerifiesEachInputAndFindsTheForgedGroup(t *testing.T) {
	const forgedGroup = 2
	groupSizes := []int{1, 70, 3, 0, 2, 90}
	for _, threadCount := range []int{1, 2, 3, 16} {
		t.Run(fmt.Sprint(threadCount), func(t *testing.T) {
			h := startHarness(t, 1)
			job := &Job{cut: &heldCut{message: &wire.Cut{Time: h.getTime()}}, seenKeys: new(state.KeyFilter)}
			inputCount := 0
			for index, size := range groupSizes {
				inputs := h.makeInputs(size)
				for i := 0; index == forgedGroup && i < size; i++ {
					inputs[i][len(inputs[i])-40]++ // in the signature
				}
				job.groups, inputCount = append(job.groups, jobGroup{inputs: inputs, isEager: true}), inputCount+size
			}
			job.RunInParallel(h.config.Machine, threadCount, runTasksConcurrently)
			if !slices.Equal(job.work.ForgedGroups, []int{forgedGroup}) || job.work.Cost != inputCount {
				t.Errorf("the forged groups are %v and the cost is %d, expected [%d] and %d", job.work.ForgedGroups, job.work.Cost, forgedGroup, inputCount)
			}
			draft := &state.Draft{Height: 1, Block: state.BlockContext{Time: h.getTime()}}
			for _, group := range job.groups {
				draft.Sources = append(draft.Sources, state.Source{group.candidates})
			}
			if selection := h.config.Machine.Select(nil, draft); !selection.Required.IsEmpty() || !slices.Equal(selection.ForgedSources, []int{forgedGroup}) {
				t.Errorf("the selection requires %d verifications and has the forged sources %v, expected 0 and [%d]",
					countInputs(&selection.Required), selection.ForgedSources, forgedGroup)
			}
		})
	}
}
