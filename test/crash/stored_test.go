package crash

import (
	"context"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/api/checkpoint"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wait"
)

func (c *council) waitForCondition(description string, isMet func() bool) {
	c.t.Helper()
	for !isMet() {
		if err := wait.Sleep(c.ctx, pollInterval); err != nil {
			c.t.Fatalf("expected %s: %v", description, err)
		}
	}
}

// signConflict returns evidence against a member's genesis key.
func (c *council) signConflict(id certificate.MemberID) *certificate.Evidence {
	accused, _ := c.council.Membership().Find(id)
	keyring := signer.NewKeyring(c.council.ID(), id, c.nodes[id].directory.SigningKeys)
	signRoot := func(root byte) certificate.SignedStatement {
		return *require.Value(keyring.SignCheckpoint(accused.SigningKey, &certificate.Header{LogSize: 1, Root: certificate.Hash{root}}))
	}
	return &certificate.Evidence{Key: accused.SigningKey, First: signRoot(1), Second: signRoot(2)}
}

func (c *council) waitUntilLogged(proof *certificate.Evidence) {
	c.t.Helper()
	c.waitForCondition("the proof in the log", func() bool {
		results, _ := c.client.ListEvidence(c.ctx, c.signers[provision.AuditorName]) // a failure lists nothing
		return slices.ContainsFunc(results, func(result *client.Result) bool { return *result.Evidence() == *proof })
	})
}

func TestProofFoundWithoutQuorumSurvivesAKill(t *testing.T) {
	c := startCouncil(t, newTemplate(t), 1)
	c.crashMembers(memdisk.KeepUnsynced, 1, 0)
	proof := c.signConflict(0)
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	var submission sync.WaitGroup
	submission.Go(func() { _, _ = c.client.SubmitEvidence(ctx, c.signers[provision.AuditorName], proof) }) // it gets no quorum
	c.waitForCondition("a stored proof", func() bool {
		return slices.ContainsFunc(c.nodes, func(n *node) bool {
			return len(require.Value(memberdir.LoadProofs(n.disk, n.directory.DataPath, c.council.ID()))) > 0
		})
	})
	cancel()
	submission.Wait()
	c.crashMembers(memdisk.KeepUnsynced, 2, 3)
	c.startMembers(1, 2, 3)
	c.waitUntilLogged(proof)
}

// A leader puts a submitted proof in its own cut, and so forwards it to nobody.
func TestLeaderWithoutQuorumStoresASubmittedProof(t *testing.T) {
	c := startCouncil(t, newTemplate(t), 1)
	leaderClient := client.New(c.council, client.Options{
		Members: []certificate.MemberID{0},
		Dial: func(ctx context.Context, to certificate.Member) (net.Conn, error) {
			return c.network.dial(ctx, to.APIAddress)
		},
	})
	defer leaderClient.Close()
	require.Value(leaderClient.UpdateCouncil(c.ctx))
	c.crashMembers(memdisk.KeepUnsynced, 3, 2)
	var submission sync.WaitGroup
	defer submission.Wait()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	proof := c.signConflict(3)
	submission.Go(func() { _, _ = leaderClient.SubmitEvidence(ctx, c.signers[provision.AuditorName], proof) }) // it gets no quorum
	c.waitForCondition("a proof stored by member 0", func() bool {
		return len(require.Value(memberdir.LoadProofs(c.nodes[0].disk, c.nodes[0].directory.DataPath, c.council.ID()))) > 0
	})
}

func TestProofIsLoggedAfterItsKeyIsRotated(t *testing.T) {
	c := startCouncil(t, newTemplate(t), 1)
	pending, _ := c.proposeRotation(3)
	require.Value(c.approveGovernance(pending))
	c.stopMembers(1)
	proof := c.signConflict(3)
	require.NoError(t, memberdir.SaveProof(c.nodes[1].disk, c.nodes[1].directory.DataPath, proof))
	c.startMembers(1)
	c.waitUntilLogged(proof)
	for _, status := range c.client.Status(c.ctx, c.signers[provision.AuditorName]) {
		if len(status.Convicted) > 0 {
			t.Errorf("member %d reports the convictions %v, expected none", status.Member.ID, status.Convicted)
		}
	}
}

func (c *council) waitForCheckpoint(minLogSize uint64) {
	c.t.Helper()
	reader := audit.NewReader(audit.Config{Council: c.client.Council, Connect: func(id certificate.MemberID) (*http.Client, string, error) {
		return c.client.HTTPClient(nil, id)
	}})
	c.waitForCondition("a checkpoint that covers the last decision", func() bool {
		_, err := reader.FetchCheckpoint(c.ctx, minLogSize)
		return err == nil
	})
}

func TestCheckpointSurvivesAStopWithoutQuorum(t *testing.T) {
	c := startCouncil(t, newTemplate(t), 1)
	c.stopMembers(3)
	c.waitForCheckpoint(c.getCertifiedSize())
	c.stopMembers(allIDs...)
	index := slices.IndexFunc(c.nodes, c.hasStoredCheckpoint)
	if index < 0 {
		t.Fatal("no member has stored the checkpoint that was served")
	}
	c.startMembers(allIDs[index])
	c.waitForCheckpoint(c.getCertifiedSize())
}

func TestCheckpointSurvivesAKillWithoutQuorum(t *testing.T) {
	c := startCouncil(t, newTemplate(t), 1)
	c.waitForCondition("a stored checkpoint", func() bool { return c.hasStoredCheckpoint(c.nodes[0]) })
	c.crashMembers(memdisk.KeepUnsynced, allIDs...)
	c.startMembers(0)
	c.waitForCheckpoint(c.getCertifiedSize())
}

func (c *council) hasStoredCheckpoint(n *node) bool {
	note, _ := disk.ReadFile(n.disk, filepath.Join(n.directory.DataPath, checkpoint.FileName)) // a missing note is invalid
	stored, err := c.council.VerifyCheckpoint(note)
	return err == nil && stored.LogSize >= c.getCertifiedSize()
}
