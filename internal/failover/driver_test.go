package failover

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// stepMargin covers the round trips of a testClient, and the pauses between its ticks.
const stepMargin = 10 * time.Millisecond

var testTime = time.Unix(1e9, 0)

// testClient is a Router with its Driver and its clock. Its members answer queries at once, and nothing else.
type testClient struct {
	*Router
	members []*testMember
	now     time.Time
	// timerAt is zero unless a tick is scheduled.
	timerAt   time.Time
	tickCount int
	lastTag   uint64
}

// testMember is a Connection and a Sender.
type testMember struct {
	*Endpoint
	// loadReport is nil for a member that answers no query.
	loadReport                                *bulwarkv1.LoadReport
	submissionCount, queryCount, silenceCount int
}

func (c *testClient) NewConnection(e *Endpoint, _ certificate.Member) Connection {
	return &testMember{Endpoint: e, loadReport: new(bulwarkv1.LoadReport)}
}
func (*testClient) AnnounceStream()                    {}
func (*testClient) ReleaseHandshakes()                 {}
func (c *testClient) ScheduleTick(delay time.Duration) { c.timerAt = c.now.Add(delay) }
func (c *testClient) CancelTick()                      { c.timerAt = time.Time{} }

func (*testMember) OpenStream(*Stream) Sender { return testSender{} }
func (*testMember) DialEarly()                {}
func (*testMember) SendPing()                 {}
func (*testMember) Close()                    {}

func (m *testMember) ReplaceIfSilent(time.Duration) { m.silenceCount++ }

type testSender struct{}

func (testSender) Wake()       {}
func (testSender) Close(error) {}

// testCaller records its effects.
type testCaller struct {
	reads        []*Attempt
	failureCount int
}

func (*testCaller) Wake()                         {}
func (c *testCaller) StartRead(a *Attempt)        { c.reads = append(c.reads, a) }
func (c *testCaller) FailAttempt(*Attempt, error) { c.failureCount++ }

// newTestClient returns a client with a ready, unmeasured member at each of sites, all in its pool.
// The round trip is 1 ms to the site "a", 2 ms to "b", and so on.
func newTestClient(t *testing.T, sites ...string) *testClient {
	c := &testClient{now: testTime}
	c.Router = New(Config{Driver: c, Window: new(Window), Random: rand.New(rand.NewPCG(1, 2))})
	c.membership = chaintest.New(t, max(len(sites), 4)).Council.Membership()
	members := c.membership.Members()
	c.unreportedCopyAt = testTime.Add(time.Hour)
	c.baseline, c.baselineAt = 50*time.Millisecond, testTime
	c.pool.startedAt, c.pool.isWarm = testTime.Add(-time.Minute), true
	for i, site := range sites {
		e := c.newEndpoint(certificate.Member{ID: members[i].ID, Site: site})
		e.isPooled = true
		c.endpoints = append(c.endpoints, e)
		member, _ := e.connection.(*testMember)
		c.members = append(c.members, member)
		c.pool.roundTrips[site] = time.Duration(site[0]-'a'+1) * time.Millisecond
		c.openStream(e, c.pool.startedAt)
		c.MarkReady(e.stream, c.pool.startedAt)
		c.ReceiveMessage(e.stream, member.loadReport, testTime)
	}
	return c
}

func (c *testClient) startSubmission(principal string) *Call {
	c.lastTag++
	call := NewSubmission(new(testCaller), principal, c.lastTag, 1, c.now)
	c.StartCall(&call, c.now)
	return &call
}

// runFor advances the clock in steps of 1 ms.
func (c *testClient) runFor(duration time.Duration) {
	for endsAt := c.now.Add(duration); c.now.Before(endsAt); c.now = c.now.Add(time.Millisecond) {
		if !c.timerAt.IsZero() && !c.now.Before(c.timerAt) {
			c.timerAt = time.Time{}
			c.tickCount++
			c.Tick(c.now)
		}
		for _, m := range c.members {
			c.readStream(m)
		}
	}
}

func (c *testClient) readStream(m *testMember) {
	if m.stream == nil {
		return
	}
	queriesLoad, _ := c.TakeBatch(m.stream, func(*Attempt) { m.submissionCount++ }, c.now)
	if !queriesLoad {
		return
	}
	m.queryCount++
	if m.loadReport != nil {
		c.ReceiveMessage(m.stream, m.loadReport, c.now)
	}
}

func (c *testClient) setReports(report *bulwarkv1.LoadReport) {
	for _, m := range c.members {
		m.loadReport = report
	}
}

func (c *testClient) countSubmissions() (count int) {
	for _, m := range c.members {
		count += m.submissionCount
	}
	return count
}
