//go:build unix

package upgrade

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/pinfile"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var shouldWriteCouncil = flag.Bool("write-council", false, "have each selected release rewrite its stored council in testdata")

func (r release) getCouncilPath() string { return fmt.Sprintf("testdata/%s-council.zip", r) }

// getBasePort returns the port in the stored council's genesis. provision.FindFreeBasePort never returns it.
func (r release) getBasePort() int { return 9380 + 20*int(r) }

func TestStoredCouncilOfAnyAgeIsSwitchedByAdministrators(t *testing.T) {
	runForEachRelease(t, checkStoredCouncil)
}

func checkStoredCouncil(t *testing.T, source release) {
	waitUntil(t, "no other run uses the stored council's ports", func() bool {
		lock, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", source.getBasePort()-1))
		if err == nil {
			t.Cleanup(func() { _ = lock.Close() })
		}
		return err == nil
	})
	if *shouldWriteCouncil {
		writeStoredCouncil(t, source)
	}
	current := commandLine{t, counciltest.BuildBinary(t), extractArchive(t, source.getCouncilPath())}
	council := counciltest.Open(t, current.directory, current.executable, 0, 1, 2)
	renewStalePin(current, council)
	for rules := certificate.RulesVersion(source); rules < certificate.LatestRules; rules++ {
		waitUntil(t, fmt.Sprintf("rules version %d is in force, and only member 3 is not ready", rules), func() bool {
			status := current.runAs("auditor-0", exitSuccess, "status")
			return status.Rules == int(rules) && strings.Contains(status.RulesNote, "members [3]")
		})
		if rules == certificate.Rules1 {
			current.openGate("eng-0000", exitSuccess, "floodgate/north//0001 ", "ambiguous.cert")
		}
		if rules < certificate.Rules3 {
			checkResourceCountIsRefused(current)
		}
		current.approveGovernance(current.proposeChange("set-rules", fmt.Sprint(rules+1)), exitSuccess)
	}
	waitUntilSwitched(current)
	council.Restart(3)
	council.Kill(0)
	checkFullReplay(current)
	if source > 1 {
		checkStoredReaders(current)
	}
}

// renewStalePin takes the changelog's step for a stale council.json on a copy, under a limit that makes it stale on any date.
// The original gets only a record, so that the other commands still start from its membership.
func renewStalePin(current commandLine, council *counciltest.Council) {
	t, copyPath := current.t, current.getPath("stale.json")
	require.NoError(t, provision.WriteCouncil(copyPath, council.Pinned))
	update := []string{"council", "update", "--council", copyPath, "--timeout", "1m", "--max-pin-age", "1s"}
	if refusal := current.runOffline(exitError, update...); !strings.Contains(refusal.output, "stale pin") {
		t.Errorf("the refusal of the update does not name the cause:\n%s", refusal.output)
	}
	councilClient, _ := council.Connect(provision.AuditorName)
	latest := require.Value(councilClient.UpdateCouncil(counciltest.NewContext(t)))
	current.runOffline(exitSuccess, append(update, "--membership", latest.Membership().Hash().String())...)
	require.Value(pinfile.Store(provision.GetCouncilPath(current.directory), council.Pinned, time.Now()))
}

// checkResourceCountIsRefused proposes the example policy to a council whose rules version cannot evaluate it.
func checkResourceCountIsRefused(current commandLine) {
	current.t.Helper()
	refusal := current.runAs("admin-0", exitError, "governance", "set-policy", "../../examples/policy/utility.cedar")
	if !strings.Contains(refusal.output, "resource_count, which needs rules version 3") {
		current.t.Errorf("the refusal of the policy does not name the cause:\n%s", refusal.output)
	}
}

func writeStoredCouncil(t *testing.T, source release) {
	released := commandLine{t, buildRelease(t, source), filepath.Join(t.TempDir(), "council")}
	council, _ := writeCouncil(source, released, source.getBasePort())
	if source > 1 {
		writeStoredReaders(released)
	}
	council.Close()
	for id := range certificate.MemberID(memberCount) {
		require.NoError(t, os.Remove(filepath.Join(provision.GetMemberPath(released.directory, id), localcouncil.LogFile)))
	}
	file := require.Value(os.Create(source.getCouncilPath()))
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(released.directory)), archive.Close(), file.Close()))
}
