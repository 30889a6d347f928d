package state

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/keys"
)

// newBenchmarkHarness has 4,000 principals and policyCount policies, spread
// evenly over actionCount actions. Each action has one forbid, and one permit
// for each of several sites.
func newBenchmarkHarness(b *testing.B, policyCount, actionCount int) *harness {
	var text strings.Builder
	for i := range policyCount {
		if action, site := i%actionCount, i/actionCount-1; site < 0 {
			fmt.Fprintf(&text, "forbid (principal, action == Action::\"kind%d.open\", resource) when { context.percent > 90 };\n", action)
		} else {
			fmt.Fprintf(&text, "permit (principal in Role::\"engineer\", action == Action::\"kind%d.open\", resource in Resource::\"gate/site%d\") when { context.percent >= 0 && context has ticket };\n", action, site)
		}
	}
	changes := []certificate.Change{setPolicy(text.String())}
	for i := range 4000 {
		changes = append(changes, putPrincipal(fmt.Sprintf("eng-%04d", i), "engineer"))
	}
	return newHarness(b, changes...)
}

// buildBenchmarkBlocks returns signed blocks of requests of about 250 bytes, a
// tenth of them denied, from principals with a Zipf distribution.
func buildBenchmarkBlocks(h *harness, actionCount, blockCount, blockSize int) (blocks []*certificate.Block) {
	random := rand.New(rand.NewPCG(1, 2))
	principals, signers := rand.NewZipf(random, 1.1, 10, 3999), map[string]*keys.Signer{}
	for range blockCount {
		inputs := make([]*Input, blockSize)
		for i := range inputs {
			name := fmt.Sprintf("eng-%04d", principals.Uint64())
			if signers[name] == nil {
				signers[name] = deriveSigner(name)
			}
			inputs[i] = h.signWith(signers[name], name, certificate.Request{
				Kind: certificate.RequestAction, Action: fmt.Sprintf("kind%d.open", random.IntN(actionCount)), Resource: fmt.Sprintf("gate/site%d/%04d", random.IntN(4), random.IntN(1000)),
				Context: require.Value(certificate.NewContext(map[string]any{"percent": random.IntN(101), "ticket": fmt.Sprint("WO-", random.Uint32()), "note": "scheduled release for the downstream irrigation district"})),
			})
		}
		h.leader.Authenticate(inputs)
		layer, entries := h.leader.Build(nil, h.getNextContext(blockInterval), inputs)
		h.leader.Commit(layer)
		blocks = append(blocks, h.chain.Append(blockInterval, entries...))
	}
	return blocks
}

// runOnNewMachines reports the time for each entry, and leaves out the creation of the machine.
func runOnNewMachines(b *testing.B, h *harness, options Options, blocks []*certificate.Block, run func(*Machine)) {
	for b.Loop() {
		b.StopTimer()
		machine := require.Value(New(h.chain.Council, h.genesisEntries, options))
		b.StartTimer()
		run(machine)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(blocks)*len(blocks[0].Entries)), "ns/entry")
}

// BenchmarkExecute times a voter's work on the consensus goroutine: Execute and Commit.
func BenchmarkExecute(b *testing.B) {
	for _, shape := range [][2]int{{50, 10}, {1000, 200}, {1000, 1}} {
		b.Run(fmt.Sprintf("policies=%d/actions=%d", shape[0], shape[1]), func(b *testing.B) {
			h := newBenchmarkHarness(b, shape[0], shape[1])
			blocks := buildBenchmarkBlocks(h, shape[1], 500, 100)
			bodies := make([]*Body, len(blocks))
			for i, block := range blocks {
				bodies[i] = h.voter.Preverify(block.Entries)
			}
			runOnNewMachines(b, h, Options{}, blocks, func(machine *Machine) {
				for i, block := range blocks {
					machine.Commit(require.Value(machine.Execute(nil, getBlockContext(block), bodies[i])))
				}
			})
		})
	}
}

// BenchmarkReplay uses blocks of 3 entries, as at 300 requests/s.
func BenchmarkReplay(b *testing.B) {
	h := newBenchmarkHarness(b, 50, 10)
	blocks := buildBenchmarkBlocks(h, 10, 15000, 3)
	b.Run("ApplyBlock", func(b *testing.B) {
		runOnNewMachines(b, h, Options{}, blocks, func(machine *Machine) {
			for _, block := range blocks {
				require.Value(block, machine.ApplyBlock(block))
			}
		})
	})
	b.Run("Reexecute", func(b *testing.B) {
		runOnNewMachines(b, h, Options{}, blocks, func(machine *Machine) { require.Value(machine, machine.Directory().Reexecute(blocks...)) })
	})
}

// BenchmarkWindow fills the window with five minutes of IDs at the given rate.
func BenchmarkWindow(b *testing.B) {
	for _, rate := range []int{2000, 15000, 20000} {
		b.Run(fmt.Sprintf("rate=%d", rate), func(b *testing.B) {
			idCount := rate * int(certificate.RequestWindow/time.Second)
			var before, after runtime.MemStats
			for b.Loop() {
				runtime.GC()
				runtime.ReadMemStats(&before)
				ids, random := new(window), rand.NewChaCha8([32]byte{})
				for i := range idCount {
					var key certificate.RequestKey
					require.Value(random.Read(key[:]))
					ids.add(key, certificate.Timestamp(i*1e6/rate), uint64(i))
				}
				runtime.GC()
				runtime.ReadMemStats(&after)
				runtime.KeepAlive(ids)
			}
			b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/float64(idCount), "bytes/ID")
		})
	}
}
