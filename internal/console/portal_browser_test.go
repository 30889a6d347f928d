//go:build unix

package console

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// portalFixture is a council of processes, and a phone that reaches its portals over HTTPS.
type portalFixture struct {
	browser
	council   *counciltest.Council
	binary    string
	directory string
}

func startPortalFixture(t *testing.T) *portalFixture {
	f := &portalFixture{directory: t.TempDir()}
	key := require.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{DNSNames: []string{"north.localhost", "south.localhost"}, NotAfter: time.Now().Add(time.Hour)}
	for name, block := range map[string]*pem.Block{
		"tls.crt": {Type: "CERTIFICATE", Bytes: require.Value(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))},
		"tls.key": {Type: "PRIVATE KEY", Bytes: require.Value(x509.MarshalPKCS8PrivateKey(key))},
	} {
		require.NoError(t, os.WriteFile(filepath.Join(f.directory, name), pem.EncodeToMemory(block), 0o600))
	}
	keyHash := sha256.Sum256(require.Value(x509.MarshalPKIXPublicKey(key.Public())))
	f.browser = startBrowser(t, chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(keyHash[:])))
	f.addAuthenticator()
	f.council, f.binary = counciltest.Start(t, provision.Options{Policy: passkeyPolicy}), counciltest.BuildBinary(t)
	return f
}

// startService runs a command of the council's directory until the test ends, and waits for its first output.
func (f *portalFixture) startService(arguments ...string) {
	f.t.Helper()
	process := exec.CommandContext(f.t.Context(), f.binary, append(arguments, "--council", provision.GetCouncilPath(f.council.Directory), "--json")...)
	process.Dir, process.Stderr = f.directory, f.t.Output()
	output := require.Value(process.StdoutPipe())
	require.NoError(f.t, process.Start())
	f.t.Cleanup(func() { _ = process.Wait() }) // the context has killed it
	require.NoError(f.t, json.NewDecoder(output).Decode(new(any)))
}

func (f *portalFixture) startPortal(host string) (origin string) {
	port := require.Value(provision.FindFreeBasePort(certificate.MinMemberCount))
	origin = fmt.Sprintf("https://%s:%d", host, port)
	f.startService("portal", "--listen", fmt.Sprintf("127.0.0.1:%d", port), "--origin", origin, "--tls-certificate", "tls.crt", "--tls-key", "tls.key")
	return origin
}

func (f *portalFixture) runAs(principal string, expectedExitCode int, arguments ...string) []byte {
	f.t.Helper()
	arguments = append(arguments, "--council", provision.GetCouncilPath(f.council.Directory), "--key", provision.GetKeyPath(f.council.Directory, principal), "--timeout", "1m")
	return counciltest.RunCommand(f.t, f.binary, expectedExitCode, arguments...)
}

// govern runs a governance command, and approves its proposal.
func (f *portalFixture) govern(arguments ...string) {
	f.t.Helper()
	id := certificate.NewRequestID(time.Now()).String()
	f.runAs("admin-0", 5, append(append([]string{"governance"}, arguments...), "--id", id)...)
	f.runAs("admin-1", 0, "review", "--principal", "admin-0", "--id", id, "--approve", "--yes")
}

func (b browser) fillField(selector, text string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("document.querySelector(%q)?.checkVisibility()", selector))
	b.evaluate(fmt.Sprintf("document.querySelector(%q).value = %q", selector, text))
}

// createPasskey returns the path of the enrollment, and the fingerprint that the page shows.
func (f *portalFixture) createPasskey(origin, principal string) (path, fingerprint string) {
	f.t.Helper()
	f.runActions(chromedp.Navigate(origin))
	f.fillField("#enroll input", principal+" ")
	f.clickElement("#enroll button")
	fingerprint = f.waitForText("#enrollment-fingerprint", "SHA256:")
	path = filepath.Join(f.directory, principal+".enrollment")
	require.NoError(f.t, os.WriteFile(path, f.downloadFile("#enrollment-download", filepath.Base(path)), 0o600))
	return path, fingerprint
}

func (b browser) sendRequest(action, resources, parameters string) {
	b.t.Helper()
	if b.evaluate("document.getElementById('request-dialog').open") != "true" {
		b.clickElement("#new-request")
	}
	b.fillField("#request [name=action]", action)
	b.fillField("#request [name=resources]", resources)
	b.fillField("#request [name=parameters]", parameters)
	b.clickElement("#request button")
}

