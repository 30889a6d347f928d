package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/failover"
	"github.com/bulwark-council/bulwark/internal/state"
)

// lightClientCount is the number of client machines of a run with light clients.
const lightClientCount = 1000

// CPU times of a client with a host. journal/simulated-hosts.md gives the source of each.
const (
	// callCost covers the goroutine, the encoding and the routing of a call, without its signature.
	callCost = 15 * time.Microsecond
	// tickCost covers the timer of a router, with its routing.
	tickCost = 10 * time.Microsecond
	// entryCost covers the inclusion proof and the decoding of an entry.
	entryCost = 10 * time.Microsecond
)

// connectionAge is how long a client has had its pool when it makes its first call.
const connectionAge = 10 * time.Second

var errConnectionLost = errors.New("the member's process has ended")

// client drives a failover.Router as package client does, and is its failover.Driver.
type client struct {
	run  *livenessRun
	site int
	// host is nil if the client takes no CPU time.
	host    *host
	router  *failover.Router
	window  failover.Window
	lastTag uint64
	// timerCount identifies the timer that was set last.
	timerCount int
	// isConnecting is set while newClient opens the pool.
	isConnecting bool
	// verifiedHeights is the direct-mapped cache of a certificate.Verifier.
	verifiedHeights [256]uint64
}

// call is an honest client's wait for one certificate. It is a failover.Caller.
type call struct {
	input *state.Input
	// Each time is 0 until it is reached. routedAt ends the wait for the client's window, and
	// admittedAt and committedAt are those of the first honest member that gets so far.
	sentAt, routedAt, admittedAt, committedAt, answeredAt time.Duration
	// refusalCount counts the submissions that were refused for overload.
	submissionCount, refusalCount int
	// firstMember got the first submission.
	firstMember *node

	client *client
	// route is nil once the call has ended.
	route   *failover.Call
	isWoken bool
	// failures holds the answers that a closed stream has left.
	failures []*failover.Attempt
}

// newClient returns a client at site that is connected to its pool, among members.
func (r *livenessRun) newClient(site int, members []*node) *client {
	var ids []certificate.MemberID
	for _, member := range members {
		ids = append(ids, member.id)
	}
	c := &client{run: r, site: site, isConnecting: true}
	if r.stress != nil {
		c.host = r.stress.clientHosts[site]
	}
	c.router = failover.New(failover.Config{
		Site: formatSite(site), Members: ids, Driver: c, Window: &c.window,
		Random: rand.New(rand.NewPCG(r.random.Uint64(), 0)),
	})
	connectedAt := r.getTime().Add(-connectionAge)
	c.router.SetMembership(r.memberships[0], connectedAt)
	c.router.MarkWarm()
	c.router.MaintainPool(connectedAt)
	for other := range r.network.siteCount {
		c.router.RecordConnection(formatSite(other), 2*r.network.siteDelays[site][other], connectedAt)
	}
	for _, e := range c.router.ListEndpoints() {
		if link, _ := e.GetConnection().(*memberLink); link.stream != nil {
			c.router.MarkReady(link.stream.route, connectedAt)
			c.router.ReceiveMessage(link.stream.route, link.stream.server.makeFirstReport(), connectedAt)
		}
	}
	c.isConnecting = false
	return c
}

// NewConnection implements failover.Driver.
func (c *client) NewConnection(e *failover.Endpoint, member certificate.Member) failover.Connection {
	target := c.run.findNode(member.ID)
	return &memberLink{client: c, route: e, member: target, delay: c.run.network.siteDelays[c.site][target.site]}
}

// AnnounceStream implements failover.Driver. No simulated caller waits for a stream.
func (*client) AnnounceStream() {}

// ReleaseHandshakes implements failover.Driver. A simulated client is warm from its start.
func (*client) ReleaseHandshakes() {}

// ScheduleTick implements failover.Driver.
func (c *client) ScheduleTick(delay time.Duration) {
	c.timerCount++
	timerCount := c.timerCount
	c.run.scheduleAfter(delay, func() {
		if c.timerCount == timerCount {
			c.run.load.tickCount++
			c.runTask(tickCost, func() {})
			c.router.Tick(c.run.getTime())
		}
	})
}

