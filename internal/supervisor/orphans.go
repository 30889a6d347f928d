package supervisor

// OrphanError wraps the failure of a command that got a signal, and whose descendants still run. They may complete its action.
type OrphanError struct {
	ProcessIDs []int
	waitErr    error
}

func (e *OrphanError) Error() string { return e.waitErr.Error() }

func (e *OrphanError) Unwrap() error { return e.waitErr }
