package operator

import (
	"crypto/sha256"
	"encoding/json"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// stopWithDecisionsOnlyInWAL returns a stopped council in which the log of member 0 lacks the blocks of its WAL.
func stopWithDecisionsOnlyInWAL(t *testing.T) *council {
	c := startCouncil(t)
	c.stopMembers(3) // every certificate now needs the vote of member 0
	c.submitRequests(3)
	c.stopMembers(0, 1, 2)
	c.removeFiles(0, "data/log", "data/snapshot")
	return c
}

func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && !entry.IsDir() {
			data, err = os.ReadFile(path)
		}
		hashes[path] = sha256.Sum256(data)
		return err
	}))
	return hashes
}

// inspectSurvivor returns the log size that `member inspect` shows for member 0, and checks that it changes no file.
func (c *council) inspectSurvivor(pattern string) uint64 {
	c.t.Helper()
	before := hashFiles(c.t, c.getMemberPath(0))
	output := c.runCommand(exitSuccess, "member", "inspect", "--json", "--dir", c.getMemberPath(0))
	if !maps.Equal(before, hashFiles(c.t, c.getMemberPath(0))) {
		c.t.Error("member inspect changed the directory")
	}
	c.checkMatch(pattern, output)
	var report struct {
		LogSize uint64 `json:"log_size"`
	}
	require.NoError(c.t, json.Unmarshal(output, &report))
	return report.LogSize
}

func (c *council) assembleSuccessor(expectedExitCode int, flags ...string) []byte {
	c.t.Helper()
	arguments := []string{"council", "successor", "--name", "next.example", "--from", c.getMemberPath(0), "--out", c.t.TempDir()}
	for id := range certificate.MemberID(len(c.faults)) {
		arguments = append(arguments, c.createReplacement(id))
	}
	return c.runCommand(expectedExitCode, append(arguments, flags...)...)
}

func TestInspectChangesNoFileAndReportsADamagedLog(t *testing.T) {
	t.Parallel()
	c := stopWithDecisionsOnlyInWAL(t)
	require.NoError(t, os.Mkdir(c.getMemberPath(0, "data", "log"), 0o700))
	require.NoError(t, os.WriteFile(c.getMemberPath(0, "data", "log", "tail"), []byte("damaged"), 0o600))
	c.inspectSurvivor(`"log_error":`)
	c.checkMatch("end of this disk's log is damaged(?s).*--force", c.assembleSuccessor(exitFailure))
}

func TestSuccessorUsesTheIntactBatchesOfADamagedWAL(t *testing.T) {
	t.Parallel()
	c := stopWithDecisionsOnlyInWAL(t)
	path := c.getMemberPath(0, "data", "wal", "wal-0")
	data := require.Value(os.ReadFile(path))
	data[4096+20] ^= 1 // the first batch, which holds no block
	require.NoError(t, os.WriteFile(path, data, 0o600))
	for _, hasRestarted := range []bool{false, true} {
		if hasRestarted { // which moves the damaged files aside
			c.startMembers(0)
			c.waitForResponse(0, "/readyz", "^503 observer")
			c.stopMembers(0)
		}
		if logSize, minimum := c.inspectSurvivor(`"wal_error":`), c.pinned.Genesis().LogSize+3; logSize < minimum {
			t.Errorf("with hasRestarted %t the log size is %d, expected at least %d", hasRestarted, logSize, minimum)
		}
		c.checkMatch("WAL is missing or damaged(?s).*--force", c.assembleSuccessor(exitFailure))
		c.assembleSuccessor(exitSuccess, "--force")
	}
}

func TestInspectListsTheEntriesThatOnlyTheWALHolds(t *testing.T) {
	t.Parallel()
	c := stopWithDecisionsOnlyInWAL(t)
	var report struct {
		LogSize uint64 `json:"log_size"`
		Entries []struct {
			Index uint64 `json:"index"`
		} `json:"wal_entries"`
	}
	require.NoError(t, json.Unmarshal(c.runCommand(exitSuccess, "member", "inspect", "--json", "--dir", c.getMemberPath(0)), &report))
	if expected := int(report.LogSize - c.pinned.Genesis().LogSize); len(report.Entries) != expected || report.Entries[expected-1].Index != report.LogSize-1 {
		t.Fatalf("wal_entries is %v, expected the %d entries below index %d", report.Entries, expected, report.LogSize)
	}
	c.checkMatch(`only in the WAL(?s).*approved.*approved.*approved`, c.runCommand(exitSuccess, "member", "inspect", "--dir", c.getMemberPath(0)))
}
