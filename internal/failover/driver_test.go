package failover

import (
	"math/rand/v2"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

var testTime = time.Unix(1e9, 0)

// testDriver ignores every effect. It is also each Connection.
type testDriver struct {
	// elapsedTime is the duration of each event.
	elapsedTime time.Duration
}

func (d *testDriver) NewConnection(*Endpoint, certificate.Member) Connection { return d }
func (*testDriver) AnnounceStream()                                          {}
func (*testDriver) ReleaseHandshakes()                                       {}
func (d *testDriver) MeasureElapsedTime(time.Time) time.Duration             { return d.elapsedTime }
func (*testDriver) OpenStream(*Stream) Sender                                { return testSender{} }
func (*testDriver) DialEarly()                                               {}
func (*testDriver) SendPing()                                                {}
func (*testDriver) ScheduleLivenessCheck(time.Duration)                      {}
func (*testDriver) Close()                                                   {}

type testSender struct{}

func (testSender) Wake()       {}
func (testSender) Close(error) {}

// testCaller counts its effects.
type testCaller struct{ wakeCount, readCount, failureCount int }

func (c *testCaller) Wake()                       { c.wakeCount++ }
func (c *testCaller) StartRead(*Attempt)          { c.readCount++ }
func (c *testCaller) FailAttempt(*Attempt, error) { c.failureCount++ }

// newPooledRouter returns a router with a ready, unmeasured member at each of sites.
// The round trip is 1 ms to the site "a", 2 ms to "b", and so on.
func newPooledRouter(sites ...string) *Router {
	driver := new(testDriver)
	r := New(Config{Driver: driver, Window: new(Window), Random: rand.New(rand.NewPCG(1, 2))})
	r.selector = selector{baseline: 50 * time.Millisecond, baselineAt: testTime}
	for _, site := range sites {
		e := &Endpoint{member: certificate.Member{Site: site}, connection: driver, isPooled: true}
		r.openStream(e, testTime)
		r.MarkReady(e.stream)
		r.endpoints = append(r.endpoints, e)
		r.pool.roundTrips[site] = time.Duration(site[0]-'a'+1) * time.Millisecond
	}
	return r
}

// addOpenSubmission returns a new submission that waits at e since sentAt.
func addOpenSubmission(e *Endpoint, tag uint64, sentAt time.Time) *Call {
	call := &Call{caller: new(testCaller), tag: tag}
	call.attempts = []*Attempt{{call: call, endpoint: e, sentAt: sentAt}}
	e.stream.enqueue(call.attempts[0])
	return call
}
