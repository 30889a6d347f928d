package cli_test

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestAuditProveReadsFromRestartedSurvivor(t *testing.T) {
	t.Parallel()
	council, proofPath := counciltest.Start(t, provision.Options{}), filepath.Join(t.TempDir(), "proof")
	runAudit := func(arguments ...string) {
		t.Helper()
		counciltest.RunCommand(t, counciltest.BuildBinary(t), 0, append([]string{"audit", "--council", provision.GetCouncilPath(council.Directory)}, arguments...)...)
	}
	council.Stop(council.ListRunning()...)
	require.NoError(t, council.StartMembers(0))
	councilClient, signer := council.Connect(provision.AuditorName)
	reader := audit.NewReader(audit.Config{Council: councilClient.Council, Connect: func(id certificate.MemberID) (*http.Client, string, error) {
		return councilClient.HTTPClient(signer, id)
	}})
	council.WaitUntil("the survivor serves its log", func() bool {
		_, err := reader.ReadEntry(t.Context(), 0)
		return err == nil
	})
	runAudit("prove", "--index", "0", "--out", proofPath, "--timeout", "2s", "--membership", council.Pinned.Membership().Hash().String(), "--key", filepath.Join(council.Directory, "keys", provision.AuditorName))
	runAudit("verify", proofPath)
}
