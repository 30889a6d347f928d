package state

import (
	"sort"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// operationHistoryAge covers the time from a block's commit to the last attempt of a read that names it.
	operationHistoryAge = 5 * time.Second
	// maxOperationHistoryWrites bounds the memory of the history, since each write may keep the old path to its row.
	maxOperationHistoryWrites = 1 << 15
)

// operationHistory keeps the recent versions of the leases and the freezes, so that members at different
// heights can give the same list. It is safe for concurrent use.
type operationHistory struct {
	mutex sync.Mutex
	// versions has an element for each block that has written to either table, oldest first. It is never empty after reset.
	versions []Operations
	// endTime is that of the last block.
	endTime certificate.Timestamp
}

func (o Operations) countWrites() int { return o.leases.countWrites() + o.freezes.countWrites() }

func (h *operationHistory) reset(directory *Directory) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.versions, h.endTime = []Operations{directory.GetOperations()}, directory.time
}

// add takes the state after the next block.
func (h *operationHistory) add(directory *Directory) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	latest := directory.GetOperations()
	if last := h.versions[len(h.versions)-1]; last.leases.trees != latest.leases.trees || last.freezes.trees != latest.freezes.trees {
		h.versions = append(h.versions, latest)
	}
	h.endTime = latest.time
	for len(h.versions) > 1 && (latest.time.Sub(h.versions[1].time) > operationHistoryAge || latest.countWrites()-h.versions[0].countWrites() > maxOperationHistoryWrites) {
		h.versions[0], h.versions = Operations{}, h.versions[1:]
	}
}

// FindOperations returns the leases and the freezes as they were at blockTime, unless that is
// after the last committed block or its version is discarded. It is safe for concurrent use.
func (m *Machine) FindOperations(blockTime certificate.Timestamp) (operations Operations, isFound bool) {
	h := &m.operationHistory
	h.mutex.Lock()
	defer h.mutex.Unlock()
	endIndex := sort.Search(len(h.versions), func(index int) bool { return h.versions[index].time > blockTime })
	if endIndex == 0 || blockTime > h.endTime {
		return Operations{}, false
	}
	operations = h.versions[endIndex-1]
	operations.time = blockTime
	return operations, true
}

// CountOperationChanges returns the number of blocks that have written to the leases or the freezes within duration
// before the last block. It is safe for concurrent use.
func (m *Machine) CountOperationChanges(duration time.Duration) int {
	h := &m.operationHistory
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.versions) - sort.Search(len(h.versions), func(index int) bool { return h.endTime.Sub(h.versions[index].time) < duration })
}
