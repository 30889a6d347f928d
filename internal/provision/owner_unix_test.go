//go:build unix

package provision

import (
	"os"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestOnlyTheOwnerOfTheKeysChangesAMemberDirectory(t *testing.T) {
	directory := t.TempDir()
	require.Value(Init(Options{Directory: directory, MemberCount: 4}))
	founder, path := require.Value(memberdir.Load(GetMemberPath(directory, 0))), t.TempDir()
	require.Value(CreateMember(path, MemberOptions{Config: founder.Config, Site: "north", PeerAddress: "a:1", APIAddress: "a:2"}))

	getUserID = func() int { return os.Geteuid() + 1 }
	defer func() { getUserID = os.Geteuid }()
	_, rotationErr := RotateKeys(path)
	_, installationErr := InstallGenesis(path, founder.Council, founder.GenesisEntries)
	for _, err := range []error{rotationErr, installationErr} {
		if err == nil || !strings.Contains(err.Error(), "run this command as its owner") {
			t.Errorf("got %v, expected a refusal of the other user", err)
		}
	}
	require.Equal(t, "generation count", len(require.Value(memberdir.LoadKeyGenerations(path))), 1)
}
