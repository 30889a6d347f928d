package api_test

import (
	"crypto/tls"
	"io"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/queryframe"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/transport/nonblock"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// changeMembership keeps the members' connections open.
func (f *fixture) changeMembership() {
	members := slices.Clone(f.Pinned.Membership().Members())
	members[3].PeerAddress = "moved-" + members[3].PeerAddress
	f.Govern(certificate.Change{Kind: certificate.ChangeSetMembership, Membership: require.Value(certificate.NewMembership(1, members))})
	apitest.Submit(f.t, f.client, "eng-0001", apitest.NewOpening(20), certificate.OutcomeApproved)
}

// connectFrames returns a function that sends one query frame to member 0, and returns its answer.
func (f *fixture) connectFrames() func(query []byte) []byte {
	member := f.Pinned.Membership().Members()[0]
	socket, config := &nonblock.BufferedConn{Conn: nonblock.Wrap(require.Value(f.Dial(f.t.Context(), member)))}, auth.NewClientConfig(member.TransportKey)
	config.NextProtos = []string{queryframe.Protocol}
	conn := tls.Client(socket, config)
	f.checkError(conn.Handshake())
	frames := queryframe.NewClientConn(conn, socket)
	go func() { _, _ = io.Copy(io.Discard, frames) }() // it ends with the member
	const emptySettings = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	require.Value(frames.Write([]byte(queryframe.Preface + emptySettings)))
	return func(query []byte) []byte {
		answers := make(chan []byte, 1)
		require.Equal(f.t, "whether the query was sent", frames.SendQuery(query, func(answer []byte) { answers <- slices.Clone(answer) }), true)
		return <-answers
	}
}

func TestQueryFramesAreAnsweredOnlyForTheLatestMembership(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		sendQuery := f.connectFrames()
		isConfirmed := func(sequence uint64) bool {
			response := new(bulwarkv1.GetCouncilResponse)
			f.checkError(proto.Unmarshal(sendQuery(require.Value(proto.Marshal(&bulwarkv1.GetCouncilRequest{MembershipSequence: sequence}))), response))
			return response.GetIsVoting() && response.GetHasRecentHeader()
		}
		require.Equal(t, "the size of the answer to a malformed query", len(sendQuery([]byte{0xff})), 0)
		require.Equal(t, "whether membership 0 is confirmed", isConfirmed(0), true)
		f.changeMembership()
		require.Equal(t, "the size of the answer for the retired membership", len(sendQuery(nil)), 0)
		require.Equal(t, "whether membership 1 is confirmed", isConfirmed(1), true)
		f.Members[0].SetFault(apitest.Fault{IsSyncing: true})
		require.Equal(t, "whether a member that is syncing confirms it", isConfirmed(1), false)
	})
}

// Released clients use this stream in place of query frames.
func TestConfirmStreamAnswersEachMessage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream := require.Value(f.grpc.ConfirmStream(apitest.NewContext(t)))
		defer func() { _, _ = stream.CloseRequest(), stream.CloseResponse() }()
		sendQuery := func() *bulwarkv1.GetCouncilResponse {
			f.checkError(stream.Send(&bulwarkv1.GetCouncilRequest{OmitHeader: true}))
			return require.Value(stream.Receive())
		}
		response := sendQuery()
		require.Equal(t, "whether membership 0 is confirmed", response.GetIsVoting() && response.GetHasRecentHeader() && len(response.GetTransitions()) == 0, true)
		f.changeMembership()
		require.Equal(t, "the count of transitions", len(sendQuery().GetTransitions()), 1)
	})
}
