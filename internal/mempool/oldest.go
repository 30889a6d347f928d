package mempool

import (
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
)

// maxOldestCheckCount bounds the work of one FindOldest.
const maxOldestCheckCount = 256

// FindOldest returns the oldest input that the committed state allows, if that has waited for minWait, or nil.
// It does not consider whether a batch or a block holds the input, since a leader can influence that.
func (p *Pool) FindOldest(minWait time.Duration) *state.Input {
	now, orderingTime := p.host.ReadOrderingClocks()
	checkCount := 0
	for held := range p.iterateItems {
		if now-held.admittedAt < minWait || checkCount == maxOldestCheckCount {
			break
		}
		if _, err := p.machine.Check(held.input, orderingTime); err == nil {
			return held.input
		}
		checkCount++
	}
	return nil
}