func TestEnrollRequestAndReviewWithPasskeysInChromium(t *testing.T) {
	f := startPortalFixture(t)
	north, south := f.startPortal("north.localhost"), f.startPortal("south.localhost")
	links := make(chan string, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var message struct{ Type, Text string }
		if json.NewDecoder(request.Body).Decode(&message) == nil && message.Type == "review.waiting" && strings.Contains(message.Text, "firmware.push") {
			_, link, _ := strings.Cut(message.Text, "Open: ")
			links <- strings.Fields(link + " missing")[0]
		}
	}))
	t.Cleanup(receiver.Close)
	f.startService("notify", "--webhook", receiver.URL, "--cursor", "cursor", "--portal", south, "--key", provision.GetKeyPath(f.council.Directory, "auditor-0"))

	reviewerEnrollment, reviewerFingerprint := f.createPasskey(south, "eng-0001")
	requesterEnrollment, _ := f.createPasskey(north, "eng-0000")
	f.clickElement("#sign-in button")
	f.waitForText("#sign-in-status", "not registered")
	f.checkLayout("enrollment")
	f.runAs("admin-0", 1, "governance", "enroll", "--source", north, reviewerEnrollment)
	f.govern("enroll", "--source", north, requesterEnrollment)
	f.govern("enroll", "--source", south, reviewerEnrollment)
	f.clickElement("#sign-in button")
	f.waitForText("#reader", "eng-0000")

	f.sendRequest("floodgate.open", "floodgate/north/0001", "percent")
	f.waitForText("#request-status", "NAME=VALUE")
	f.sendRequest("pump.start", "pump/east/1", "")
	f.waitForText("#request-status", "Denied in entry", "@passkeys")
	f.checkLayout("request")
	f.sendRequest("floodgate.open ", "floodgate/north/0001 ", "percent = 20")
	f.waitForText("#details-fields", "approved", `"percent":20`)
	approval := filepath.Join(f.directory, "approval.cert")
	name := f.evaluate("document.querySelector('#details-certificate a').download")
	require.NoError(t, os.WriteFile(approval, f.downloadFile("#details-certificate a", name), 0o600))
	counciltest.RunCommand(t, f.binary, 0, "verify", "--council", provision.GetCouncilPath(f.council.Directory), "--action", "floodgate.open", approval)

	for _, resources := range []string{"rtu/north/0001", "rtu/north/0002\nrtu/north/0003", "rtu/north/0004"} {
		f.clickElement("#details-close")
		f.sendRequest("firmware.push", resources, "")
		f.waitForText("#details-fields", "pending", strings.Fields(resources)[0])
	}
	f.clickElement("#cancel")
	f.waitForText("#details-fields", "denied", "cancel")

	// The reviewer follows the link in the notification, and has yet to sign in.
	select {
	case link := <-links:
		f.runActions(chromedp.Navigate(link))
	case <-time.After(time.Minute):
		t.Fatal("the notifier posted no request")
	}
	f.clickElement("#sign-in button")
	f.waitForText("#details-fields", "pending", "rtu/north/0001", "eng-0000")
	f.checkLayout("review")
	f.clickElement("#approve")
	f.waitForText("#details-fields", "approved", "eng-0001")
	f.clickElement("#details-close")
	f.waitForText("#waiting-count", "1 waiting for you")
	f.waitForText("#state", "Deciding")
	f.checkLayout("list")
	f.clickElement("#pending .primary")
	f.fillField("#response textarea", "<b>not today</b>")
	f.clickElement("#deny")
	f.waitForText("#details-fields", "denied", "rtu/north/0003", "<b>not today</b>")
	f.runAs("auditor-0", 0, "audit", "replay", "--full")

	f.runAs("admin-0", 0, "governance", "suspend", "eng-0001", "--public-key", reviewerFingerprint)
	f.waitForReload("document.getElementById('sign-in').checkVisibility()")
	f.runActions(chromedp.Navigate(north))
	f.clickElement("#sign-out button")
	f.waitForReload("document.getElementById('sign-in').checkVisibility()")
}

// waitForReload is waitUntil for a page that replaces itself, which fails an evaluation in progress.
func (b browser) waitForReload(expression string) {
	b.t.Helper()
	require.WaitUntil(b.t, time.Minute, expression, func() bool {
		isTrue, err := runAction(b, chromedp.Evaluate[bool](expression))
		return err == nil && isTrue
	})
}
