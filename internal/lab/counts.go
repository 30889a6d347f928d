package lab

import (
	"context"
	"slices"
	"strconv"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
)

// Count is a number that not every kind of run can measure.
type Count int64

// Unmeasured is null in JSON.
const Unmeasured Count = -1

func (c Count) String() string {
	if c == Unmeasured {
		return "not measured"
	}
	return strconv.FormatInt(int64(c), 10)
}

// MarshalJSON implements json.Marshaler.
func (c Count) MarshalJSON() ([]byte, error) {
	if c == Unmeasured {
		return []byte("null"), nil
	}
	return []byte(c.String()), nil
}

func (c *clientSide) fetchStatuses(ctx context.Context) []client.MemberStatus {
	return c.clients[0].Status(ctx, workload.GetPopulation().Principals[0])
}

// addStatuses sets the counts that the members' statuses before and after the load show.
func (s *Summary) addStatuses(before, after []client.MemberStatus, records []*record.Record, faultLimit int) {
	measureIncrease := func(getValue func(client.MemberStatus) uint64) Count {
		var increases []Count
		for _, first := range before {
			i := slices.IndexFunc(after, func(last client.MemberStatus) bool { return last.Member.ID == first.Member.ID })
			if i >= 0 && first.State == client.StateVoting && after[i].State == client.StateVoting && getValue(after[i]) >= getValue(first) {
				increases = append(increases, Count(getValue(after[i])-getValue(first)))
			}
		}
		if len(increases) <= faultLimit {
			return Unmeasured
		}
		// An honest member reports at least the value that f + 1 members reach.
		slices.Sort(increases)
		return increases[len(increases)-1-faultLimit]
	}
	s.EvidenceCount = measureIncrease(func(status client.MemberStatus) uint64 { return status.EvidenceCount })
	// Every rejoin starts an epoch, but so do other entries, and only the log tells them apart.
	if measureIncrease(func(status client.MemberStatus) uint64 { return status.Epoch }) == 0 {
		s.RejoinCount = 0
	}
	// A restart resets a member's count, so the certificates may show more.
	s.ViewChangeCount = measureIncrease(func(status client.MemberStatus) uint64 { return status.ViewChangeCount })
	if count := countCertifiedViewChanges(records); count > 0 {
		s.ViewChangeCount = max(s.ViewChangeCount, count)
	}
}

// countCertifiedViewChanges counts the views in the records' QCs beyond one for each epoch.
func countCertifiedViewChanges(records []*record.Record) Count {
	epochs, views := map[uint64]bool{}, map[[2]uint64]bool{}
	for _, current := range records {
		if current.IsCertified() {
			epochs[current.Epoch], views[[2]uint64{current.Epoch, current.View}] = true, true
		}
	}
	return Count(len(views) - len(epochs))
}
