package member

// submitDiscontinuity reports an outage of unknown length. It is called periodically, and submits until the log holds the statement.
func (m *member) submitDiscontinuity() {
	logSize, isDue := m.status.Load().FindDueDiscontinuity(m.readClock())
	if !isDue {
		return
	}
	directory := m.ledger.Machine.Directory()
	if statement, isDue := directory.FindDueDiscontinuity(m.self, logSize); isDue {
		m.logger.Warn("reporting an outage of unknown length in a log that was ahead of the clock; earlier approvals end if enough members do", "log_size", logSize)
		m.SubmitStatement(directory, statement)
	}
}
