package ledger_test

import (
	"path"
	"testing"

	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestFirstSyncStoresTheMembershipChangesOfTheTrustRoot(t *testing.T) {
	t.Parallel()
	h := ledgertest.NewHistory(t, 4).RotateKeys(4)
	outdated := require.Value(h.Chain.Council.MarshalJSON())
	h.RotateKeys(4)
	for name, content := range map[string][]byte{"missing": nil, "damaged": []byte("{"), "outdated": outdated} {
		fileSystem := memdisk.New(1)
		require.NoError(t, disk.CreateDirectory(fileSystem, ledgertest.DataDirectory))
		if content != nil {
			require.NoError(t, disk.WriteFileAtomically(fileSystem, path.Join(ledgertest.DataDirectory, ledger.CouncilName), content))
		}
		local := require.Value(ledger.Open(fileSystem, ledgertest.DataDirectory, h.Chain.Council, h.GenesisEntries, ledger.Options{}))
		require.NoError(t, local.Close())
		stored := require.Value(ledger.ReadCouncil(fileSystem, ledgertest.DataDirectory, h.Genesis))
		require.Equal(t, "the stored sequence in place of a file that is "+name, stored.Membership().Sequence(), 2)
	}
}
