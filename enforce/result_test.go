package enforce_test

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (f *fixture) allowAttempts() {
	f.Govern(certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: `@attempts("3") permit (principal, action, resource);`})
}

func (f *fixture) requestStop() *client.Result {
	return apitest.Submit(f.t, f.client, "eng-0000", certificate.Request{Action: "pump.stop", Resource: "pump/east/0001"}, certificate.OutcomeApproved)
}

func (f *fixture) checkResult(approval *client.Result, expected string) {
	f.t.Helper()
	require.NoError(f.t, f.guard.FlushResults(apitest.NewContext(f.t)))
	history := require.Value(f.client.GetHistory(apitest.NewContext(f.t), apitest.NewSigner("eng-0000"), approval))
	require.Equal(f.t, "the result", history.Result.Describe(), expected)
}

// callStop returns the status of a request whose user agent tells answerAsTold what to do, or 0 if the response was aborted.
func callStop(handler http.Handler, approval *client.Result, instruction string) (status int) {
	request, response := httptest.NewRequest(http.MethodGet, "/pumps/0001/stop", nil), httptest.NewRecorder()
	request.Header.Set(enforce.CertificateHeader, base64.StdEncoding.EncodeToString(approval.Certificate.Encode()))
	request.Header.Set("User-Agent", instruction)
	defer func() {
		if recovered := recover(); recovered != nil && recovered != http.ErrAbortHandler { //nolint:errorlint // net/http compares it so too
			panic(recovered)
		}
	}()
	handler.ServeHTTP(response, request)
	return response.Code
}

func answerAsTold(writer http.ResponseWriter, request *http.Request) {
	text, aborts := strings.CutSuffix(request.UserAgent(), " abort")
	text, isShort := strings.CutSuffix(text, " short")
	if isShort {
		writer.Header().Set("Content-Length", "9")
	}
	if status, err := strconv.Atoi(text); err == nil {
		writer.WriteHeader(status)
		require.Value(writer.Write([]byte("part")))
		writer.(http.Flusher).Flush()
	}
	if aborts {
		panic(http.ErrAbortHandler)
	}
}

func TestHTTPCallIsRepeatedOnlyAfterAKnownFailure(t *testing.T) {
	upstream := httptest.NewServer(http.HandlerFunc(answerAsTold))
	defer upstream.Close()
	f := startProxy(t)
	f.allowAttempts()
	getTarget := func(*http.Request) (action, resource string) { return "pump.stop", "pump/east/0001" }
	for name, handler := range map[string]http.Handler{"proxy": f.newProxy(upstream.URL), "middleware": f.guard.Middleware(getTarget, http.HandlerFunc(answerAsTold))} {
		approval := f.requestStop()
		require.Equal(t, name+": the status", callStop(handler, approval, "500"), http.StatusInternalServerError)
		f.checkResult(approval, "failed with exit code 500, 2 attempts left")
		for _, status := range []int{http.StatusConflict, http.StatusCreated} {
			require.Equal(t, name+": the status of a further attempt", callStop(handler, approval, strconv.Itoa(status)), status)
			require.NoError(t, f.guard.FlushResults(apitest.NewContext(t)))
		}
		f.checkResult(approval, "succeeded with exit code 201")

		for _, instruction := range []string{"408", "499", "502", "503", "504", "520", "524", "599", "nothing abort", "200 abort", "500 abort", "500 short"} {
			approval = f.requestStop()
			callStop(handler, approval, instruction)
			f.checkResult(approval, "unreported")
			require.Equal(t, name+": the status after "+instruction, callStop(handler, approval, "200"), http.StatusConflict)
		}
	}
}

func TestOnlyARetriableFailureWaitsForItsResult(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		single := f.requestStop()
		f.allowAttempts()
		var haltsCouncil bool
		var answeredAt time.Time
		handler := f.guard.Middleware(func(*http.Request) (action, resource string) { return "pump.stop", "pump/east/0001" },
			http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				f.IsHalted.Store(haltsCouncil)
				answerAsTold(writer, request)
				answeredAt = time.Now()
			}))
		retried := f.requestStop()
		require.Equal(t, "the first status", callStop(handler, retried, "500"), http.StatusInternalServerError)
		require.Equal(t, "the status of an immediate retry", callStop(handler, retried, "200"), http.StatusOK)

		haltsCouncil = true
		for _, test := range []struct {
			approval       *client.Result
			status, result string
			expectedDelay  time.Duration
		}{
			{f.requestStop(), "200", "succeeded with exit code 200", 0},
			{single, "500", "failed with exit code 500", 0},
			{f.requestStop(), "500", "failed with exit code 500, 2 attempts left", 2 * time.Second},
		} {
			callStop(handler, test.approval, test.status)
			require.Equal(t, "the delay of the response in simulated time", time.Since(answeredAt), test.expectedDelay)
			time.Sleep(time.Minute) // the outage outlasts several tries
			f.IsHalted.Store(false)
			f.checkResult(test.approval, test.result)
		}
	})
}

