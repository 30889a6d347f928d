// Package apitest runs real API servers over one real log and state machine,
// with a sequencer in place of consensus and with an in-memory network. Under
// Run its clock is simulated, so tests can assert delays on a busy machine.
package apitest

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	examplepolicy "github.com/bulwark-council/bulwark/examples/policy"
	"github.com/bulwark-council/bulwark/internal/api"
	"github.com/bulwark-council/bulwark/internal/api/submit"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/mempool"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

const (
	blockInterval = 10 * time.Millisecond
	// commitDelay is the least time from a submission to its block.
	commitDelay = 20 * time.Millisecond
	// VoteDelay is the part of commitDelay for which members report that they had the block.
	VoteDelay     = 15 * time.Millisecond
	maxQueueDelay = 750 * time.Millisecond
	// unlimitedPinAge is needed under the real clock, by which the fixed time of the genesis ages.
	unlimitedPinAge = 100 * 365 * 24 * time.Hour
	// HomeSite is where clients are. Member i is at Sites[i % len(Sites)].
	HomeSite = "west"
)

// Sites are ordered by distance from HomeSite.
var Sites = []string{HomeSite, "east", "central", "north", "south"}

var oneWayDelays = []time.Duration{250 * time.Microsecond, 13 * time.Millisecond, 16 * time.Millisecond, 18 * time.Millisecond, 20 * time.Millisecond}

var rolesByPrincipal = map[string][]string{
	"eng-0000": {examplepolicy.RoleEngineer}, "eng-0001": {examplepolicy.RoleEngineer}, "eng-0002": {examplepolicy.RoleEngineer},
	"manager-0": {examplepolicy.RoleManager}, "device-0": {examplepolicy.RoleDevice}, "auditor-0": {certificate.RoleAuditor},
	"admin-0": {certificate.RoleAdministrator}, "admin-1": {certificate.RoleAdministrator},
}

// Council is a set of members with the example policy.
type Council struct {
	// Pinned is the trust root at genesis.
	Pinned  *certificate.Council
	Members []*Member
	// IsHalted stops commits, as the loss of the quorum does.
	IsHalted atomic.Bool
	// HasVotedAhead makes every member report a vote for the block after the tip.
	HasVotedAhead atomic.Bool
	// Capacity, unless zero, is the number of submissions that the council handles a second, copies
	// included. Members then refuse new ones for overload while it holds maxQueueDelay of work.
	Capacity atomic.Int64
	// ExtraCommitDelay is a time.Duration that is added to the latency of each submission.
	ExtraCommitDelay atomic.Int64
	// ClockStep is a time.Duration by which the wall clock has stepped ahead of the members' council time.
	ClockStep atomic.Int64
	// WallClockLag is a time.Duration by which the members' wall clocks are behind that of the clients.
	WallClockLag atomic.Int64
	// LeaderClockLag is a time.Duration by which block times are behind the council time.
	LeaderClockLag atomic.Int64
	// LogLead is a time.Duration by which block times and the council time are ahead of the clocks.
	LogLead atomic.Int64
	// Leader is the ID of the member that headers name as their proposer.
	Leader atomic.Int32
	// ConnectionCount counts the connections that clients have opened.
	ConnectionCount atomic.Int64

	t            testing.TB
	ctx          context.Context
	group        sync.WaitGroup
	store        *logstore.Store
	disk         *memdisk.Disk
	layout       segment.Layout
	genesisRules certificate.RulesVersion
	// firstHeader is the encoded certified header of the first block.
	firstHeader []byte
	latest      atomic.Pointer[certificate.Council]
	// steppedAt is the certificate.Timestamp of the last SuspendHosts.
	steppedAt atomic.Int64

	mutex   sync.Mutex
	chain   *chaintest.Chain
	machine *state.Machine
	queue   []queuedInput
	// busyUntil is the time at which the queue is empty, at Capacity.
	busyUntil time.Time
}

type queuedInput struct {
	input           *state.Input
	queuedAt, dueAt time.Time
}

// Run calls test with a council under a simulated clock.
func Run(t *testing.T, memberCount int, test func(*testing.T, *Council)) {
	t.Helper()
	RunWithLayout(t, memberCount, segment.DefaultLayout, test)
}

// RunWithLayout is Run with the given sizes of the log's frames and segments.
func RunWithLayout(t *testing.T, memberCount int, layout segment.Layout, test func(*testing.T, *Council)) {
	t.Helper()
	runCouncil(t, councilSpec{memberCount, layout, certificate.LatestRules}, test)
}

type councilSpec struct {
	memberCount int
	layout      segment.Layout
	rules       certificate.RulesVersion
}

