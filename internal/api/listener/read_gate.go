package listener

import (
	"runtime"
	"sync"
)

// readsPerYield is the number of reads whose work may be ahead of any other goroutine.
const readsPerYield = 16

// readGate gives the API a lower priority than the rest of the member, for which Go has no mechanism. Without it, each of
// thousands of connections adds its work to the scheduler's queue, and a preempted consensus turn waits behind all of that.
type readGate struct {
	mutex     sync.Mutex
	readCount int
}

// pass follows a read. One in readsPerYield waits for the goroutines that are runnable, and the later reads wait for that one.
func (g *readGate) pass() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.readCount++
	if g.readCount%readsPerYield == 0 {
		runtime.Gosched()
	}
}
