package logstore

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/merkle"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// buildWorkloadFrame returns a full frame of the lab's default load, at a log
// size of about 100 million.
func buildWorkloadFrame(b *testing.B, blockEntryCount int) *segment.Frame {
	const firstIndex = 0b101_1111_0101_1100_0000_0000_0000
	frontier, err := merkle.NewFrontier(firstIndex, make([]segment.Hash, 10))
	require.NoError(b, err)
	header := certificate.Header{Height: 1, Time: certificate.TimestampOf(time.Now()), LogSize: firstIndex, Root: frontier.Root()}
	frame, generator := &segment.Frame{Parent: header, Frontier: frontier}, workload.NewGenerator(1)
	for len(frame.Entries) < 1<<segment.DefaultLayout.FrameBits {
		block := &certificate.Block{}
		blockTime := header.Time.Add(time.Duration(blockEntryCount)*time.Second/300 + time.Duration(header.Root[0])*time.Microsecond)
		for range blockEntryCount {
			principal := generator.DrawPrincipal()
			request := generator.DrawRequest(principal, blockTime.Time())
			require.NoError(b, request.Sign(segment.Hash{}, principal))
			decision := certificate.Decision{Outcome: certificate.OutcomeApproved, Reason: certificate.ReasonPermitted, PolicyIDs: []string{request.Action}}
			block.Entries = append(block.Entries, certificate.AppendRequestEntry(nil, certificate.EntryRequest, blockTime, request.Encode(), &decision))
		}
		frontier.AppendEntries(block.Entries)
		header = newChildHeader(&header, frontier.Size(), blockTime, frontier.Root())
		block.Header = header
		frame.AppendBlock(block)
	}
	return frame
}

func BenchmarkFrame(b *testing.B) {
	for _, shape := range []struct {
		name            string
		blockEntryCount int
	}{{"1 entry a block", 1}, {"3 entries a block", 3}, {"20 entries a block", 20}} {
		frame := buildWorkloadFrame(b, shape.blockEntryCount)
		encoded := frame.Encode()
		run := func(name string, step func() error) {
			b.Run(shape.name+"/"+name, func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, step())
				}
				b.ReportMetric(float64(b.N*len(frame.Entries))/b.Elapsed().Seconds(), "entries/s")
				b.ReportMetric(float64(len(encoded))/float64(len(frame.Entries)), "bytes/entry")
			})
		}
		parseAnd := func(verify func(*segment.Frame) error) func() error {
			return func() error {
				parsed, err := segment.ParseFrame(encoded)
				require.NoError(b, err)
				return verify(parsed)
			}
		}
		run("Encode", func() error { frame.Encode(); return nil })
		run("Parse", parseAnd(func(*segment.Frame) error { return nil }))
		run("ParseAndVerifyEntries", parseAnd((*segment.Frame).VerifyEntries))
		run("ParseAndVerifyChain", parseAnd((*segment.Frame).VerifyChain))
	}
}

func BenchmarkProveRecentEntry(b *testing.B) {
	f := newFixture(b, segment.DefaultLayout, 1).grow(20_000, 20)
	store := f.fill(f.open(memdisk.New(1)))
	for b.Loop() {
		_, err := store.Prove(f.Tip.LogSize - 1 - f.random.Uint64N(100))
		require.NoError(b, err)
	}
}
