package history

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
	"github.com/bulwark-council/bulwark/internal/state"
)

// redemption is a planned redemption of an approval in a committed block.
type redemption struct {
	workload.Use
	dueAt certificate.Timestamp
	// approval has only Entry and Index.
	approval *certificate.Certificate
	// result, unless nil, is planned in place of a redemption. approval then has only the index of that redemption.
	result *certificate.Request
}

// redeemer adds to each batch the redemptions of the approvals of earlier ones. It runs
// on the writer's goroutine, because a redemption needs the index of its approval.
type redeemer struct {
	writer      *chainWriter
	mix         workload.UseMix
	workerCount int
	// waiting is sorted by dueAt.
	waiting []redemption
}

// commitBlocks is chainWriter.commitBlocks with the redemptions that are due.
func (r *redeemer) commitBlocks(blocks []*certificate.Block) error {
	if blocks[0].Time.Sub(r.writer.ledger.Store.Tip().Header.Time) >= longBlockInterval {
		r.waiting = nil // their approvals have expired
	}
	if err := r.addDueRedemptions(blocks); err != nil {
		return err
	}
	if err := r.writer.commitBlocks(blocks); err != nil {
		return err
	}
	return r.planRedemptions(blocks)
}

// planRedemptions plans the uses of the approvals in blocks, which are committed.
func (r *redeemer) planRedemptions(blocks []*certificate.Block) error {
	planned := make([][]redemption, len(blocks))
	var group errgroup.Group
	group.SetLimit(r.workerCount)
	for i, block := range blocks {
		group.Go(func() (err error) {
			planned[i], err = r.planBlock(block, blocks[len(blocks)-1].Time)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	added := slices.Concat(planned...)
	slices.SortStableFunc(added, compareDueTimes)
	r.waiting = mergeRedemptions(r.waiting, added)
	return nil
}

func compareDueTimes(a, b redemption) int { return cmp.Compare(a.dueAt, b.dueAt) }

// mergeRedemptions merges from the end, so that it moves each element of sorted at most once.
func mergeRedemptions(sorted, added []redemption) []redemption {
	end := len(sorted)
	sorted = append(sorted, added...)
	for i, next := range slices.Backward(added) {
		start, _ := slices.BinarySearchFunc(sorted[:end], next, compareDueTimes)
		copy(sorted[start+i+1:], sorted[start:end])
		sorted[start+i], end = next, start
	}
	return sorted
}

// planBlock counts the delays from startTime.
func (r *redeemer) planBlock(block *certificate.Block, startTime certificate.Timestamp) (planned []redemption, err error) {
	for offset, encoded := range block.Entries {
		if summary, err := certificate.PeekEntry(encoded); err != nil || summary.Outcome != certificate.OutcomeApproved && !summary.AnnouncesResult() {
			continue // the state machine has accepted every entry
		}
		entry, err := certificate.ParseEntry(encoded)
		if err != nil {
			return nil, err
		}
		if entry.AwaitsResult() {
			planned = append(planned, planResult(entry, block.FirstIndex()+uint64(offset), r.mix, startTime))
			continue
		}
		for _, use := range r.mix.PlanRedemptions(entry.Request) {
			approval := &certificate.Certificate{Entry: encoded, Index: block.FirstIndex() + uint64(offset)}
			planned = append(planned, redemption{use, startTime.Add(use.Delay), approval, nil})
		}
	}
	return planned, nil
}

// addDueRedemptions appends to each of blocks the redemptions that are due and fit within state.MaxBlockCost.
func (r *redeemer) addDueRedemptions(blocks []*certificate.Block) error {
	// This is above the cost of a redemption.
	const maxCost = 3
	committed, logSize := r.writer.ledger.Machine.Directory(), r.writer.ledger.Store.Tip().Header.LogSize
	// Above 8,000 entries a second an approval can cease to be recent within its delay, and a history has no proof entries.
	r.waiting = slices.DeleteFunc(r.waiting, func(planned redemption) bool {
		return logSize-planned.approval.Index > certificate.RecentApprovalRange/2
	})
	var group errgroup.Group
	group.SetLimit(r.workerCount)
	for _, block := range blocks {
		requestCount := len(block.Entries)
		dueCount, _ := slices.BinarySearchFunc(r.waiting, redemption{dueAt: block.Time}, compareDueTimes)
		dueCount = min(dueCount, (state.MaxBlockCost-requestCount)/maxCost)
		block.Entries = append(block.Entries, make([][]byte, dueCount)...)
		for i, due := range r.waiting[:dueCount] {
			group.Go(func() (err error) {
				block.Entries[requestCount+i], err = due.buildEntry(r.writer.council.ID(), committed, block.Time, r.mix.HasResults)
				return err
			})
		}
		r.waiting = r.waiting[dueCount:]
	}
	return group.Wait()
}

// buildEntry decides against the state before the batch, which is right because no approval is redeemed twice.
func (r redemption) buildEntry(councilID certificate.Hash, committed *state.Directory, blockTime certificate.Timestamp, announcesResult bool) (_ []byte, err error) {
	request := r.result
	if request == nil {
		if request, err = certificate.NewCitingUseRequest(certificate.RequestRedeem, r.approval, r.Resource); err != nil {
			return nil, err
		}
		if announcesResult {
			request.Justification = certificate.ResultAnnouncement
		}
	}
	// A real ID is random, so that of a result must not compress against its redemption's.
	random := [10]byte(request.Target.Digest[:10])
	if announcesResult {
		hash := sha256.Sum256(append(request.Target.Digest[:], byte(request.Kind)))
		random = [10]byte(hash[:])
	}
	device := workload.GetPopulation().Devices[r.DeviceIndex]
	request.Principal, request.ID = device.Name, certificate.MakeRequestID(blockTime.Time(), random)
	if err := request.Sign(councilID, device); err != nil {
		return nil, err
	}
	explanation, err := committed.Explain(request, blockTime)
	if err != nil {
		return nil, err
	}
	if decision := explanation.Decision; decision.Outcome != certificate.OutcomeAccepted {
		return nil, fmt.Errorf("the %s request for entry %d is denied as %s, which a history cannot have", request.Kind, r.approval.Index, decision.Reason)
	}
	return certificate.AppendRequestEntry(nil, certificate.EntryRequest, blockTime, request.Encode(), &explanation.Decision), nil
}
