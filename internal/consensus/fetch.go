package consensus

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/clock"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/wire"
)

const (
	// fetchDelay lets a proposal that is merely late arrive by itself.
	fetchDelay  = tickInterval
	fetchFanOut = 2
	// bulkSyncDelay is how long committed blocks may stay missing before bulk
	// catch-up, which reads peers' log stores instead of their recent blocks.
	bulkSyncDelay = time.Second
	// maxFetchedEpochCount is the most epochs that a member catches up by fetching. Each
	// costs about two heartbeat intervals, since peers send one seal's QC at a time.
	maxFetchedEpochCount = 2
	// Answers to block and recovery requests are limited for each peer.
	replyInterval = 20 * time.Millisecond
	replyBurst    = 16
	// replyByteRate, in bytes per second, keeps a Byzantine member's small requests from
	// filling this member's links. A lagging member asks several peers.
	replyByteRate = 2 << 20
)

// fetcherState tracks the one block that this member is fetching.
type fetcherState struct {
	isMissing     bool
	missing       signer.BlockID
	nextRequestAt time.Duration
	isAsked       [certificate.MaxMemberCount]bool
	requestCount  int

	// blockedSince is when a commit QC first waited for blocks at blockedHeight.
	blockedSince  time.Duration
	blockedHeight uint64
	isBulkSyncing bool
	// bulkSyncAllowedAt delays another bulk catch-up after one that gained nothing.
	bulkSyncAllowedAt time.Duration
}

// findMissingBlock returns the most urgent absent block that a QC vouches for,
// together with that QC.
func (r *Replica) findMissingBlock() (signer.BlockID, *certificate.QC) {
	var candidates [3]*certificate.QC
	if len(r.commitQCs) > 0 {
		candidates[0] = r.commitQCs[0]
	}
	if r.view.newView != nil {
		candidates[1] = r.view.newView.HighestLock
	}
	candidates[2] = r.view.highestQC
	for _, qc := range candidates {
		if qc != nil {
			if _, missing, _ := r.tree.findChain(blockIDOf(&qc.Statement)); missing.Height != 0 {
				return missing, qc
			}
		}
	}
	return signer.BlockID{}, nil
}

func (r *Replica) fetchMissingBlocks() {
	fetcher := &r.fetcher
	if r.needsBulkSync() {
		r.startBulkSync()
		return
	}
	missing, qc := r.findMissingBlock()
	fetcher.isMissing = qc != nil
	if qc == nil {
		return
	}
	if missing != fetcher.missing {
		fetcher.missing, fetcher.nextRequestAt = missing, r.now+fetchDelay
		clear(fetcher.isAsked[:])
	}
	if r.now < fetcher.nextRequestAt {
		return
	}
	fetcher.nextRequestAt = r.now + r.monitor.proposeTimeout
	// The signers stored the block, but any member may have it by now.
	var signers, others []*peer
	for peer := range r.livePeers {
		if slices.Contains(qc.Signers, peer.id) && r.now >= peer.ignoredUntil {
			signers = append(signers, peer)
		} else {
			others = append(others, peer)
		}
	}
	request := &wire.BlockRequest{Hash: missing.Hash, AboveHeight: r.tree.root.block.Height}
	for i, peers := range [fetchFanOut][]*peer{signers, append(others, signers...)} {
		if len(peers) > 0 {
			// The stride spreads consecutive requests over the sites.
			peer := peers[(int(r.self)+i+fetcher.requestCount*fetchStride(len(peers)))%len(peers)]
			fetcher.isAsked[peer.id] = true
			r.host.Send(peer.id, request)
		}
	}
	fetcher.requestCount++
}

// fetchStride returns a step that visits all of count positions.
func fetchStride(count int) int {
	if count%7 == 0 {
		return 1
	}
	return 7
}

// byteBudget limits a rate of bytes, with a burst of one second. A message may
// overdraw it, so that none is too large to send.
type byteBudget struct{ spentUntil time.Duration }

func (b *byteBudget) isAvailable(now time.Duration) bool { return b.spentUntil < now+time.Second }

func (b *byteBudget) spend(now time.Duration, byteCount, bytesPerSecond int) {
	b.spentUntil = max(b.spentUntil, now) + time.Second*time.Duration(byteCount)/time.Duration(bytesPerSecond)
}

func (r *Replica) answerBlockRequest(sender *peer, request *wire.BlockRequest) {
	if !sender.replyBytes.isAvailable(r.now) || !sender.replies.allow(r.now, replyInterval, replyBurst) {
		return
	}
	reply, size := new(wire.Blocks), 0
	for block := r.tree.findAuthentic(request.Hash); block != nil; block = r.tree.findAuthentic(block.Parent) {
		if block.Height <= request.AboveHeight || size >= targetBlockBytes || len(reply.Blocks) == wire.MaxBlockCount {
			break
		}
		reply.Blocks = append(reply.Blocks, block)
		size += block.EncodedSize()
	}
	if len(reply.Blocks) > 0 {
		sender.replyBytes.spend(r.now, size, replyByteRate)
		r.host.Send(sender.id, reply)
	}
}

func (r *Replica) receiveBlocks(sender *peer, message *wire.Blocks) {
	if !r.fetcher.isMissing || !r.fetcher.isAsked[sender.id] {
		return
	}
	expected := r.fetcher.missing.Hash
	for _, block := range message.Blocks {
		if block.Height <= r.tree.root.block.Height || block.Hash() != expected || block.EncodedSize() > maxBlockBytes {
			return
		}
		r.tree.add(block, sender.id, r.now)
		expected = block.Parent
	}
}

// needsBulkSync reports that a verified commit QC is out of reach of fetching.
func (r *Replica) needsBulkSync() bool {
	fetcher, committed := &r.fetcher, r.tree.root.block.Height
	if len(r.commitQCs) == 0 {
		fetcher.blockedSince = 0
		return false
	}
	if fetcher.blockedSince == 0 || fetcher.blockedHeight != committed {
		fetcher.blockedSince, fetcher.blockedHeight = r.now, committed
	}
	isFarBehind := r.commitQCs[len(r.commitQCs)-1].Height > committed+historyWindow ||
		r.isReportedByHonestPeer(func(heartbeat *wire.Heartbeat) bool { return heartbeat.Epoch > r.epoch.number+maxFetchedEpochCount })
	return r.now >= fetcher.bulkSyncAllowedAt && (isFarBehind || r.now-fetcher.blockedSince > bulkSyncDelay)
}

func (r *Replica) startBulkSync() {
	r.logger.Info("starting bulk catch-up", "height", r.tree.root.block.Height, "target_height", r.commitQCs[len(r.commitQCs)-1].Height)
	r.fetcher = fetcherState{isBulkSyncing: true}
	r.monitor.ownTarget, r.monitor.target = 0, 0
	r.refuseRequests()
	r.host.StartBulkSync()
}

// FinishBulkSync returns the log store and the state machine to the replica,
// at the same height, whether or not they have reached the peers'.
func (r *Replica) FinishBulkSync(now clock.Reading) {
	r.setTime(now)
	r.fetcher = fetcherState{}
	if r.store.Tip().Header.Height == r.tree.root.block.Height {
		// No peer's log store had more, so the blocks may be only in their WALs.
		r.fetcher.bulkSyncAllowedAt = r.now + bulkSyncDelay
	}
	// Speculative results rest on layers that catch-up has bypassed.
	for _, node := range r.tree.nodes {
		node.frontier, node.layer = nil, nil
	}
	r.resumeFromStore()
	r.logger.Info("finished bulk catch-up", "height", r.tree.root.block.Height)
}
