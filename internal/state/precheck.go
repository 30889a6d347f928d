package state

import (
	"cmp"

	"github.com/bulwark-council/bulwark/certificate"
)

// IsNewRequest reports whether the request in input is neither ordered, nor expired at the time
// now, nor older than its key. It checks no signature and no cost, and is safe for concurrent use.
func (m *Machine) IsNewRequest(input *Input, now certificate.Timestamp) bool {
	return m.checkRequest(input, max(now, m.Directory().time)) == nil
}

// checkRequest refuses a request that is ordered already, expired or older than its key.
func (m *Machine) checkRequest(input *Input, now certificate.Timestamp) error {
	m.windowMutex.RLock()
	directory := m.Directory() // under the mutex, so that the window holds every request that precedes its activations
	index, isOrdered := m.window.findIndex(input.key, input.request.ID.Time())
	m.windowMutex.RUnlock()
	if isOrdered {
		return &OrderedError{index}
	}
	return cmp.Or(input.request.ID.CheckTime(now), directory.checkActivations(input))
}
