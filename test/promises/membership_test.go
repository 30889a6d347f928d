package main

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMembershipChangesAreRepeatedUntilTheyAreAnswered(t *testing.T) {
	const changeCount, changeInterval, loadDuration = 3, 10 * time.Second, 10 * time.Minute
	for name, test := range map[string]struct {
		// The members drop every request from dropFrom to dropUntil.
		dropFrom, dropUntil time.Duration
		expectedCount       uint64
	}{
		"lost proposal":               {0, 3 * clientTimeout / 2, changeCount},
		"lost approval":               {changeInterval / 2, 3 * clientTimeout / 2, changeCount},
		"outage longer than an ID":    {changeInterval / 2, certificate.RequestWindow + 2*clientTimeout, changeCount},
		"council that never recovers": {3 * changeInterval / 2, time.Hour, 1},
	} {
		t.Run(name, func(t *testing.T) {
			apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
				r := &recorder{createdAt: time.Now(), headerIndexes: map[[sha256.Size]byte]int{}}
				r.clients, r.record.StartAt = []*client.Client{council.Connect(client.Options{})}, r.readClock()
				for number := 1; number <= changeCount; number++ {
					next := mustSucceed(certificate.NewMembership(uint64(number), council.Pinned.Membership().Members()))
					r.changes = append(r.changes, membershipChange{At: time.Duration(number) * changeInterval, Next: next})
				}
				setFaultAfter := func(delay time.Duration, fault apitest.Fault) *time.Timer {
					return time.AfterFunc(delay, func() {
						for _, member := range council.Members {
							member.SetFault(fault)
						}
					})
				}
				defer setFaultAfter(test.dropFrom, apitest.Fault{DropsRequests: true}).Stop()
				defer setFaultAfter(test.dropUntil, apitest.Fault{}).Stop()
				r.changeMemberships(t.Context(), []client.Signer{apitest.NewSigner("admin-0"), apitest.NewSigner("admin-1")}, r.createdAt.Add(loadDuration))
				require.Equal(t, "the number of membership changes", council.Latest().Membership().Sequence(), test.expectedCount)
			})
		})
	}
}
