package crash

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// A new view never settles, so each member stores it.
func TestAcceptedNewViewSurvivesAPowerLoss(t *testing.T) {
	c := startCouncil(t, newTemplate(t), 1)
	c.crashMembers(memdisk.LoseUnsynced, 0)
	hasNewView := func() bool {
		stored := require.Value(memberdir.LoadStatements(c.nodes[3].disk, c.nodes[3].directory.DataPath))
		return slices.ContainsFunc(stored, func(statement certificate.SignedStatement) bool { return statement.Kind == certificate.KindNewView })
	}
	c.waitForCondition("a stored new view", hasNewView)
}

// The leader's earlier new view is only on the disk of member 3. The members then sign one for the same view.
func TestStoredStatementIsComparedAfterARestart(t *testing.T) {
	c := startCouncil(t, newTemplate(t), 1)
	c.stopMembers(3)
	var earlier []certificate.SignedStatement
	for id := range certificate.MemberID(3) {
		for view := range uint64(32) {
			statement := certificate.SignedStatement{Statement: certificate.Statement{Kind: certificate.KindNewView, Epoch: 1, View: view}, Signer: id}
			statement.Signature = certificate.Signature(ed25519.Sign(c.nodes[id].directory.SigningKeys[0], statement.SigningBytes(c.council.ID())))
			earlier = append(earlier, statement)
		}
	}
	require.NoError(t, memberdir.AppendStatements(c.nodes[3].disk, c.nodes[3].directory.DataPath, earlier, len(earlier)))
	c.startMembers(3)
	c.crashMembers(memdisk.LoseUnsynced, 0)
	c.waitForCondition("evidence with a stored statement", func() bool {
		results, _ := c.client.ListEvidence(c.ctx, c.signers[provision.AuditorName]) // a failure lists nothing
		return slices.ContainsFunc(results, func(result *client.Result) bool { return slices.Contains(earlier, result.Evidence().First) })
	})
}