func runCouncil(t *testing.T, spec councilSpec, test func(*testing.T, *Council)) {
	t.Helper()
	virtualtime.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(chaintest.GenesisTime.Time()))
		test(t, startCouncil(t, spec))
	})
}

// Start returns a council that runs until the test ends.
func Start(t testing.TB, memberCount int) *Council {
	t.Helper()
	return startCouncil(t, councilSpec{memberCount, segment.DefaultLayout, certificate.LatestRules})
}

func startCouncil(t testing.TB, spec councilSpec) *Council {
	t.Helper()
	memberCount, layout := spec.memberCount, spec.layout
	ctx, cancel := context.WithCancel(context.Background())
	c := &Council{t: t, ctx: ctx, disk: memdisk.New(0), layout: layout, genesisRules: spec.rules}
	t.Cleanup(func() {
		cancel()
		c.group.Wait()
	})
	entries := c.buildGenesisEntries()
	c.chain = chaintest.New(t, memberCount, entries...)
	genesis := *c.chain.Council.Genesis()
	genesis.Membership = c.newMembership(0, memberCount)
	var err error
	c.Pinned, err = certificate.NewCouncil(genesis)
	c.checkError(err)
	c.chain.Council, c.chain.Tip = c.Pinned, genesis.Header()
	c.latest.Store(c.Pinned)
	c.machine, err = state.New(c.Pinned, entries, state.Options{})
	c.checkError(err)
	c.store, err = logstore.Open(c.disk, "log", c.Pinned, entries, logstore.Options{Layout: layout})
	c.checkError(err)
	for _, member := range genesis.Membership.Members() {
		c.Members = append(c.Members, c.startMember(member, c.machine))
	}
	c.commitBlock()
	c.firstHeader = new(c.certifyTip()).Encode()
	c.group.Go(func() {
		for ctx.Err() == nil {
			time.Sleep(blockInterval)
			c.commitBlock()
		}
	})
	return c
}

func (c *Council) checkError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// NewSigner returns the signer of a principal, whose key is derived from its
// name. The council knows eng-0000 to eng-0002, manager-0, device-0, auditor-0,
// admin-0 and admin-1.
func NewSigner(principal string) client.Signer {
	seed := sha256.Sum256([]byte(principal))
	return client.NewKeySigner(principal, ed25519.NewKeyFromSeed(seed[:]))
}

func (c *Council) buildGenesisEntries() [][]byte {
	changes := certificate.ChangeSet{{Kind: certificate.ChangeSetPolicy, Policy: examplepolicy.Text}}
	for _, name := range slices.Sorted(maps.Keys(rolesByPrincipal)) { // so that every council has the same ID
		key, err := certificate.NewPrincipalKey(NewSigner(name).Public())
		c.checkError(err)
		changes = append(changes, certificate.Change{
			Kind: certificate.ChangePutPrincipal, Name: name, Roles: rolesByPrincipal[name],
			Attributes: examplepolicy.GetTestAttributes(rolesByPrincipal[name]), Keys: []certificate.PrincipalKey{key},
		})
	}
	entries, err := state.BuildGenesisEntries(state.GenesisSpec{Time: chaintest.GenesisTime, Changes: changes, SnapshotPeriod: time.Hour, Rules: c.genesisRules})
	c.checkError(err)
	return entries
}

func (c *Council) newMembership(sequence uint64, memberCount int) *certificate.Membership {
	members := slices.Clone(c.chain.NewMembership(sequence, memberCount).Members())
	for i := range members {
		members[i].Site = Sites[i%len(Sites)]
	}
	membership, err := certificate.NewMembership(sequence, members)
	c.checkError(err)
	return membership
}

