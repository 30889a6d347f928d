package replica

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/consensus"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A leader cuts empty blocks up to a peer's fence, which an idle council would otherwise take half a minute to reach.
// Nobody can check a fence, so each peer gets paddingBurst such blocks at once, and then paddingRate a second.
const (
	paddingBurst = 10 * consensus.VoteWindow
	paddingRate  = 2
)

func (r *Replica) sendRecoveryRequest(id certificate.MemberID) {
	if request := r.core.MakeRecoveryRequest(id); request != nil {
		r.host.Send(id, request)
	}
}

// receiveRecoveryRequest gives no answer while the WAL is unreadable, since that may hold the proof of the peer's rollback.
func (r *Replica) receiveRecoveryRequest(from certificate.MemberID, request *wire.RecoveryRequest) {
	if !r.signer.IsWALUnreadable() && r.links[from].mayReply(r.now, 0) {
		r.answerRecoveryRequest(from, request)
	}
}

func (r *Replica) answerRecoveryRequest(from certificate.MemberID, request *wire.RecoveryRequest) {
	r.links[from].deferredRecoveryRequest = nil
	if reply := r.core.MakeRecoveryReply(from, request); reply != nil {
		r.host.Send(from, reply)
		return
	}
	r.links[from].deferredRecoveryRequest = request
	r.hasDeferredRecoveryRequests = true
}

// answerDeferredRecoveryRequests answers the requests that waited for a WAL batch.
func (r *Replica) answerDeferredRecoveryRequests() {
	if !r.hasDeferredRecoveryRequests {
		return
	}
	r.hasDeferredRecoveryRequests = false
	for id := range r.links {
		if request := r.links[id].deferredRecoveryRequest; request != nil {
			r.answerRecoveryRequest(certificate.MemberID(id), request)
		}
	}
}

// takePadding reports whether a peer whose fence is above height allows an empty block now, and charges it.
func (r *Replica) takePadding(height uint64) bool {
	if !r.hasFencedPeer {
		return false
	}
	for peer := range r.peers.LivePeers {
		heartbeat, link := &peer.Heartbeat, &r.links[peer.ID]
		if heartbeat.Epoch != r.core.Epoch() || heartbeat.View != r.core.View() || heartbeat.Fence <= height || heartbeat.Fence == consensus.UnknownFence {
			continue
		}
		if link.padding == nil {
			link.padding = rate.NewLimiter(paddingRate, paddingBurst)
		}
		if link.padding.AllowN(time.Unix(0, int64(r.now)), 1) {
			return true
		}
	}
	r.hasFencedPeer = false // until the next heartbeat with a fence
	return false
}
