package certificate

// LogVerificationStatement returns the statement by which a member declares that it has read back, and found intact, the
// segments that it holds up to the start of membership. isWhole says that those are all segments, and that it evicts
// none. rejoinedEpoch is the epoch after the member's last rejoin, or 0.
func LogVerificationStatement(membership *Membership, rejoinedEpoch uint64, isWhole bool) Statement {
	statement := Statement{Kind: KindLogVerification, Epoch: rejoinedEpoch, Hash: membership.Hash()}
	if isWhole {
		statement.Height = 1
	}
	return statement
}

// CoversWholeLog returns the isWhole of a LogVerificationStatement.
func (s *Statement) CoversWholeLog() bool { return s.Height == 1 }
