package state

import "github.com/bulwark-council/bulwark/certificate"

// IsNewRequest reports whether the request in input is neither ordered nor expired at the time
// now. It checks no signature and no cost, and is safe for concurrent use.
func (m *Machine) IsNewRequest(input *Input, now certificate.Timestamp) bool {
	return m.checkRequest(input, max(now, m.Directory().time)) == nil
}

// checkRequest refuses a request that is ordered already or expired.
func (m *Machine) checkRequest(input *Input, now certificate.Timestamp) error {
	m.windowMutex.RLock()
	index, isOrdered := m.window.findIndex(input.key, input.request.ID.Time())
	m.windowMutex.RUnlock()
	if isOrdered {
		return &OrderedError{index}
	}
	return input.request.ID.CheckTime(now)
}