func TestResultIsReportedOnceAcrossARotationAndAfterTheExpiry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		approval := f.requestStop()
		redeemed := require.Value(f.guard.Redeem(apitest.NewContext(t), approval.Certificate.Encode(), "pump.stop", "pump/east/0001"))
		f.RotateKeys()
		time.Sleep(20 * time.Minute)
		if history := require.Value(f.client.GetHistory(apitest.NewContext(t), apitest.NewSigner("eng-0000"), approval)); history.IsFinal() {
			t.Error("the history is final without the result")
		}
		require.Equal(t, "the attempts left", require.Value(f.guard.ReportResult(apitest.NewContext(t), redeemed, enforce.Result{ExitCode: 3})), 0)
		if _, err := f.guard.ReportResult(apitest.NewContext(t), redeemed, enforce.Result{HasSucceeded: true}); !errors.Is(err, enforce.ErrResultDenied) {
			t.Errorf("a second result got %v, expected a denial", err)
		}
		f.checkResult(approval, "failed with exit code 3")
	})
}

func TestStoredResultIsReportedByTheNextProcess(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.allowAttempts()
		directory, firstClient := filepath.Join(t.TempDir(), "results"), f.Connect(client.Options{})
		first := enforce.New(firstClient, apitest.NewSigner("device-0"), f.pinPath)
		require.NoError(t, first.StoreResultsIn(directory))
		approvals := []*client.Result{f.requestStop(), f.requestStop(), f.requestStop()}
		var redeemed []*enforce.Approval
		for _, approval := range approvals {
			redeemed = append(redeemed, require.Value(first.Redeem(apitest.NewContext(t), approval.Certificate.Encode(), "pump.stop", "pump/east/0001")))
		}
		firstClient.Close() // no result reaches a member
		for i, result := range []enforce.Result{{HasSucceeded: true}, {ExitCode: 500}, {HasSucceeded: true}} {
			<-first.QueueResult(redeemed[i], result)
		}
		damagedPath := require.Value(filepath.Glob(filepath.Join(directory, fmt.Sprint("*-", redeemed[2].RedemptionIndex))))[0]
		damaged := require.Value(os.ReadFile(damagedPath))
		damaged[len(damaged)-sha256.Size-len(certificate.Signature{})-5] ^= 1 // HasSucceeded
		require.NoError(t, os.WriteFile(damagedPath, damaged, 0o600))
		time.Sleep(time.Minute)

		other := enforce.New(f.client, apitest.NewSigner("eng-0000"), f.pinPath)
		require.NoError(t, other.StoreResultsIn(directory))
		require.NoError(t, other.FlushResults(apitest.NewContext(t)))
		f.checkResult(approvals[0], "unreported")
		require.NoError(t, f.guard.StoreResultsIn(directory))
		for i, expected := range []string{"succeeded", "failed with exit code 500, 2 attempts left", "unreported"} {
			f.checkResult(approvals[i], expected)
		}
		require.Equal(t, "the number of files", len(require.Value(os.ReadDir(directory))), 0)
	})
}

func TestCouncilOnRules4GetsNoResult(t *testing.T) {
	apitest.RunWithRules(t, 4, certificate.Rules4, func(t *testing.T, council *apitest.Council) {
		f := &fixture{Council: council, t: t, client: council.Connect(client.Options{}), pinPath: t.TempDir() + "/council.json"}
		f.updatePin()
		guard := f.newGuard(client.Options{})
		redeemed := require.Value(guard.Redeem(apitest.NewContext(t), f.requestStop().Certificate.Encode(), "pump.stop", "pump/east/0001"))
		submissionCount := council.CountSubmissions()
		require.Value(guard.ReportResult(apitest.NewContext(t), redeemed, enforce.Result{HasSucceeded: true}))
		if redeemed.AwaitsResult() || council.CountSubmissions() != submissionCount {
			t.Errorf("AwaitsResult is %t, and %d results were submitted", redeemed.AwaitsResult(), council.CountSubmissions()-submissionCount)
		}
	})
}

func TestMiddlewareReportsNoSuccessWithoutACompleteResponse(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, test := range []struct {
			callerLeaves                 bool
			declaredSize, body, expected string
		}{
			{true, "", "", "unreported"}, {true, "", "part", "unreported"}, {false, "9", "part", "unreported"},
			{true, "4", "done", "succeeded with exit code 200"}, {false, "", "", "succeeded with exit code 200"},
		} {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			handler := f.guard.Middleware(func(*http.Request) (action, resource string) { return "pump.stop", "pump/east/0001" },
				http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
					if test.declaredSize != "" {
						writer.Header().Set("Content-Length", test.declaredSize)
					}
					if test.body != "" {
						require.Value(writer.Write([]byte(test.body)))
					}
					if test.callerLeaves {
						cancel()
					}
				}))
			approval := f.requestStop()
			callStop(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				handler.ServeHTTP(writer, request.WithContext(ctx))
			}), approval, "")
			f.checkResult(approval, test.expected)
		}
	})
}
