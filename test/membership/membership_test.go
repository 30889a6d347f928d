// Package membership tests membership changes on real processes, through the
// command line. The full scale is:
//
//	go test ./test/membership -run Rotate -v -args -members 31 -rate 2000
package membership

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/merkle"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var (
	memberCount = flag.Int("members", 7, "number of members, at least 7")
	requestRate = flag.Int("rate", 50, "requests a second")
)

// sampleSize is the number of certified entries that are fetched again from the member that was offline.
const sampleSize = 200

func TestMain(m *testing.M) {
	runLauncher()
	counciltest.Main(m)
}

func TestRotateAllKeysAndReplaceMembersUnderLoad(t *testing.T) {
	c := startCouncil(t, *memberCount)
	founders, faultLimit := c.Pinned.Membership().Members(), c.Pinned.Membership().FaultLimit()
	first, err := c.client.Submit(counciltest.NewContext(t), c.signer, newActionRequest())
	require.NoError(t, err)
	forged := c.forgeCertificate(first.Certificate) // the members erase these keys at the rotation
	offline := founders[len(founders)-1].ID
	c.Kill(offline)
	loadClient, signer := c.Connect("eng-0001")
	load, start := startLoad(t, loadClient, signer, *requestRate), time.Now()

	arguments := []string{"put-members"}
	for _, founder := range founders {
		arguments = append(arguments, c.rotateKeys(founder.ID))
	}
	c.changeMembership(arguments...)
	c.waitUntilVoting(offline)
	t.Logf("%v: %d keys are rotated", time.Since(start), len(founders))

	// A new member is a fault until it votes, so f are replaced in two halves. The first includes the leader.
	for batch := range slices.Chunk(founders[:faultLimit], (faultLimit+1)/2) {
		arguments, replaced := []string{"put-members"}, []certificate.MemberID(nil)
		for _, founder := range batch {
			arguments, replaced = append(arguments, c.startJoiner(founder.ID, founder.Site)), append(replaced, founder.ID)
		}
		if batch[0].ID == founders[0].ID {
			c.changeMembership(arguments...)
		} else { // after f replacements, the offline member could not return beside f crashes
			c.approveProposal(c.proposeChange(append(arguments, "--force")...), "--force")
		}
		c.waitUntilVoting(offline)
		c.Stop(replaced...)
		t.Logf("%v: members %v are replaced", time.Since(start), replaced)
	}

	require.NoError(t, c.StartMembers(offline))
	c.waitUntilVoting()
	t.Logf("%v: member %d, which was offline, is voting", time.Since(start), offline)
	load.finish(t)

	for _, founder := range founders {
		if current, _ := c.client.Council().Membership().Find(founder.ID); current.SigningKey == founder.SigningKey || current.TransportKey == founder.TransportKey {
			t.Errorf("member %d still has a key of the genesis", founder.ID)
		}
	}
	c.checkEntriesAt(offline, load.entries)
	c.checkOldAndForgedCertificates(first.Certificate, forged)
	c.runAs("auditor-0", exitSuccess, "audit", "replay", "--full")
	c.checkQuorumWith(offline)
}

func TestAddAndRemoveMembersUnderLoad(t *testing.T) {
	c := startCouncil(t, 4)
	loadClient, signer := c.Connect("eng-0001")
	load := startLoad(t, loadClient, signer, *requestRate)
	c.changeMembership("put-members", c.startJoiner(200, "north"))
	c.waitUntilVoting()
	c.changeMembership("remove-members", "0") // the leader
	c.waitUntilVoting()
	c.Stop(0)
	load.finish(t)
	c.checkEntriesAt(200, load.entries)
	c.checkQuorumWith()
}

// rotateKeys gives a member new keys, and returns the path of its new descriptor.
func (c *council) rotateKeys(id certificate.MemberID) string {
	directory := provision.GetMemberPath(c.Directory, id)
	c.runCommand(exitSuccess, "member", "rotate", "--dir", directory)
	return filepath.Join(directory, provision.DescriptorFile)
}

