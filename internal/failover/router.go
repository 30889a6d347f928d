package failover

import (
	"container/list"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// IdleTimeout is the time for which a driver keeps a connection that has no stream.
	IdleTimeout = 30 * time.Second
	// maxBackoff bounds the intervals between repetitions, probes and dials.
	maxBackoff = time.Second
)

// Driver takes the effects that concern the whole client.
type Driver interface {
	// NewConnection returns the connection to member, without dialing.
	NewConnection(e *Endpoint, member certificate.Member) Connection
	// AnnounceStream reports that a member has connected, become ready or failed.
	AnnounceStream()
	// ReleaseHandshakes ends, once and for all, the delay that RecordConnection returns.
	ReleaseHandshakes()
	// ScheduleTick calls Tick after delay, in place of any earlier schedule.
	ScheduleTick(delay time.Duration)
	// CancelTick withdraws that schedule.
	CancelTick()
}

// Connection takes the effects that concern one member.
type Connection interface {
	// OpenStream starts s. Its events are MarkReady, TakeBatch, ReceiveMessage and CloseStream.
	OpenStream(s *Stream) Sender
	// DialEarly starts a TCP handshake for a later read or stream. It is called at most once.
	DialEarly()
	// SendPing starts a ping, which ends with FinishPing.
	SendPing()
	// ReplaceIfSilent tests a new connection, unless a byte has arrived within duration. If
	// that answers before the old one does, it closes the old one, whose stream and reads then fail.
	ReplaceIfSilent(duration time.Duration)
	// Close ends the connection of a member that has left, or has another address or key.
	Close()
}

// Sender takes the effects that concern one stream.
type Sender interface {
	// Wake asks for a call of TakeBatch, once the pause after the last batch has ended.
	Wake()
	// Close ends the stream, which has failed unless cause is ErrIdle.
	Close(cause error)
}

// Caller takes the effects that concern one call.
type Caller interface {
	// Wake reports that the Window has admitted the call.
	Wake()
	// StartRead sends the read to the member of a. It ends with FinishRead.
	StartRead(a *Attempt)
	// FailAttempt delivers err, the failure of its stream, as the answer of a.
	FailAttempt(a *Attempt, err error)
}

// Slots is the Window, or a wrapper that locks it.
type Slots interface {
	Release(call *Call, now time.Time)
}

// Random is the part of a *rand.Rand that a Router needs.
type Random interface {
	IntN(n int) int
	Int64N(n int64) int64
	Shuffle(n int, swap func(i, j int))
}

// Config configures a Router. Only Site and Members may be empty.
type Config struct {
	// Site is the site to try first.
	Site string
	// Members restricts the client to these members.
	Members []certificate.MemberID
	Driver  Driver
	Window  Slots
	Random  Random
}

// Router is the routing state of one client. It is not safe for concurrent use.
type Router struct {
	site           string
	allowedMembers []certificate.MemberID
	driver         Driver
	window         Slots
	random         Random

	isClosed   bool
	membership *certificate.Membership
	// endpoints starts with the pool.
	endpoints []*Endpoint
	pool      pool
	// timelyCalls holds the calls that are not late yet, oldest first.
	timelyCalls list.List
	lateCalls   fairQueue
	// candidateBuffer saves an allocation for each principal in a tick.
	candidateBuffer []candidate
	trials          trials
	callRate        callRate
	// unreportedCopyAt is the time after which another copy may go without a report.
	unreportedCopyAt time.Time
	// unroutedAt is the last time at which a call found no member.
	unroutedAt time.Time
	selector
	ticker
}

