package audit

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
)

// runEntryCount is the work of one goroutine in a full replay: enough to batch
// signatures, and little enough that a short log still uses every core.
const runEntryCount = 1024

// DecisionError reports an entry that the council certified, although its
// signature is invalid or the policy did not give its decision.
type DecisionError = state.EntryError

// run is consecutive blocks that are executed again. err is set when done is closed.
type run struct {
	blocks []*certificate.Block
	done   chan struct{}
	err    error
}

// executor applies blocks in order, which trusts their outcomes and is fast,
// and checks each run on another core against the state that preceded it.
type executor struct {
	stateBuilder
	runs chan *run
}

// executeBlocks is scanBlocks that also decides every request from start on again. It returns the digests of the states at start and at end.
// With followsShard, another shard checks the digest entries before start, and JoinShards the state at start.
func (r *Reader) executeBlocks(ctx context.Context, tip *certificate.Header, start, end position, followsShard bool, onVerified func(*chunk) error) (startDigest, endDigest certificate.Hash, err error) {
	if start.Height >= end.Height && start != end {
		return startDigest, endDigest, r.scanBlocks(ctx, tip, start, end, discardBlocks, nil) // only checks the bounds
	}
	e := &executor{stateBuilder{council: r.config.Council(), options: state.Options{TrustsDigests: followsShard}}, make(chan *run, 2*r.config.WorkerCount)}
	if err := r.buildState(ctx, tip, &e.stateBuilder, start.LogSize, start); err != nil {
		return startDigest, endDigest, err
	}
	e.options.TrustsDigests = false
	if e.machine != nil {
		e.machine.VerifyDigests()
	}
	startDigest = e.computeDigest()
	if err := r.executeFromState(ctx, tip, e, start, end, onVerified); err != nil {
		return startDigest, endDigest, err
	}
	return startDigest, e.computeDigest(), nil
}

// computeDigest returns zero before the genesis.
func (e *executor) computeDigest() certificate.Hash {
	if e.machine == nil {
		return certificate.Hash{}
	}
	return e.machine.Directory().ComputeDigest()
}

func (r *Reader) executeFromState(ctx context.Context, tip *certificate.Header, e *executor, start, end position, onVerified func(*chunk) error) error {
	group, ctx := errgroup.WithContext(ctx)
	workers := make(chan struct{}, r.config.WorkerCount)
	var scanErr error
	group.Go(func() error {
		defer close(e.runs)
		// Runs that are still in progress may fail at a lower index, and take precedence.
		scanErr = r.scanBlocks(ctx, tip, start, end, keepBlocks, func(_ context.Context, next *chunk) func() error {
			return func() error { return e.startRuns(ctx, group, workers, next.blocks) }
		})
		return nil
	})
	group.Go(func() error {
		for next := range e.runs {
			if <-next.done; next.err != nil {
				if err := r.authenticateChain(ctx, tip, &next.blocks[len(next.blocks)-1].Header); err != nil {
					return err
				}
				return fmt.Errorf("the council certified an invalid block: %w", next.err)
			}
			if err := onVerified(newChunk(next.blocks)); err != nil {
				return err
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return scanErr
}

func (e *executor) startRuns(ctx context.Context, group *errgroup.Group, workers chan struct{}, blocks []*certificate.Block) error {
	for len(blocks) > 0 {
		// The genesis block has no state before it, and is a run by itself.
		length := 1
		for blocks[0].Height > 0 && length < len(blocks) && blocks[length].FirstIndex() < blocks[0].FirstIndex()+runEntryCount {
			length++
		}
		next := &run{blocks: blocks[:length], done: make(chan struct{})}
		blocks = blocks[length:]
		select {
		case e.runs <- next:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		var before *state.Directory
		if e.machine != nil {
			before = e.machine.Directory()
		}
		applyErr := e.applyBlocks(next.blocks)
		group.Go(func() error {
			defer close(next.done)
			workers <- struct{}{}
			defer func() { <-workers }()
			next.err = applyErr
			if before != nil {
				next.err = selectEarlierError(before.Reexecute(next.blocks...), applyErr)
			}
			return nil
		})
		if applyErr != nil {
			return applyErr
		}
	}
	return nil
}

// selectEarlierError returns the error with the lower index. Either may be nil.
func selectEarlierError(first, second error) error {
	firstEntry, firstHasIndex := errors.AsType[*DecisionError](first)
	secondEntry, secondHasIndex := errors.AsType[*DecisionError](second)
	if first == nil || firstHasIndex && secondHasIndex && secondEntry.Index < firstEntry.Index {
		return second
	}
	return first
}
