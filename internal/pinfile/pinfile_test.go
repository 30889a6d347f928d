package pinfile_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/pinfile"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestStoredMembershipOnlyMovesForward(t *testing.T) {
	chain, fork := chaintest.New(t, 4, []byte("genesis")), chaintest.New(t, 4, []byte("genesis"))
	genesis, path, confirmedAt := chain.Council, filepath.Join(t.TempDir(), "council.json"), time.Now()
	chain.Append(time.Second)
	chain.Seal(chain.NewMembership(1, 4))
	fork.Append(time.Second)
	fork.Seal(fork.NewMembership(1, 5))
	require.Value(pinfile.Store(path, chain.Council, confirmedAt))
	returned := require.Value(pinfile.Store(path, genesis, confirmedAt.Add(time.Hour)))
	if _, err := pinfile.Store(path, fork.Council, confirmedAt.Add(time.Hour)); err == nil {
		t.Error("a conflicting transition was accepted")
	}
	expected := chain.Council.Membership().Hash()
	if stored := require.Value(certificate.LoadCouncil(path)); stored.Membership().Hash() != expected || returned.Membership().Hash() != expected {
		t.Errorf("the file has the membership %s and Store returned %s, expected %s", stored.Membership().Hash(), returned.Membership().Hash(), expected)
	}
	if confirmation := pinfile.LoadConfirmation(path); confirmation.MembershipHash != expected || !confirmation.Time.Equal(confirmedAt) {
		t.Errorf("got the confirmation %v, expected %s at %s", confirmation, expected, confirmedAt)
	}
}
