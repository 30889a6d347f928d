package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// replacementPeriod is the number of rounds from one replacement to the next.
	replacementPeriod = 3
	// maxRotationLead is the longest time from the approval of a rotation to the faults of its round.
	maxRotationLead = 100 * time.Millisecond
	// changeRetryDelay separates the attempts of a proposal or an approval.
	changeRetryDelay = time.Second
	// maxChangeOverrun ends those attempts, so that a run on a council that never recovers still saves its record.
	maxChangeOverrun = 2 * clientTimeout
)

// membershipChange gives members new keys. IDs, sites and addresses stay, so that the lab can run and fail every member.
type membershipChange struct {
	// At is when the second administrator approves, or later if the previous change took longer.
	At  time.Duration
	IDs []int
	// Next is set by generateMemberships.
	Next *certificate.Membership
}

func getChangesPath(directory string) string { return filepath.Join(directory, "memberships.json") }

func parseChanges(data []byte) (changes []membershipChange, err error) {
	if err := json.Unmarshal(data, &changes); err != nil {
		return nil, fmt.Errorf("parse the membership changes: %w", err)
	}
	return changes, nil
}

// drawMembershipChanges rotates the keys of some honest members in each round, just before its other faults begin.
// Every few rounds it also replaces one: the member is killed, and returns with new keys and an empty disk.
// Byzantine members keep their keys, because the lab signs their false votes with the first generation.
func drawMembershipChanges(plan faultPlan, memberCount int, schedule []faults.Fault) (changes []membershipChange, wipes []faults.Fault) {
	random := rand.New(rand.NewPCG(plan.Seed, 1))
	drawHonestIDs := func() []int {
		return slices.DeleteFunc(random.Perm(memberCount), func(id int) bool {
			return slices.ContainsFunc(schedule, func(fault faults.Fault) bool { return isByzantine(fault) && slices.Contains(fault.Target.IDs, id) })
		})
	}
	for round := range plan.RoundCount {
		getOffset := func(fraction float64) time.Duration { return plan.getOffset(round, fraction) }
		ids, lead := drawHonestIDs(), time.Duration(random.Int64N(int64(maxRotationLead)))
		changes = append(changes, membershipChange{At: getOffset(1.0/3) - lead, IDs: ids[:1+random.IntN(len(ids))]})
		if round%replacementPeriod == 0 {
			ids, start := drawHonestIDs()[:1], getOffset(0.75)
			changes = append(changes, membershipChange{At: start, IDs: ids})
			wipes = append(wipes, faults.Fault{
				Kind: faults.DiskWipe, Target: faults.Target{IDs: ids}, StartSeconds: start.Seconds(), EndSeconds: getOffset(0.95).Seconds(),
			})
		}
	}
	return changes, wipes
}

func isByzantine(fault faults.Fault) bool {
	return fault.Kind.IsInProcess() && fault.Kind != faults.ClockSkew && !fault.Kind.DelaysFsync()
}

// generateMemberships adds the keys of each change to the members' directories, and sets its Next.
func generateMemberships(directory string, genesis *certificate.Membership, changes []membershipChange) (err error) {
	previous := genesis
	for i := range changes {
		members := slices.Clone(previous.Members())
		for _, id := range changes[i].IDs {
			members[id], err = provision.RotateKeys(provision.GetMemberPath(directory, members[id].ID))
			if err != nil {
				return err
			}
		}
		changes[i].Next, err = certificate.NewMembership(previous.Sequence()+1, members)
		if err != nil {
			return err
		}
		previous = changes[i].Next
	}
	return nil
}

// changeMemberships proposes each change as soon as the previous one is decided, and approves it at its time. Each change needs
// the previous one, so both calls are repeated until they get a certificate, or until maxChangeOverrun after endAt.
func (r *recorder) changeMemberships(ctx context.Context, administrators []client.Signer, endAt time.Time) {
	// Each attempt has a new ID, which cannot have expired. A second proposal stays pending or is denied, and a second approval is denied.
	retryCall := func(call func() *client.Result) *client.Result {
		for {
			if result := call(); result != nil || time.Since(endAt) > maxChangeOverrun || wait.Sleep(ctx, changeRetryDelay) != nil {
				return result
			}
		}
	}
	for _, change := range r.changes {
		pending := retryCall(func() *client.Result {
			return r.proposeChanges(ctx, administrators[0], certificate.Change{Kind: certificate.ChangeSetMembership, Membership: change.Next})
		})
		if pending == nil {
			return // checkMemberships reports it
		}
		_ = wait.Sleep(ctx, r.record.getFaultTime(change.At).Sub(r.readClock()))
		if retryCall(func() *client.Result { return r.approvePending(ctx, administrators[1], pending) }) == nil {
			return
		}
	}
}

func isMembershipDecision(entry *certificate.Entry) bool {
	return entry.Kind == certificate.EntryDecision && entry.Request.Kind == certificate.RequestGovernance && getChanges(entry.Request)[0].Membership != nil
}

// checkMemberships requires that the membership changes which the log accepted are those of the schedule.
func (c *checker) checkMemberships(changes []membershipChange) {
	accepted := c.ledger.ListMemberships()[1:]
	c.Expect(checkMembership, len(accepted) == len(changes), "the log has %d membership changes, expected %d", len(accepted), len(changes))
	for i, change := range changes[:min(len(changes), len(accepted))] {
		c.Expect(checkMembership, accepted[i].Hash() == change.Next.Hash(), "membership %d is not the one that was approved", i+1)
	}
}
