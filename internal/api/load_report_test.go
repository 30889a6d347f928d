package api_test

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// runWithStream passes test a function that sends its message, unless that is nil, and returns the next response.
func runWithStream(t *testing.T, test func(f *fixture, exchange func(*bulwarkv1.SubmitStreamRequest) *bulwarkv1.SubmitStreamResponse)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stream := require.Value(f.grpc.SubmitStream(apitest.NewContext(t)))
		defer func() { f.checkError(stream.CloseRequest()) }()
		exchange := func(message *bulwarkv1.SubmitStreamRequest) *bulwarkv1.SubmitStreamResponse {
			if message != nil {
				f.checkError(stream.Send(message))
			}
			return require.Value(stream.Receive())
		}
		require.Equal(t, "the first response has a report", exchange(new(bulwarkv1.SubmitStreamRequest)).GetLoadReport() != nil, true)
		test(f, exchange)
	})
}

func TestMemberReportsTheEndOfAStallUnasked(t *testing.T) {
	runWithStream(t, func(f *fixture, exchange func(*bulwarkv1.SubmitStreamRequest) *bulwarkv1.SubmitStreamResponse) {
		query := &bulwarkv1.SubmitStreamRequest{QueriesLoad: true, QueriesCapacity: true}
		require.Equal(f.t, "has_spare_capacity before the stall", exchange(&bulwarkv1.SubmitStreamRequest{QueriesCapacity: true}).GetHasSpareCapacity(), true)
		f.IsHalted.Store(true)
		f.Members[1].Submit(f.makeInputs())
		time.Sleep(time.Second)
		response := exchange(query)
		if report := response.GetLoadReport(); !report.GetIsStalled() || report.GetDelayMs() != 1000 || response.GetHasSpareCapacity() {
			f.t.Fatalf("got %v, expected a stall of 1,000 ms without spare capacity", response)
		}
		time.AfterFunc(time.Second, func() { f.IsHalted.Store(false) })
		if report := exchange(nil).GetLoadReport(); report == nil || report.GetIsStalled() || f.IsHalted.Load() {
			f.t.Errorf("got %v, expected a report without a stall, after its end", report)
		}
	})
}

func TestRefusalForOverloadComesWithAReport(t *testing.T) {
	runWithStream(t, func(f *fixture, exchange func(*bulwarkv1.SubmitStreamRequest) *bulwarkv1.SubmitStreamResponse) {
		f.Members[0].SetFault(apitest.Fault{Refusal: mempool.ErrOverloaded})
		response := exchange(&bulwarkv1.SubmitStreamRequest{Submissions: []*bulwarkv1.Submission{{Request: f.makeInputs()[0].Bytes()}}})
		if len(response.GetRefusals()) != 1 || !response.GetLoadReport().GetIsOverloaded() {
			f.t.Fatalf("got %v, expected a refusal and an overload", response)
		}
		f.Members[0].SetFault(apitest.Fault{})
		if report := exchange(nil).GetLoadReport(); report == nil || report.GetIsOverloaded() {
			f.t.Errorf("got %v, expected a report without an overload", report)
		}
	})
}

func TestMemberReportsEachChangeOfItsLagUnasked(t *testing.T) {
	runWithStream(t, func(f *fixture, exchange func(*bulwarkv1.SubmitStreamRequest) *bulwarkv1.SubmitStreamResponse) {
		submissions := f.Members[0].Server.Submissions
		submissions.ObserveLag(time.Second)
		require.Equal(f.t, "lag_ms of a slow member", exchange(nil).GetLoadReport().GetLagMs(), 120)
		time.Sleep(5 * time.Second)
		submissions.ObserveLag(0)
		if report := exchange(nil).GetLoadReport(); report == nil || report.GetLagMs() != 0 {
			f.t.Errorf("got %v, expected a report without a lag", report)
		}
	})
}

func (f *fixture) makeInputs() []*state.Input {
	return []*state.Input{require.Value(state.NewRequestInput(f.signRequest(engineer, apitest.NewOpening(20)).Encode()))}
}
