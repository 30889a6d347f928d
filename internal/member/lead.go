package member

import (
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	leadSaveInterval = time.Second
	// leadEndTolerance is the change of Status.LeadEnd that needs no write. It equals 100 ms of lead.
	leadEndTolerance = 10 * time.Second
)

// loadLeadEnd returns the Status.LeadEnd of an earlier run. A member works without one.
func (m *member) loadLeadEnd() certificate.Timestamp {
	leadEnd, err := memberdir.LoadLeadEnd(m.options.FS, m.directory.DataPath)
	if err != nil {
		m.logger.Warn("ignoring the stored lead of the log", "error", err)
	}
	return leadEnd
}

// saveLeadEnds stores Status.LeadEnd whenever it differs from stored, and checks once more when the member stops.
// It also reports an outage that the stored lead could not measure, and a step of the wall clock.
func (m *member) saveLeadEnds(stored certificate.Timestamp) error {
	for isRunning := true; isRunning; {
		isRunning = wait.Sleep(m.ctx, leadSaveInterval) == nil
		if isRunning {
			m.submitDiscontinuity()
			m.submitTimeLag()
		}
		leadEnd := m.status.Load().LeadEnd
		if leadEnd.Sub(stored).Abs() <= leadEndTolerance {
			continue
		}
		if err := memberdir.SaveLeadEnd(m.options.FS, m.directory.DataPath, leadEnd); err != nil {
			return fmt.Errorf("store the lead of the log: %w", err)
		}
		stored = leadEnd
	}
	return nil
}
