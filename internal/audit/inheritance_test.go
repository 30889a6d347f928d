package audit

import (
	"fmt"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// newSuccessorLog returns the genesis of the successor of a council whose state takes several blocks.
func newSuccessorLog(t *testing.T) *decidedLog {
	const resourceCount = 4500
	var changes certificate.ChangeSet
	for index := range resourceCount {
		changes = append(changes, certificate.Change{Kind: certificate.ChangePutResource, Name: fmt.Sprint("pump/", index)})
	}
	inheritance := require.Value(newDecidedLogWithRules(t, certificate.LatestRules, changes...).machine.Directory().ExportInheritance())
	genesisEntries := require.Value(state.BuildGenesisEntries(state.GenesisSpec{Time: chaintest.GenesisTime, Changes: inheritance.Settings, Inheritance: inheritance.Link}))
	log := startDecidedLog(t, genesisEntries)
	log.machine.SetInheritedParts(inheritance.Parts)
	return log
}

func TestEarlyStateOfASuccessorIsReadPastEntriesBetweenItsParts(t *testing.T) {
	log := newSuccessorLog(t)
	for id := certificate.MemberID(0); log.machine.Directory().IsLoading(); id++ {
		rejoin := log.Sign(id, certificate.Statement{Kind: certificate.KindRejoin, Epoch: log.Tip.ChildEpoch(), Hash: certificate.Hash{1}})
		log.decideInputs([]*state.Input{state.NewRejoinInput(rejoin)})
		require.Equal(t, "whether a rejoin has followed the part", log.Tip.Sealed, true)
	}
	require.Equal(t, "the number of parts", log.Tip.Height, 3)
	reader := newTestReader(t, log.testLog, Config{})
	directory, _, err := reader.ReadState(t.Context(), chaintest.GenesisTime.Time())
	require.NoError(t, err)
	require.NoError(t, directory.CheckLoaded())
	for index := range log.Tip.LogSize {
		directory, _, err = reader.ReadStateBefore(t.Context(), index)
		require.NoError(t, err)
		require.NoError(t, directory.CheckLoaded())
	}
}
