package doctor

import (
	"context"
	"crypto/tls"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/resolver"
)

// handshakeTimeout is short because a paused member uses all of it.
const handshakeTimeout = 3 * time.Second

// ProvesTransportKey reports whether the API at address completes a handshake under key.
func ProvesTransportKey(ctx context.Context, address string, key certificate.PublicKey) bool {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := resolver.DialTCP(ctx, address)
	if err != nil {
		return false
	}
	defer conn.Close()
	return tls.Client(conn, auth.NewClientConfig(key)).HandshakeContext(ctx) == nil
}

// RemoveUnprovenKeys removes from each status the transport keys of unverified earlier memberships
// that its member lists and cannot prove. A faulty new machine could otherwise hide that its predecessor is retiring.
func RemoveUnprovenKeys(ctx context.Context, council *certificate.Council, statuses []client.MemberStatus) {
	memberships := council.ListMemberships()[FindVerification(council, statuses).VerifiedSequence:]
	var probes sync.WaitGroup
	for i := range statuses {
		status := &statuses[i]
		probes.Go(func() {
			for _, membership := range memberships {
				earlier, wasListed := membership.Find(status.Member.ID)
				if wasListed && earlier.TransportKey != status.Member.TransportKey && slices.Contains(status.PublicKeys, earlier.TransportKey) &&
					!ProvesTransportKey(ctx, status.Member.APIAddress, earlier.TransportKey) {
					status.PublicKeys = slices.DeleteFunc(status.PublicKeys, func(key certificate.PublicKey) bool { return key == earlier.TransportKey })
				}
			}
		})
	}
	probes.Wait()
}
