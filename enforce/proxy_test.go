package enforce_test

import (
	"bufio"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const routesText = "\ufeff" + `{"version": 1, "routes": [
	{"method": "POST", "path": "/gates/{site}/{gate}/open", "action": "floodgate.open", "resource": "floodgate/{site}/{gate}", "query": ["percent", "note"], "headers": ["Authorization", "X-Trace", "x-forwarded-proto"]},
	{"method": "PUT", "path": "/gates/{site}/{gate}", "action": "floodgate.open", "resource": "floodgate/{site}/{gate}", "json": ["percent", "steps"]},
	{"method": "PUT", "path": "/pumps/{pump}/program/{slot}", "action": "pump.start", "resource": "pump/east/{pump}", "body_sha256": "sha256"},
	{"method": "GET", "path": "/pumps/{pump}/stop", "action": "pump.stop", "resource": "pump/east/{pump}"},
	{"method": "POST", "path": "/pumps/{pump}/batches/{batch}", "action": "pump.start", "resource": "pump/east/{pump}", "query": ["recipe"], "strings": ["recipe", "batch"]}]}`

func newLogger(output io.Writer) *slog.Logger { return slog.New(slog.NewTextHandler(output, nil)) }

// proxyFixture uses real sockets, so that a test controls every byte of a request.
type proxyFixture struct {
	*fixture
	address string
	// received has the requests of the upstream server, which drops the connection for pump 0500.
	received chan string
}

func startProxy(t *testing.T) *proxyFixture {
	council := apitest.Start(t, 4)
	f := &proxyFixture{fixture: &fixture{Council: council, t: t, client: council.Connect(client.Options{}), pinPath: filepath.Join(t.TempDir(), "council.json")}, received: make(chan string, 100)}
	f.updatePin()
	upstream := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		request.Host = "upstream"
		f.received <- strings.ReplaceAll(string(require.Value(httputil.DumpRequest(request, true))), "\r", "")
		if strings.Contains(request.URL.Path, "0500") {
			panic(http.ErrAbortHandler)
		}
	}))
	t.Cleanup(upstream.Close)
	f.guard = f.newGuard(client.Options{})
	server := httptest.NewServer(f.newProxy(upstream.URL + "/api"))
	t.Cleanup(server.Close)
	f.address = server.Listener.Addr().String()
	return f
}

func (f *proxyFixture) approveAction(action, parameters string, resources ...string) *client.Result {
	request := certificate.Request{Action: action, Resource: resources[0], Context: require.Value(certificate.ParseContextJSON([]byte(parameters)))}
	if len(resources) > 1 {
		request.Resource, request.Resources = "", require.Value(certificate.NewResourceSet(resources))
	}
	return apitest.Submit(f.t, f.client, "eng-0000", request, certificate.OutcomeApproved)
}

// checkStatus sends a request in chunked encoding, and returns what the upstream server got.
func (f *proxyFixture) checkStatus(expected int, approval *client.Result, line, body string, headers ...string) (received string) {
	f.t.Helper()
	if approval != nil {
		headers = append(headers, enforce.CertificateHeader+": "+base64.StdEncoding.EncodeToString(approval.Certificate.Encode()))
	}
	if body != "" {
		headers, body = append(headers, "Transfer-Encoding: chunked", "Trailer: Percent"), fmt.Sprintf("%x\r\n%s\r\n0\r\nPercent: 99\r\n\r\n", len(body), body)
	}
	conn := require.Value(net.Dial("tcp", f.address))
	defer conn.Close()
	require.Value(fmt.Fprintf(conn, "%s HTTP/1.1\r\n%s\r\n\r\n%s", line, strings.Join(append(headers, "Host: gate"), "\r\n"), body))
	response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: strings.Fields(line)[0]})
	require.NoError(f.t, err)
	defer response.Body.Close()
	if response.StatusCode != expected {
		f.t.Errorf("%s: got %d %s, expected %d", line, response.StatusCode, require.Value(io.ReadAll(response.Body)), expected)
	}
	expectedCount := 0
	if expected == http.StatusOK || expected == http.StatusBadGateway {
		expectedCount = 1
	}
	if len(f.received) != expectedCount {
		f.t.Errorf("%s: the upstream server got %d requests, expected %d", line, len(f.received), expectedCount)
	}
	for len(f.received) > 0 {
		received = <-f.received
	}
	return received
}

