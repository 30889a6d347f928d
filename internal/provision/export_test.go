package provision

import "testing"

// ReleasePortsAfter ends, with t, the reservations that this process makes from now on. No other test may run in parallel.
func ReleasePortsAfter(t *testing.T) {
	reservations.Lock()
	defer reservations.Unlock()
	earlierCount := len(reservations.sockets)
	t.Cleanup(func() {
		reservations.Lock()
		defer reservations.Unlock()
		for _, socket := range reservations.sockets[earlierCount:] {
			_ = socket.Close() // it carried no data
		}
		reservations.sockets = reservations.sockets[:earlierCount]
	})
}
