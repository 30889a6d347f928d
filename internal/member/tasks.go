package member

import (
	"sync"
	"sync/atomic"
)

// runTasks is an ordering.TaskRunner. It does not wait for a goroutine that has yet to take a task, so a busy machine adds no delay.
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
