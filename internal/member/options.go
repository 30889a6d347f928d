package member

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/queryframe"
	"github.com/bulwark-council/bulwark/internal/replica"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/transport"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// Options configures a member. Only Directory is required. The fields after
// Logger replace parts of the environment, for the lab.
type Options struct {
	// ProgramVersion is reported in the member's status.
	ProgramVersion string
	Directory      string
	Logger         *slog.Logger

	FS        disk.FS
	WallClock func() time.Time
	// Dial connects to a peer, and Listen opens the peer and API listeners.
	Dial        func(ctx context.Context, peer certificate.Member) (net.Conn, error)
	Listen      func(address string) (net.Listener, error)
	Interceptor Interceptor
	Observer    Observer
	WrapAPI     func(http.Handler) http.Handler
	// WrapQueries wraps the handler of the API's query frames.
	WrapQueries func(queryframe.Handler) queryframe.Handler
	// WrapStream wraps each catch-up stream that this member serves.
	WrapStream func(net.Conn) net.Conn
	// Ledger lets a test fill segments with few entries.
	Ledger ledger.Options
	// StorageTaskInterval, unless 0, lets a test shorten the time between the passes of the scrub and of the archiver.
	StorageTaskInterval time.Duration
}

// Interceptor filters a member's traffic. Each filter returns false to drop its
// argument, and may be called concurrently. Only FilterIncoming may modify it.
type Interceptor interface {
	// Attach is called once, before any filter.
	Attach(Network)
	FilterOutgoing(to certificate.MemberID, message wire.Message) bool
	FilterIncoming(from certificate.MemberID, message wire.Message) bool
	FilterSubmitted(input *state.Input) bool
}

// Observer learns of the steps of a block that no message shows. Its methods may be called concurrently, and must not block.
type Observer interface {
	// ObserveWrite reports that a WAL write has ended, which releases votes.
	ObserveWrite(votes []certificate.SignedStatement, duration time.Duration)
	ObserveCommit(blocks []*certificate.Block)
}

// Network lets an Interceptor send unfiltered traffic, from any goroutine.
type Network interface {
	SendUnfiltered(to certificate.MemberID, message wire.Message)
	SendFrame(to certificate.MemberID, class transport.Class, frame []byte)
	Status() replica.Status
}

func (o *Options) setDefaults() {
	if o.Logger == nil {
		o.Logger = slog.Default()
	}
	if o.FS == nil {
		o.FS = disk.OS{}
	}
	if o.WallClock == nil {
		o.WallClock = time.Now
	}
	if o.Listen == nil {
		o.Listen = listenTCP
	}
}

func listenTCP(address string) (net.Listener, error) {
	return new(net.ListenConfig).Listen(context.Background(), "tcp", address)
}
