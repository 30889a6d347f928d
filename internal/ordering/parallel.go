package ordering

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bulwark-council/bulwark/internal/state"
)

// minThreadInputCount is the number of inputs that are worth another thread's wake-up, and the higher cost of a signature in a smaller batch.
const minThreadInputCount = 64

// runTasks calls task for each index below taskCount, on the caller's goroutine and up to threadCount - 1 others.
// It does not wait for a goroutine that has yet to take a task, so a busy machine adds no delay.
func runTasks(taskCount, threadCount int, task func(index int)) {
	var nextIndex atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(taskCount)
	takeTasks := func() {
		for index := int(nextIndex.Add(1)) - 1; index < taskCount; index = int(nextIndex.Add(1)) - 1 {
			task(index)
			unfinished.Done()
		}
	}
	for range min(threadCount, taskCount) - 1 {
		go takeTasks()
	}
	takeTasks()
	unfinished.Wait()
}

func countInputs(work *state.Verification) (count int) {
	for _, group := range work.Groups {
		count += len(group)
	}
	return count
}

// splitVerification divides each group of work among partCount parts, so a group has the same index in all. The first part has the change sets.
func splitVerification(work *state.Verification, partCount int) []state.Verification {
	parts := make([]state.Verification, partCount)
	parts[0].ChangeSets = work.ChangeSets
	for i := range parts {
		parts[i].Groups = make([][]*state.Input, len(work.Groups))
		for j, group := range work.Groups {
			remainder := j % partCount // so that small groups do not all go to one part
			parts[i].Groups[j] = group[(len(group)*i+remainder)/partCount : (len(group)*(i+1)+remainder)/partCount]
		}
	}
	return parts
}

// verifyInParallel is Machine.Verify on up to threadCount threads.
func verifyInParallel(machine *state.Machine, work *state.Verification, threadCount int) {
	threadCount = min(threadCount, countInputs(work)/minThreadInputCount)
	if threadCount < 2 {
		machine.Verify(work)
		return
	}
	parts := splitVerification(work, threadCount)
	runTasks(len(parts), threadCount, func(index int) {
		parts[index].PartCount = len(parts)
		machine.Verify(&parts[index])
	})
	for _, part := range parts {
		work.ForgedGroups, work.Evidence = append(work.ForgedGroups, part.ForgedGroups...), append(work.Evidence, part.Evidence...)
		work.Cost, work.ChangeSetCost = work.Cost+part.Cost, work.ChangeSetCost+part.ChangeSetCost
	}
	slices.Sort(work.ForgedGroups)
	work.ForgedGroups = slices.Compact(work.ForgedGroups)
}
