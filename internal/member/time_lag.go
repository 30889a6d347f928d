package member

// submitTimeLag reports how far the wall clock is ahead of council time, or behind it. It is called periodically, and submits until the log holds the statement.
func (m *member) submitTimeLag() {
	times, directory := m.GetTimes(), m.ledger.Machine.Directory()
	if statement, isDue := directory.FindDueTimeLag(m.self, times.Wall.Sub(times.Council)); isDue {
		m.SubmitStatement(directory, statement)
	}
}
