package audit

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

func serveRequest(handler http.Handler, path, principal string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, segment.RoutePrefix+path, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", principal)
	handler.ServeHTTP(response, request)
	return response
}

func TestEndpoints(t *testing.T) {
	log := newTestLog(t)
	handler := log.newHandler()
	for _, path := range []string{"checkpoint", "tip"} {
		if status := serveRequest(handler, path, "").Code; status != http.StatusServiceUnavailable {
			t.Errorf("%s at genesis: status %d, expected 503", path, status)
		}
	}
	log.grow(300)
	for path, expected := range map[string][2]int{ // the status for an engineer and for an auditor
		"checkpoint":                          {200, 200},
		"tile/0/000":                          {200, 200},
		"tile/0/001.p/44":                     {200, 200},
		"tile/1/000.p/1":                      {200, 200},
		"tile/entries/000":                    {403, 200},
		"tile/%65ntries/000":                  {403, 200},
		"tile/entries%2F000":                  {404, 404},
		"tile/data/000":                       {404, 404},
		"frames?first=0&last=3":               {403, 200},
		"snapshot?before=9":                   {403, 404},
		"snapshot?before=9&from=1":            {403, 400},
		"snapshot":                            {403, 400},
		"search?height=0&buckets=0,9":         {403, 404},
		"search?height=0&buckets=32768":       {403, 400},
		"search?buckets=0":                    {403, 400},
		"frames?first=3&last=0":               {403, 400},
		"tile/entries/001":                    {403, 404},
		"tile/0/001.p/45":                     {404, 404},
		"tile/0/000.p/0":                      {404, 404},
		"tile/0/0":                            {404, 404},
		"tile/63/000":                         {404, 404},
		"tile/0/x072/x057/x594/x037/x927/936": {404, 404}, // 2^56, whose first index wraps to 0
	} {
		if status := [2]int{serveRequest(handler, path, "engineer").Code, serveRequest(handler, path, "").Code}; status != expected {
			t.Errorf("%s: status %v, expected %v", path, status, expected)
		}
	}
	response := serveRequest(handler, "tile/entries/001.p/44", "")
	if !bytes.Equal(response.Body.Bytes(), segment.EncodeBundle(log.Entries[256:])) || response.Header().Get("Cache-Control") != "private, max-age=31536000, immutable" {
		t.Errorf("partial bundle has %d bytes and headers %v", response.Body.Len(), response.Header())
	}
}
