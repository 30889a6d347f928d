package history

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMain(m *testing.M) { counciltest.Main(m) }

// startCouncil starts the members, and returns an auditor's client of member id alone.
func startCouncil(t testing.TB, directory string, id certificate.MemberID) (*localcouncil.Council, *client.Client, client.Signer) {
	processes := counciltest.Open(t, directory, counciltest.BuildBinary(t)).Council
	unrestricted, auditor, err := provision.Connect(directory, "auditor-0")
	require.NoError(t, err)
	defer unrestricted.Close()
	memberClient := client.New(unrestricted.Council(), client.Options{Members: []certificate.MemberID{id}})
	t.Cleanup(memberClient.Close)
	return processes, memberClient, auditor
}

func getLogPath(directory string, id certificate.MemberID) string {
	return filepath.Join(provision.GetMemberPath(directory, id), "data", ledger.LogDirectory)
}

func TestRunningMemberScrubsAndRepairsItsLog(t *testing.T) {
	t.Parallel()
	directory := generateCouncil(t, 4, Options{RequestCount: 5000, Rate: 300, Lags: []uint64{4000}})
	require.NoError(t, Install(directory, map[certificate.MemberID]uint64{2: 4000}))
	_, memberClient, auditor := startCouncil(t, directory, 1)
	path := filepath.Join(getLogPath(directory, 1), "active")
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	offset := len(intact) * 3 / 4
	_, err = file.WriteAt([]byte{intact[offset] ^ 1}, int64(offset))
	require.NoError(t, err)

	// Nothing reads the damaged frame, so only the scrub can find it.
	ctx := counciltest.NewContext(t)
	require.WaitUntil(t, counciltest.Timeout, "the segment is repaired", func() bool {
		current, err := os.ReadFile(path)
		return err == nil && bytes.HasPrefix(current, intact)
	})
	for index := uint64(100); index < 5000; index += 500 {
		_, err := memberClient.Prove(ctx, auditor, index)
		require.NoError(t, err)
	}
}