func checkReceived(t *testing.T, received string, approval *client.Result, line, rest string) {
	t.Helper()
	expected := fmt.Sprintf("%s HTTP/1.1\nHost: upstream\nBulwark-Id: %s\nBulwark-Index: %d\nBulwark-Principal: eng-0000\nConnection: close\n%s", line, approval.ID, approval.Certificate.Index, rest)
	if received != expected {
		t.Errorf("the upstream server got\n%s\nexpected\n%s", received, expected)
	}
}

func TestProxyPassesOnlyTheApprovedQuery(t *testing.T) {
	f := startProxy(t)
	approval := f.approveAction(apitest.OpenAction, `{"percent": 20, "note": "a b"}`, apitest.GateResource)
	const path, query = "/gates/north/0001/open", "?percent=2%30&note=a%20b"
	for line, expected := range map[string]int{
		"GET " + path + query: 404, "HEAD " + path + query: 404, "post " + path + query: 404, "POST /": 404, "CONNECT gate:80": 404,
		"POST " + path + "/" + query: 404, "POST /" + path + query: 404, "POST /x/.." + path + query: 404, "POST /Gates/north/0001/open" + query: 404,
		"POST /gates/../0001/open" + query: 404, "POST /gates/north/%2e%2e/open" + query: 404, "POST /gates/north%2F0001/open" + query: 404,
		"POST /gates/north/%30001/open" + query: 404, "POST /gates/north/0001;x/open" + query: 404, `POST /gates/north/0001\x/open` + query: 404,
		"POST /gates/north/0002/open" + query: 403, "POST " + path: 403, "POST " + path + "?percent=20": 403,
		"POST " + path + "?percent=21&note=a+b": 403, "POST " + path + "?percent=020&note=a+b": 403,
		"POST " + path + query + "&percent=20": 400, "POST " + path + query + "&PERCENT=99": 400, "POST " + path + query + ";force=1": 400, "POST " + path + query + "&%zz": 400,
	} {
		f.checkStatus(expected, approval, line, "")
	}
	f.checkStatus(401, nil, "POST "+path+query, "")
	f.checkStatus(413, approval, "POST "+path+query, "percent=99")
	f.checkStatus(403, f.approveAction(apitest.OpenAction, `{"percent": 20}`, apitest.GateResource), "POST "+path+query, "")

	received := f.checkStatus(200, approval, "POST http://other"+path+query, "", "X-HTTP-Method-Override: DELETE", "X-Original-URL: /admin", "X-Forwarded-For: 127.0.0.9",
		"Bulwark-Principal: admin-0", "Connection: Upgrade, Bulwark-Principal, Authorization", "Upgrade: websocket", "Authorization: hop", "X-Trace: 7", "X-Forwarded-Proto: https")
	checkReceived(t, received, approval, "POST /api"+path+"?note=a+b&percent=20", "Content-Length: 0\nX-Forwarded-Proto: https\nX-Trace: 7\n\n")
	f.checkStatus(409, approval, "POST "+path+query, "")
	approval = f.approveAction(apitest.OpenAction, `{"percent": 20, "note": "a b"}`, apitest.GateResource)
	f.checkStatus(200, approval, "POST "+path+query, "", "Connection: Upgrade", "Upgrade: protocol-\u00e9")
}

func TestProxyPassesAStringOfDigitsOnlyAsAString(t *testing.T) {
	f := startProxy(t)
	const line = "POST /pumps/0001/batches/7?recipe=42"
	f.checkStatus(403, f.approveAction("pump.start", `{"recipe": 42, "batch": "7"}`, "pump/east/0001"), line, "")
	f.checkStatus(403, f.approveAction("pump.start", `{"recipe": "42", "batch": 7}`, "pump/east/0001"), line, "")
	f.checkStatus(200, f.approveAction("pump.start", `{"recipe": "42", "batch": "7"}`, "pump/east/0001"), line, "")
}

