package virtualtime_test

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

// With synctest.Test and the race detector, this test crashes the process.
func TestConcurrentExpiredTimersAllFire(t *testing.T) {
	const goroutineCount, timersPerGoroutine = 6, 20_000
	threadCount := runtime.GOMAXPROCS(0)
	var firedCount atomic.Int64
	virtualtime.Test(t, func(*testing.T) {
		var group sync.WaitGroup
		for range goroutineCount {
			group.Go(func() {
				for range timersPerGoroutine {
					fired := make(chan struct{})
					time.AfterFunc(0, func() { firedCount.Add(1); close(fired) })
					<-fired
				}
			})
		}
		group.Wait()
		synctest.Wait()
	})
	if count := firedCount.Load(); count != goroutineCount*timersPerGoroutine {
		t.Errorf("%d timers fired, expected %d", count, goroutineCount*timersPerGoroutine)
	}
	if count := runtime.GOMAXPROCS(0); count != threadCount {
		t.Errorf("GOMAXPROCS is %d after the test, expected %d", count, threadCount)
	}
}
