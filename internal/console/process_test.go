//go:build unix

package console

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMain(m *testing.M) { counciltest.Main(m) }

func TestCopiedCommandAndFrozenProcessInChromium(t *testing.T) {
	b, council := startBrowser(t), counciltest.Start(t, provision.Options{})
	c, requester := council.Connect("eng-0000")
	pending := require.Value(c.Submit(counciltest.NewContext(t), requester, apitest.NewFirmwarePush()))

	// The key's path is relative, and needs quotes.
	const keyName = "it's $my key"
	require.NoError(t, os.Rename(filepath.Join(council.Directory, "keys", "eng-0001"), filepath.Join(council.Directory, keyName)))
	binary := counciltest.BuildBinary(t)
	process := exec.CommandContext(t.Context(), binary, "console", "--council", "council.json", "--key", keyName, "--json")
	process.Dir, process.Stderr = council.Directory, t.Output()
	output := require.Value(process.StdoutPipe())
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // the context has killed it
	var printed struct{ URL string }
	require.NoError(t, json.NewDecoder(output).Decode(&printed))
	b.runActions(chromedp.Navigate(printed.URL))

	b.waitForText("#pending code", pending.ID.String())
	b.runActions(chromedp.Click("#pending .command button"))
	b.waitUntil("document.querySelector('#pending .command button').textContent !== 'Copy'")
	review := exec.CommandContext(t.Context(), "sh", "-c", b.evaluate("getSelection()")+" --yes")
	review.Env = []string{"PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH")}
	if text, err := review.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", review.Args, err, text)
	}
	b.waitForText("#pending", "1 engineer")
	b.waitForText("#decisions", certificate.RequestReview.String(), "eng-0001")

	b.waitForText("#state", "Deciding")
	require.NoError(t, process.Process.Signal(syscall.SIGSTOP))
	b.waitForText("#alert", "out of date")
	b.waitForText("#state", "Unknown")
	b.checkLayout("frozen")
	require.NoError(t, process.Process.Signal(syscall.SIGCONT))
	b.waitUntil("document.getElementById('alert').hidden && document.getElementById('state').textContent === 'Deciding'")
}
