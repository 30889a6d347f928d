package state

// A forgery stays a candidate for as long as the cuts name its batch, and each selection that reaches it authenticates it on
// the consensus goroutine. So an input remembers a failed verification, which is then made once.

// forgeryRecord is the result of an input's failed verification.
type forgeryRecord struct {
	// signer is the key or the membership hash under which the verification failed, or the evidence, which holds its own key.
	signer any
	err    error
}

// verifyUnlessForged returns the result of verify, which must depend only on the input and on signer. It repeats no failed call.
func (i *Input) verifyUnlessForged(signer any, verify func() error) error {
	if record := i.forgery.Load(); record != nil && record.signer == signer {
		return record.err
	}
	err := verify()
	if err != nil {
		i.forgery.Store(&forgeryRecord{signer, err})
	}
	return err
}
