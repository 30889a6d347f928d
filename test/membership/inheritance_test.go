package membership

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/provision/localcouncil"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	leasedResource = "breaker/north/0001"
	// The inherited state has the resources in its first three parts, and the principals and the lease in its fourth.
	inheritedResourceCount, inheritedNoteSize = 800, 1000
)

// successorCouncil is an initialized successor of four members, none of which runs yet.
type successorCouncil struct {
	t *testing.T
	// directory has the layout of a test council, with the predecessor's principals.
	directory, genesisDirectory string
	// formerDescriptorPaths are those of the predecessor's members.
	descriptorPaths, formerDescriptorPaths []string
}

// createSuccessor follows the runbook for a council in which eng-0001 holds a lease of leasedResource.
func createSuccessor(t *testing.T) *successorCouncil {
	options := provision.Options{MemberCount: certificate.MinMemberCount}
	attributes := require.Value(certificate.NewContext(map[string]any{"note": strings.Repeat("x", inheritedNoteSize)}))
	for index := range inheritedResourceCount {
		options.Changes = append(options.Changes, certificate.Change{Kind: certificate.ChangePutResource, Name: fmt.Sprint("pump/", index), Attributes: attributes})
	}
	predecessor := &council{Council: startFounders(t, options), t: t}
	predecessor.runAs("eng-0001", exitSuccess, "request", "--action", "lease.acquire", "--resource", leasedResource, "--timeout", "1m")
	proposalID := predecessor.proposeChange("revoke", "eng-0002")
	ids := predecessor.ListRunning()
	predecessor.Stop(ids...)

	s := &successorCouncil{t: t, directory: t.TempDir(), genesisDirectory: filepath.Join(t.TempDir(), "successor")}
	port := require.Value(provision.FindFreeBasePort(len(ids)))
	var inspections []inspection
	for _, id := range ids {
		found := inspection{directory: provision.GetMemberPath(predecessor.Directory, id)}
		require.NoError(t, json.Unmarshal(s.runCommand(exitSuccess, "member", "inspect", "--json", "--dir", found.directory), &found))
		inspections = append(inspections, found)
		s.formerDescriptorPaths = append(s.formerDescriptorPaths, filepath.Join(found.directory, provision.DescriptorFile))
		formatAddress := func(offset int) string {
			return fmt.Sprintf("127.0.0.1:%d", port+int(id)*provision.PortsPerMember+offset)
		}
		s.runCommand(exitSuccess, "member", "keygen", "--dir", s.getMemberPath(id), "--id", strconv.Itoa(int(id)), "--site", "north",
			"--peer-address", formatAddress(0), "--peer-listen", formatAddress(0),
			"--api-address", formatAddress(1), "--api-listen", formatAddress(1), "--metrics-listen", formatAddress(2))
		s.descriptorPaths = append(s.descriptorPaths, filepath.Join(s.getMemberPath(id), provision.DescriptorFile))
	}
	latest := slices.MaxFunc(inspections, func(a, b inspection) int { return a.Compare(b.Rank) })
	requireOutput(t, s.assembleSuccessor(exitSuccess, latest.directory, s.genesisDirectory, s.descriptorPaths), "The proposal "+proposalID+" of admin-0")
	successor := require.Value(certificate.LoadCouncil(provision.GetCouncilPath(s.genesisDirectory)))
	for _, id := range ids {
		s.runCommand(exitSuccess, "member", "init", "--dir", s.getMemberPath(id), "--genesis", s.genesisDirectory, "--council-id", successor.ID().String())
	}
	require.NoError(t, provision.WriteCouncil(provision.GetCouncilPath(s.directory), successor))
	require.NoError(t, os.Rename(provision.GetKeyPath(predecessor.Directory, ""), provision.GetKeyPath(s.directory, "")))
	return s
}

func (s *successorCouncil) assembleSuccessor(expectedExitCode int, sourceDirectory, outputDirectory string, descriptorPaths []string, flags ...string) []byte {
	s.t.Helper()
	arguments := []string{"council", "successor", "--name", "next.example", "--from", sourceDirectory, "--out", outputDirectory}
	return s.runCommand(expectedExitCode, slices.Concat(arguments, flags, descriptorPaths)...)
}

