// Package virtualtime runs tests on the fake clock of package synctest, also under the race detector.
package virtualtime

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// Test is [synctest.Test]. Under the race detector, GOMAXPROCS is 1 while any such test runs.
//
// The runtime of Go 1.26 runs an expired timer on the thread that sets or reads it, with one race
// context for the whole bubble. Two threads that do so at once corrupt that context and crash the
// process (https://go.dev/issue/78156). The detector finds races by their missing synchronization,
// so it also finds them on one thread.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if isRaceDetectorEnabled {
		threadLimit.acquire()
		defer threadLimit.release()
	}
	synctest.Test(t, test)
}

var threadLimit singleThreadLimit

// singleThreadLimit keeps GOMAXPROCS at 1 while it has holders.
type singleThreadLimit struct {
	mutex               sync.Mutex
	holderCount         int
	previousThreadCount int
}

func (l *singleThreadLimit) acquire() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.holderCount == 0 {
		l.previousThreadCount = runtime.GOMAXPROCS(1)
	}
	l.holderCount++
}

func (l *singleThreadLimit) release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.holderCount--
	if l.holderCount == 0 {
		runtime.GOMAXPROCS(l.previousThreadCount)
	}
}
