package statetest

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// LoadSuccessor returns the council in genesisDirectory, and its state after the blocks that load the inherited state.
func LoadSuccessor(t testing.TB, genesisDirectory string) (*certificate.Council, *state.Directory) {
	t.Helper()
	council, entries, err := memberdir.LoadGenesis(genesisDirectory)
	require.NoError(t, err)
	machine := require.Value(state.New(council, entries, state.Options{}))
	machine.SetInheritedParts(require.Value(memberdir.LoadInheritedState(genesisDirectory, require.Value(certificate.ReadInheritanceLink(entries)))))
	block := state.BlockContext{Epoch: 1, Time: council.Genesis().Time, FirstIndex: uint64(len(entries))}
	for machine.Directory().IsLoading() {
		block.Time++
		layer, blockEntries := machine.Build(nil, block, nil)
		machine.Commit(layer)
		block.FirstIndex += uint64(len(blockEntries))
	}
	return council, machine.Directory()
}
