package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/peers"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// maxReplyBytes is the size at which a reply takes no more blocks.
const maxReplyBytes = 768 << 10

// fetcherState tracks the one block that this member is fetching.
type fetcherState struct {
	isMissing     bool
	missing       signer.BlockID
	nextRequestAt time.Duration
	// fanOut is the number of peers to ask next for the block.
	fanOut int
	// servedUntil is Timeouts.Late after the last fetched block.
	servedUntil time.Duration
	// isPeerAhead reports that a request for a commit QC may soon be due.
	isPeerAhead bool

	// blockedSince is when a commit QC first waited for blocks at blockedHeight.
	blockedSince  time.Duration
	blockedHeight uint64
	// bulkSyncAllowedAt delays another bulk catch-up after one that gained nothing.
	bulkSyncAllowedAt time.Duration
}

// requestCommitQCs asks each peer that claims a longer log for its proof, once for each of its heartbeats.
func (r *Replica) requestCommitQCs() {
	r.fetcher.isPeerAhead = false
	for peer := range r.peers.LivePeers {
		switch link := &r.links[peer.ID]; {
		case link.aheadHeight <= r.core.CertifiedHeight():
		case r.now < link.qcRequestAt:
			r.fetcher.isPeerAhead = true
		default:
			link.aheadHeight = 0
			r.host.Send(peer.ID, &wire.QCRequest{Epoch: r.core.Epoch()})
		}
	}
}

func (r *Replica) answerQCRequest(from certificate.MemberID, request *wire.QCRequest) {
	switch qc := r.core.FindHighestCommitQC(); {
	case !r.links[from].mayReply(r.now, 0):
	case request.Epoch > 0 && request.Epoch < r.core.Epoch():
		r.host.SendSeal(from, request.Epoch)
	case qc != nil:
		r.host.Send(from, &wire.QC{QC: *qc})
	}
}

func (r *Replica) fetchMissingBlocks() {
	fetcher := &r.fetcher
	if r.needsBulkSync() {
		r.RequestBulkSync(r.reading)
		return
	}
	missing, qc := r.core.FindMissingBlock()
	fetcher.isMissing = qc != nil && !r.orderer.IsBuilding(missing.Height)
	if !fetcher.isMissing {
		fetcher.missing = signer.BlockID{} // a view change can hide the need for it, and then the reply is lost
		return
	}
	if missing != fetcher.missing {
		// A cut that is merely late gets a tick to arrive. A member that is being served
		// asks one peer after another, without delay, which uses all their budgets.
		fetcher.missing, fetcher.nextRequestAt, fetcher.fanOut = missing, r.now+peers.TickInterval, 2
		if r.now < fetcher.servedUntil {
			fetcher.nextRequestAt, fetcher.fanOut = r.now, 1
		}
		for i := range r.links {
			r.links[i].blockRequestAt = 0
		}
	}
	if r.now >= fetcher.nextRequestAt {
		// A leader's costly blocks raise Reply and Late at this member, but not the deadlines of the peers that wait for it.
		fetcher.nextRequestAt = r.now + min(r.peers.Measurements().Reply, r.pacemaker.Timeouts().UsualLate/2)
		r.requestBlock(missing, qc)
		fetcher.fanOut = min(2*fetcher.fanOut, r.core.Membership().FaultLimit()+1)
	}
}

// requestBlock asks fetcherState.fanOut more peers for a block. That doubles with each timeout, so f peers
// that withhold it cost a few timeouts, and those that did so are then asked last.
func (r *Replica) requestBlock(missing signer.BlockID, qc *certificate.QC) {
	var candidates []*peers.Peer
	for peer := range r.peers.LivePeers {
		link := &r.links[peer.ID]
		if link.blockRequestAt != 0 {
			link.turnAt = r.now + peers.PenaltyDuration
		}
		// A reply that is still on a slow link is not requested twice.
		if (link.blockRequestAt == 0 || r.now-link.blockRequestAt > r.pacemaker.Timeouts().Late) && !r.peers.IsIgnoring(peer.ID) {
			candidates = append(candidates, peer)
		}
	}
	// The signers have stored the block. A long fetch would use up their budgets, so it also asks those who have committed it.
	// Members start at different peers.
	getRank := func(peer *peers.Peer) int {
		rank := int(peer.ID - r.self)
		hasCommitted := r.now < r.fetcher.servedUntil && peer.Heartbeat.CommittedHeight >= missing.Height
		if !slices.Contains(qc.Signers, peer.ID) && !hasCommitted || !r.peers.IsDependable(peer) {
			rank += certificate.MaxMemberCount
		}
		return rank
	}
	slices.SortFunc(candidates, func(a, b *peers.Peer) int {
		first, second := getRank(a), getRank(b)
		return cmp.Or(first/certificate.MaxMemberCount-second/certificate.MaxMemberCount, cmp.Compare(r.links[a.ID].turnAt, r.links[b.ID].turnAt), first-second)
	})
	for _, peer := range candidates[:min(r.fetcher.fanOut, len(candidates))] {
		r.links[peer.ID].blockRequestAt = r.now
		r.host.Send(peer.ID, &wire.BlockRequest{Hash: missing.Hash, AboveHeight: r.core.Tip().Height})
	}
}

func (r *Replica) answerBlockRequest(from certificate.MemberID, request *wire.BlockRequest) {
	reply, size := new(wire.Blocks), 0
	if !r.links[from].mayReply(r.now, 0) {
		return
	}
	for block := r.core.FindBlock(request.Hash); block != nil; block = r.core.FindBlock(block.Parent) {
		if block.Height <= request.AboveHeight || size >= maxReplyBytes || len(reply.Blocks) == wire.MaxBlockCount {
			break
		}
		reply.Blocks = append(reply.Blocks, block)
		size += block.EncodedSize()
	}
	if len(reply.Blocks) > 0 && r.links[from].mayReply(r.now, size) {
		r.host.Send(from, reply)
	}
}

func (r *Replica) receiveBlocks(from certificate.MemberID, message *wire.Blocks) {
	link := &r.links[from]
	if link.blockRequestAt == 0 || !r.core.AddFetched(from, message.Blocks) {
		return
	}
	// A peer that sends less than it could is no faster than one that sends nothing.
	link.blockRequestAt, link.turnAt, r.fetcher.servedUntil = 0, r.now, r.now+r.pacemaker.Timeouts().Late
	if missing, _ := r.core.FindMissingBlock(); missing.Hash == message.Blocks[len(message.Blocks)-1].Parent && wire.EstimateSize(message) < maxReplyBytes {
		link.turnAt += peers.PenaltyDuration
	}
}
