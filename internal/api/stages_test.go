package api_test

import (
	"encoding/json"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

type slowRequestLine struct {
	Message   string   `json:"msg"`
	Principal string   `json:"principal"`
	ID        string   `json:"id"`
	Result    string   `json:"result"`
	SlowCount int      `json:"slow_count"`
	Total     float64  `json:"total_ms"`
	Order     float64  `json:"order_ms"`
	Commit    *float64 `json:"commit_ms"`
}

// readSlowRequestLine waits for the end of the log's interval, and returns member 0's only line.
func (f *fixture) readSlowRequestLine() (line slowRequestLine) {
	f.t.Helper()
	time.Sleep(2 * time.Second)
	lines := f.Members[0].ListLogLines()
	require.Equal(f.t, "line count", len(lines), 1)
	f.checkError(json.Unmarshal([]byte(lines[0]), &line))
	require.Equal(f.t, "message", line.Message, "slow request")
	return line
}

func (f *fixture) submitSigned(request *certificate.Request) error {
	_, err := f.grpc.Submit(apitest.NewContext(f.t), &bulwarkv1.SubmitRequest{Request: request.Encode()})
	return err
}

func TestStageMetricsCountEachCommittedSubmissionOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const orderDelay = 200 * time.Millisecond
		f.ExtraCommitDelay.Store(int64(orderDelay))
		request := f.signRequest(engineer, apitest.NewOpening(20))
		require.NoError(t, f.submitSigned(request))
		require.NoError(t, f.submitSigned(request)) // a retry waits for no commit
		for _, stage := range []string{"admit", "verify", "order", "commit", "respond"} {
			count, _ := f.Members[0].SumStage(stage)
			require.Equal(t, "observations of "+stage, count, 1)
		}
		_, commitTime := f.Members[0].SumStage("commit")
		require.Equal(t, "time in commit", commitTime, apitest.VoteDelay)
		if _, orderTime := f.Members[0].SumStage("order"); orderTime < orderDelay || orderTime > orderDelay+20*time.Millisecond {
			t.Errorf("the time in order is %v, expected %v and up to 20 ms more", orderTime, orderDelay)
		}
		time.Sleep(2 * time.Second)
		require.Equal(t, "log lines without a slow request", len(f.Members[0].ListLogLines()), 0)
	})
}

func TestSlowestRequestOfASecondIsLoggedWithItsStages(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const requestCount = 5
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		var group sync.WaitGroup
		var slowest *certificate.Request
		for i := range requestCount {
			f.ExtraCommitDelay.Store(int64(time.Duration(600+20*i) * time.Millisecond))
			request := f.signRequest(engineer, apitest.NewOpening(20))
			group.Go(func() { f.checkError(f.submitSigned(request)) })
			slowest = request
			time.Sleep(20 * time.Millisecond)
		}
		group.Wait()
		line := f.readSlowRequestLine()
		require.Equal(t, "request", [3]string{line.Principal, line.ID, line.Result}, [3]string{slowest.Principal, slowest.ID.String(), "certificate"})
		require.Equal(t, "slow_count", line.SlowCount, requestCount)
		if line.Order < 680 || line.Commit == nil || line.Total != line.Order+*line.Commit {
			t.Errorf("the line is %+v, expected at least 680 ms in order and the rest in commit", line)
		}
	})
}

func TestTimedOutRequestIsLoggedWithItsLastStage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.IsHalted.Store(true)
		request := f.signRequest(engineer, apitest.NewOpening(20))
		_, err := f.grpc.Submit(t.Context(), &bulwarkv1.SubmitRequest{Request: request.Encode()})
		require.Equal(t, "reason", getReason(err), bulwarkv1.Reason_REASON_TIMEOUT)
		if line := f.readSlowRequestLine(); line.Result != "REASON_TIMEOUT" || line.Order < 25_000 || line.Commit != nil {
			t.Errorf("the line is %+v, expected a timeout after 25 s in order", line)
		}
	})
}
