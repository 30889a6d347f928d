package crash

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	targetID = 1
	// A trial mostly waits for timers, so several share a core.
	trialsPerCore           = 4
	maxConcurrentTrialCount = 24
	// maxAttemptCount bounds the trials of a point that timing keeps the target member from. Each of them must pass.
	maxAttemptCount = 3
	// shortPointCount is the number of points of a scenario that -short tests.
	shortPointCount = 3
	// crashSpread is the time that the other members get to reach the target member's crash point, when all crash.
	crashSpread = 100 * time.Millisecond
)

var (
	targetIDs  = []certificate.MemberID{targetID}
	seed       = flag.Uint64("seed", 0, "varies the crash mode of each point, and which unsynced writes survive")
	crashModes = []memdisk.CrashMode{memdisk.LoseUnsynced, memdisk.TearUnsynced, memdisk.KeepUnsynced, memdisk.CorruptUnsynced}
)

// A scenario makes the target member perform one kind of work.
type scenario struct {
	name string
	// prepare returns the members to start and the requests to make, once the crash points count.
	prepare func(c *council) (startedIDs []certificate.MemberID, run func() error)
	// The crash points start at the first operation on firstPath, if it is set. They end
	// when the target member votes, and has synced a directory after an operation on lastPath.
	firstPath, lastPath string
	// membershipSequence is that of the membership at the end.
	membershipSequence uint64
}

var scenarios = []scenario{
	{name: "start-up", lastPath: "log/tail.tmp", prepare: func(c *council) ([]certificate.MemberID, func() error) {
		c.crashMembers(memdisk.TearUnsynced, targetID)
		return targetIDs, func() error { return nil }
	}},
	{name: "empty disk and epoch seal", lastPath: "log/seals/N.tmp", prepare: func(c *council) ([]certificate.MemberID, func() error) {
		c.stopMembers(targetID)
		c.replaceDisk(targetID, *seed)
		return targetIDs, func() error { return nil }
	}},
	{name: "segment seal", firstPath: "log/active", lastPath: "log/segments", prepare: func(c *council) ([]certificate.MemberID, func() error) {
		return nil, func() error { return c.submitActions(1 << ledgerOptions.Store.Layout.SegmentBits) }
	}},
	{name: "snapshot", firstPath: "snapshot.tmp", lastPath: "snapshot.tmp", prepare: func(c *council) ([]certificate.MemberID, func() error) {
		return nil, c.submitUntilSnapshot
	}},
	{name: "rotation", lastPath: "council.json.tmp", membershipSequence: 1, prepare: func(c *council) ([]certificate.MemberID, func() error) {
		pending, _ := c.proposeRotation(targetID)
		return nil, func() error { _, err := c.approveGovernance(pending); return err }
	}},
	{name: "discovery", firstPath: "council.json.tmp", lastPath: "log/seals/N.tmp", membershipSequence: 1, prepare: func(c *council) ([]certificate.MemberID, func() error) {
		c.stopMembers(targetID)
		pending, _ := c.proposeRotation(allIDs...)
		_, err := c.approveGovernance(pending)
		require.NoError(c.t, errors.Join(err, c.submitActions(1)))
		return targetIDs, func() error { return nil }
	}},
}

// submitUntilSnapshot adds an entry after the end of the current snapshot period, so that another snapshot is due.
func (c *council) submitUntilSnapshot() error {
	return errors.Join(wait.Sleep(c.ctx, snapshotPeriod), c.submitActions(1))
}

// A trial is one run of a scenario.
type trial struct {
	*scenario
	// point is zero in a run without a crash.
	point      crashPoint
	crashedIDs []certificate.MemberID
	// armedIDs crash at their own occurrence of point, and the rest of crashedIDs soon after the first of them.
	armedIDs []certificate.MemberID
	seed     uint64
}

// isComplete reports whether points hold an operation on lastPath, and the sync of a directory from then on.
func (s *scenario) isComplete(points []crashPoint) bool {
	index := slices.IndexFunc(points, func(point crashPoint) bool { return point.path == s.lastPath })
	return index >= 0 && slices.ContainsFunc(points[index:], func(point crashPoint) bool { return point.operation == memdisk.OpSyncDirectory })
}

