package api_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

var engineer = apitest.NewSigner("eng-0000")

// fixture calls member 0 without the Go client's logic.
type fixture struct {
	*apitest.Council
	t          *testing.T
	client     *client.Client
	httpClient *http.Client
	url        string
	grpc       bulwarkv1connect.CouncilServiceClient
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	t.Helper()
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) { test(t, newFixture(t, council)) })
}

func newFixture(t *testing.T, council *apitest.Council) *fixture {
	t.Helper()
	f := &fixture{Council: council, t: t, client: council.Connect(client.Options{})}
	var err error
	f.httpClient, f.url, err = f.client.HTTPClient(nil, 0)
	f.checkError(err)
	f.grpc = bulwarkv1connect.NewCouncilServiceClient(f.httpClient, f.url, connect.WithGRPC())
	return f
}

func (f *fixture) checkError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) signRequest(signer client.Signer, request certificate.Request) *certificate.Request {
	f.t.Helper()
	signed, err := f.client.Sign(signer, request)
	f.checkError(err)
	return signed
}

// postJSON returns the status and the body of the response.
func (f *fixture) postJSON(path, contentType, authorization string, body []byte) (int, string) {
	f.t.Helper()
	request, err := http.NewRequestWithContext(apitest.NewContext(f.t), http.MethodPost, f.url+path, bytes.NewReader(body))
	f.checkError(err)
	request.Header = http.Header{"Content-Type": {contentType}, "Authorization": {authorization}}
	response, err := f.httpClient.Do(request)
	f.checkError(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	f.checkError(err)
	return response.StatusCode, string(text)
}

func (f *fixture) submitJSON(encoded []byte) (int, string) {
	f.t.Helper()
	body, err := json.Marshal(map[string][]byte{"request": encoded})
	f.checkError(err)
	return f.postJSON(bulwarkv1connect.CouncilServiceSubmitProcedure, "application/json", "", body)
}

// streamAll submits batches, tagged from 0, and returns every response up to the end of the stream.
func (f *fixture) streamAll(batches ...[][]byte) (responses []*bulwarkv1.SubmitStreamResponse, err error) {
	f.t.Helper()
	stream, err := f.grpc.SubmitStream(apitest.NewContext(f.t))
	f.checkError(err)
	go func() {
		defer func() { _ = stream.CloseRequest() }()
		tag := uint64(0)
		for _, batch := range batches {
			message := new(bulwarkv1.SubmitStreamRequest)
			for _, encoded := range batch {
				message.Submissions = append(message.Submissions, &bulwarkv1.Submission{Tag: tag, Request: encoded})
				tag++
			}
			if stream.Send(message) != nil {
				return
			}
		}
	}()
	for {
		response, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return responses, nil
		} else if err != nil {
			return responses, err
		}
		responses = append(responses, response)
	}
}

func getReason(err error) bulwarkv1.Reason {
	refusal, _ := bulwarkv1.FindRefusal(err)
	return refusal.GetReason()
}

func TestSubmitAsJSONGivesVerifiableCertificate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.RotateKeys()
		_, err := f.client.UpdateCouncil(apitest.NewContext(t))
		f.checkError(err)
		status, body := f.submitJSON(f.signRequest(engineer, apitest.NewOpening(120)).Encode())
		var response struct {
			Certificate []byte
			Summary     struct{ Outcome string }
		}
		if err := json.Unmarshal([]byte(body), &response); err != nil || status != http.StatusOK || response.Summary.Outcome != "denied" {
			t.Fatalf("got %d %s, expected a denial", status, body)
		}
		parsed, err := certificate.ParseCertificate(response.Certificate)
		f.checkError(err)
		f.checkError(certificate.NewVerifier(f.Pinned).Verify(parsed))
	})
}