// The peers can connect to such a member, but refuse the key with which it opens catch-up streams.
func TestMemberThatMissedOnlyItsOwnRotationCatchesUp(t *testing.T) {
	c := startCouncil(t, 4)
	const offline = 3
	c.Kill(offline)
	c.changeMembership("put-members", c.rotateKeys(offline))
	for range 200 { // more blocks than peers keep for consensus to fetch
		_, err := c.client.Submit(counciltest.NewContext(t), c.signer, newActionRequest())
		require.NoError(t, err)
	}
	require.NoError(t, c.StartMembers(offline))
	c.waitUntilVoting()
	c.checkQuorumWith(offline)
}

// checkEntriesAt checks that one member proves a sample of entries.
func (c *council) checkEntriesAt(id certificate.MemberID, entries map[uint64][]byte) {
	c.t.Helper()
	pinnedClient := client.New(c.client.Council(), client.Options{Members: []certificate.MemberID{id}})
	defer pinnedClient.Close()
	_, auditor := c.Connect("auditor-0")
	count := 0
	for index, expected := range entries {
		result, err := pinnedClient.Prove(counciltest.NewContext(c.t), auditor, index)
		require.NoError(c.t, err)
		if !bytes.Equal(result.Certificate.Entry, expected) {
			c.t.Fatalf("member %d has another entry at index %d", id, index)
		}
		if count++; count == sampleSize {
			return
		}
	}
}

func (c *council) checkOldAndForgedCertificates(old, forged *certificate.Certificate) {
	c.t.Helper()
	directory, genesisPath := c.t.TempDir(), provision.GetCouncilPath(c.Directory)
	oldPath, forgedPath, currentPath := filepath.Join(directory, "old"), filepath.Join(directory, "forged"), filepath.Join(directory, "council.json")
	require.NoError(c.t, errors.Join(os.WriteFile(oldPath, old.Encode(), 0o600), os.WriteFile(forgedPath, forged.Encode(), 0o600), provision.WriteCouncil(currentPath, c.Pinned)))
	c.runCommand(exitSuccess, "council", "update", "--council", currentPath)

	// A verifier that still pins the genesis accepts the forgery, so only the keys' retirement can refuse it.
	c.runCommand(exitSuccess, "verify", "--council", genesisPath, forgedPath)
	if output := c.runCommand(exitError, "verify", "--council", currentPath, forgedPath); !bytes.Contains(output, []byte("superseded")) {
		c.t.Errorf("the forged certificate was refused for another reason: %s", output)
	}
	c.runAs("auditor-0", exitError, "audit", "check", forgedPath)
	c.runAs("auditor-0", exitSuccess, "audit", "check", oldPath)
}

// forgeCertificate signs, with a quorum of the genesis keys, a log that holds only an approval for another resource.
func (c *council) forgeCertificate(model *certificate.Certificate) *certificate.Certificate {
	entry, err := certificate.ParseEntry(model.Entry)
	require.NoError(c.t, err)
	entry.Time, entry.Request.Resource = certificate.TimestampOf(time.Now()), "floodgate/north/0002"
	forged := &certificate.Certificate{Entry: entry.Encode(), CertifiedHeader: certificate.CertifiedHeader{Header: model.Header}}
	forged.Header.Time, forged.Header.LogSize, forged.Header.Root = entry.Time, 1, merkle.HashLeaf(forged.Entry)
	qc := &forged.QC
	qc.Statement = model.QC.Statement
	qc.Hash = forged.Header.Hash()
	for _, founder := range c.Pinned.Membership().Members()[:c.Pinned.Membership().QuorumSize()] {
		signingKeys, _, err := memberdir.LoadKeys(provision.GetMemberPath(c.Directory, founder.ID))
		require.NoError(c.t, err)
		qc.Signers = append(qc.Signers, founder.ID)
		qc.Signatures = append(qc.Signatures, certificate.Signature(ed25519.Sign(signingKeys[0], qc.SigningBytes(c.Pinned.ID()))))
	}
	return forged
}
