package transport

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestOfferedStreamNeedsAnAcceptedKey(t *testing.T) {
	c := startCouncil(t, 4, slowTiming)
	displaced, displacedNode := c.members[3], c.nodes[3]
	displacedNode.HandleStream(func(_ context.Context, _ certificate.MemberID, stream net.Conn) { _, _ = io.CopyN(stream, stream, 1) })
	c.members[3].TransportKey, c.keys[3] = generateKey()
	c.publishMembership()
	c.nodes[0].AcceptOffers(func(certificate.PublicKey) bool { return false })
	for _, id := range []certificate.MemberID{0, 1} {
		if isUsed, _ := displacedNode.OfferStream(t.Context(), c.members[id], displaced.TransportKey); isUsed || c.nodes[id].HasOffered(displaced.TransportKey) {
			t.Fatalf("member %d has taken a stream whose key it does not accept", id)
		}
	}

	c.nodes[2].AcceptOffers(func(key certificate.PublicKey) bool { return key == displaced.TransportKey })
	results := make(chan bool)
	go func() {
		isUsed, _ := displacedNode.OfferStream(t.Context(), c.members[2], displaced.TransportKey)
		results <- isUsed
	}()
	require.WaitUntil(t, time.Minute, "the offer has arrived", func() bool { return c.nodes[2].HasOffered(displaced.TransportKey) })
	stream := require.Value(c.nodes[2].OpenRemovedMemberStream(t.Context(), displaced))
	defer stream.Close()
	echo := []byte{7}
	require.Value(stream.Write(echo))
	require.Value(io.ReadFull(stream, echo))
	require.Equal(t, "whether the stream was used", <-results, true)
}
