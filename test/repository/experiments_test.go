package repository

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestEachExperimentAppliesToItsCommit(t *testing.T) {
	environment := append(os.Environ(), "GIT_INDEX_FILE="+filepath.Join(t.TempDir(), "index"))
	runGit := func(arguments ...string) ([]byte, error) {
		command := exec.CommandContext(t.Context(), "git", arguments...)
		command.Dir, command.Env = rootDirectory, environment
		return command.CombinedOutput()
	}
	const firstRelease = "0ca65fc"
	if _, err := runGit("merge-base", "--is-ancestor", firstRelease, "HEAD"); err != nil {
		t.Skipf("the checkout has no history back to %s: %v", firstRelease, err)
	}
	page := require.Value(os.ReadFile(rootDirectory + "/experiments/README.md"))
	for _, path := range require.Value(filepath.Glob(rootDirectory + "/experiments/*.patch")) {
		name := filepath.Base(path)
		match := regexp.MustCompile("`" + regexp.QuoteMeta(name) + "`[^|\n]*\\| `([0-9a-f]+)`").FindSubmatch(page)
		if match == nil {
			t.Errorf("experiments/README.md names no commit for %s", name)
			continue
		}
		commit := string(match[1])
		for _, arguments := range [][]string{
			{"merge-base", "--is-ancestor", commit, "HEAD"}, {"read-tree", commit}, {"apply", "--cached", "--check", "experiments/" + name},
		} {
			if output, err := runGit(arguments...); err != nil {
				t.Errorf("%s: git %q: %v\n%s", name, arguments, err, output)
				break
			}
		}
	}
}
