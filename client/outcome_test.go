package client_test

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

func TestMemberWithoutRecentBlockAnswersNoRetryWithPending(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		pending := apitest.Submit(t, c, engineer.Principal(), apitest.NewFirmwarePush(), certificate.OutcomePending)
		council.IsHalted.Store(true)
		time.Sleep(10 * time.Second)
		if _, err := c.SubmitSigned(apitest.NewContext(t), pending.Entry.Request); !errors.Is(err, client.ErrUnknownOutcome) {
			t.Errorf("got the error %v, expected an unknown outcome", err)
		}
	})
}

func TestOneMemberCannotAnswerRetryWithOldPendingEntry(t *testing.T) {
	apitest.Run(t, 7, func(t *testing.T, council *apitest.Council) {
		c, ctx := council.Connect(client.Options{}), apitest.NewContext(t)
		pending := apitest.Submit(t, c, engineer.Principal(), apitest.NewFirmwarePush(), certificate.OutcomePending)
		time.Sleep(10 * time.Second)
		requireResult(t, certificate.OutcomePending)(c.SubmitSigned(ctx, pending.Entry.Request))
		requireResult(t, certificate.OutcomeAccepted)(c.Cancel(ctx, engineer, pending.Entry.Request, ""))
		// The header is recent, and only the entry is old.
		proved := requireResult(t, certificate.OutcomePending)(c.Prove(ctx, engineer, pending.Certificate.Index)).Certificate
		replayEntryAtHome(council, proved)
		requireResult(t, certificate.OutcomeDenied)(council.Connect(client.Options{Site: apitest.HomeSite}).SubmitSigned(ctx, pending.Entry.Request))
	})
}

// replayEntryAtHome makes the members of apitest.HomeSite answer each submission on a stream with proved, and counts those answers.
func replayEntryAtHome(council *apitest.Council, proved *certificate.Certificate) *atomic.Int32 {
	answerCount := new(atomic.Int32)
	setHomeStreamHandler(council, func(submission *bulwarkv1.Submission) *bulwarkv1.SubmitStreamResponse {
		answerCount.Add(1)
		entry := &bulwarkv1.ProvenEntry{Tag: submission.GetTag(), Index: proved.Index, Entry: proved.Entry}
		for _, hash := range proved.Proof {
			entry.Proof = append(entry.Proof, hash[:]...)
		}
		return &bulwarkv1.SubmitStreamResponse{CertifiedHeader: proved.CertifiedHeader.Encode(), Entries: []*bulwarkv1.ProvenEntry{entry}}
	})
	return answerCount
}

// newStreamFault makes a member open each stream without a header, and answer with buildResponse.
func newStreamFault(buildResponse func(*bulwarkv1.Submission) *bulwarkv1.SubmitStreamResponse) apitest.Fault {
	const path = bulwarkv1connect.CouncilServiceSubmitStreamProcedure
	handler := connect.NewBidiStreamHandler(path, func(_ context.Context, stream *connect.BidiStream[bulwarkv1.SubmitStreamRequest, bulwarkv1.SubmitStreamResponse]) error {
		err := stream.Send(&bulwarkv1.SubmitStreamResponse{})
		for err == nil {
			var message *bulwarkv1.SubmitStreamRequest
			message, err = stream.Receive()
			for _, submission := range message.GetSubmissions() {
				err = stream.Send(buildResponse(submission))
			}
		}
		return err
	})
	return apitest.Fault{Handler: handler, HandlerPath: path}
}

func setHomeStreamHandler(council *apitest.Council, buildResponse func(*bulwarkv1.Submission) *bulwarkv1.SubmitStreamResponse) {
	for _, member := range council.Members {
		if member.Site == apitest.HomeSite {
			member.SetFault(newStreamFault(buildResponse))
		}
	}
}

// The other members refuse for a cause that then ends, as they can before rules version 5.
func TestRefusalIsUnknownOutcomeWhileMemberHoldsCopy(t *testing.T) {
	for _, reason := range []bulwarkv1.Reason{bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL, bulwarkv1.Reason_REASON_REVOKED, bulwarkv1.Reason_REASON_TOO_LARGE} {
		apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
			setAllFaults(council, newStreamFault(func(submission *bulwarkv1.Submission) *bulwarkv1.SubmitStreamResponse {
				return &bulwarkv1.SubmitStreamResponse{Refusals: []*bulwarkv1.TaggedRefusal{{Tag: submission.GetTag(), Refusal: &bulwarkv1.Refusal{Reason: reason}}}}
			}))
			council.Members[0].SetFault(apitest.Fault{ForwardInterval: 20 * time.Second})
			c, ctx := council.Connect(client.Options{Site: apitest.HomeSite}), apitest.NewContext(t)
			_, err := c.Submit(ctx, engineer, apitest.NewOpening(20))
			unknown, ok := errors.AsType[*client.UnknownOutcomeError](err)
			if !ok || errors.Is(err, client.ErrRefused) || !errors.Is(unknown.Hint, client.ErrRefused) {
				t.Fatalf("got %v, expected an unknown outcome with the refusal as its hint", err)
			}
			time.Sleep(21 * time.Second)
			requireResult(t, certificate.OutcomeApproved)(c.Get(ctx, engineer, engineer.Principal(), unknown.ID))
		})
	}
}

