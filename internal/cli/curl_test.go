package cli_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestCurlRecipeOfTheManual(t *testing.T) {
	for _, tool := range []string{"sh", "curl", "jq", "xxd", "openssl"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("%s is not on PATH", tool)
		}
	}
	manual, err := os.ReadFile("../../docs/api.md")
	if err != nil {
		t.Fatal(err)
	}
	recipe := regexp.MustCompile("(?s)```sh\n(.*?)```").FindSubmatch(manual)[1]
	council := counciltest.Start(t, provision.Options{})
	command := exec.CommandContext(counciltest.NewContext(t), "sh", "-euc", string(recipe))
	command.Dir = t.TempDir()
	command.Env = []string{"D=" + council.Directory, "PATH=" + filepath.Dir(counciltest.BuildBinary(t)) + string(os.PathListSeparator) + os.Getenv("PATH")}
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), `"outcome": "approved"`) {
		t.Errorf("the recipe failed (%v):\n%s", err, output)
	}
}

func TestCurlRecipeOfTheProxySendsALargeCertificate(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not on PATH")
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, len(request.Header.Get("Bulwark-Certificate")))
	}))
	defer server.Close()
	recipe := regexp.MustCompile("(?s)routes.json &\n(.*?)```").FindSubmatch(require.Value(os.ReadFile("../../docs/enforcement.md")))[1]
	command := exec.CommandContext(counciltest.NewContext(t), "sh", "-euc", strings.ReplaceAll(string(recipe), "http://127.0.0.1:8080", server.URL))
	command.Dir, command.Env = t.TempDir(), []string{"PATH=" + os.Getenv("PATH")}
	require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "approval.cert"), make([]byte, 150_000), 0o600))
	output, err := command.Output()
	require.NoError(t, err)
	require.Equal(t, "the size of the header", string(output), "200000")
}
