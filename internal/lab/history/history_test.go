package history

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func generateCouncil(t testing.TB, memberCount int, options Options) string {
	changes, err := workload.GetPopulation().ListChanges()
	require.NoError(t, err)
	directory := t.TempDir()
	_, err = provision.Init(provision.Options{
		Directory: directory, MemberCount: memberCount, Policy: workload.BuildPolicy() + workload.BuildUsePolicy(), Changes: append(changes, options.ListChanges()...), Time: time.Now().Add(-options.GetDuration()),
	})
	require.NoError(t, err)
	require.NoError(t, Generate(t.Context(), directory, options))
	return directory
}

func openLedger(t testing.TB, directory string, id certificate.MemberID, layout segment.Layout) (*ledger.Ledger, *memberdir.Directory) {
	member, err := memberdir.Load(provision.GetMemberPath(directory, id))
	require.NoError(t, err)
	// A SnapshotLag of 1 forbids a replay from genesis.
	options := ledger.Options{Store: logstore.Options{Layout: layout}, SnapshotLag: 1}
	local, err := ledger.Open(disk.OS{}, member.DataPath, member.Council, member.GenesisEntries, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, local.Close()) })
	return local, member
}

// reexecuteLog checks the log as voters would, and returns its number of requests and rejoins.
func reexecuteLog(t *testing.T, local *ledger.Ledger, member *memberdir.Directory) (requestCount uint64) {
	machine, err := state.New(member.Council, member.GenesisEntries, state.Options{})
	require.NoError(t, err)
	require.NoError(t, local.Store.ScanBlocks(1, func(block *certificate.Block) error {
		blockContext := state.BlockContext{Epoch: block.Epoch, Time: block.Time, FirstIndex: block.FirstIndex()}
		layer, err := machine.Execute(nil, blockContext, machine.Preverify(block.Entries))
		if err == nil {
			machine.Commit(layer)
			requestCount += uint64(len(layer.Ordered()))
		}
		return err
	}))
	return requestCount
}

func TestInstalledHistoryIsValid(t *testing.T) {
	options := Options{RequestCount: 3000, Rate: 10, Lags: []uint64{1000}, layout: segment.Layout{FrameBits: 8, SegmentBits: 10}}
	directory := generateCouncil(t, 4, options)
	require.NoError(t, installTemplates(directory, nil, options.layout))
	require.NoError(t, installTemplates(directory, map[certificate.MemberID]uint64{3: 1000}, options.layout))
	var firstSegments []os.FileInfo
	for id, expectedCount := range map[certificate.MemberID]uint64{0: 3001, 3: 2000} {
		local, member := openLedger(t, directory, id, options.layout)
		tip := local.Store.Tip()
		require.NoError(t, certificate.NewVerifier(member.Council).VerifyHeader(&tip))
		if count := reexecuteLog(t, local, member); count != expectedCount || !local.HasState() || tip.Header.Time.Time().After(time.Now()) {
			t.Errorf("member %d has %d requests up to %s and HasState %t, expected %d in the past and true",
				id, count, tip.Header.Time.Time(), local.HasState(), expectedCount)
		}
		info, err := os.Stat(filepath.Join(member.DataPath, ledger.LogDirectory, "segments", local.Store.ListSealed()[0].FileName()))
		require.NoError(t, err)
		firstSegments = append(firstSegments, info)
	}
	if !os.SameFile(firstSegments[0], firstSegments[1]) {
		t.Error("the members' first segments are not one file")
	}

	member, err := memberdir.Load(provision.GetMemberPath(directory, 2))
	require.NoError(t, err)
	if Install(directory, map[certificate.MemberID]uint64{3: 999}) == nil || Install(directory, map[certificate.MemberID]uint64{4: 1000}) == nil {
		t.Error("Install accepted an unknown lag or member")
	}
	release, err := member.Lock()
	require.NoError(t, err)
	if Install(directory, nil) == nil {
		t.Error("Install replaced the data of a running member")
	}
	require.NoError(t, release())
}

func TestLogTakesAtMost200BytesAnEntry(t *testing.T) {
	options := Options{RequestCount: 17_000, Rate: 300, layout: segment.Layout{FrameBits: 10, SegmentBits: 13}}
	directory := generateCouncil(t, 31, options)
	require.NoError(t, installTemplates(directory, nil, options.layout))
	local, member := openLedger(t, directory, 0, options.layout)
	segment := local.Store.ListSealed()[1]
	info, err := os.Stat(filepath.Join(member.DataPath, ledger.LogDirectory, "segments", segment.FileName()))
	require.NoError(t, err)
	entryCount := float64(segment.End.LogSize - segment.Start.LogSize)
	bytesPerEntry, entriesPerBlock := float64(info.Size())/entryCount, entryCount/float64(segment.End.BlockCount-segment.Start.BlockCount)
	// The signature and the random bits of the ID alone take 73 bytes.
	if bytesPerEntry < 100 || bytesPerEntry > 200 || entriesPerBlock < 2.5 || entriesPerBlock > 4 {
		t.Errorf("%.1f bytes an entry at %.1f entries a block, expected 100 to 200 at about 3", bytesPerEntry, entriesPerBlock)
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for _, options := range []Options{
		{Rate: 300}, {RequestCount: 10}, {RequestCount: 10, Rate: 1e6}, {RequestCount: 1e9, Rate: 1},
		{RequestCount: 10, Rate: 300, Lags: []uint64{10}}, {RequestCount: 10, Rate: 300, WorkerCount: -1},
		{RequestCount: 10, Rate: 300, RedeemFraction: 1.1}, {RequestCount: 10, Rate: 5000, RedeemFraction: 1},
	} {
		if options.Validate() == nil {
			t.Errorf("Validate accepted %+v", options)
		}
	}
}