func TestBadRequestGetsClearErrorAndIsNotLogged(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		logged := f.signRequest(engineer, apitest.NewOpening(20))
		_, err := f.client.SubmitSigned(apitest.NewContext(t), logged)
		f.checkError(err)
		logSize := f.LogSize()

		signWithID := func(id certificate.RequestID) []byte {
			request := apitest.NewOpening(21)
			request.ID = id
			return f.signRequest(engineer, request).Encode()
		}
		altered, foreign, large := f.signRequest(engineer, apitest.NewOpening(20)), f.signRequest(engineer, apitest.NewOpening(20)), *logged
		altered.Resource += "0"
		f.checkError(foreign.Sign(certificate.Hash{1}, engineer))
		large.Kind, large.Payload = certificate.RequestUpload, make([]byte, certificate.MaxRequestSize)
		for _, test := range []struct {
			name    string
			encoded []byte
			reason  bulwarkv1.Reason
			status  int
			message string
		}{
			{"bad signature", altered.Encode(), bulwarkv1.Reason_REASON_BAD_SIGNATURE, 401, "invalid signature"},
			{"other council", foreign.Encode(), bulwarkv1.Reason_REASON_BAD_SIGNATURE, 401, "another council"},
			{"unknown principal", f.signRequest(apitest.NewSigner("unregistered"), apitest.NewOpening(20)).Encode(), bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL, 401, "unregistered"},
			{"key of another principal", f.signRequest(client.NewSigner("eng-0001", engineer), apitest.NewOpening(20)).Encode(), bulwarkv1.Reason_REASON_UNKNOWN_PRINCIPAL, 401, "has no key"},
			{"old ID", signWithID(certificate.NewRequestID(time.Now().Add(-6 * time.Minute))), bulwarkv1.Reason_REASON_EXPIRED, 400, "time window"},
			{"future ID", signWithID(certificate.NewRequestID(time.Now().Add(6 * time.Minute))), bulwarkv1.Reason_REASON_EXPIRED, 400, "time window"},
			{"reused ID", signWithID(logged.ID), bulwarkv1.Reason_REASON_CONFLICT, 409, "other content"},
			{"over 32 KiB", large.Encode(), bulwarkv1.Reason_REASON_TOO_LARGE, 400, "the limit is 32768"},
			{"truncated", logged.Encode()[:40], bulwarkv1.Reason_REASON_MALFORMED, 400, "malformed request"},
			{"empty", nil, bulwarkv1.Reason_REASON_MALFORMED, 400, "malformed request"},
		} {
			if status, body := f.submitJSON(test.encoded); status != test.status || !strings.Contains(body, test.message) {
				t.Errorf("%s as JSON: got %d %s, expected %d and %q", test.name, status, body, test.status, test.message)
			}
			if _, err := f.grpc.Submit(apitest.NewContext(t), &bulwarkv1.SubmitRequest{Request: test.encoded}); getReason(err) != test.reason {
				t.Errorf("%s as gRPC: got %v, expected %s", test.name, err, test.reason)
			}
		}
		time.Sleep(time.Second)
		if f.LogSize() != logSize {
			t.Errorf("the log grew from %d to %d entries", logSize, f.LogSize())
		}
	})
}

func TestMalformedFrameGetsError(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const submit, stream = bulwarkv1connect.CouncilServiceSubmitProcedure, bulwarkv1connect.CouncilServiceSubmitStreamProcedure
		for _, test := range []struct{ path, contentType, body, expected string }{
			{submit, "application/json", `{"request": `, "invalid_argument"},
			{submit, "application/json", `{"request": "not base64!"}`, "invalid_argument"},
			{submit, "application/proto", "\xff\xff\xff", "invalid_argument"},
			{submit, "application/proto", strings.Repeat("x", 1<<20), "resource_exhausted"},
			{stream, "application/connect+proto", "\x00\x00\x00\x00\x09abc", "promised 9 bytes"},
			{stream, "application/connect+proto", "\x00\x00\x00\x00\x01\xff", "invalid_argument"},
			{stream, "application/connect+proto", "\x00\xff\xff\xff\xff", "resource_exhausted"},
		} {
			if _, body := f.postJSON(test.path, test.contentType, "", []byte(test.body)); !strings.Contains(body, test.expected) {
				t.Errorf("%s %.30q: got %q, expected %s", test.contentType, test.body, body, test.expected)
			}
		}
		if _, err := f.streamAll(make([][]byte, bulwarkv1.MaxSubmissionCount+1)); getReason(err) != bulwarkv1.Reason_REASON_MALFORMED {
			t.Errorf("too many submissions: got %v", err)
		}
	})
}

