package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestRetryOfAnImportSurvivesAChangeOfARowThatItLeftOut(t *testing.T) {
	council, program, path := counciltest.Start(t, provision.Options{}), counciltest.BuildBinary(t), filepath.Join(t.TempDir(), "resources.csv")
	addFlags := func(principal string, arguments ...string) []string {
		return append(arguments, "--council", provision.GetCouncilPath(council.Directory), "--key", provision.GetKeyPath(council.Directory, principal), "--timeout", "2m")
	}
	importRows := func(rows string) (arguments []string) {
		id := strings.TrimSpace(string(counciltest.RunCommand(t, program, 0, "new-id")))
		require.NoError(t, os.WriteFile(path+id, []byte("resource,owner\n"+rows), 0o600))
		arguments = addFlags("admin-0", "governance", "import", path+id, "--id", id)
		counciltest.RunCommand(t, program, 5, arguments...)
		counciltest.RunCommand(t, program, 0, addFlags("admin-1", "review", "--principal", "admin-0", "--id", id, "--approve", "--yes")...)
		return arguments
	}
	importRows("pump/a,east\n")
	arguments := importRows("pump/a,east\npump/b,east\n")
	importRows("pump/a,west\n")
	counciltest.RunCommand(t, program, 0, arguments...)
}
