package main

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
)

func TestMain(m *testing.M) { counciltest.Main(m) }

func TestGateOpensOnceWithApprovedParameters(t *testing.T) {
	council := counciltest.Start(t, provision.Options{})
	engineerClient, engineer := council.Connect("eng-0000")
	approval, err := engineerClient.Submit(counciltest.NewContext(t), engineer, apitest.NewOpening(20))
	if err != nil || approval.Entry.Decision.Outcome != certificate.OutcomeApproved {
		t.Fatalf("got %v, %v, expected an approval", approval, err)
	}
	deviceClient, device := council.Connect("device-0")
	handler := newHandler(enforce.New(deviceClient, device, filepath.Join(council.Directory, "council.json")))
	post := func(path string) *httptest.ResponseRecorder {
		request, response := httptest.NewRequest(http.MethodPost, path, nil), httptest.NewRecorder()
		request.Header.Set(enforce.CertificateHeader, base64.StdEncoding.EncodeToString(approval.Certificate.Encode()))
		handler.ServeHTTP(response, request)
		return response
	}
	if response := post("/gates/north/0002/open"); response.Code != http.StatusForbidden {
		t.Errorf("other gate: got %d %s", response.Code, response.Body)
	}
	const expected = "opened floodgate/north/0001 to 20% for eng-0000\n"
	if response := post("/gates/north/0001/open?percent=100"); response.Body.String() != expected {
		t.Errorf("got %d %q, expected %q", response.Code, response.Body, expected)
	}
	if response := post("/gates/north/0001/open"); response.Code != http.StatusConflict {
		t.Errorf("second use: got %d %s", response.Code, response.Body)
	}
}
