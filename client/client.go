// Package client submits requests to a council and verifies the decisions.
//
// A Client trusts only certificates. One member's error or silence is a hint to
// try another, and a refusal counts only when f + 1 members agree on it. A
// method keeps trying until it has an answer or its context ends, so give the
// context a deadline.
//
// The keys of a retired membership may have leaked. So a Client returns a result only while
// it has a recent Confirmation that its membership is the latest, and follows a membership
// change only if f + 1 members of the outgoing membership report it. It fails with
// ErrStalePin once no confirmation is younger than Options.MaxPinAge.
package client

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/failover"
	"github.com/bulwark-council/bulwark/internal/resolver"
)

// Signer is a principal with one of its private keys.
type Signer interface {
	Principal() string
	certificate.RequestSigner
}

// NewSigner returns the Signer of principal with key, such as a *keys.Signer.
// Reads identify the principal by its key, and accept an empty name.
func NewSigner(principal string, key certificate.RequestSigner) Signer {
	return namedSigner{key, principal}
}

// NewKeySigner returns the Signer of principal with an in-memory key.
func NewKeySigner(principal string, key ed25519.PrivateKey) Signer {
	return namedSigner{&ed25519Signer{key}, principal}
}

type namedSigner struct {
	certificate.RequestSigner
	principal string
}

func (s namedSigner) Principal() string { return s.principal }

func (s namedSigner) SignWithAssertion(message []byte) ([64]byte, *certificate.Assertion, error) {
	return certificate.SignMessage(s.RequestSigner, message)
}

type ed25519Signer struct{ key ed25519.PrivateKey }

func (s *ed25519Signer) Public() crypto.PublicKey { return s.key.Public() }

func (s *ed25519Signer) Sign(message []byte) ([64]byte, error) {
	return [64]byte(voi.Sign(voi.PrivateKey(s.key), message)), nil
}

// Options configures a Client. The zero value is valid.
type Options struct {
	// Site is the site to try first. By default it is the first that answers.
	Site string
	// Members restricts the client to these members. If they are fewer than
	// f + 1, a refusal or a membership counts when all of them agree. If they are fewer
	// than a quorum, an answer that could be out of date is an unknown outcome; see ErrTooFewMembers.
	Members []certificate.MemberID
	// Dial opens a connection to a member's API. The client adds TLS.
	Dial func(context.Context, certificate.Member) (net.Conn, error)
	// Clock replaces time.Now as the source of the time in IDs and read tokens.
	Clock func() time.Time
	// Confirmation is GetConfirmation of an earlier client. Within ConfirmationLifetime
	// it lets a request connect to one member instead of f + 1.
	Confirmation Confirmation
	// MaxPinAge bounds the time since the membership was last confirmed, and defaults to DefaultMaxPinAge. Each
	// confirmation renews it. For a council from certificate.LoadCouncil, the client also reads the record beside
	// that file, and keeps its own in the user's cache directory. Any other council needs Confirmation for that.
	MaxPinAge time.Duration
	// Logger gets a warning for each forged membership change. It defaults to slog.Default.
	Logger *slog.Logger
	// SlowRequestLogger, if set, gets one line a second for the submissions that take over 500 ms, with the time in each stage.
	SlowRequestLogger *slog.Logger
	// OnCall, if set, gets the procedure of each unary call and each confirmation query to a member, for metrics.
	// Submissions are not among them. It is called concurrently, and must not block.
	OnCall func(procedure string)
}

// Client is a connection to a council for any number of principals. It is safe
// for concurrent use, and should be shared.
type Client struct {
	options  Options
	verifier *certificate.Verifier
	// pinnedSequence is the membership of the council that New was given.
	pinnedSequence int
	pin            pinAge
	clock          councilClock
	sessions       sessionCache

	// lifetime ends with Close.
	lifetime context.Context
	cancel   context.CancelFunc
	streams  sync.WaitGroup
	lastTag  atomic.Uint64

	// mutex guards the fields below, and the mutable fields of every endpoint,
	// stream and call.
	mutex      sync.Mutex
	membership *certificate.Membership
	// membershipLifetime ends when the endpoints change to another membership.
	membershipLifetime context.Context
	endMembership      context.CancelFunc
	endpoints          []*endpoint
	// streamChanged is closed and replaced when a stream connects, becomes ready or fails.
	streamChanged chan struct{}
	confirmer     confirmer
	clockReports  map[certificate.MemberID]clockReport
	router        *failover.Router
	// warmed is closed when TLS handshakes no longer wait for the nearest site.
	warmed          chan struct{}
	lastStreamError error

	window  window
	slowLog slowLog
}

// New returns a client that trusts council. It connects on first use.
func New(council *certificate.Council, options Options) *Client {
	if options.Clock == nil {
		options.Clock = time.Now
	}
	if options.Dial == nil {
		options.Dial = func(ctx context.Context, member certificate.Member) (net.Conn, error) {
			return resolver.DialTCP(ctx, member.APIAddress)
		}
	}
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.MaxPinAge = cmp.Or(options.MaxPinAge, DefaultMaxPinAge)
	c := &Client{
		options:        options,
		verifier:       certificate.NewVerifierWithMaxPinAge(council, certificate.NoMaxPinAge),
		pinnedSequence: len(council.Transitions()),
		clock:          councilClock{readLocal: options.Clock, startedAt: time.Now(), confirmed: make(chan struct{}), synchronizing: make(chan struct{}, 1)},
		streamChanged:  make(chan struct{}),
		confirmer:      confirmer{latest: options.Confirmation},
		clockReports:   map[certificate.MemberID]clockReport{},
		warmed:         make(chan struct{}),
	}
	c.router = failover.New(failover.Config{
		Site: options.Site, Members: options.Members, Driver: &routerDriver{Client: c}, Window: &c.window,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	})
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.updateEndpoints()
	c.startPinAge(council)
	return c
}

// Close ends every connection. Calls in progress fail with ErrUnknownOutcome.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	c.router.Close()
	c.pin.idleTimer.Stop()
	c.mutex.Unlock()
	c.streams.Wait()
}

// Done returns a channel that Close closes.
func (c *Client) Done() <-chan struct{} { return c.lifetime.Done() }

// Council returns the trust root with every membership change confirmed so far.
func (c *Client) Council() *certificate.Council { return c.verifier.Council() }

// Result is a verified entry.
type Result struct {
	// ID is the ID of the entry's request, if it has one.
	ID    certificate.RequestID
	Entry *certificate.Entry
	// Certificate verifies offline with the council that New was given.
	Certificate *certificate.Certificate
	// Member delivered the certificate.
	Member certificate.MemberID
}

// IsPending reports whether the entry awaits review, and so is not a decision.
func (r *Result) IsPending() bool { return r.Entry.Decision.Outcome == certificate.OutcomePending }
