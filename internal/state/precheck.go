package state

import "github.com/bulwark-council/bulwark/certificate"

// IsNewRequest reports whether Check would accept the request in input at the time
// now if its signatures were valid. It verifies none, and is safe for concurrent use.
func (m *Machine) IsNewRequest(input *Input, now certificate.Timestamp) bool {
	directory := m.Directory()
	return m.checkRequest(directory, input, max(now, directory.time)) == nil
}

// checkRequest refuses a request that is ordered already, expired or too costly.
func (m *Machine) checkRequest(directory *Directory, input *Input, now certificate.Timestamp) error {
	m.windowMutex.RLock()
	index, isOrdered := m.window.findIndex(input.key, input.request.ID.Time())
	m.windowMutex.RUnlock()
	if isOrdered {
		return &OrderedError{index}
	}
	if err := checkRequestTime(input.request.ID, now); err != nil {
		return err
	}
	_, err := directory.checkCost(input)
	return err
}
