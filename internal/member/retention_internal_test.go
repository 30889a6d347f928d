package member

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/ledgertest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

func TestMemberWithoutARetentionAssumesNoDeletionAfterALongHalt(t *testing.T) {
	history := ledgertest.NewHistory(t, 4)
	self := history.Genesis.Membership().Members()[0]
	m := &member{self: self.ID, ledger: history.Source}
	m.keyring = signer.NewKeyring(history.Genesis.ID(), self.ID, []ed25519.PrivateKey{history.Chain.PrivateKey(self.SigningKey)})
	virtualtime.Test(t, func(t *testing.T) {
		blockTime := chaintest.GenesisTime.Time()
		time.Sleep(time.Until(blockTime.AddDate(1, 0, 0)))
		require.Equal(t, "mayBeDeleted at a member", m.mayBeDeleted(blockTime), false)
		m.keyring.SetKeys(nil)
		require.Equal(t, "mayBeDeleted at a removed machine", m.mayBeDeleted(blockTime), true)
	})
}
