package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// buildRedemptionBlocks returns blocks under the example policy, of which each has pairCount requests, and
// as many redemptions of approvals that are up to 20,000 requests older. With hasResults, each has its result about 2,000 redemptions later.
func buildRedemptionBlocks(h *harness, blockCount, pairCount int, hasResults bool) (blocks []*certificate.Block) {
	random := rand.New(rand.NewPCG(1, 2))
	requester, device := deriveSigner("ann"), deriveSigner("device")
	var unused []*certificate.Certificate
	var running []certificate.Request
	for range blockCount {
		var inputs []*Input
		for range pairCount {
			inputs = append(inputs, h.signWith(requester, "ann", newAction("floodgate.open", fmt.Sprintf("floodgate/north/%04d", random.IntN(1000)))))
			if len(unused) > 20000 {
				offset := random.IntN(len(unused))
				redemption := require.Value(certificate.NewCitingUseRequest(certificate.RequestRedeem, unused[offset], ""))
				if hasResults {
					redemption.Justification = certificate.ResultAnnouncement
				}
				inputs = append(inputs, h.signWith(device, "device", *redemption))
				unused[offset], unused = unused[len(unused)-1], unused[:len(unused)-1]
			}
			if len(running) > 2000 {
				offset := random.IntN(len(running))
				inputs = append(inputs, h.signWith(device, "device", running[offset]))
				running[offset], running = running[len(running)-1], running[:len(running)-1]
			}
		}
		for _, input := range inputs {
			input.isAuthentic.Store(true)
		}
		layer, entries := h.leader.Build(nil, h.getNextContext(time.Duration(pairCount)*500*time.Microsecond), inputs)
		h.leader.Commit(layer)
		block := &certificate.Block{Header: h.chain.Tip, Entries: entries}
		block.Epoch, block.Time, block.LogSize = layer.block.Epoch, layer.block.Time, layer.directory.logSize
		block.NextMembershipHash, block.Sealed = h.leader.Membership().Hash(), false
		h.chain.Tip, blocks = block.Header, append(blocks, block)
		for offset, entry := range entries {
			if _, isApproval := certificate.PeekApproval(entry); isApproval {
				unused = append(unused, &certificate.Certificate{Index: block.FirstIndex() + uint64(offset), Entry: entry})
			} else if parsed := require.Value(certificate.ParseEntry(entry)); parsed.AwaitsResult() {
				approved := require.Value(certificate.ParseEntry(require.Value(parsed.Request.ReadCitation()).Entry)).Request
				report := certificate.ResultReport{RedemptionIndex: block.FirstIndex() + uint64(offset), HasSucceeded: true}
				running = append(running, *require.Value(certificate.NewResultRequest(approved, "", report)))
			}
		}
	}
	return blocks
}

// BenchmarkRedemptions times the steps of a log in which nearly every approval is redeemed, without any signature.
func BenchmarkRedemptions(b *testing.B) { measureRedemptions(b, false) }

// BenchmarkResults adds the result of each redemption to each pair of BenchmarkRedemptions.
func BenchmarkResults(b *testing.B) { measureRedemptions(b, true) }

func measureRedemptions(b *testing.B, hasResults bool) {
	const requestCount = 200000
	for _, pairCount := range []int{2, 20} {
		h := newHarness(b)
		blocks := buildRedemptionBlocks(h, requestCount/pairCount, pairCount, hasResults)
		options := Options{Verify: func(checks []certificate.SignatureCheck) []bool { return slices.Repeat([]bool{true}, len(checks)) }}
		measure := func(name string, step func(*Machine, *certificate.Block) time.Duration) {
			b.Run(fmt.Sprintf("pairs=%d/%s", pairCount, name), func(b *testing.B) {
				var total time.Duration
				for b.Loop() {
					machine := require.Value(New(h.chain.Council, h.genesisEntries, options))
					for _, block := range blocks {
						total += step(machine, block)
					}
					b.ReportMetric(float64(len(encodeState(machine)))/requestCount, "snapshot-bytes/pair")
				}
				b.ReportMetric(float64(total)/float64(b.N*requestCount), "ns/pair")
			})
		}
		measure("ApplyBlock", func(machine *Machine, block *certificate.Block) time.Duration {
			startedAt := time.Now()
			require.NoError(b, machine.ApplyBlock(block))
			return time.Since(startedAt)
		})
		measure("Execute", func(machine *Machine, block *certificate.Block) time.Duration {
			body, startedAt := machine.Preverify(block.Entries), time.Now()
			machine.Commit(require.Value(machine.Execute(nil, getBlockContext(block), body)))
			return time.Since(startedAt)
		})
		measure("PreverifyAndExecute", func(machine *Machine, block *certificate.Block) time.Duration {
			startedAt := time.Now()
			machine.Commit(require.Value(machine.Execute(nil, getBlockContext(block), machine.Preverify(block.Entries))))
			return time.Since(startedAt)
		})
	}
}