func (s *successorCouncil) getMemberPath(id certificate.MemberID) string {
	return provision.GetMemberPath(s.directory, id)
}

func (s *successorCouncil) runCommand(expectedExitCode int, arguments ...string) []byte {
	s.t.Helper()
	return counciltest.RunCommand(s.t, counciltest.BuildBinary(s.t), expectedExitCode, arguments...)
}

func (s *successorCouncil) runAs(principal string, expectedExitCode int, arguments ...string) []byte {
	s.t.Helper()
	return s.runCommand(expectedExitCode, append(arguments, "--council", provision.GetCouncilPath(s.directory), "--key", provision.GetKeyPath(s.directory, principal))...)
}

// runMembers runs members in this process, each with filter on its outgoing messages, until stop is called.
func (s *successorCouncil) runMembers(filter func(*filteredMember, certificate.MemberID, wire.Message) bool, ids ...certificate.MemberID) (stop func()) {
	var group errgroup.Group
	ctx, cancel := context.WithCancel(s.t.Context())
	for _, id := range ids {
		interceptor := &filteredMember{directory: require.Value(memberdir.Load(s.getMemberPath(id))), filter: filter}
		group.Go(func() error {
			return member.Run(ctx, member.Options{Directory: s.getMemberPath(id), Logger: slog.New(slog.NewTextHandler(s.t.Output(), nil)), Interceptor: interceptor})
		})
	}
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(s.t, group.Wait())
	})
	s.t.Cleanup(stop)
	return stop
}

// requireInheritedState requires the lease to hold, and the log alone to give the whole registry.
func (s *successorCouncil) requireInheritedState() {
	s.t.Helper()
	const exitDenied = 3
	output := s.runAs("eng-0000", exitDenied, "request", "--action", "breaker.close", "--resource", leasedResource, "--timeout", "1m", "--json")
	requireOutput(s.t, output, `"lease_held"`)
	mirror := filepath.Join(s.t.TempDir(), "mirror")
	s.runAs(provision.AuditorName, exitSuccess, "audit", "mirror", "--out", mirror)
	readMirror := func(arguments ...string) []byte {
		return s.runCommand(exitSuccess, append(arguments, "--source", mirror, "--council", provision.GetCouncilPath(s.directory), "--json")...)
	}
	readMirror("audit", "replay", "--full")
	requireOutput(s.t, readMirror("audit", "search"), `"eng-0001"`, `"holder"`)
	requireOutput(s.t, readMirror("audit", "search", "--resource", leasedResource+"/coil"), `"kind":"inheritance"`, `"holder"`)
	for _, arguments := range [][]string{{"resources"}, {"resources", "--at", "genesis"}, {"resources", "--at", "3"}} {
		if count := bytes.Count(readMirror(arguments...), []byte(`"pump/`)); count != inheritedResourceCount {
			s.t.Errorf("%q lists %d inherited resources, expected %d", arguments, count, inheritedResourceCount)
		}
	}
}

func requireOutput(t *testing.T, output []byte, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !bytes.Contains(output, []byte(expected)) {
			t.Fatalf("the output lacks %q:\n%.2000s", expected, output)
		}
	}
}

// filteredMember is a member.Interceptor that passes each outgoing message to filter.
type filteredMember struct {
	member.Network
	directory *memberdir.Directory
	filter    func(sender *filteredMember, to certificate.MemberID, message wire.Message) bool
}

func (m *filteredMember) Attach(network member.Network)                        { m.Network = network }
func (*filteredMember) FilterSubmitted(*state.Input) bool                      { return true }
func (*filteredMember) FilterIncoming(certificate.MemberID, wire.Message) bool { return true }

func (m *filteredMember) FilterOutgoing(to certificate.MemberID, message wire.Message) bool {
	return m.filter(m, to, message)
}

