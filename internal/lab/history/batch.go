package history

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	// These follow a leader on a fast network, whose blocks are the smallest.
	minBlockInterval  = 10 * time.Millisecond
	idleBlockInterval = 850 * time.Millisecond
	// maxTransitTime bounds the random time from a request's ID to its arrival.
	maxTransitTime = 30 * time.Millisecond
	// maxRate keeps a block below state.MaxBlockCost.
	maxRate = 60_000
	// batchWeight is the number of requests and blocks that share one QC. It
	// gives every frame a QC, as in a real log.
	batchWeight = 512
	// The idle period of Options.RetentionDays has one block an hour, the fewest with which all of it counts as running time.
	idleBatchDuration = 24 * time.Hour
	longBlockInterval = time.Hour
)

// batch is a run of blocks that one worker fills.
type batch struct {
	seed uint64
	// blocks have their Time, and room for their entries.
	blocks []*certificate.Block
	// sendTimes has one element for each entry.
	sendTimes []certificate.Timestamp
	// lag is the number of requests after this batch.
	lag  uint64
	done chan error
}

// scheduleBatches divides Poisson arrivals into blocks as a leader does.
func scheduleBatches(genesisTime certificate.Timestamp, options *Options) iter.Seq[*batch] {
	return func(yield func(*batch) bool) {
		random := rand.New(rand.NewPCG(options.Seed, 0))
		drawJitter := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
		elapsedSeconds := 0.0
		drawArrival := func() certificate.Timestamp {
			elapsedSeconds += random.ExpFloat64() / options.Rate
			return genesisTime + certificate.Timestamp(elapsedSeconds*1e6)
		}
		blockTime, arrival := genesisTime, drawArrival()
		idleDuration := options.getIdleDuration()
		for lag := options.RequestCount; lag > 0; {
			for ; idleDuration > 0 && lag <= options.RequestCount/2; idleDuration -= idleBatchDuration {
				if !yield(newIdleBatch(blockTime, options.RequestCount)) {
					return
				}
				blockTime, arrival = blockTime.Add(idleBatchDuration), arrival.Add(idleBatchDuration)
				elapsedSeconds += idleBatchDuration.Seconds()
			}
			next := &batch{seed: random.Uint64(), done: make(chan error, 1)}
			for isAtTemplate := false; !isAtTemplate && len(next.sendTimes)+len(next.blocks) < batchWeight; {
				earliest := blockTime.Add(minBlockInterval + drawJitter(time.Millisecond))
				blockTime = min(max(earliest, arrival), blockTime.Add(idleBlockInterval))
				entryCount := 0
				for ; arrival <= blockTime && !isAtTemplate; entryCount++ {
					next.sendTimes = append(next.sendTimes, arrival.Add(-drawJitter(maxTransitTime)))
					arrival, lag = drawArrival(), lag-1
					isAtTemplate = options.hasTemplate(lag)
				}
				next.blocks = append(next.blocks, &certificate.Block{Header: certificate.Header{Time: blockTime}, Entries: make([][]byte, entryCount)})
			}
			// Empty blocks after a template must not save it again.
			next.lag = lag
			if len(next.sendTimes) == 0 {
				next.lag = options.RequestCount
			}
			if !yield(next) {
				return
			}
		}
	}
}

func newIdleBatch(startTime certificate.Timestamp, lag uint64) *batch {
	idle := &batch{lag: lag, done: make(chan error, 1)}
	for elapsed := longBlockInterval; elapsed <= idleBatchDuration; elapsed += longBlockInterval {
		idle.blocks = append(idle.blocks, &certificate.Block{Header: certificate.Header{Time: startTime.Add(elapsed)}})
	}
	return idle
}

// buildEntries signs and decides the batch's requests. Deciding against the
// genesis state is right as long as no decision changes the state.
func (b *batch) buildEntries(generator *workload.Generator, councilID certificate.Hash, genesisState *state.Directory) error {
	sendTimes := b.sendTimes
	for _, block := range b.blocks {
		for i := range block.Entries {
			principal := generator.DrawPrincipal()
			request := generator.DrawRequest(principal, sendTimes[i].Time())
			if err := request.Sign(councilID, principal); err != nil {
				return err
			}
			explanation, err := genesisState.Explain(&request, block.Time)
			if err != nil {
				return err
			}
			decision := &explanation.Decision
			if decision.Outcome == certificate.OutcomePending || len(decision.Effects) > 0 {
				return fmt.Errorf("the policy gives %s a review or an effect, which a history cannot have", request.Action)
			}
			encoded := request.Encode()
			block.Entries[i] = certificate.AppendRequestEntry(make([]byte, 0, 2*len(encoded)), certificate.EntryRequest, block.Time, encoded, decision)
		}
		sendTimes = sendTimes[len(block.Entries):]
	}
	return nil
}
