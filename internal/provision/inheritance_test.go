package provision_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/statetest"
)

// assembleSuccessor returns the genesis directory of the successor of a council with resourceCount resources of 1 KB.
func assembleSuccessor(t *testing.T, members []certificate.Member, resourceCount int) string {
	spec := state.GenesisSpec{Time: chaintest.GenesisTime}
	attributes := require.Value(certificate.NewContext(map[string]any{"note": strings.Repeat("x", 1000)}))
	for index := range resourceCount {
		spec.Changes = append(spec.Changes, certificate.Change{Kind: certificate.ChangePutResource, Name: fmt.Sprint("pump/", index), Attributes: attributes})
	}
	entries := require.Value(state.BuildGenesisEntries(spec))
	predecessor := require.Value(state.New(chaintest.New(t, 4, entries...).Council, entries, state.Options{}))
	directory := t.TempDir()
	require.Value(provision.AssembleGenesis(directory, provision.GenesisOptions{
		Name: "council.example", Time: time.Now(), Members: members, Inheritance: require.Value(predecessor.Directory().ExportInheritance()),
	}))
	return directory
}

// The size of a successor's genesis does not depend on the registry, so no limit on the first bounds the second.
func TestGenesisHoldsARegistryOfAnySize(t *testing.T) {
	members := chaintest.New(t, 4).NewMembership(1, 4).Members()
	var genesisSizes []int
	largeCount := 80 << 20 / 1000 // 80 MiB, which exceeds the limit on the entries of a genesis
	if testing.Short() {
		largeCount = 4000
	}
	for _, resourceCount := range []int{1, largeCount} {
		directory := assembleSuccessor(t, members, resourceCount)
		genesisSizes = append(genesisSizes, len(require.Value(os.ReadFile(filepath.Join(directory, memberdir.GenesisEntriesFile)))))
		_, inherited := statetest.LoadSuccessor(t, directory)
		if loadedCount := len(slices.Collect(inherited.IterateResources(""))); loadedCount != resourceCount {
			t.Errorf("the successor has %d resources, expected %d", loadedCount, resourceCount)
		}
	}
	if genesisSizes[0] != genesisSizes[1] {
		t.Errorf("the genesis has %d bytes for one resource and %d for thousands, expected the same size", genesisSizes[0], genesisSizes[1])
	}
}

func TestOnlyAFounderNeedsTheInheritedState(t *testing.T) {
	members := slices.Clone(chaintest.New(t, 4).NewMembership(1, 4).Members())
	options := provision.MemberOptions{
		Config: memberdir.Config{PeerListen: "127.0.0.1:1", APIListen: "127.0.0.1:2", MetricsListen: "127.0.0.1:3"},
		Site:   "north", PeerAddress: "127.0.0.1:1", APIAddress: "127.0.0.1:2",
	}
	founderPath, replacementPath := t.TempDir(), t.TempDir()
	members[0] = require.Value(provision.CreateMember(founderPath, options))
	require.Value(provision.CreateMember(replacementPath, options))
	directory := assembleSuccessor(t, members, 600)
	council, entries, err := memberdir.LoadGenesis(directory)
	require.NoError(t, err)
	statePath := filepath.Join(directory, memberdir.InheritedStateFile)
	intact := require.Value(os.ReadFile(statePath))
	altered := slices.Clone(intact)
	altered[len(altered)-1] ^= 1
	for name, contents := range map[string][]byte{"empty": nil, "truncated": intact[:len(intact)-1], "altered": altered} {
		require.NoError(t, os.WriteFile(statePath, contents, 0o600))
		err = provision.InstallInheritedState(founderPath, directory, council, entries)
		if err == nil || !strings.Contains(err.Error(), statePath) {
			t.Errorf("a founder gets %v for the %s file, expected an error that names it", err, name)
		}
		require.NoError(t, provision.InstallInheritedState(replacementPath, directory, council, entries))
	}
}

// The fourth release wrote this genesis, which holds the whole registry, after a suspension of eng-0001.
func TestSuccessorOfAnEarlierReleaseOpensWithoutLoading(t *testing.T) {
	const directory = "testdata/successor-release-4"
	council, entries, err := memberdir.LoadGenesis(directory)
	require.NoError(t, err)
	require.NoError(t, provision.InstallInheritedState(t.TempDir(), directory, council, entries))
	machine := require.Value(state.New(council, entries, state.Options{}))
	principal, isFound := machine.Directory().FindPrincipal("eng-0001")
	if machine.Directory().IsLoading() || !machine.CanBuild() || !isFound || principal.Status != state.StatusSuspended {
		t.Errorf("the successor has loading=%t and the principal %+v, expected a whole state with a suspended one", machine.Directory().IsLoading(), principal)
	}
}
