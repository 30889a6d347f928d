package history

import (
	"crypto/sha256"
	"fmt"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	cutInterval = 10 * time.Millisecond
	originCount = 31
	// evictionBufferSize exceeds a core's private caches.
	evictionBufferSize = 3 << 20
)

// recordedCut has the encoded inputs of one block by origin, and the header that they lead to.
type recordedCut struct {
	groups [originCount][][]byte
	header certificate.Header
}

// cutRecorder decides the load of `bulwark-lab run --redeem 0.9`, with its reviews, fleets and conflicts.
type cutRecorder struct {
	council *certificate.Council
	mix     workload.UseMix
	cuts    []recordedCut
}

// scheduleRequest signs request, and adds it to the cut with cutIndex, if that exists.
func (r *cutRecorder) scheduleRequest(cutIndex int, request *certificate.Request, signer *workload.Principal) {
	if cutIndex >= len(r.cuts) {
		return
	}
	request.Principal = signer.Name
	if request.Kind != certificate.RequestAction {
		random := sha256.Sum256(fmt.Append(nil, request.Target, request.Resource, signer.Name))
		request.ID = certificate.MakeRequestID(r.getCutTime(cutIndex).Time(), [10]byte(random[:]))
	}
	if err := request.Sign(r.council.ID(), signer); err != nil {
		panic(err)
	}
	group := &r.cuts[cutIndex].groups[request.ID[15]%originCount]
	*group = append(*group, request.Encode())
}

func (r *cutRecorder) getCutTime(cutIndex int) certificate.Timestamp {
	return r.council.Genesis().Time.Add(time.Minute + time.Duration(cutIndex)*cutInterval)
}

// scheduleSuccessors plans the reviews or the uses of the entry at index, which the cut with cutIndex has ordered.
func (r *cutRecorder) scheduleSuccessors(cutIndex int, index uint64, encoded []byte) {
	const commitCutCount = 8
	entry, population := require.Value(certificate.ParseEntry(encoded)), workload.GetPopulation()
	cutIndex += commitCutCount
	if entry.Decision.Outcome == certificate.OutcomePending {
		for _, review := range r.mix.PlanReviews(entry.Request) {
			cutIndex += int(review.Delay/cutInterval) + commitCutCount
			r.scheduleRequest(cutIndex, &certificate.Request{Kind: certificate.RequestReview, Target: entry.Request.AsTarget(), Approve: true}, review.Reviewer)
		}
	}
	if !entry.IsApproval() {
		return
	}
	for _, use := range r.mix.PlanUses(entry.Request) {
		kind, signer := certificate.RequestRedeem, population.Devices[use.DeviceIndex]
		if use.IsRevocation {
			kind, signer = certificate.RequestRevoke, require.Value(population.FindPrincipal(entry.Request.Principal))
		}
		request := require.Value(certificate.NewCitingUseRequest(kind, &certificate.Certificate{Entry: encoded, Index: index}, use.Resource))
		r.scheduleRequest(cutIndex+int(use.Delay/cutInterval), request, signer)
	}
}

func recordCuts(council *certificate.Council, genesisEntries [][]byte, rate float64, duration time.Duration) []recordedCut {
	r := &cutRecorder{council: council, mix: workload.UseMix{Fraction: 0.9, MaxDelay: duration / 4}, cuts: make([]recordedCut, duration/cutInterval)}
	load := workload.Poisson{Seed: 1, Phases: []workload.Phase{{Rate: rate, Duration: duration}}, End: duration, IsVaried: true}
	for arrival := range load.Generate(r.getCutTime(0).Time()) {
		r.scheduleRequest(int(arrival.Offset/cutInterval), &arrival.Request, arrival.Principal)
	}
	builder := newCutBuilder(council, genesisEntries)
	for i := range r.cuts {
		cut := &r.cuts[i]
		cut.header.Time = r.getCutTime(i)
		block := builder.buildBlock(cut, builder.verifyCut(cut))
		cut.header = block.Header
		builder.commitBlock(block)
		for offset, entry := range block.Entries {
			r.scheduleSuccessors(i, block.FirstIndex()+uint64(offset), entry)
		}
	}
	return r.cuts
}

// cutBuilder has a method for each step that a follower takes for a cut.
type cutBuilder struct {
	machine *state.Machine
	frames  *segment.FrameBuilder
	// layer is the result of buildBlock.
	layer *state.Layer
}

func newCutBuilder(council *certificate.Council, genesisEntries [][]byte) *cutBuilder {
	return &cutBuilder{
		machine: require.Value(state.New(council, genesisEntries, state.Options{})),
		frames:  require.Value(segment.NewGenesisBuilder(segment.DefaultLayout, council.Genesis().Header(), genesisEntries)),
	}
}

