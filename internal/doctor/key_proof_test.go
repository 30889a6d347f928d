package doctor_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"net"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/doctor"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// serveHandshakes returns the address of a server that has keys.
func serveHandshakes(t *testing.T, keys ...ed25519.PrivateKey) string {
	listener := require.Value(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	keyring := new(auth.Keyring)
	require.NoError(t, keyring.SetKeys(keys))
	config := keyring.NewServerConfig(func() [ed25519.PublicKeySize]byte { return certificate.PublicKeyOf(keys[0]) })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_ = tls.Server(conn, config).HandshakeContext(t.Context())
			_ = conn.Close()
		}
	}()
	return listener.Addr().String()
}

func TestMachineThatListsAKeyWhichItLacksHidesNoRetiringMachine(t *testing.T) {
	const faultyID = 2
	chain := chaintest.New(t, 4, []byte("genesis"))
	founders := chain.Council.Membership().Members()
	chain.Seal(chain.NewMembership(1, 4))
	var statuses []client.MemberStatus
	for i, member := range chain.Council.Membership().Members() {
		keys := []ed25519.PrivateKey{chain.PrivateKey(member.TransportKey)}
		if member.ID != faultyID {
			keys = append(keys, chain.PrivateKey(founders[i].TransportKey))
		}
		member.APIAddress = serveHandshakes(t, keys...)
		statuses = append(statuses, client.MemberStatus{
			Member: member, Rules: certificate.Rules5, PublicKeys: []certificate.PublicKey{member.TransportKey, founders[i].TransportKey},
		})
	}
	doctor.RemoveUnprovenKeys(t.Context(), chain.Council, statuses)
	var retiringIDs []certificate.MemberID
	for _, machine := range doctor.FindVerification(chain.Council, statuses).Retiring {
		retiringIDs = append(retiringIDs, machine.ID)
	}
	require.Equal(t, "the retiring members", fmt.Sprintf("%d", retiringIDs), fmt.Sprintf("[%d]", faultyID))
}
