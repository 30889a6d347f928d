package bulwarkv1_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// rawResponse answers every request without a network.
type rawResponse struct {
	isError bool
	body    []byte
}

func (r rawResponse) RoundTrip(request *http.Request) (*http.Response, error) {
	_, _ = io.Copy(io.Discard, request.Body)
	recorder := httptest.NewRecorder()
	if recorder.Header().Set("Content-Type", request.Header.Get("Content-Type")); r.isError {
		recorder.Header().Set("Content-Type", "application/json")
		recorder.WriteHeader(http.StatusServiceUnavailable)
	}
	_, _ = recorder.Write(r.body)
	response := recorder.Result()
	response.ProtoMajor = 2
	return response, nil
}

func (r rawResponse) newService() bulwarkv1connect.CouncilServiceClient {
	return bulwarkv1connect.NewCouncilServiceClient(bulwarkv1.NewHTTPClient(r), "https://member.invalid", bulwarkv1.WithResponseLimits())
}

func (r rawResponse) receiveFirstMessage(ctx context.Context) error {
	stream, err := r.newService().SubmitStream(ctx)
	if err != nil {
		return err
	}
	_ = stream.CloseRequest()
	defer func() { _ = stream.CloseResponse() }()
	_, err = stream.Receive()
	return err
}

func encodeEnvelope(flags byte, message string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(message))), message...)
}

func TestResponsesAreBoundedBeforeTheyAreDecoded(t *testing.T) {
	manyDetails := `{"code":"not_found","details":[` + strings.Repeat("{},", 100_000) + "{}]}"
	for expected, body := range map[string][]byte{
		"fields and list elements": encodeEnvelope(0, strings.Repeat("\x1a\x00", 200_000)),
		"ends with a message of":   encodeEnvelope(2, `{"error":`+manyDetails+"}"),
	} {
		if err := (rawResponse{body: body}).receiveFirstMessage(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the stream gave %.200v, expected %q", err, expected)
		}
	}
	if _, err := (rawResponse{true, []byte(manyDetails)}).newService().GetCouncil(t.Context(), nil); connect.CodeOf(err) == connect.CodeNotFound {
		t.Error("an error with 100,000 details was decoded")
	}
	roles := bytes.Repeat([]byte("\x1a\x00"), 200_000)
	nested := append(binary.AppendUvarint([]byte{0x0a}, uint64(len(roles))), roles...)
	if _, err := (rawResponse{body: nested}).newService().ListPrincipals(t.Context(), nil); err == nil {
		t.Error("a principal with 200,000 roles was decoded")
	}
}

// FuzzResponse checks that no response panics a client, and that a refusal comes only with an error.
func FuzzResponse(f *testing.F) {
	const nullDetail = `{"code":"unavailable","details":[null]}`
	f.Add(true, []byte(nullDetail))
	f.Add(false, encodeEnvelope(2, `{"error":`+nullDetail+`,"metadata":{"a":null}}`))
	f.Add(false, encodeEnvelope(0, "\x1a\x00"))
	f.Fuzz(func(t *testing.T, isError bool, body []byte) {
		response := rawResponse{isError, body}
		_, unaryErr := response.newService().GetStatus(t.Context(), nil)
		if isError && unaryErr == nil {
			t.Error("status 503 gave no error")
		}
		for _, err := range []error{unaryErr, response.receiveFirstMessage(t.Context())} {
			if refusal, found := bulwarkv1.FindRefusal(err); found && (err == nil || refusal == nil) {
				t.Errorf("FindRefusal(%v) = %v", err, refusal)
			}
		}
	})
}
