package enforcement

import (
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/pinfile"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// proxy is `bulwark proxy` with the example routes.
type proxy struct {
	Address     string
	passedCount atomic.Int64
}

func (c *council) startProxy(flags ...string) *proxy { return c.startProxyWithLog(nil, flags...) }

// startProxyWithLog sends the proxy's log to standardError, or to the test's if that is nil.
func (c *council) startProxyWithLog(standardError io.Writer, flags ...string) *proxy {
	p := &proxy{}
	upstream := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { p.passedCount.Add(1) }))
	c.t.Cleanup(upstream.Close)
	flags = append(flags, "--listen", "127.0.0.1:0", "--upstream", upstream.URL, "--routes", "../../examples/routes.json", "--timeout", "1m")
	command := c.newCommand("device-0", "proxy", flags...)
	command.Stderr = standardError
	startProcess(c.t, command, p)
	return p
}

func (p *proxy) checkStatus(t testing.TB, expected int, approval *certificate.Certificate, path string) {
	t.Helper()
	request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+p.Address+path, nil))
	request.Header.Set(enforce.CertificateHeader, base64.StdEncoding.EncodeToString(approval.Encode()))
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != expected {
		t.Errorf("%s: got status %d, expected %d", path, response.StatusCode, expected)
	}
}

const openingPath = "/gates/north/0001/open?percent=20"

func (c *council) approveOpening() *certificate.Certificate {
	parameters := require.Value(certificate.ParseContextJSON([]byte(`{"percent": 20}`)))
	return c.submit("eng-0000", certificate.Request{Action: "floodgate.open", Resource: "floodgate/north/0001", Context: parameters}, certificate.OutcomeApproved).Certificate
}

func TestProxyCommandPassesOnlyTheApprovedRequest(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	p, approval := c.startProxy(), c.approveOpening()
	p.checkStatus(t, http.StatusForbidden, approval, openingPath+"0")
	p.checkStatus(t, http.StatusForbidden, approval, strings.Replace(openingPath, "0001", "0002", 1))
	p.checkStatus(t, http.StatusNotFound, approval, "/admin")
	p.checkStatus(t, http.StatusOK, approval, openingPath)
	p.checkStatus(t, http.StatusConflict, approval, openingPath)
	if count := p.passedCount.Load(); count != 1 {
		t.Errorf("the upstream server got %d requests, expected 1", count)
	}
}

func TestProxyReportsAWaitingResultAfterItsCrash(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	ids := c.ListRunning()
	upstream := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		c.Stop()
		writer.WriteHeader(http.StatusInternalServerError)
	}))
	defer upstream.Close()
	flags := []string{"--listen", "127.0.0.1:0", "--upstream", upstream.URL, "--routes", "../../examples/routes.json", "--timeout", "1m"}
	p, approval := &proxy{}, c.approveOpening()
	kill := startProcess(t, c.newCommand("device-0", "proxy", flags...), p)
	p.checkStatus(t, http.StatusInternalServerError, approval, openingPath)
	kill()

	c.Restart(ids...)
	startProcess(t, c.newCommand("device-0", "proxy", flags...), p)
	engineer, signer := c.Connect("eng-0000")
	approved := require.Value(engineer.Get(counciltest.NewContext(t), signer, "eng-0000", require.Value(certificate.ParseEntry(approval.Entry)).Request.ID))
	c.WaitUntil("the failure is logged", func() bool {
		return require.Value(engineer.GetHistory(counciltest.NewContext(t), signer, approved)).Result.Result == client.ResultFailed
	})
}

func TestIdleProxyKeepsItsPinWithinShortMaxAge(t *testing.T) {
	const maxPinAge = 8 * time.Second
	c := startCouncil(t, provision.Options{})
	path, startedAt := provision.GetCouncilPath(c.Directory), time.Now()
	require.Value(pinfile.Store(path, c.Pinned, startedAt))
	c.startProxy("--max-pin-age", maxPinAge.String())
	require.WaitUntil(t, counciltest.Timeout, "the pin is renewed", func() bool {
		return pinfile.LoadConfirmation(path).Time.After(startedAt.Add(maxPinAge / 2))
	})
}