func TestStoppedMemberDoesNotPreventRefusal(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		council.Members[0].Stop()
		time.Sleep(time.Second)
		_, err := council.Connect(client.Options{Site: apitest.HomeSite}).Submit(apitest.NewContext(t), apitest.NewSigner("unregistered"), apitest.NewOpening(20))
		checkRefusal(t, "Submit", err, bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL)
	})
}

// connectWithClockOffset returns a client whose local clock is ahead by offset, in nanoseconds.
func connectWithClockOffset(council *apitest.Council) (_ *client.Client, offset *atomic.Int64) {
	offset = new(atomic.Int64)
	return council.Connect(client.Options{Site: apitest.HomeSite, Clock: func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }}), offset
}

// Each request that members hold could be approved when its time comes.
func TestSubmitSignsOneRequestAfterAStepOfTheClock(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, offset := connectWithClockOffset(council)
		requestApproval(t, c)
		offset.Store(int64(10 * time.Minute))
		submissionCount := council.CountSubmissions()
		requestApproval(t, c)
		require.Equal(t, "the count of submissions", council.CountSubmissions()-submissionCount, 1)
	})
}

func TestSubmitSignsNoSecondRequestAfterFutureID(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{Site: apitest.HomeSite})
		requestApproval(t, c)
		council.SuspendHosts(10 * time.Minute) // no clock of the client shows that the council's time is now behind
		time.Sleep(5 * time.Second)
		_, err := c.Submit(apitest.NewContext(t), engineer, apitest.NewOpening(20))
		if !errors.Is(err, client.ErrFutureID) || errors.Is(err, client.ErrRefused) {
			t.Errorf("Submit with an ID that becomes valid in 5 minutes returned %v, expected an unknown outcome with ErrFutureID", err)
		}
		requestApproval(t, c)
	})
}

func TestMessageWithoutHeaderDoesNotConfirmClock(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		setHomeStreamHandler(council, func(submission *bulwarkv1.Submission) *bulwarkv1.SubmitStreamResponse {
			if request, err := certificate.ParseRequest(submission.GetRequest()); err != nil || time.Until(request.ID.Time().Time()) > time.Minute {
				t.Errorf("the member received a request with a future ID, or the error %v", err)
			}
			return &bulwarkv1.SubmitStreamResponse{}
		})
		c, offset := connectWithClockOffset(council)
		offset.Store(int64(10 * time.Minute))
		requestApproval(t, c)
	})
}

func TestWaitReportsDecisionAfterLongPollDespiteWithholdingMember(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, ctx := council.Connect(client.Options{Site: apitest.HomeSite}), apitest.NewContext(t)
		pending := apitest.Submit(t, c, engineer.Principal(), apitest.NewFirmwarePush(), certificate.OutcomePending)
		council.Members[0].SetFault(apitest.Fault{
			Handler:     http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }),
			HandlerPath: bulwarkv1connect.CouncilServiceGetProcedure,
		})
		time.AfterFunc(27*time.Second, func() { _, _ = c.Cancel(ctx, engineer, pending.Entry.Request, "") })
		waitCtx, cancel := context.WithTimeout(ctx, 29*time.Second)
		defer cancel()
		requireResult(t, certificate.OutcomeDenied)(c.Wait(waitCtx, engineer, engineer.Principal(), pending.ID))
	})
}

func TestReadIsRepeatedIfTokenExpiresInTransit(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c, offset := connectWithClockOffset(council)
		approval := requestApproval(t, c)
		// The client's machine sleeps for 3 minutes, which only its wall clock shows, after it has issued the tokens.
		offset.Store(int64(-3 * time.Minute))
		setAllFaults(council, apitest.Fault{ResponseDelay: 100 * time.Millisecond})
		time.AfterFunc(50*time.Millisecond, func() { offset.Store(0) })
		requireResult(t, certificate.OutcomeApproved)(c.Wait(apitest.NewContext(t), engineer, engineer.Principal(), approval.ID))
	})
}
