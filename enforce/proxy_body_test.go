package enforce_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	programPath = "/pumps/0001/program/3"
	maxBodySize = 32 << 20
)

func (f *fixture) approveProgram(program []byte, resources ...string) *certificate.Certificate {
	parameters := fmt.Sprintf(`{"slot": 3, "sha256": "%x"}`, sha256.Sum256(program))
	return (&proxyFixture{fixture: f}).approveAction("pump.start", parameters, append(resources, "pump/east/0001")...).Certificate
}

func (f *fixture) newProxy(upstream string) http.Handler {
	f.guard.Logger = newLogger(f.t.Output())
	return require.Value(f.guard.NewProxy(require.Value(url.Parse(upstream)), require.Value(enforce.ParseRoutes([]byte(routesText)))))
}

// newUnconnectedProxy serves tests in which no call may be forwarded.
func (f *fixture) newUnconnectedProxy() http.Handler { return f.newProxy("http://127.0.0.1:0") }

func (f *fixture) checkUpload(handler http.Handler, expected int, approval *certificate.Certificate, path string, size int64, body io.Reader) {
	f.t.Helper()
	request, response := httptest.NewRequestWithContext(f.t.Context(), http.MethodPut, path, body), httptest.NewRecorder()
	request.Header.Set(enforce.CertificateHeader, base64.StdEncoding.EncodeToString(approval.Encode()))
	request.ContentLength = size
	if handler.ServeHTTP(response, request); response.Code != expected {
		f.t.Errorf("%s: got %d %s, expected %d", path, response.Code, response.Body, expected)
	}
}

// failingBody gives status 400 if the proxy reads it.
var failingBody = iotest.ErrReader(io.ErrClosedPipe)

func TestProxyReadsNoBodyForUnusableApproval(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		ctx, handler, expired := apitest.NewContext(t), f.newUnconnectedProxy(), f.approveProgram(nil)
		used, revoked := f.approveProgram(nil), f.approveProgram(nil)
		require.Value(f.client.Redeem(ctx, apitest.NewSigner("device-0"), used, certificate.RequestID{}))
		require.Value(f.client.Revoke(ctx, apitest.NewSigner("eng-0000"), revoked, ""))
		logSize := f.LogSize()
		f.checkUpload(handler, http.StatusConflict, used, programPath, maxBodySize, failingBody)
		f.checkUpload(handler, http.StatusForbidden, revoked, programPath, -1, failingBody)
		if count := f.LogSize() - logSize; count != 2 {
			t.Errorf("got %d log entries, expected the 2 refused attempts", count)
		}
		time.Sleep(time.Hour)
		f.checkUpload(handler, http.StatusGone, expired, programPath, maxBodySize, failingBody)
	})
}

func TestProxyReadsBodyForUsableApproval(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		handler, single, fleet := f.newUnconnectedProxy(), f.approveProgram(nil), f.approveProgram(nil, "pump/east/0002")
		f.checkUpload(handler, http.StatusBadRequest, fleet, programPath, 1, failingBody)
		for _, approval := range []*certificate.Certificate{single, fleet} {
			f.RotateKeys()
			f.checkUpload(handler, http.StatusBadRequest, approval, programPath, 1, failingBody)
		}
	})
}

func TestProxyBoundsAllBodiesTogether(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		handler, approval := f.newUnconnectedProxy(), f.approveProgram(nil)
		stalledBody, stalledWriter := io.Pipe()
		var group sync.WaitGroup
		for _, size := range []int64{maxBodySize, maxBodySize, maxBodySize, -1} {
			group.Go(func() { f.checkUpload(handler, http.StatusBadRequest, approval, programPath, size, stalledBody) })
		}
		time.Sleep(time.Second)
		f.checkUpload(handler, http.StatusTooManyRequests, approval, programPath, 1, failingBody)
		f.checkUpload(handler, http.StatusBadRequest, f.approve(), "/gates/north/0001", 1, failingBody) // JSON has its own budget

		// A waiting call proceeds once memory is free, and the approval is still unused.
		group.Go(func() { f.checkUpload(handler, http.StatusBadRequest, approval, programPath, maxBodySize, failingBody) })
		time.Sleep(time.Second)
		synctest.Wait()
		stalledWriter.CloseWithError(io.ErrUnexpectedEOF)
		group.Wait()
	})
}

func TestStallBeforeRedemptionCountsOnce(t *testing.T) {
	for stall, expected := range map[time.Duration]int{12 * time.Second: http.StatusOK, 19 * time.Second: http.StatusGone, 21 * time.Second: http.StatusGone} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			request := apitest.NewOpening(20)
			request.ValiditySeconds, f.guard.RequestTimeout = 20, time.Minute
			approval := apitest.Submit(t, f.client, "eng-0000", request, certificate.OutcomeApproved).Certificate
			f.IsHalted.Store(true)
			time.AfterFunc(stall, func() { f.IsHalted.Store(false) })
			handler := f.guard.Middleware(func(*http.Request) (string, string) { return apitest.OpenAction, apitest.GateResource },
				http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
			f.checkUpload(handler, expected, approval, "/", 0, nil)
		})
	}
}

func TestServiceGetsWholeBodyAfterClientDisconnects(t *testing.T) {
	f, program := startProxy(t), bytes.Repeat([]byte("program "), maxBodySize/8)
	for _, answersEarly := range []bool{false, true} {
		started, disconnected, received := make(chan struct{}), make(chan struct{}), make(chan []byte, 1)
		upstream := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			close(started)
			<-disconnected
			if answersEarly {
				_ = http.NewResponseController(writer).EnableFullDuplex() // supported by HTTP/1
				_, _ = io.WriteString(writer, strings.Repeat("progress\n", 1<<20))
			}
			body, _ := io.ReadAll(request.Body) // a failure leaves it short
			received <- body
		}))
		t.Cleanup(upstream.Close)
		handler := f.newProxy(upstream.URL)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			go func() { <-request.Context().Done(); close(disconnected) }()
			handler.ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)

		request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodPut, server.URL+programPath, bytes.NewReader(program)))
		request.Header.Set(enforce.CertificateHeader, base64.StdEncoding.EncodeToString(f.approveProgram(program).Encode()))
		conn := require.Value(net.Dial("tcp", server.Listener.Addr().String()))
		require.NoError(t, request.Write(conn))
		select {
		case <-started:
		case <-apitest.NewContext(t).Done():
			t.Fatal("the upstream server got no request")
		}
		require.NoError(t, conn.Close())
		if body := <-received; !bytes.Equal(body, program) {
			t.Errorf("with answersEarly %t the service got %d bytes, expected %d", answersEarly, len(body), len(program))
		}
	}
}
