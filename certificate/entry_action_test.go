package certificate_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func FuzzPeekAction(f *testing.F) {
	request := &certificate.Request{
		Kind: certificate.RequestAction, ID: certificate.NewRequestID(time.Now()), Principal: "ada", Justification: "flood", Action: "gate.open",
		Resource: "gate/1", Context: require.Value(certificate.ParseContextJSON([]byte(`{"percent":20,"tags":["a"]}`))), ValiditySeconds: 5,
	}
	decision := certificate.Decision{Outcome: certificate.OutcomeApproved, Reason: certificate.ReasonPermitted, PolicyIDs: []string{"open"}}
	f.Add((&certificate.Entry{Kind: certificate.EntryRequest, Request: request, Decision: decision}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		var action certificate.ActionSummary
		isAction := certificate.PeekAction(data, &action)
		context := action.AppendContextJSON(nil)
		entry, err := certificate.ParseEntry(data)
		if err != nil || entry.Request == nil || entry.Request.Kind != certificate.RequestAction || entry.Request.IsFleet() {
			return
		}
		encodedDecision := codec.Encode(0, entry.Decision.Write)
		if request := entry.Request; !isAction || string(action.Justification) != request.Justification || string(action.Action) != request.Action ||
			string(action.Resource) != request.Resource || string(context) != request.Context.String() || !bytes.Equal(action.Decision, encodedDecision) {
			t.Errorf("PeekAction gives %t and %+v for %+v", isAction, action, request)
		}
	})
}