// forgeCut returns a cut with another inherited part, under a valid signature.
func (m *filteredMember) forgeCut(original *wire.Cut, part []byte) *wire.Cut {
	forged := *original
	forged.InheritedPart = part
	forged.Signature = certificate.Signature(ed25519.Sign(m.directory.SigningKeys[0], new(forged.GetStatement(forged.Hash())).SigningBytes(m.directory.Council.ID())))
	return &forged
}

func TestSuccessorReplacesALeaderThatAltersOrWithholdsAPart(t *testing.T) {
	// The members run in this process, so the cases share its threads with no other test.
	for name, forgePart := range map[string]func(part []byte) []byte{
		"alters":    func(part []byte) []byte { return bytes.Replace(part, []byte("pump/"), []byte("dump/"), 1) },
		"withholds": func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			s := createSuccessor(t)
			var attacker atomic.Pointer[filteredMember]
			var forgedCount atomic.Int64
			s.runMembers(func(sender *filteredMember, to certificate.MemberID, message wire.Message) bool {
				cut, isCut := message.(*wire.Cut)
				if isCut {
					attacker.CompareAndSwap(nil, sender)
				}
				if sender != attacker.Load() {
					return true
				}
				if isCut && cut.Height == 1 {
					sender.SendUnfiltered(to, sender.forgeCut(cut, forgePart(cut.InheritedPart)))
					forgedCount.Add(1)
				}
				// It keeps sending heartbeats, and sends no vote that would convict it.
				_, isHeartbeat := message.(*wire.Heartbeat)
				_, isRecoveryReply := message.(*wire.RecoveryReply)
				return isHeartbeat || isRecoveryReply
			}, 0, 1, 2, 3)
			s.requireInheritedState()
			if forgedCount.Load() == 0 {
				t.Error("no leader sent a forged cut")
			}
		})
	}
}

func TestSuccessorResumesLoadingAfterARestartAndAdmitsALateMember(t *testing.T) {
	t.Parallel()
	const lastHeight, lateMember = 2, 3
	s := createSuccessor(t)
	var advancedMember atomic.Pointer[filteredMember]
	stop := s.runMembers(func(sender *filteredMember, _ certificate.MemberID, message wire.Message) bool {
		if sender.Status().Height == lastHeight {
			advancedMember.CompareAndSwap(nil, sender)
		}
		cut, isCut := message.(*wire.Cut)
		return !isCut || cut.Height <= lastHeight
	}, 0, 1, 2)
	require.WaitUntil(t, counciltest.Timeout, "a member has committed two parts", func() bool { return advancedMember.Load() != nil })
	s.runAs("eng-0000", exitUnknown, "request", "--action", "breaker.close", "--resource", leasedResource, "--timeout", "1s")
	require.WaitUntil(t, counciltest.Timeout, "status shows the progress of a successor without a recent block", func() bool {
		output := s.runAs("admin-0", exitSuccess, "status")
		return bytes.Contains(output, []byte("blocks to go; member")) && bytes.Contains(output, []byte("has no block of the last"))
	})
	stop()
	requireOutput(t, s.assembleSuccessor(exitError, advancedMember.Load().directory.Path, t.TempDir(), s.formerDescriptorPaths, "--force"), "is incomplete")

	// Only member 2 can still lead, and the late member has nothing but the genesis.
	require.NoError(t, os.Truncate(filepath.Join(s.getMemberPath(0), memberdir.InheritedStateFile), 1000))
	for _, id := range []certificate.MemberID{1, lateMember} {
		require.NoError(t, os.Remove(filepath.Join(s.getMemberPath(id), memberdir.InheritedStateFile)))
	}
	options := localcouncil.Options{Directory: s.directory, Command: newMemberCommand(t)}
	restarted := counciltest.Launch(t, options, 0, 1, 2)
	restarted.WaitUntilReady()
	restarted.Restart(lateMember)
	restarted.Kill(2)
	s.requireInheritedState()

	restarted.Stop(lateMember)
	requireOutput(t, s.assembleSuccessor(exitError, s.getMemberPath(lateMember), t.TempDir(), s.formerDescriptorPaths, "--force"), "a council that the predecessor succeeded")
}
