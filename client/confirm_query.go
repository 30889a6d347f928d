package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/trustroot"
)

// nearestQueryTimeout is the time after which a confirmation asks every member. It covers the
// three round trips of a new connection to the nearest f + 1 members on a national network.
const nearestQueryTimeout = 180 * time.Millisecond

// renewalQueryTimeout replaces nearestQueryTimeout while the last confirmation
// holds, so that a slow council gets no handshakes from all clients at all members.
const renewalQueryTimeout = 2 * time.Second

// fetchConfirmation follows one transition at a time, until the members confirm that there is no other.
func (c *Client) fetchConfirmation(ctx context.Context) (Confirmation, error) {
	var reports trustroot.Reports
	for {
		council, startedAt := c.Council(), time.Now()
		next, err := c.confirmNextMembership(ctx, council, &reports)
		switch {
		case c.Council() != council: // after Follow, other members may have answered
		case err != nil:
			return Confirmation{}, err
		case next == council:
			return Confirmation{council.Membership().Hash(), startedAt}, nil
		default:
			if err := c.Follow(next); err != nil {
				return Confirmation{}, err
			}
		}
	}
}

// confirmNextMembership returns council with one more transition, or council itself.
// The result counts only if council is still the client's.
func (c *Client) confirmNextMembership(ctx context.Context, council *certificate.Council, reports *trustroot.Reports) (*certificate.Council, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	poll := trustroot.Poll{Council: council, Logger: c.options.Logger, Reports: reports}
	startedAt := time.Now()
	poll.OnHalted = sync.OnceFunc(func() { c.markHalted(council.Membership(), startedAt) })
	poll.Query = func(ctx context.Context, member certificate.Member) (trustroot.Answer, error) {
		e, err := c.getEndpoint(member.ID)
		if err != nil {
			return trustroot.Answer{}, err
		}
		return c.queryNextMembership(ctx, e, council)
	}
	c.updateEndpoints() // a concurrent Follow may not have done so yet
	c.mutex.Lock()
	defer context.AfterFunc(c.membershipLifetime, cancel)()
	for _, e := range c.endpoints {
		poll.Members = append(poll.Members, e.member)
	}
	c.mutex.Unlock()
	if len(poll.Members) == 0 {
		return nil, fmt.Errorf("membership %d has none of Options.Members", council.Membership().Sequence())
	}
	if !c.isRetired(council.Membership()) && !reports.HasSuccessor(council) && c.queryNearestMembers(ctx, council) {
		return council, nil
	}
	poll.IsRetired = c.isRetired(council.Membership())
	c.mutex.Lock()
	c.router.MarkWarm() // a cold client delays its handshakes
	c.mutex.Unlock()
	return poll.Run(ctx)
}

// queryNearestMembers reports whether the nearest f + 1 members are current and know of no
// successor. A trustroot.Poll ends on such answers, so the other members need not be asked.
func (c *Client) queryNearestMembers(ctx context.Context, council *certificate.Council) bool {
	timeout := nearestQueryTimeout
	c.mutex.Lock()
	if c.isConfirmed(ConfirmationLifetime) {
		timeout = renewalQueryTimeout
	}
	timeout += c.router.GetOwnDelay()
	c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	plan := queryPlan{needsAgreement: true, frameQuery: encodeQueryFrame(council)}
	isCurrent, _ := takeFirst(runQuery(ctx, c, plan, func(ctx context.Context, e *endpoint) (bool, claim, error) {
		answer, err := c.queryNextMembership(ctx, e, council)
		if answer.Next != nil {
			return false, claimNothing, err
		}
		return answer.IsCurrent, makeCurrentClaim(answer.IsCurrent), err
	}))
	return isCurrent
}

func makeCurrentClaim(isCurrent bool) claim {
	if isCurrent {
		return "current"
	}
	return "not current"
}

// countCurrentMembers asks each of endpoints once, and returns how many are current and know of no successor.
func (c *Client) countCurrentMembers(council *certificate.Council, endpoints []*endpoint) int {
	ctx, cancel := context.WithTimeout(c.lifetime, confirmationTimeout)
	defer cancel()
	var currentCount atomic.Int32
	var queries sync.WaitGroup
	for _, e := range endpoints {
		queries.Go(func() {
			if c.isMemberCurrent(ctx, e, council) {
				currentCount.Add(1)
			}
		})
	}
	queries.Wait()
	return int(currentCount.Load())
}

// isMemberCurrent reports whether one member is current and knows of no successor.
func (c *Client) isMemberCurrent(ctx context.Context, e *endpoint, council *certificate.Council) bool {
	type result struct{ isCurrent, isAnswered bool }
	results := make(chan result, 1)
	c.sendQueryFrame(e, e.frames.Load(), encodeQueryFrame(council), func(isCurrent, isAnswered bool) { results <- result{isCurrent, isAnswered} })
	select {
	case received := <-results:
		if received.isAnswered {
			return received.isCurrent
		}
	case <-ctx.Done():
		return false
	}
	answer, err := c.queryNextMembership(ctx, e, council)
	return err == nil && answer.IsCurrent
}

// queryNextMembership asks one member for the successor of the membership of council.
func (c *Client) queryNextMembership(ctx context.Context, e *endpoint, council *certificate.Council) (trustroot.Answer, error) {
	request := trustroot.NewRequest(council)
	request.OmitHeader = true
	response, err := c.sendCouncilRequest(ctx, e, council, request)
	if err != nil {
		return trustroot.Answer{}, err
	}
	answer, err := trustroot.ReadAnswer(council, response)
	if answer.Next != nil {
		c.markRetired(council.Membership())
	}
	return answer, err
}