func TestStreamSendsOneHeaderForBlock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		batch := [][]byte{[]byte("malformed")}
		for range 100 {
			batch = append(batch, f.signRequest(engineer, apitest.NewOpening(20)).Encode())
		}
		responses, err := f.streamAll(batch)
		f.checkError(err)
		entryCount, headerCount, refusalCount := 0, 0, 0
		for _, response := range responses[1:] {
			entryCount, refusalCount = entryCount+len(response.GetEntries()), refusalCount+len(response.GetRefusals())
			headerCount += min(len(response.GetCertifiedHeader()), 1)
		}
		if entryCount != 100 || headerCount != 1 || refusalCount != 1 {
			t.Errorf("got %d entries, %d headers and %d refusals, expected 100, 1 and 1", entryCount, headerCount, refusalCount)
		}
	})
}

func TestFloodOfBadSignaturesIsThrottled(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		forged := f.signRequest(engineer, apitest.NewOpening(20))
		forged.Resource += "0"
		startedAt := time.Now()
		_, err := f.streamAll(slices.Repeat([][][]byte{slices.Repeat([][]byte{forged.Encode()}, 250)}, 6)...)
		if elapsed := time.Since(startedAt); err != nil || elapsed < 2*time.Second {
			t.Errorf("1500 bad signatures took %s of simulated time (%v), expected at most 500 a second", elapsed, err)
		}
	})
}

func TestOnlyPrincipalWithABacklogIsRefusedBeforeVerificationUnlessUrgent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		submit := func(request *certificate.Request) bulwarkv1.Reason {
			_, err := f.grpc.Submit(apitest.NewContext(t), &bulwarkv1.SubmitRequest{Request: request.Encode()})
			return getReason(err)
		}
		const verified, shed = bulwarkv1.Reason_REASON_BAD_SIGNATURE, bulwarkv1.Reason_REASON_OVERLOADED
		for index, test := range []struct {
			refusal  error
			isUrgent bool
			delay    time.Duration
			expected bulwarkv1.Reason
		}{
			{mempool.ErrOverloaded, false, 0, verified},
			{mempool.ErrBacklog, false, 150 * time.Millisecond, shed},
			{mempool.ErrBacklog, false, 250 * time.Millisecond, verified},
			{mempool.ErrBacklog, true, 0, verified},
		} {
			time.Sleep(time.Second)
			f.Members[0].SetFault(apitest.Fault{Refusal: test.refusal})
			request := f.signRequest(engineer, apitest.NewOpening(20))
			if reason := submit(request); reason != shed {
				t.Errorf("case %d: got %s for the refusal of the mempool, expected %s", index, reason, shed)
			}
			time.Sleep(test.delay)
			request.Resource, request.Urgent = request.Resource+"0", test.isUrgent
			if reason := submit(request); reason != test.expected {
				t.Errorf("case %d: got %s for a forged request, expected %s", index, reason, test.expected)
			}
		}
	})
}

