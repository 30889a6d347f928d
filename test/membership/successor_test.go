package membership

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
)

type inspection struct {
	Hash    certificate.Hash `json:"header_hash"`
	LogSize uint64           `json:"log_size"`
	certificate.Rank
	directory string
}

// The log is synced in the background, so after a crash the last decisions are only in WALs.
func TestSuccessorKeepsADecisionThatIsOnlyInWALs(t *testing.T) {
	const suspended = "eng-0001"
	c := startCouncil(t, 4)
	ids, oldLogs := c.ListRunning(), t.TempDir()
	getLogPath := func(directory string, id certificate.MemberID) string {
		return filepath.Join(provision.GetMemberPath(directory, id), memberdir.DataDirectory, ledger.LogDirectory)
	}
	c.Stop(ids...)
	for _, id := range ids {
		require.NoError(t, os.CopyFS(getLogPath(oldLogs, id), os.DirFS(getLogPath(c.Directory, id))))
	}
	c.Restart(ids...)
	_, administrator := c.Connect("admin-0")
	requests := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSuspend, Name: suspended}}, "lost laptop"))
	result, err := c.client.Submit(counciltest.NewContext(t), administrator, *requests[0])
	require.NoError(t, err)
	c.Kill(ids...)

	var (
		inspections     []inspection
		descriptorPaths []string
	)
	for _, member := range c.Pinned.Membership().Members() {
		found := inspection{directory: provision.GetMemberPath(c.Directory, member.ID)}
		logPath := getLogPath(c.Directory, member.ID) // goes back to its last sync before the decision
		require.NoError(t, errors.Join(os.RemoveAll(logPath), os.Rename(getLogPath(oldLogs, member.ID), logPath)))
		require.NoError(t, json.Unmarshal(c.runCommand(exitSuccess, "member", "inspect", "--json", "--dir", found.directory), &found))
		inspections, descriptorPaths = append(inspections, found), append(descriptorPaths, c.rotateKeys(member.ID))
	}
	latest := slices.MaxFunc(inspections, func(a, b inspection) int { return a.Compare(b.Rank) })
	if latest.LogSize <= result.Certificate.Index {
		t.Fatalf("member inspect shows log size %d, but the client holds a certificate for index %d", latest.LogSize, result.Certificate.Index)
	}

	output := filepath.Join(t.TempDir(), "successor")
	c.runCommand(exitSuccess, append([]string{"council", "successor", "--name", "next.example", "--from", latest.directory, "--out", output}, descriptorPaths...)...)
	successor, inherited := statetest.LoadSuccessor(t, output)
	principal, found := inherited.FindPrincipal(suspended)
	if predecessor := successor.Genesis().Predecessor; predecessor != latest.Hash || !found || principal.Status != state.StatusSuspended {
		t.Errorf("the successor cites %s and has the principal %+v, expected %s and a suspended one", predecessor, principal, latest.Hash)
	}
}
