package state

import "github.com/bulwark-council/bulwark/certificate"

// IsNewRequest reports whether Check would accept the request in input at the time
// now if its signatures were valid. It verifies none, and is safe for concurrent use.
func (m *Machine) IsNewRequest(input *Input, now certificate.Timestamp) bool {
	directory := m.Directory()
	if m.checkRequest(input, max(now, directory.time)) != nil {
		return false
	}
	_, err := directory.checkCost(input)
	return err == nil
}

// checkRequest refuses a request that is ordered already or expired.
func (m *Machine) checkRequest(input *Input, now certificate.Timestamp) error {
	m.windowMutex.RLock()
	index, isOrdered := m.window.findIndex(input.key, input.request.ID.Time())
	m.windowMutex.RUnlock()
	if isOrdered {
		return &OrderedError{index}
	}
	return checkRequestTime(input.request.ID, now)
}