// CancelTick implements failover.Driver.
func (c *client) CancelTick() { c.timerCount++ }

// runTask calls finish after work of the given cost.
func (c *client) runTask(cost time.Duration, finish func()) {
	if c.host == nil {
		finish()
	} else {
		c.host.runTask(cost, finish)
	}
}

// startCall submits input, and gives up after the run's timeout if it has one.
func (c *client) startCall(input *state.Input) *call {
	r := c.run
	sent := &call{input: input, client: c, sentAt: r.now}
	r.load.calls, r.load.waiting[input.Key()] = append(r.load.calls, sent), sent
	c.runTask(signCost+callCost, func() {
		c.lastTag++
		sent.route = new(failover.NewSubmission(sent, input.Principal(), c.lastTag, len(input.Bytes()), r.getTime()))
		if r.stress != nil {
			sent.route.SetDeadline(r.getTime().Add(sent.sentAt + r.stress.getCallTimeout() - r.now))
			r.scheduleAt(sent.sentAt+r.stress.getCallTimeout(), sent.finish)
		}
		if input.Request().Urgent {
			sent.route.MarkUrgent()
		}
		if input.Request().Urgent || c.window.Acquire(sent.route) {
			sent.start()
		}
	})
	return sent
}

// describeStages says when the call reached each stage.
func (c *call) describeStages() string {
	text := fmt.Sprintf("%d submissions, %d refusals", c.submissionCount, c.refusalCount)
	stages := []string{"routed", "admitted", "committed", "answered"}
	for i, reachedAt := range []time.Duration{c.routedAt, c.admittedAt, c.committedAt, c.answeredAt} {
		if reachedAt == 0 {
			text += ", not " + stages[i]
		} else {
			text += fmt.Sprintf(", %s after %s", stages[i], roundDuration(reachedAt-c.sentAt))
		}
	}
	return text
}

// Wake implements failover.Caller.
func (c *call) Wake() {
	if c.isWoken {
		return
	}
	c.isWoken = true
	c.client.run.scheduleAfter(0, func() {
		c.isWoken = false
		for len(c.failures) > 0 && c.route != nil {
			c.client.router.RecordAnswer(c.failures[0], failover.Answer{Err: errConnectionLost}, c.client.run.getTime())
			c.failures = c.failures[1:]
		}
		c.start()
	})
}

// StartRead implements failover.Caller.
func (*call) StartRead(*failover.Attempt) { panic("a simulated client makes no reads") }

// FailAttempt implements failover.Caller.
func (c *call) FailAttempt(a *failover.Attempt, _ error) {
	c.failures = append(c.failures, a)
	c.Wake()
}

// start routes the call, unless it is routed or has ended.
func (c *call) start() {
	if r := c.client.run; c.route != nil && c.routedAt == 0 {
		c.routedAt = r.now
		c.client.router.StartCall(c.route, r.getTime())
	}
}

func (c *call) receiveAnswer(a *failover.Attempt, answer failover.Answer) {
	r, router := c.client.run, c.client.router
	if _, isFinal := router.RecordAnswer(a, answer, r.getTime()); !isFinal {
		return
	}
	if answer.Err == nil {
		c.answeredAt, c.committedAt = r.now, cmp.Or(c.committedAt, r.now)
		delete(r.load.waiting, c.input.Key())
		if r.stress == nil {
			r.outcome.addScore(r.scoreWait(c))
		}
	}
	c.finish()
}

// finish ends the call, unless it has ended.
func (c *call) finish() {
	route, now := c.route, c.client.run.getTime()
	if route == nil {
		return
	}
	c.route = nil
	if c.routedAt == 0 {
		c.client.window.StopWaiting(route)
	}
	c.client.window.Release(route, now)
	if c.routedAt != 0 {
		c.client.router.FinishCall(route, now)
	}
}
