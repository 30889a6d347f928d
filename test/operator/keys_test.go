package operator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestRunningMemberRestoresTheKeysInForce(t *testing.T) {
	t.Parallel()
	c := startCouncil(t)
	c.proposeChange("put-members", c.rotateKeys(0), c.rotateKeys(1)) // nobody approves it
	paths := []string{c.getMemberPath(0, "keys", "signing-0"), c.getMemberPath(0, "keys", "transport-0"), c.getMemberPath(1, "keys", "transport-0")}
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	for _, path := range paths {
		require.WaitUntil(t, counciltest.Timeout, path+" is restored", func() bool {
			_, err := os.Stat(path)
			return err == nil
		})
	}
	c.submitRequests(1)
	c.stopMembers(0, 1)
	c.startMembers(0, 1)
	c.submitRequests(1)
}

func TestPruneKeysDeletesOnlyRetiredKeys(t *testing.T) {
	t.Parallel()
	c := startCouncil(t)
	pruneKeys := func() (generations []byte) {
		c.runCommand(exitSuccess, "member", "prune-keys", "--dir", c.getMemberPath(0))
		for _, path := range require.Value(filepath.Glob(c.getMemberPath(0, "keys", "*-[0-9]"))) {
			generations = append(generations, path[len(path)-1])
		}
		return generations
	}
	rotation := c.proposeChange("put-members", c.rotateKeys(0))
	c.checkMatch("^0101$", pruneKeys())
	c.approveProposal(rotation, exitSuccess)
	c.rotateKeys(0)
	c.waitForMatch("^1212$", pruneKeys)

	c.stopMembers(0)
	require.NoError(t, os.Remove(c.getMemberPath(0, "keys", "signing-1")))
	c.checkMatch("no key was deleted", c.runCommand(exitFailure, "member", "prune-keys", "--dir", c.getMemberPath(0)))
}

func (c *council) waitForKeyFiles(id certificate.MemberID, expected string) {
	c.t.Helper()
	c.waitForMatch("^"+expected+"$", func() []byte {
		var names []string
		for _, path := range require.Value(filepath.Glob(c.getMemberPath(id, "keys", "*-[0-9]"))) {
			names = append(names, filepath.Base(path))
		}
		return []byte(strings.Join(names, " "))
	})
}

func TestMemberErasesOnlyRetiredSigningKeys(t *testing.T) {
	t.Parallel()
	c := startCouncil(t)
	c.stopMembers(3) // it learns of the change before it has its block
	rotation := c.proposeChange("put-members", c.rotateKeys(0), c.rotateKeys(3))
	c.rotateKeys(0)
	c.rotateKeys(1)
	c.approveProposal(rotation, exitSuccess)
	c.startMembers(3)
	c.waitForKeyFiles(0, "signing-1 signing-2 transport-0 transport-1 transport-2")
	c.waitForKeyFiles(3, "signing-1 transport-0 transport-1")
	c.waitForKeyFiles(1, "signing-0 signing-1 transport-0 transport-1")

	c.waitForOutput("so 1 more can stop", "status")
	c.stopMembers(0, 1)
	c.startMembers(0)
	c.submitRequests(1)
}

func TestReplacedMemberErasesItsSigningKeyAndStillStarts(t *testing.T) {
	t.Parallel()
	c := startCouncil(t)
	c.approveProposal(c.proposeChange("put-members", c.createReplacement(3)), exitSuccess)
	c.waitForKeyFiles(3, "transport-0")
	c.stopMembers(3)
	c.startMembers(3)
	c.waitForResponse(3, "/readyz", "^503 ")

	c.stopMembers(2)
	require.NoError(t, os.Remove(c.getMemberPath(2, "keys", "signing-0")))
	c.checkMatch("holds no signing-N key", c.runCommand(exitFailure, "member", "run", "--dir", c.getMemberPath(2)))
}

func TestRetiredKeyThatCannotBeErasedFailsDoctor(t *testing.T) {
	t.Parallel()
	c := startCouncil(t)
	link, target := c.getMemberPath(0, "keys", "signing-0"), filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(target, require.Value(os.ReadFile(link)), 0o600))
	require.NoError(t, os.Symlink(target, link+".link"))
	require.NoError(t, os.Rename(link+".link", link))
	c.approveProposal(c.proposeChange("put-members", c.rotateKeys(0)), exitSuccess)
	c.waitForOutput("failure +retired-keys +.*signing-0 is retired, and still exists", "doctor", "--dir", c.getMemberPath(0))
	c.stopMembers(1)
	c.submitRequests(1)
}

func TestDoctorChecksKeysAgainstTheStoredMembership(t *testing.T) {
	t.Parallel()
	c := startCouncil(t)
	c.approveProposal(c.proposeChange("put-members", c.rotateKeys(0)), exitSuccess)
	c.stopMembers(1)
	c.submitRequests(1) // member 0 has voted for it, so it has stored the change
	c.startMembers(1)
	c.waitForOutput("so 1 more can stop", "status")
	c.waitForKeyFiles(0, "signing-1 transport-0 transport-1")
	c.stopMembers(0)
	c.checkMatch("ok +keys .*membership 1", c.runCommand(exitSuccess, "doctor", "--dir", c.getMemberPath(0)))
	require.NoError(t, os.Remove(c.getMemberPath(0, "keys", "signing-1")))
	c.checkMatch("failure +keys +membership 1 does not have", c.runCommand(exitFailure, "doctor", "--dir", c.getMemberPath(0)))
}
