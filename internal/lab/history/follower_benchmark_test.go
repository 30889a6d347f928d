package history

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/state"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// BenchmarkFollower times what a voter does for each entry of the default load, apart from storing it.
// A block holds the requests of 10 ms.
func BenchmarkFollower(b *testing.B) {
	for _, options := range []Options{{Rate: 2000}, {Rate: 2000, RedeemFraction: 0.9}, {Rate: 15_000}, {Rate: 40_000}} {
		b.Run(fmt.Sprintf("rate=%v/redeem=%v", options.Rate, options.RedeemFraction), func(b *testing.B) {
			options.RequestCount = 20_000
			directory := generateCouncil(b, 4, options)
			require.NoError(b, installTemplates(directory, nil, segment.Layout{}))
			local, member := openLedger(b, directory, 0, segment.Layout{})
			var blocks []*certificate.Block
			require.NoError(b, local.Store.ScanBlocks(1, func(block *certificate.Block) error {
				copied := new(certificate.Block)
				blocks = append(blocks, copied)
				return codec.Parse("block", codec.Encode(block.EncodedSize(), block.Write), copied.Read)
			}))
			var total followerCost
			for b.Loop() {
				total.executeBlocks(b, member, blocks)
			}
			b.ReportMetric(float64(total.preverifyDuration)/float64(total.entryCount), "preverify-ns/entry")
			b.ReportMetric(float64(total.executeDuration)/float64(total.entryCount), "execute-ns/entry")
			b.ReportMetric(float64(total.allocatedSize)/float64(total.entryCount), "B/entry")
			b.ReportMetric(float64(total.allocationCount)/float64(total.entryCount), "allocs/entry")
		})
	}
}

type followerCost struct {
	entryCount                         int
	preverifyDuration, executeDuration time.Duration
	allocatedSize, allocationCount     uint64
}

// executeBlocks adds the cost of blocks on a new state machine.
func (c *followerCost) executeBlocks(b *testing.B, member *memberdir.Directory, blocks []*certificate.Block) {
	machine := require.Value(state.New(member.Council, member.GenesisEntries, state.Options{}))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, block := range blocks {
		startedAt := time.Now()
		body := machine.Preverify(block.Entries)
		verifiedAt := time.Now()
		layer, err := machine.Execute(nil, state.BlockContext{Epoch: block.Epoch, Time: block.Time, FirstIndex: block.FirstIndex()}, body)
		require.NoError(b, err)
		machine.Commit(layer)
		c.entryCount += len(block.Entries)
		c.preverifyDuration += verifiedAt.Sub(startedAt)
		c.executeDuration += time.Since(verifiedAt)
	}
	runtime.ReadMemStats(&after)
	c.allocatedSize += after.TotalAlloc - before.TotalAlloc
	c.allocationCount += after.Mallocs - before.Mallocs
}
