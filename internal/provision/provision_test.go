package provision_test

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestSpreadMembers(t *testing.T) {
	for memberCount, expected := range map[int][]int{4: {1, 1, 1, 1}, 7: {2, 2, 1, 1, 1}, 31: {7, 6, 6, 6, 6}} {
		var sizes []int
		for _, site := range provision.SpreadMembers(memberCount, 5) {
			sizes = append(sizes, site.MemberCount)
		}
		if !slices.Equal(sizes, expected) {
			t.Errorf("%d members are spread as %v, expected %v", memberCount, sizes, expected)
		}
	}
}

func TestFreePortRangesDoNotOverlap(t *testing.T) {
	provision.ReleasePortsAfter(t)
	// Without reservations, some of 40 random ranges would overlap in 99% of runs.
	var basePorts []int
	for range 40 {
		basePort, err := provision.FindFreeBasePort(provision.DefaultMemberCount)
		require.NoError(t, err)
		basePorts = append(basePorts, basePort)
	}
	slices.Sort(basePorts)
	for i, basePort := range basePorts[1:] {
		if basePort-basePorts[i] < provision.DefaultMemberCount*provision.PortsPerMember {
			t.Errorf("the ranges from %d and %d overlap", basePorts[i], basePort)
		}
	}
}

func TestGoldenDescriptor(t *testing.T) {
	data, err := os.ReadFile("testdata/member.json")
	require.NoError(t, err)
	member, err := provision.ParseDescriptor(data)
	if err != nil || member.ID != 7 || member.Site != "north" || member.APIAddress != "north-1.grid.example:7101" {
		t.Errorf("ParseDescriptor returned %+v, %v", member, err)
	}
	for _, edit := range [][2]string{{`"id": 7`, `"id": 8`}, {`"north"`, `"south"`}, {":7100", ":7200"}} {
		if _, err := provision.ParseDescriptor([]byte(strings.Replace(string(data), edit[0], edit[1], 1))); err == nil || !strings.Contains(err.Error(), "altered") {
			t.Errorf("edit %q returned %v, expected a signature error", edit, err)
		}
	}
}

func FuzzParseDescriptor(f *testing.F) {
	golden, err := os.ReadFile("testdata/member.json")
	require.NoError(f, err)
	expected, err := provision.ParseDescriptor(golden)
	require.NoError(f, err)
	f.Add(golden)
	f.Fuzz(func(t *testing.T, data []byte) {
		if member, err := provision.ParseDescriptor(data); err == nil && member != expected {
			t.Errorf("accepted %+v, which nobody signed", member)
		}
	})
}

func TestOnlyAFounderGetsAVotingDataDirectory(t *testing.T) {
	directory := t.TempDir()
	_, err := provision.Init(provision.Options{Directory: directory, MemberCount: certificate.MinMemberCount})
	require.NoError(t, err)
	founder, err := memberdir.Load(provision.GetMemberPath(directory, 0))
	require.NoError(t, err)
	if files, _ := os.ReadDir(founder.DataPath); len(files) == 0 {
		t.Error("the founder has no signer state")
	}

	// The replacement has the founder's ID, but another key.
	path := filepath.Join(directory, "replacement")
	_, err = provision.CreateMember(path, provision.MemberOptions{Config: founder.Config, Site: "north", PeerAddress: "a:1", APIAddress: "a:2"})
	require.NoError(t, err)
	isFounder, err := provision.InstallGenesis(path, founder.Council, founder.GenesisEntries)
	require.NoError(t, err)
	if _, err := os.Stat(filepath.Join(path, memberdir.DataDirectory, "wal")); isFounder || !os.IsNotExist(err) {
		t.Errorf("the replacement has isFounder %t, and its WAL gives %v", isFounder, err)
	}

	require.NoError(t, os.RemoveAll(founder.DataPath))
	if _, err := provision.InstallGenesis(founder.Path, founder.Council, founder.GenesisEntries); err == nil {
		t.Error("a founder that lost its data directory got a new signer state")
	}
}

// A child process holds copies of its parent's sockets until it has called exec.
func TestFreePortsCanBeBoundWhileProcessesStart(t *testing.T) {
	provision.ReleasePortsAfter(t)
	ctx, cancel := context.WithCancel(t.Context())
	var starters sync.WaitGroup
	defer starters.Wait()
	defer cancel()
	for range 4 {
		starters.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command(os.Args[0] + ".missing").Run() // the fork precedes the failure
			}
		})
	}
	for range 50 {
		basePort, err := provision.FindFreeBasePort(4)
		require.NoError(t, err)
		listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(basePort+4*provision.PortsPerMember-1)))
		require.NoError(t, err)
		listener.Close()
	}
}
