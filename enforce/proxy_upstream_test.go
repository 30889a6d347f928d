package enforce_test

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// startRawServer returns the URL of a server that calls serve once it has read the header of a request.
func startRawServer(t *testing.T, serve func(net.Conn, *http.Request)) string {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if request, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
				serve(conn, request)
			}
			conn.Close()
		}
	}()
	return "http://" + listener.Addr().String()
}

func (f *fixture) recordUpload(handler http.Handler, approval *certificate.Certificate) *httptest.ResponseRecorder {
	request, response := httptest.NewRequestWithContext(f.t.Context(), http.MethodPut, programPath, nil), httptest.NewRecorder()
	request.Header.Set(enforce.CertificateHeader, base64.StdEncoding.EncodeToString(approval.Encode()))
	handler.ServeHTTP(response, request)
	return response
}

func TestServiceGetsWholeBodyAfterItsCompleteResponse(t *testing.T) {
	f, program := startProxy(t), make([]byte, maxBodySize)
	for _, responseSize := range []int{0, 10, 1 << 20} {
		receivedSizes := make(chan int64, 1)
		handler := f.newProxy(startRawServer(t, func(conn net.Conn, request *http.Request) {
			fmt.Fprintf(conn, "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 202 Accepted\r\nContent-Length: %d\r\n\r\n%s", responseSize, make([]byte, responseSize))
			time.Sleep(100 * time.Millisecond)
			size, _ := io.Copy(io.Discard, request.Body) // a failure leaves it short
			receivedSizes <- size
		}))
		f.checkUpload(handler, http.StatusAccepted, f.approveProgram(program), programPath, maxBodySize, bytes.NewReader(program))
		require.Equal(t, "received size", <-receivedSizes, maxBodySize)
	}
}

func TestTruncatedUploadIsNoSuccess(t *testing.T) {
	f, program := startProxy(t), make([]byte, maxBodySize)
	for status, expected := range map[int]int{http.StatusAccepted: http.StatusBadGateway, http.StatusRequestEntityTooLarge: http.StatusRequestEntityTooLarge} {
		handler := f.newProxy(startRawServer(t, func(conn net.Conn, _ *http.Request) {
			fmt.Fprintf(conn, "HTTP/1.1 %d Status\r\nContent-Length: 4\r\n\r\ntext", status)
		}))
		f.checkUpload(handler, expected, f.approveProgram(program), programPath, maxBodySize, bytes.NewReader(program))
	}
}

func TestUnreachableServiceLeavesApprovalUnused(t *testing.T) {
	f, untrusted := startProxy(t), httptest.NewTLSServer(http.NotFoundHandler())
	t.Cleanup(untrusted.Close)
	approval := f.approveProgram(nil)
	for _, handler := range []http.Handler{f.newUnconnectedProxy(), f.newProxy(untrusted.URL)} {
		f.checkUpload(handler, http.StatusServiceUnavailable, approval, programPath, 0, nil)
	}
	_, err := f.guard.Redeem(apitest.NewContext(t), approval.Encode(), "pump.start", "pump/east/0001")
	require.NoError(t, err)
}

func TestResponseNamesItsRedemption(t *testing.T) {
	const header = "Bulwark-Redemption-Index"
	f := startProxy(t)
	for _, handler := range []http.Handler{
		f.guard.Middleware(func(*http.Request) (string, string) { return "pump.start", "pump/east/0001" }, http.NotFoundHandler()),
		f.newProxy(startRawServer(t, func(conn net.Conn, _ *http.Request) {
			fmt.Fprintf(conn, "HTTP/1.1 404 Not Found\r\n%s: 0\r\n\r\n", header)
		})),
	} {
		approval := f.approveProgram(nil)
		response := f.recordUpload(handler, approval)
		require.Equal(t, "status", response.Code, http.StatusNotFound)
		require.Equal(t, header, strings.Join(response.Header().Values(header), ","), fmt.Sprint(approval.Index+1))
		require.Equal(t, header+" of a refusal", f.recordUpload(handler, f.approve()).Header().Get(header), "")
	}
}

func TestLocationOfServiceBecomesPathOfProxy(t *testing.T) {
	f := startProxy(t)
	for location, expected := range map[string]string{
		"http://HOST/api/jobs/a%2Fb?x=1#y": "/jobs/a%2Fb?x=1#y", "/api/jobs/7": "/jobs/7", "http://HOST/api": "/", "http://HOST/api//other.example": "/.//other.example",
		"/apis": "/apis", "jobs/7": "jobs/7", "?page=2": "?page=2", "https://other.example/api/jobs/7": "https://other.example/api/jobs/7",
	} {
		handler := f.newProxy(startRawServer(t, func(conn net.Conn, request *http.Request) {
			fmt.Fprintf(conn, "HTTP/1.1 201 Created\r\nLocation: %s\r\nContent-Location: %[1]s\r\n\r\n", strings.Replace(location, "HOST", request.Host, 1))
		}) + "/api/")
		header := f.recordUpload(handler, f.approveProgram(nil)).Header()
		require.Equal(t, "Location", header.Get("Location"), expected)
		require.Equal(t, "Content-Location", header.Get("Content-Location"), expected)
	}
}

func TestRedirectToHTTPSIsNotRewritten(t *testing.T) {
	f := startProxy(t)
	upstream := startRawServer(t, func(conn net.Conn, request *http.Request) {
		fmt.Fprintf(conn, "HTTP/1.1 308 Permanent Redirect\r\nLocation: https://%s/jobs\r\n\r\n", request.Host)
	})
	location := f.recordUpload(f.newProxy(upstream), f.approveProgram(nil)).Header().Get("Location")
	require.Equal(t, "Location", location, strings.Replace(upstream, "http", "https", 1)+"/jobs")
}

func TestRetryAfterExpiryIsNotReportedAsUnused(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		handler, approval := f.guard.Middleware(func(*http.Request) (string, string) { return apitest.OpenAction, apitest.GateResource },
			http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})), f.approve()
		f.checkUpload(handler, http.StatusOK, approval, "/", 0, nil)
		time.Sleep(time.Hour)
		f.checkUpload(handler, http.StatusGone, approval, "/", 0, nil)
	})
}

func TestStalledServiceGivesTimeoutAndMayStillFinish(t *testing.T) {
	f, program := startProxy(t), make([]byte, maxBodySize)
	resumed, receivedSizes := make(chan struct{}), make(chan int64, 1)
	f.guard.UpstreamTimeout = 50 * time.Millisecond
	server := httptest.NewServer(f.newProxy(startRawServer(t, func(_ net.Conn, request *http.Request) {
		select {
		case <-resumed:
		case <-t.Context().Done():
		}
		size, _ := io.Copy(io.Discard, request.Body) // a failure leaves it short
		receivedSizes <- size
	})))
	t.Cleanup(server.Close)
	request := require.Value(http.NewRequestWithContext(apitest.NewContext(t), http.MethodPut, server.URL+programPath, bytes.NewReader(program)))
	request.Header.Set(enforce.CertificateHeader, base64.StdEncoding.EncodeToString(f.approveProgram(program).Encode()))
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Value(io.ReadAll(response.Body))
	require.Equal(t, "status", response.StatusCode, http.StatusGatewayTimeout)
	close(resumed)
	require.Equal(t, "received size", <-receivedSizes, maxBodySize)
}
