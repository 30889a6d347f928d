package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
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
