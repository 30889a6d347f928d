package certificate

import "fmt"

// ListMemberships returns every membership of the council, indexed by its sequence number.
func (c *Council) ListMemberships() []*Membership {
	memberships := make([]*Membership, len(c.transitions)+1)
	for sequence := range memberships {
		memberships[sequence] = c.getMembership(sequence)
	}
	return memberships
}

// CheckDepartures returns an error if next drops too many members of current at once. A member stays if it keeps its ID,
// and its signing key or its peer address.
func CheckDepartures(current, next *Membership) error {
	leavingCount := 0
	for _, member := range current.Members() {
		kept, isListed := next.Find(member.ID)
		if !isListed || kept.SigningKey != member.SigningKey && kept.PeerAddress != member.PeerAddress {
			leavingCount++
		}
	}
	return CheckDepartureCount(current, next, leavingCount)
}

// CheckDepartureCount returns an error unless every quorum of current has more than f members of next without leavingCount
// machines. Only the quorum that commits the change is certain to hold its block, and those that leave may stop at once.
func CheckDepartureCount(current, next *Membership, leavingCount int) error {
	if maxCount := max(0, current.QuorumSize()-next.FaultLimit()-1); leavingCount > maxCount {
		return fmt.Errorf("%d machines would leave at once, and with more than %d the last blocks could be only on those and on faulty members, "+
			"so the council could halt for good; change fewer at once", leavingCount, maxCount)
	}
	return nil
}
