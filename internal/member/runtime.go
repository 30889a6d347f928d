package member

import (
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

// The garbage collector's default headroom equals the live heap. That is too
// little at normal load, where a small heap is collected many times a second,
// and too much at capacity, where the deduplication window dominates the heap.
const (
	minHeapHeadroom = 48 << 20
	maxHeapHeadroom = 80 << 20
	minGCPercent    = 40
	maxGCPercent    = 800
)

// Each collection also scans the stacks and buffers of all clients' connections, so a member with many collects less often.
const (
	// headroomPerStackByte adds about 180 KiB for a connection.
	headroomPerStackByte = 4
	// freeStackSize is the size of the stacks of a member that serves a few gateways.
	freeStackSize    = 8 << 20
	maxAddedHeadroom = 192 << 20
)

// heapSampleInterval is the mean number of allocated bytes between two samples of the heap profile. Each
// sample records a stack, which at the default interval of 512 KiB took 0.5% of a member's CPU time.
const heapSampleInterval = 4 << 20

// The rate must be set before the first samples, because the profile scales them all by it.
func init() {
	if runtime.MemProfileRate == 512<<10 { // neither GODEBUG nor the linker has changed it
		runtime.MemProfileRate = heapSampleInterval
	}
}

// computeGCPercent returns the GOGC that gives a heap of liveSize bytes its headroom, if the goroutines have stackSize bytes of stacks.
func computeGCPercent(baseHeadroom, liveSize, stackSize uint64) int {
	headroom := baseHeadroom + min(headroomPerStackByte*(max(stackSize, freeStackSize)-freeStackSize), maxAddedHeadroom)
	return min(max(int(100*headroom/(liveSize+1)), minGCPercent), maxGCPercent)
}

// startHeapTuning keeps adjusting the headroom, unless GOGC is set.
func (m *member) startHeapTuning() {
	if os.Getenv("GOGC") != "" {
		return
	}
	sample := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	// Members allocate alike, so with equal headroom they would all collect at once.
	headroom, current := minHeapHeadroom+rand.Uint64N(maxHeapHeadroom-minHeapHeadroom), 100
	m.runPeriodically(250*time.Millisecond, func() error {
		runtimemetrics.Read(sample)
		percent := computeGCPercent(headroom, sample[0].Value.Uint64(), sample[1].Value.Uint64())
		if 5*percent < 4*current || 4*percent > 5*current { // each change stops the world
			current = percent
			debug.SetGCPercent(percent)
		}
		return nil
	})
}