// verifyCut does the work of an ordering.Job.
func (c *cutBuilder) verifyCut(cut *recordedCut) (sources []state.Source) {
	var work state.Verification
	for _, group := range cut.groups {
		if len(group) == 0 {
			continue
		}
		candidates, inputs := state.ParseCandidates(group)
		for _, input := range inputs {
			_ = c.machine.Screen(input, cut.header.Time) // the selection makes the same checks
		}
		sources, work.Groups = append(sources, state.Source{candidates}), append(work.Groups, inputs)
	}
	c.machine.Verify(&work)
	return sources
}

func (c *cutBuilder) buildBlock(cut *recordedCut, sources []state.Source) *certificate.Block {
	parent := &c.frames.Open.Last
	blockContext := state.BlockContext{Epoch: parent.ChildEpoch(), Time: cut.header.Time, FirstIndex: parent.LogSize}
	built := require.Value(c.machine.BuildSelection(c.machine.Select(nil, &state.Draft{Height: parent.Height + 1, Block: blockContext, Sources: sources})))
	frontier := c.frames.Open.Tree.Frontier()
	frontier.AppendEntries(built.Entries)
	block := &certificate.Block{Header: certificate.Header{Epoch: blockContext.Epoch, Time: blockContext.Time, LogSize: frontier.Size()}, Entries: built.Entries}
	linkHeader(&block.Header, parent, frontier.Root())
	c.layer = built.Layer
	return block
}

func (c *cutBuilder) commitBlock(block *certificate.Block) {
	c.machine.Commit(c.layer)
	qc := &certificate.QC{Statement: certificate.Statement{Kind: certificate.KindCommit, Epoch: block.Epoch, Height: block.Height, Hash: block.Hash()}}
	if err := c.frames.AppendBlocks([]*certificate.Block{block}, qc); err != nil {
		panic(err)
	}
	for _, frame := range c.frames.Closed {
		frame.Encode()
	}
	c.frames.Closed = nil
}

// evictCaches writes to each cache line of buffer.
func evictCaches(buffer []byte) {
	for i := 0; i < len(buffer); i += 64 {
		buffer[i]++
	}
}

// BenchmarkCuts times a follower's work for each entry of the main job, from the bytes of a cut to the log's frames.
// A member runs each step after a pause and often on another core, so with cold=true each starts with empty caches.
func BenchmarkCuts(b *testing.B) {
	const rate, duration, gcPercent = 2000, 15 * time.Second, 200
	directory := b.TempDir()
	_, err := provision.Init(provision.Options{
		Directory: directory, MemberCount: 4, Policy: workload.BuildPolicy() + workload.BuildUsePolicy(), Changes: require.Value(workload.GetPopulation().ListChanges()),
	})
	require.NoError(b, err)
	council, genesisEntries, err := memberdir.LoadGenesis(provision.GetMemberPath(directory, 0))
	require.NoError(b, err)
	cuts := recordCuts(council, genesisEntries, rate, duration)
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	for _, bufferSize := range []int{0, evictionBufferSize} {
		b.Run(fmt.Sprintf("cold=%v", bufferSize > 0), func(b *testing.B) {
			total := cutCost{evictionBuffer: make([]byte, bufferSize)}
			for b.Loop() {
				total.buildBlocks(b, newCutBuilder(council, genesisEntries), cuts)
			}
			for name, sum := range map[string]uint64{
				"verify-ns": uint64(total.verifyDuration), "build-ns": uint64(total.buildDuration), "commit-ns": uint64(total.commitDuration),
				"B": total.allocatedSize, "allocs": total.allocationCount,
			} {
				b.ReportMetric(float64(sum)/float64(total.entryCount), name+"/entry")
			}
		})
	}
}

type cutCost struct {
	evictionBuffer                                []byte
	entryCount                                    int
	verifyDuration, buildDuration, commitDuration time.Duration
	allocatedSize, allocationCount                uint64
}

func (c *cutCost) measureStep(total *time.Duration, step func()) {
	evictCaches(c.evictionBuffer)
	startedAt := time.Now()
	step()
	*total += time.Since(startedAt)
}

func (c *cutCost) buildBlocks(b *testing.B, builder *cutBuilder, cuts []recordedCut) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i := range cuts {
		var sources []state.Source
		var block *certificate.Block
		c.measureStep(&c.verifyDuration, func() { sources = builder.verifyCut(&cuts[i]) })
		c.measureStep(&c.buildDuration, func() { block = builder.buildBlock(&cuts[i], sources) })
		c.measureStep(&c.commitDuration, func() { builder.commitBlock(block) })
		if block.Header != cuts[i].header {
			b.Fatalf("the block at height %d differs from the recorded one", block.Height)
		}
		c.entryCount += len(block.Entries)
	}
	runtime.ReadMemStats(&after)
	c.allocatedSize += after.TotalAlloc - before.TotalAlloc
	c.allocationCount += after.Mallocs - before.Mallocs
}
