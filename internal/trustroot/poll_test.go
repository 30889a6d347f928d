package trustroot

import (
	"context"
	"errors"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// councilServer answers GetCouncil with a fixed response.
type councilServer struct {
	bulwarkv1connect.UnimplementedCouncilServiceHandler
	response *bulwarkv1.GetCouncilResponse
}

func (s councilServer) GetCouncil(context.Context, *bulwarkv1.GetCouncilRequest) (*bulwarkv1.GetCouncilResponse, error) {
	return s.response, nil
}

func startCouncilServer(t *testing.T, response *bulwarkv1.GetCouncilResponse) (address string) {
	mux := http.NewServeMux()
	mux.Handle(bulwarkv1connect.NewCouncilServiceHandler(councilServer{response: response}))
	server := httptest.NewUnstartedServer(mux)
	server.Config.ErrorLog = log.New(io.Discard, "", 0) // cancelled calls break their handshakes
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// newChangedCouncil returns a genesis of 7 members, and that council after a change that is sealed after delay.
func newChangedCouncil(t *testing.T, delay time.Duration) (genesis, changed *certificate.Council) {
	chain := chaintest.New(t, 7, []byte("genesis"))
	genesis = chain.Council
	chain.Append(delay)
	chain.Seal(chain.NewMembership(1, 7))
	return genesis, chain.Council
}

func TestUnauthenticatedAnswerSupportsOnlyValidTransition(t *testing.T) {
	genesis, changed := newChangedCouncil(t, time.Second)
	transition := changed.Transitions()[0]
	altered := transition
	altered.Header.Time++
	for name, test := range map[string]struct {
		council     *certificate.Council
		transitions [][]byte
		isAccepted  bool
	}{
		"no transition":      {genesis, nil, false},
		"known transition":   {changed, [][]byte{transition.Encode()}, false},
		"invalid transition": {genesis, [][]byte{altered.Encode()}, false},
		"valid transition":   {genesis, [][]byte{transition.Encode()}, true},
	} {
		address := startCouncilServer(t, &bulwarkv1.GetCouncilResponse{IsVoting: true, Transitions: test.transitions})
		answer, err := QueryMember(t.Context(), test.council, test.council.Membership().Members()[0], func(ctx context.Context, _ certificate.Member) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		})
		if (err == nil) != test.isAccepted || (answer.Next != nil) != test.isAccepted {
			t.Errorf("%s: got %v and %v, expected acceptance: %t", name, answer, err, test.isAccepted)
		}
	}
}

// Each character of answers is one member, and they answer in that order: R with the real transition, F with a
// forged seal that installs the same membership, c as current, u as unchanged but not current, e with an error, and - never.
func TestPollDecision(t *testing.T) {
	genesis, changed := newChangedCouncil(t, time.Second)
	_, forged := newChangedCouncil(t, 2*time.Second)
	answers := map[byte]Answer{'R': {Next: changed}, 'F': {Next: forged}, 'c': {IsCurrent: true}}
	trustAll := func(*certificate.Transition) bool { return true }
	for _, test := range []struct {
		answers       string
		poll          Poll
		expected      *certificate.Council
		expectedError error
	}{
		{answers: "--RRRRR", expected: changed},
		{answers: "ccRRRRR", expected: changed},
		{answers: "FFRRRRR", expected: changed},
		{answers: "ccuuRRR", expected: changed},
		{answers: "ee--RRR", expected: changed},
		{answers: "ccc----", expected: genesis},
		{answers: "uuuuu--", expected: genesis},
		{answers: "uuuu--", poll: Poll{IsMember: true}, expected: genesis},
		{answers: "ccc---", poll: Poll{IsMember: true}, expected: genesis},
		{answers: "uuu----", expectedError: context.DeadlineExceeded},
		{answers: "ccuueee", expectedError: context.DeadlineExceeded},
		{answers: "ccu---", poll: Poll{IsMember: true}, expectedError: context.DeadlineExceeded},
		{answers: "FFFRRRR", expectedError: ErrConflictingSuccessors},
		{answers: "cceeeee", expectedError: context.DeadlineExceeded},
		{answers: "FFeeeee", expectedError: context.DeadlineExceeded},
		{answers: "Rcccccc", expectedError: context.DeadlineExceeded},
		{answers: "ccccccc", poll: Poll{IsRetired: true}, expectedError: context.DeadlineExceeded},
		{answers: "Ruuuu-", poll: Poll{IsMember: true}, expected: genesis},
		{answers: "Ruuu--", poll: Poll{IsMember: true}, expectedError: context.DeadlineExceeded},
		{answers: "uuuuRee", poll: Poll{IsTrusted: trustAll}, expected: changed},
		{answers: "FRRReee", poll: Poll{IsTrusted: trustAll}, expected: changed},
		{answers: "FReeeee", poll: Poll{IsTrusted: trustAll}, expectedError: ErrConflictingSuccessors},
	} {
		virtualtime.Test(t, func(t *testing.T) {
			poll := test.poll
			poll.Council, poll.Members, poll.Logger = genesis, genesis.Membership().Members()[:len(test.answers)], slog.New(slog.DiscardHandler)
			poll.Query = func(ctx context.Context, member certificate.Member) (Answer, error) {
				time.Sleep(time.Duration(member.ID+1) * time.Millisecond)
				switch kind := test.answers[member.ID]; kind {
				case '-':
					<-ctx.Done()
					return Answer{}, ctx.Err()
				case 'e':
					return Answer{}, io.EOF
				default:
					return answers[kind], nil
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if actual, err := poll.Run(ctx); actual != test.expected || !errors.Is(err, test.expectedError) {
				t.Errorf("%s: got the council %p and %v, expected %p and %v", test.answers, actual, err, test.expected, test.expectedError)
			}
		})
	}
}

// Four of seven addresses answer only after the grace period of the first poll, and two report a forged second change.
func TestAddressThatWasSilentCountsInTheNextPoll(t *testing.T) {
	const firstSlowID = 3
	changeTwice := func(secondDelay time.Duration) (councils []*certificate.Council) {
		chain := chaintest.New(t, 7, []byte("genesis"))
		councils = append(councils, chain.Council)
		for i, delay := range []time.Duration{time.Second, secondDelay} {
			chain.Append(delay)
			chain.Seal(chain.NewMembership(uint64(i+1), 7))
			councils = append(councils, chain.Council)
		}
		return councils
	}
	honest, forged := changeTwice(time.Second), changeTwice(2*time.Second)
	virtualtime.Test(t, func(t *testing.T) {
		var reports Reports
		answersFrom := time.Now().Add(3 * gracePeriod)
		for sequence, council := range honest[:2] {
			poll := Poll{Council: council, Members: council.Membership().Members(), Logger: slog.New(slog.DiscardHandler), Reports: &reports}
			poll.Query = func(ctx context.Context, member certificate.Member) (Answer, error) {
				reported := honest[2]
				if member.ID >= firstSlowID {
					if err := wait.Sleep(ctx, time.Until(answersFrom)); err != nil {
						return Answer{}, err
					}
				} else if member.ID > 0 {
					reported = forged[2]
				}
				var response bulwarkv1.GetCouncilResponse
				for _, transition := range reported.Transitions()[sequence:] {
					response.Transitions = append(response.Transitions, transition.Encode())
				}
				return ReadAnswer(council, &response)
			}
			next := require.Value(poll.Run(t.Context()))
			require.Equal(t, "the seal", next.Transitions()[sequence].Header, honest[2].Transitions()[sequence].Header)
			require.Equal(t, "the slow addresses have answered", !time.Now().Before(answersFrom), sequence == 1)
		}
	})
}
