package cli_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestUnevaluatedDryRunHasUnknownOutcome(t *testing.T) {
	t.Parallel()
	council := counciltest.Start(t, provision.Options{})
	rows := []byte("resource,owner\n")
	for i := range 2000 {
		rows = fmt.Appendf(rows, "pump/east/%05d,operations\n", i)
	}
	path := filepath.Join(t.TempDir(), "resources.csv")
	require.NoError(t, os.WriteFile(path, rows, 0o600))
	command := newBulwarkCommand(t, council, "admin-0", "governance", "import", path, "--dry-run", "--json")
	output, err := command.Output()
	if command.ProcessState.ExitCode() != 4 || !bytes.HasPrefix(output, []byte(`{"dry_run":true,"outcome":"unknown","change_count":2000`)) {
		t.Errorf("got %v and %.200s, expected exit code 4 and the outcome unknown", err, output)
	}
}