// run returns the target member's disk operations. If timing keeps the target member from the
// crash point, the crash comes at the end of the scenario.
func (r *trial) run(t *testing.T, source *template) []crashPoint {
	c := startCouncil(t, source, r.seed)
	startedIDs, runScenario := r.prepare(c)
	triggers := map[certificate.MemberID]*trigger{}
	for _, id := range r.armedIDs {
		triggers[id] = c.armTrigger(id, r.firstPath, r.point)
	}
	c.startMembers(startedIDs...)

	var (
		scenarioError error
		isRestarted   atomic.Bool
		finished      = make(chan struct{})
	)
	go func() {
		defer close(finished)
		// The client's calls continue across the crash.
		scenarioError = errors.Join(runScenario(), c.waitUntilVoting(targetID))
		for scenarioError == nil && !isRestarted.Load() && !r.isComplete(triggers[targetID].listPoints()) {
			scenarioError = wait.Sleep(c.ctx, pollInterval)
		}
	}()
	fired := make(chan struct{}, len(triggers))
	for _, armed := range triggers {
		go func() {
			select {
			case <-armed.fired:
				fired <- struct{}{}
			case <-c.ctx.Done():
			}
		}()
	}
	select {
	case <-fired:
		time.Sleep(crashSpread)
	case <-finished:
	}

	c.crashMembers(crashModes[r.seed%uint64(len(crashModes))], r.crashedIDs...)
	c.checkWriteOrder(r.crashedIDs...)
	if len(r.crashedIDs) == len(allIDs) {
		c.checkInspection(c.getCertifiedSize())
	}
	isRestarted.Store(true)
	c.startMembers(r.crashedIDs...)
	<-finished
	require.NoError(t, scenarioError)
	c.checkRecovery(r.membershipSequence, allIDs...)
	return triggers[targetID].listPoints()
}

// A runner runs the trials of all scenarios on copies of one template.
type runner struct {
	template *template
	slots    chan struct{}
}

func (r *runner) runTrial(t *testing.T, name string, current trial) (points []crashPoint) {
	r.slots <- struct{}{}
	defer func() { <-r.slots }()
	t.Run(name, func(t *testing.T) { points = current.run(t, r.template) })
	return points
}

// runUntilReached repeats a trial until the target member reaches the crash point, and reports whether it did.
func (r *runner) runUntilReached(t *testing.T, current trial) bool {
	for range maxAttemptCount {
		if slices.Contains(r.runTrial(t, fmt.Sprintf("%d at %s", len(current.crashedIDs), current.point), current), current.point) {
			return true
		}
		current.armedIDs = targetIDs // another member may have reached the point long before the target member
	}
	return false
}

func (r *runner) runScenario(t *testing.T, s *scenario) {
	points := r.runTrial(t, "at the end", trial{scenario: s, crashedIDs: targetIDs, armedIDs: targetIDs, seed: *seed})
	if testing.Short() {
		rand.New(rand.NewPCG(*seed, 0)).Shuffle(len(points), func(i, j int) { points[i], points[j] = points[j], points[i] })
		points = points[:min(len(points), shortPointCount)]
	}
	var (
		trials       sync.WaitGroup
		reachedCount atomic.Int64
	)
	for index, point := range points {
		for _, ids := range [][]certificate.MemberID{targetIDs, allIDs} {
			trials.Go(func() {
				if r.runUntilReached(t, trial{scenario: s, point: point, crashedIDs: ids, armedIDs: ids, seed: *seed + uint64(index+len(ids))}) {
					reachedCount.Add(1)
				}
			})
		}
	}
	trials.Wait()
	t.Logf("%s: the target member reached %d of 2 x %d crash points", s.name, reachedCount.Load(), len(points))
	if reachedCount.Load() == 0 {
		t.Error("the target member reached no crash point")
	}
}

// getTrialsPerCore returns 1 under the race detector, where one trial keeps a core busy.
func getTrialsPerCore() int {
	if info, found := debug.ReadBuildInfo(); found && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return 1
	}
	return trialsPerCore
}

// TestCrashPoints records the target member's disk operations in each scenario. It then repeats the
// scenario for each of them twice: the target member crashes there alone, and together with all others.
func TestCrashPoints(t *testing.T) {
	r := &runner{template: newTemplate(t), slots: make(chan struct{}, min(maxConcurrentTrialCount, getTrialsPerCore()*runtime.GOMAXPROCS(0)))}
	var group sync.WaitGroup
	for _, s := range scenarios {
		group.Go(func() { t.Run(s.name, func(t *testing.T) { r.runScenario(t, &s) }) })
	}
	group.Wait()
}
