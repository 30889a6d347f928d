package crash

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wait"
	"github.com/bulwark-council/bulwark/internal/wal"
)

const (
	pollInterval   = 50 * time.Millisecond
	snapshotPeriod = 500 * time.Millisecond
)

var (
	allIDs = []certificate.MemberID{0, 1, 2, 3}
	// With these sizes a few requests close frames, seal segments and switch the WAL's files.
	ledgerOptions = ledger.Options{Store: logstore.Options{Layout: segment.Layout{FrameBits: 2, SegmentBits: 4}}}
	walOptions    = wal.Options{FileSize: 16 << 10}
)

// A template is the files of a council that has never run. Each member has a second generation of keys.
type template struct {
	directory string
	council   *certificate.Council
	// rotated describes the members with their second keys.
	rotated []certificate.Member
	signers map[string]client.Signer
}

func newTemplate(t *testing.T) *template {
	created := &template{directory: t.TempDir(), signers: map[string]client.Signer{}}
	created.council = require.Value(provision.Init(provision.Options{
		Directory: created.directory, MemberCount: len(allIDs), BasePort: 1, // see network
		Changes: certificate.ChangeSet{{Kind: certificate.ChangeSetSnapshotPeriod, Value: uint32(snapshotPeriod.Milliseconds())}},
	}))
	for _, id := range allIDs {
		path := provision.GetMemberPath(created.directory, id)
		created.rotated = append(created.rotated, require.Value(provision.RotateKeys(path)))
		config := require.Value(memberdir.LoadConfig(path))
		config.MetricsListen = anyLoopbackPort
		require.NoError(t, errors.Join(os.WriteFile(filepath.Join(path, memberdir.ConfigFile), config.Encode(), 0o600), os.RemoveAll(filepath.Join(path, memberdir.DataDirectory))))
	}
	for _, principal := range []string{"eng-0000", "admin-0", "admin-1", provision.AuditorName} {
		unused, principalSigner, err := provision.Connect(created.directory, principal)
		require.NoError(t, err)
		unused.Close()
		created.signers[principal] = principalSigner
	}
	return created
}

// copyMember copies a member's directory, and keeps its keys private.
func (t *template) copyMember(id certificate.MemberID, destination string) error {
	source := os.DirFS(provision.GetMemberPath(t.directory, id))
	return fs.WalkDir(source, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return errors.Join(err, os.MkdirAll(filepath.Join(destination, path), 0o700))
		}
		data, err := fs.ReadFile(source, path)
		return errors.Join(err, os.WriteFile(filepath.Join(destination, path), data, 0o600))
	})
}

// A node is one member's machine.
type node struct {
	directory *memberdir.Directory
	disk      *memdisk.Disk
	// fileSystem is disk, unless a test wraps it.
	fileSystem disk.FS
	isWiped    bool
	// isCrashed makes every change to the disk fail.
	isCrashed atomic.Bool
	// stop is nil unless the member was started.
	stop func()
}

// A council runs a copy of a template.
type council struct {
	*template
	t       *testing.T
	ctx     context.Context //nolint:containedctx // bounds every wait of one test
	network network
	nodes   []*node
	client  *client.Client
	// hasFollowedPeers is set when a member takes a membership change from the others, which may come before its block.
	hasFollowedPeers atomic.Bool
	// route, unless nil, opens the members' connections.
	route atomic.Pointer[routeFunc]

	mutex sync.Mutex
	// certified holds the entries of the certificates that the client received, by index.
	certified map[uint64][]byte
}

func startCouncil(t *testing.T, source *template, seed uint64) *council {
	c := &council{template: source, t: t, ctx: counciltest.NewContext(t), certified: map[uint64][]byte{}}
	directory := t.TempDir()
	for _, id := range allIDs {
		path := provision.GetMemberPath(directory, id)
		require.NoError(t, source.copyMember(id, path))
		c.nodes = append(c.nodes, &node{directory: require.Value(memberdir.Load(path))})
		c.replaceDisk(id, seed+uint64(id))
		require.NoError(t, signer.InitializeWith(c.nodes[id].disk, c.nodes[id].directory.DataPath, walOptions))
	}
	c.client = client.New(source.council, client.Options{
		Dial: func(ctx context.Context, to certificate.Member) (net.Conn, error) {
			return c.network.dial(ctx, to.APIAddress)
		},
	})
	t.Cleanup(func() { c.client.Close(); c.stopMembers(allIDs...) })
	c.startMembers(allIDs...)
	require.NoError(t, c.waitUntilVoting(allIDs...))
	require.NoError(t, c.submitActions(1))
	return c
}

