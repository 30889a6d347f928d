package member

import (
	"math/rand/v2"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	// recheckSearchInterval is that of the state's periodic pass, which so gets one step in which to decide a request by itself.
	recheckSearchInterval = 5 * time.Second
	// maxRecheckSearchTime keeps the search within 2% of one core.
	maxRecheckSearchTime = 100 * time.Millisecond
)

// startRecheckSearch asks for a recheck of each pending request that the periodic pass leaves undecided, one at a time.
func (m *member) startRecheckSearch() {
	var candidate *state.Pending
	m.runPeriodically(recheckSearchInterval, func() error {
		directory := m.ledger.Machine.Directory()
		submitted := candidate
		if submitted != nil && directory.IsDecidable(submitted) {
			m.SubmitStatement(directory, directory.MakeRecheckStatement(m.self, submitted))
		}
		candidate = findDecidable(directory, submitted)
		return nil
	})
}

// findDecidable returns a decidable request other than excluded, or nil. It searches in random
// order, so that the members divide a backlog between them, and no request is always last.
func findDecidable(directory *state.Directory, excluded *state.Pending) *state.Pending {
	backlog, deadline := directory.ListPending(), time.Now().Add(maxRecheckSearchTime)
	for _, i := range rand.Perm(len(backlog)) {
		if time.Now().After(deadline) {
			break
		}
		isExcluded := excluded != nil && excluded.Index == backlog[i].Index
		if !isExcluded && directory.IsDecidable(backlog[i]) {
			return backlog[i]
		}
	}
	return nil
}
