package statesync

import (
	"net"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestPeerStatusHasOnlyACertifiedTime(t *testing.T) {
	const honestID, forgerID, releasedID = 1, 2, 3
	source := ledgertest.NewHistory(t, 4).Grow(5).Source
	n, tip := newNetwork(t, source), source.Store.Tip()
	n.server.IsCurrent = func() bool { return true }
	n.behaviors[forgerID] = func(stream net.Conn, _ request, _ [][]byte) {
		forged := tip
		forged.Header.Time = forged.Header.Time.Add(time.Hour)
		writeResponse(stream, [][]byte{nil, forged.Encode()})
	}
	n.behaviors[releasedID] = func(stream net.Conn, _ request, honest [][]byte) { writeResponse(stream, honest[:2]) }
	for id, expected := range map[certificate.MemberID]PeerStatus{honestID: {TipTime: tip.Header.Time, IsCurrent: true}, forgerID: {}, releasedID: {TipTime: tip.Header.Time}} {
		require.Equal(t, "status", require.Value(FetchSuccessor(t.Context(), n.openStream, id, source.Council())), expected)
	}
}
