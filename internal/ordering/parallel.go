package ordering

import (
	"slices"

	"github.com/bulwark-council/bulwark/internal/state"
)

// minThreadInputCount is the number of inputs that are worth another thread's wake-up, and the higher cost of a signature in a smaller batch.
const minThreadInputCount = 64

// TaskRunner calls task for each index below taskCount, on the caller's goroutine and up to threadCount - 1 others, and waits for those calls.
type TaskRunner func(taskCount, threadCount int, task func(index int))

func runTasksInOrder(taskCount, _ int, task func(index int)) {
	for index := range taskCount {
		task(index)
	}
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
func verifyInParallel(machine *state.Machine, work *state.Verification, threadCount int, runTasks TaskRunner) {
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