func TestProxyPassesOnlyTheApprovedBody(t *testing.T) {
	f := startProxy(t)
	const line, ambiguous = "PUT /gates/north/0001", `{"percent": 20, "steps": [{"to": 1, "TO": 99}]}`
	approval := f.approveAction(apitest.OpenAction, `{"percent": 20, "steps": [1, 2]}`, apitest.GateResource)
	for body, expected := range map[string]int{
		``: 400, `[]`: 400, `{"percent": 99, "percent": 20, "steps": [1, 2]}`: 400, `{"percent": 20, "steps": [1, 2]} {}`: 400, `{"percent": 20, "steps": [1, 2], "Percent": 99}`: 400,
		`{}`: 403, `{"percent": "20", "steps": [1, 2]}`: 403, `{"percent": 20, "steps": [2, 1]}`: 403,
	} {
		f.checkStatus(expected, approval, line, body)
	}
	f.checkStatus(400, approval, line+"?percent=20", `{"steps": [1, 2]}`)
	f.checkStatus(400, f.approveAction(apitest.OpenAction, ambiguous, apitest.GateResource), line, ambiguous)
	received := f.checkStatus(200, approval, line, `{ "steps": [1, 2], "\u0070ercent": 20 }`, "Content-Type: text/xml", "Content-Encoding: gzip")
	checkReceived(t, received, approval, "PUT /api/gates/north/0001", "Content-Length: 28\nContent-Type: application/json\n\n"+`{"percent":20,"steps":[1,2]}`)

	approval = f.approveAction("pump.start", fmt.Sprintf(`{"slot": 3, "sha256": "%X"}`, sha256.Sum256([]byte("program"))), "pump/east/0001")
	f.checkStatus(403, approval, "PUT /pumps/0001/program/3", "program") // a policy that names the digest did not match it
	approval = f.approveAction("pump.start", fmt.Sprintf(`{"slot": 3, "sha256": "%x"}`, sha256.Sum256([]byte("program"))), "pump/east/0001")
	f.checkStatus(403, approval, "PUT /pumps/0001/program/3", "Program")
	f.checkStatus(403, approval, "PUT /pumps/0001/program/4", "program")
	f.checkStatus(413, approval, "PUT /pumps/0001/program/3", "", "Content-Length: 33554433")
	received = f.checkStatus(200, approval, "PUT /pumps/0001/program/3", "program")
	checkReceived(t, received, approval, "PUT /api/pumps/0001/program/3", "Content-Length: 7\nContent-Type: application/octet-stream\n\nprogram")
}

func TestProxyUsesFleetApprovalOnceForEachResource(t *testing.T) {
	f := startProxy(t)
	approval := f.approveAction("pump.stop", `{}`, "pump/east/0001", "pump/east/0500")
	f.checkStatus(403, approval, "GET /pumps/0002/stop", "")
	f.checkStatus(200, approval, "GET /pumps/0001/stop", "")
	f.checkStatus(409, approval, "GET /pumps/0001/stop", "")
	f.checkStatus(502, approval, "GET /pumps/0500/stop", "") // and is not repeated
	f.checkStatus(409, approval, "GET /pumps/0500/stop", "")
}

func TestInvalidRoutesAreRefused(t *testing.T) {
	for _, test := range []struct{ old, new, expected string }{
		{`"version": 1`, `"version": 2`, "unsupported version"},
		{`"query"`, `"querry"`, "unknown field"},
		{`"POST"`, `"post"`, "upper case"},
		{`/{gate}/open`, `/../open`, `segment ".."`},
		{`/{gate}/open`, `/{gate...}`, `segment "{gate...}"`},
		{`pump/east/{pump}`, `pump/east/{id}`, "not a variable of the path"},
		{`"note"`, `"Percent"`, "distinct"},
		{`"note"`, `"gate"`, "distinct"},
		{`["recipe", "batch"]`, `["recipes"]`, `"recipes" in "strings"`},
		{`"X-Trace"`, `"bulwark-principal"`, "cannot be forwarded"},
		{`"json"`, `"headers": ["content-type"], "json"`, "cannot be forwarded"},
		{`pump/east/{pump}`, `pump/east /{pump}`, "space at the start or end"},
		{`"query"`, `"Query": ["force"], "query"`, "given twice"},
		{`"json"`, `"body_sha256": "sum", "json"`, "exclude each other"},
		{`"/pumps/{pump}/program/{slot}"`, `"/gates/north/{pump}"`, "routes 2 and 3 match the same request"},
	} {
		if _, err := enforce.ParseRoutes([]byte(strings.Replace(routesText, test.old, test.new, 1))); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %s: got %v, expected %q", test.new, err, test.expected)
		}
	}
}
