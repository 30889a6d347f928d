package enforcement

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestVerifyWithoutAnActionAcceptsNoApproval(t *testing.T) {
	c, path := startCouncil(t, provision.Options{}), filepath.Join(t.TempDir(), "approval.cert")
	require.NoError(t, os.WriteFile(path, c.approveOpening().Encode(), 0o600))
	var wrongAnswer error
	if exec.CommandContext(t.Context(), counciltest.BuildBinary(t), "verify", "--council", provision.GetCouncilPath(c.Directory), path).Run() == nil {
		wrongAnswer = errors.New("verify exits 0 for an approval of any action")
	}
	require.ExpectFailure(t, "any action", wrongAnswer)
}

func TestExecRefusesAParameterThatItsCommandIgnores(t *testing.T) {
	c := startCouncil(t, provision.Options{})
	var wrongAnswer error
	if c.newExecCommand(c.approvePumpStart(`{"mode": "test"}`), "--", "true").Run() == nil {
		wrongAnswer = errors.New("exec runs a command that ignores the approved mode")
	}
	require.ExpectFailure(t, "ignores the approved mode", wrongAnswer)
}