func TestSyncingMemberDoesNotAnswer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, request := apitest.NewContext(t), f.signRequest(engineer, apitest.NewOpening(20))
		_, err := f.client.SubmitSigned(ctx, request)
		f.checkError(err)
		f.Members[0].SetFault(apitest.Fault{IsSyncing: true})
		_, submitErr := f.grpc.Submit(ctx, &bulwarkv1.SubmitRequest{Request: request.Encode()})
		_, streamErr := f.streamAll(nil)
		_, getErr := f.grpc.Get(ctx, &bulwarkv1.GetRequest{Principal: request.Principal, Id: request.ID.String()})
		_, listErr := f.grpc.ListPending(ctx, &bulwarkv1.ListPendingRequest{})
		for _, err := range []error{submitErr, streamErr, getErr, listErr} {
			if getReason(err) != bulwarkv1.Reason_REASON_NOT_READY {
				t.Errorf("got %v, expected the member not to be ready", err)
			}
		}
	})
}

func TestBulkReadNeedsFreshAuditorTokenForThisMember(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		server := f.Members[0].Server
		server.Handle("/bulk", server.Queries.RequireAuditor(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
		issueToken := func(principal string, member certificate.MemberID) string {
			token, err := f.client.IssueReadToken(apitest.NewSigner(principal), member)
			f.checkError(err)
			return token
		}
		checkStatus := func(name, token string, expected int) {
			if status, body := f.postJSON("/bulk", "application/json", token, nil); status != expected {
				t.Errorf("%s: got %d %s, expected %d", name, status, body, expected)
			}
		}
		token := issueToken("auditor-0", 0)
		checkStatus("auditor", token, http.StatusOK)
		checkStatus("no token", "", http.StatusUnauthorized)
		checkStatus("other member's token", issueToken("auditor-0", 1), http.StatusUnauthorized)
		checkStatus("engineer", issueToken("eng-0000", 0), http.StatusForbidden)
		time.Sleep(3 * time.Minute)
		checkStatus("replayed later", token, http.StatusBadRequest)
		time.Sleep(2 * time.Hour)
		checkStatus("renewed grant", issueToken("auditor-0", 0), http.StatusOK)
	})
}

func TestIdleStreamOutlivesCallTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream, err := f.grpc.SubmitStream(t.Context())
		f.checkError(err)
		f.checkError(stream.Send(&bulwarkv1.SubmitStreamRequest{}))
		_, err = stream.Receive()
		f.checkError(err)
		time.Sleep(5 * time.Minute)
		f.checkError(stream.Send(&bulwarkv1.SubmitStreamRequest{Submissions: []*bulwarkv1.Submission{{Request: f.signRequest(engineer, apitest.NewOpening(20)).Encode()}}}))
		if response, err := stream.Receive(); len(response.GetEntries()) != 1 {
			t.Errorf("got %v, %v, expected one entry", response, err)
		}
		f.checkError(stream.CloseRequest())
	})
}

func TestClientThatDoesNotReadIsCutOff(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream, err := f.grpc.SubmitStream(t.Context())
		f.checkError(err)
		message := &bulwarkv1.SubmitStreamRequest{Submissions: slices.Repeat([]*bulwarkv1.Submission{{Request: []byte("malformed")}}, 250)}
		const limit = 2000 // several times what the flow-control windows hold
		sentCount := 0
		for ; sentCount < limit && stream.Send(message) == nil; sentCount++ {
		}
		if sentCount == limit {
			t.Errorf("the member took %d messages without being able to answer", limit)
		}
		apitest.Submit(t, f.Connect(client.Options{Members: []certificate.MemberID{0}}), "eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)
	})
}

func TestRequestWithManyElementsIsRefusedBeforeItIsDecoded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for contentType, body := range map[string]string{
			"application/proto":               strings.Repeat("\x12\x00", 50_000),
			"application/json":                `{"terms":[` + strings.Repeat(`"",`, 50_000) + `""]}`,
			"application/json; charset=utf-8": `{"terms":[` + strings.Repeat(`"",`, 50_000) + `""]}`,
		} {
			if status, text := f.postJSON(bulwarkv1connect.CouncilServiceSearchProcedure, contentType, "", []byte(body)); !strings.Contains(text, "more than 4096 fields") {
				t.Errorf("%s: status %d and %.200s, expected an error about the number of fields", contentType, status, text)
			}
		}
	})
}