// Endpoint is the client's view of one member. A change of the member's address or TLS key replaces it.
type Endpoint struct {
	member     certificate.Member
	connection Connection
	stream     *Stream
	// indexInSite is the member's position in the client's random order of its site.
	indexInSite int
	isPooled    bool
	// isStandby marks a spare whose stream stays open.
	isStandby bool
	// failureCount counts consecutive failed streams, and sets retryAt.
	failureCount int
	retryAt      time.Time
	isRemoved    bool

	refusalHistory
	// copies are of late submissions, retries of those that are refused for overload, and repeats of calls that the member has answered.
	// firstCopies, before wholePoolAge, leave room for the calls that are nearer to their bound.
	// timedOutCopies has a fixed size, and takes the calls that have waited for copies until their timeout.
	firstCopies, copies, timedOutCopies, retries, repeats copyWindow
	history
	liveness
}

// GetConnection returns the driver's part of e.
func (e *Endpoint) GetConnection() Connection { return e.connection }

// IsReady reports whether the member has answered the start of its stream.
func (e *Endpoint) IsReady() bool { return e.stream != nil && e.stream.isReady }

// New returns a Router, which needs SetMembership before its first call.
func New(config Config) *Router {
	return &Router{
		site: config.Site, allowedMembers: config.Members, driver: config.Driver, window: config.Window, random: config.Random,
		pool:     pool{roundTrips: map[string]time.Duration{}},
		selector: selector{baseline: timelyLatency},
	}
}

// Close stops all further attempts, streams and pings.
func (r *Router) Close() {
	r.isClosed = true
	r.stopTicks()
}

// ListEndpoints returns the members, those of the pool first. The caller must not modify the slice.
func (r *Router) ListEndpoints() []*Endpoint { return r.endpoints }

// SetMembership matches the endpoints to membership.
func (r *Router) SetMembership(membership *certificate.Membership, now time.Time) {
	r.membership = membership
	r.endpoints = slices.DeleteFunc(r.endpoints, func(e *Endpoint) bool {
		member, found := membership.Find(e.member.ID)
		if found && member.TransportKey == e.member.TransportKey && member.APIAddress == e.member.APIAddress {
			return false
		}
		if e.stream != nil {
			r.CloseStream(e.stream, errReplaced, now)
		}
		e.connection.Close()
		e.isRemoved = true
		return true
	})
	keptCount := len(r.endpoints)
	for _, member := range membership.Members() {
		isAllowed := len(r.allowedMembers) == 0 || slices.Contains(r.allowedMembers, member.ID)
		if isAllowed && !slices.ContainsFunc(r.endpoints, func(e *Endpoint) bool { return e.member.ID == member.ID }) {
			r.endpoints = append(r.endpoints, r.newEndpoint(member))
		}
	}
	// The order spreads the clients' pools over the members of each site.
	added := r.endpoints[keptCount:]
	r.random.Shuffle(len(added), func(i, j int) { added[i], added[j] = added[j], added[i] })
	r.choosePool()
	r.announceStream(now)
}

func (r *Router) newEndpoint(member certificate.Member) *Endpoint {
	e := &Endpoint{member: member, retries: copyWindow{size: 1}}
	e.connection = r.driver.NewConnection(e, member)
	return e
}

// CountRequiredAgreement returns how many members must agree on an unsigned claim.
func (r *Router) CountRequiredAgreement() int {
	return max(1, min(r.membership.FaultLimit()+1, len(r.endpoints)))
}

// drawDuration returns a duration from zero up to, and excluding, limit.
func (r *Router) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

// computeBackoff returns base * 2^count, at most maxBackoff.
func computeBackoff(base time.Duration, count int) time.Duration {
	return wait.Backoff{Initial: base, Max: maxBackoff}.ComputeDelay(count)
}

// announceStream takes a change in the members that calls can use.
func (r *Router) announceStream(now time.Time) {
	r.rankedAt = time.Time{}
	r.driver.AnnounceStream()
	for element := r.timelyCalls.Front(); element != nil; element = element.Next() {
		if call := getCall(element); len(call.attempts) == 0 || call.needsAgreement() {
			r.rankMembers(now)
			r.routeCall(call, now)
		}
	}
	r.scheduleTick(now, now)
}