// RestartWithGenesisState replaces a member by one that has the whole log and has not restored its state.
// No client may connect meanwhile.
func (c *Council) RestartWithGenesisState(id certificate.MemberID) *Member {
	machine, err := state.New(c.Pinned, c.buildGenesisEntries(), state.Options{})
	c.checkError(err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.Members[id].Stop()
	c.Members[id] = c.startMember(c.Pinned.Membership().Members()[id], machine)
	return c.Members[id]
}

func (c *Council) startMember(description certificate.Member, machine *state.Machine) *Member {
	ctx, cancel := context.WithCancel(c.ctx)
	member := &Member{ID: description.ID, Site: description.Site, Stop: cancel, council: c, listener: newListener(), registry: prometheus.NewRegistry()}
	var err error
	member.Server, err = api.NewServer(api.Config{
		Self: member.ID, Council: c.latest.Load, Store: c.store, Machine: machine, Backend: member,
		Keys: []ed25519.PrivateKey{c.chain.PrivateKey(description.TransportKey)}, Wrap: member.wrapHandler, WrapQueries: member.wrapQueries, Registerer: member.registry,
		Logger: slog.New(slog.NewJSONHandler(&member.log, nil)),
	})
	c.checkError(err)
	c.group.Go(func() {
		if err := member.Server.Serve(ctx, member.listener); err != nil {
			c.t.Error(err)
		}
	})
	return member
}

// Dial is the client.Options.Dial of a client at HomeSite.
func (c *Council) Dial(ctx context.Context, member certificate.Member) (net.Conn, error) {
	return c.Members[member.ID].dial(ctx, oneWayDelays[slices.Index(Sites, member.Site)])
}

// Connect returns a client that is pinned at genesis and closes with the test.
func (c *Council) Connect(options client.Options) *client.Client {
	options.Dial = c.Dial
	options.MaxPinAge = cmp.Or(options.MaxPinAge, unlimitedPinAge)
	connected := client.New(c.Pinned, options)
	c.t.Cleanup(connected.Close)
	return connected
}

// LogSize returns the number of committed entries.
func (c *Council) LogSize() uint64 { return c.store.Tip().Header.LogSize }

// CountSubmissions returns how many requests the members have received in all.
func (c *Council) CountSubmissions() (count int) {
	for _, member := range c.Members {
		families, err := member.registry.Gather()
		c.checkError(err)
		for _, family := range families {
			if family.GetName() == "bulwark_api_submissions_total" {
				count += int(family.GetMetric()[0].GetCounter().GetValue())
			}
		}
	}
	return count
}

// Latest returns the trust root with every membership change.
func (c *Council) Latest() *certificate.Council { return c.latest.Load() }

// Enqueue has the sequencer order input, as a member's mempool would.
func (c *Council) Enqueue(input *state.Input) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if _, err := c.machine.Check(input, certificate.TimestampOf(now.Add(-time.Duration(c.ClockStep.Load())))); err != nil {
		return err
	}
	queueDelay := max(c.busyUntil.Sub(now), 0)
	if queueDelay > maxQueueDelay {
		return mempool.ErrOverloaded
	}
	if capacity := c.Capacity.Load(); capacity > 0 {
		c.busyUntil = now.Add(queueDelay + time.Second/time.Duration(capacity))
	}
	c.queue = append(c.queue, queuedInput{input, now, now.Add(queueDelay + commitDelay + time.Duration(c.ExtraCommitDelay.Load()))})
	return nil
}

// commitBlock commits the inputs that are due, or an empty block each second.
func (c *Council) commitBlock() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.IsHalted.Load() {
		return
	}
	var inputs []*state.Input
	for ; len(c.queue) > 0 && time.Now().After(c.queue[0].dueAt); c.queue = c.queue[1:] {
		inputs = append(inputs, c.queue[0].input)
	}
	parent := c.chain.Tip
	interval := max(time.Since(parent.Time.Time())-time.Duration(c.ClockStep.Load()+c.LeaderClockLag.Load()-c.LogLead.Load()), time.Microsecond)
	if len(inputs) == 0 && !parent.Sealed && interval < time.Second {
		return
	}
	layer, entries := c.machine.Build(nil, state.BlockContext{Epoch: parent.ChildEpoch(), Time: parent.Time.Add(interval), FirstIndex: parent.LogSize}, inputs)
	for _, input := range slices.Backward(layer.Deferred()) {
		c.queue = slices.Insert(c.queue, 0, queuedInput{input: input, queuedAt: time.Now()})
	}
	block := c.chain.Append(interval, entries...)
	block.Header.Proposer = certificate.MemberID(c.Leader.Load())
	c.chain.Tip = block.Header
	if next := layer.NextMembership(); next != nil {
		block.Header = c.chain.Seal(next).Header
	}
	certified := c.certifyTip()
	if err := c.store.Append([]*certificate.Block{block}, &certified.QC); err != nil {
		c.t.Error(err)
	}
	c.machine.Commit(layer)
	c.latest.Store(c.chain.Council)
	for _, member := range c.Members {
		member.Server.Submissions.Resolve(layer.Ordered(), []submit.BlockArrival{{LogSize: block.Header.LogSize, ArrivedAt: time.Now().Add(-VoteDelay)}})
	}
}

func (c *Council) certifyTip() certificate.CertifiedHeader {
	if transitions := c.chain.Council.Transitions(); c.chain.Tip.Sealed {
		return transitions[len(transitions)-1].CertifiedHeader
	}
	return c.chain.Certify(certificate.KindCommit, c.chain.Tip)
}
