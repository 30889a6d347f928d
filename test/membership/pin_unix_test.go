//go:build unix

package membership

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The command reads the genesis from a pipe, which a file with a later membership has replaced by then.
// The members do not know that change, as if they had answered before it.
func TestSlowCouncilUpdateKeepsLaterMembership(t *testing.T) {
	c, path := startCouncil(t, 4), filepath.Join(t.TempDir(), "council.json")
	next := require.Value(certificate.NewMembership(1, c.Pinned.Membership().Members()))
	model := require.Value(c.client.Submit(counciltest.NewContext(t), c.signer, newActionRequest())).Certificate
	model.Header.Sealed, model.Header.NextMembershipHash = true, next.Hash()
	later := require.Value(c.Pinned.Follow(certificate.Transition{CertifiedHeader: c.forgeCertificate(model).CertifiedHeader, Next: next}))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	replaced := make(chan error, 1)
	go func() {
		pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err == nil {
			_, err = pipe.Write(require.Value(c.Pinned.MarshalJSON()))
			err = errors.Join(err, provision.WriteCouncil(path, later), pipe.Close())
		}
		replaced <- err
	}()
	c.runCommand(exitSuccess, "council", "update", "--council", path, "--timeout", "1m")
	require.NoError(t, <-replaced)
	if sequence := require.Value(certificate.LoadCouncil(path)).Membership().Sequence(); sequence != 1 {
		t.Errorf("the file has membership %d, expected 1", sequence)
	}
}
