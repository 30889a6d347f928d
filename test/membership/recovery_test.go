package membership

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// recoveryInterceptor observes the recovery messages of member 0.
type recoveryInterceptor struct {
	// dropsMessages also keeps the member from committing, so that it polls for its membership.
	dropsMessages atomic.Bool
	// repliers has one bit for each member ID. laterRequestCount counts the requests after the first epoch.
	repliers, laterRequestCount atomic.Int64
}

func (*recoveryInterceptor) Attach(member.Network)             {}
func (*recoveryInterceptor) FilterSubmitted(*state.Input) bool { return true }

func (i *recoveryInterceptor) FilterOutgoing(_ certificate.MemberID, message wire.Message) bool {
	if request, isRequest := message.(*wire.RecoveryRequest); isRequest && request.Epoch > 1 {
		i.laterRequestCount.Add(1)
	}
	return true
}

func (i *recoveryInterceptor) FilterIncoming(from certificate.MemberID, message wire.Message) bool {
	isAdmitted := !i.dropsMessages.Load()
	if _, isReply := message.(*wire.RecoveryReply); isReply {
		i.repliers.Or(1 << from)
	}
	return isAdmitted
}

// Whoever has a retired transport key can answer that a restored member has lost no signature.
func TestRecoveryReplyUnderARetiredKeyDoesNotCount(t *testing.T) {
	c := startCouncil(t, 4)
	c.Stop(0)
	var interceptor recoveryInterceptor
	var canDial atomic.Bool // its peers' connections carry no poll
	dial := func(ctx context.Context, peer certificate.Member) (net.Conn, error) {
		if !canDial.Load() {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, "tcp", peer.PeerAddress)
	}
	var group errgroup.Group
	ctx, cancel := context.WithCancel(t.Context())
	defer func() { cancel(); require.NoError(t, group.Wait()) }()
	group.Go(func() error {
		return member.Run(ctx, member.Options{Directory: provision.GetMemberPath(c.Directory, 0), Logger: slog.New(slog.DiscardHandler), Dial: dial, Interceptor: &interceptor})
	})
	require.WaitUntil(t, counciltest.Timeout, "every peer has replied", func() bool { return interceptor.repliers.Load() == 0b1110 })
	interceptor.dropsMessages.Store(true)
	c.changeMembership("put-members", c.rotateKeys(1), c.rotateKeys(2), c.rotateKeys(3))
	canDial.Store(true)
	require.WaitUntil(t, counciltest.Timeout, "member 0 keeps asking under the new membership", func() bool { return interceptor.laterRequestCount.Load() > 200 })
	interceptor.dropsMessages.Store(false)
	c.waitUntilVoting()
}
