// Package governance has the checks that an administrator's program makes before it proposes or approves a
// membership change. The council cannot make them, because they depend on which machines are running.
package governance

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/doctor"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	retryInterval = 250 * time.Millisecond
	// maxDiskWait is twice the interval between the syncs of a member's log.
	maxDiskWait = time.Second
	// stallDetectionDelay exceeds maxDiskWait by the longest time for which an idle member writes nothing.
	stallDetectionDelay = 2 * time.Second
)

// MembershipGuard compares a membership change with the statuses of the current members.
type MembershipGuard struct {
	Client        *client.Client
	FetchStatuses func() ([]client.MemberStatus, error)
	RetryTimeout  time.Duration
	// ReplacedIDs are the convicted members whose addresses the operator has given to clean machines.
	ReplacedIDs []int
}

// CheckChange refuses a membership that could halt the council or lose its log if it took effect
// now. It repeats a failed check for RetryTimeout, in which a running member loads a key from `member rotate`.
// A change that lowers the fault margin must pass again after stallDetectionDelay, so that no disk had stalled before the call.
func (g *MembershipGuard) CheckChange(ctx context.Context, next *certificate.Membership) error {
	deadline, stallsVisibleAt := time.Now().Add(g.RetryTimeout), time.Now().Add(stallDetectionDelay)
	for {
		remainingDelay := time.Until(stallsVisibleAt)
		statuses, err := g.FetchStatuses()
		if err != nil {
			return err
		}
		council := g.Client.Council()
		current := council.Membership()
		if current.Hash() == next.Hash() {
			return nil
		} else if current.Sequence() >= next.Sequence() {
			return fmt.Errorf("membership %d cannot take effect, because another membership change was decided first; propose it again", next.Sequence())
		}
		probeUnlistedKeys(ctx, next, statuses)
		permanentErr := cmp.Or(provision.CheckDistinctAddresses(current.Members(), next.Members()), checkConvictedMachines(current, next, statuses, g.ReplacedIDs))
		err = cmp.Or(permanentErr, CheckStayingMembers(current, next, statuses), CheckAbsentMembers(council, next, statuses))
		if err == nil && lowersFaultMargin(current, next, statuses) {
			if remainingDelay > 0 {
				if err := wait.Sleep(ctx, remainingDelay); err != nil {
					return err
				}
				continue
			}
			err = checkStayingDisks(current, next, statuses)
		}
		if err == nil {
			return nil
		}
		if permanentErr != nil || time.Now().After(deadline) || wait.Sleep(ctx, retryInterval) != nil {
			return fmt.Errorf("%w (--force overrides this check)", err)
		}
	}
}

// probeUnlistedKeys completes the statuses of members of earlier releases, which list no keys. A member loads
// its two keys together, so a handshake under the transport key that next proposes shows that it has both.
func probeUnlistedKeys(ctx context.Context, next *certificate.Membership, statuses []client.MemberStatus) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for i, status := range statuses {
		proposed, found := next.Find(status.Member.ID)
		if !found || status.Err != nil || len(status.PublicKeys) > 0 || proposed.TransportKey == status.Member.TransportKey {
			continue
		}
		probes.Go(func() {
			if doctor.ProvesTransportKey(ctx, status.Member.APIAddress, proposed.TransportKey) {
				statuses[i].PublicKeys = []certificate.PublicKey{proposed.SigningKey, proposed.TransportKey}
			}
		})
	}
}
