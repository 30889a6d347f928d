package lab

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// scripts/rehearse-runbook puts load on a successor.
func TestLoadAcceptsASuccessorCouncil(t *testing.T) {
	t.Parallel()
	entries := require.Value(state.BuildGenesisEntries(state.GenesisSpec{Time: chaintest.GenesisTime, Changes: require.Value(workload.GetPopulation().ListChanges())}))
	chain, directory := chaintest.New(t, 4, entries...), t.TempDir()
	predecessor := require.Value(state.New(chain.Council, entries, state.Options{}))
	require.Value(provision.AssembleGenesis(directory, provision.GenesisOptions{
		Name: "council.example", Time: time.Now(), Members: chain.NewMembership(1, 4).Members(), Inheritance: require.Value(predecessor.Directory().ExportInheritance()),
	}))
	_, err := newClientSide(Load{}, directory)
	require.NoError(t, err)
}
