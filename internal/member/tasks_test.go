package member

import (
	"slices"
	"testing"
)

func TestRunTasksRunsEachTaskOnceBeforeItReturns(t *testing.T) {
	for _, taskCount := range []int{0, 1, 2, 100} {
		for _, threadCount := range []int{0, 1, 3, 200} {
			runCounts := make([]int, taskCount)
			runTasks(taskCount, threadCount, func(index int) { runCounts[index]++ })
			if !slices.Equal(runCounts, slices.Repeat([]int{1}, taskCount)) {
				t.Errorf("with %d threads the tasks ran %v times, expected once each", threadCount, runCounts)
			}
		}
	}
}