// replaceDisk gives a stopped member a disk with an empty data directory.
func (c *council) replaceDisk(id certificate.MemberID, seed uint64) {
	n, empty := c.nodes[id], memdisk.New(seed)
	require.NoError(c.t, empty.MkdirAll(n.directory.DataPath))
	n.isWiped, n.disk = n.disk != nil, empty.Clone(seed)
	n.fileSystem = n.disk
}

func (c *council) startMembers(ids ...certificate.MemberID) {
	for _, id := range ids {
		n, exited := c.nodes[id], make(chan struct{})
		ctx, cancel := context.WithCancel(context.Background())
		n.stop = func() { cancel(); <-exited }
		options := member.Options{
			Directory: n.directory.Path, FS: n.fileSystem, Ledger: ledgerOptions, Listen: c.network.listen, Dial: c.newDialer(id),
			Logger: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{ReplaceAttr: c.observeLog})),
		}
		go func() {
			defer close(exited)
			if err := member.Run(ctx, options); err != nil && !n.isCrashed.Load() {
				c.t.Errorf("member %d stopped: %v", id, err)
			}
		}()
	}
}

func (c *council) observeLog(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.MessageKey && attribute.Value.String() == "other members report a membership change" {
		c.hasFollowedPeers.Store(true)
	}
	return attribute
}

type routeFunc func(ctx context.Context, from certificate.MemberID, to certificate.Member) (net.Conn, error)

func (c *council) newDialer(from certificate.MemberID) func(context.Context, certificate.Member) (net.Conn, error) {
	return func(ctx context.Context, to certificate.Member) (net.Conn, error) {
		if route := c.route.Load(); route != nil {
			return (*route)(ctx, from, to)
		}
		return c.network.dial(ctx, to.PeerAddress)
	}
}

func (c *council) stopMembers(ids ...certificate.MemberID) {
	for _, id := range ids {
		if n := c.nodes[id]; n.stop != nil {
			n.stop()
			n.stop = nil
		}
	}
}

// crashMembers stops members without another change to their disks, and then applies mode.
func (c *council) crashMembers(mode memdisk.CrashMode, ids ...certificate.MemberID) {
	for _, id := range ids {
		c.nodes[id].isCrashed.Store(true)
		c.nodes[id].disk.FailAfter(0)
	}
	c.stopMembers(ids...)
	for _, id := range ids {
		c.nodes[id].disk.Crash(mode)
		c.nodes[id].isCrashed.Store(false)
	}
}

// waitUntilVoting waits until members vote and have every entry that the client knows of.
func (c *council) waitUntilVoting(ids ...certificate.MemberID) error {
	for logSize := c.getCertifiedSize(); ; {
		_, _ = c.client.UpdateCouncil(c.ctx) // a failure shows in the status
		lagging := slices.DeleteFunc(c.client.Status(c.ctx, c.signers[provision.AuditorName]), func(status client.MemberStatus) bool {
			return !slices.Contains(ids, status.Member.ID) || status.State == "voting" && status.LogSize >= logSize
		})
		if len(lagging) == 0 {
			return nil
		}
		if err := wait.Sleep(c.ctx, pollInterval); err != nil {
			return fmt.Errorf("%d members are not voting at log size %d: %w", len(lagging), logSize, err)
		}
	}
}

func (c *council) recordResult(result *client.Result, err error) (*client.Result, error) {
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.certified[result.Certificate.Index] = result.Certificate.Entry
	}
	return result, err
}

func (c *council) getCertifiedSize() (logSize uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.certified {
		logSize = max(logSize, index+1)
	}
	return logSize
}

func (c *council) submitActions(count int) (err error) {
	for ; count > 0 && err == nil; count-- {
		request := certificate.Request{Kind: certificate.RequestAction, Action: "pump.start", Resource: "pump/east/0001"}
		_, err = c.recordResult(c.client.Submit(c.ctx, c.signers["eng-0000"], request))
	}
	return err
}

// proposeRotation proposes the second keys of members, and returns the pending request and the membership.
func (c *council) proposeRotation(ids ...certificate.MemberID) (*certificate.Request, *certificate.Membership) {
	members := slices.Clone(c.council.Membership().Members())
	for _, id := range ids {
		members[id] = c.rotated[id]
	}
	next := require.Value(certificate.NewMembership(1, members))
	requests := require.Value(certificate.NewGovernanceRequests(certificate.ChangeSet{{Kind: certificate.ChangeSetMembership, Membership: next}}, "rotation"))
	result, err := c.recordResult(c.client.Submit(c.ctx, c.signers["admin-0"], *requests[0]))
	require.NoError(c.t, err)
	return result.Entry.Request, next
}

func (c *council) approveGovernance(pending *certificate.Request) (*client.Result, error) {
	return c.recordResult(c.client.Review(c.ctx, c.signers["admin-1"], pending, true, ""))
}
