package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// deletionGracePeriod lets the members outside a quorum answer, since a legal hold may have kept the entry on one of them.
const deletionGracePeriod = time.Second

var errDeletedByQuorum = errors.New("a quorum of members has deleted the entry")

// deletionWatcher ends a read that no retry can answer. The outcome stays unknown, because a refusal proves no deletion.
type deletionWatcher struct {
	quorumSize int
	cancel     context.CancelCauseFunc

	mutex     sync.Mutex
	memberIDs map[certificate.MemberID]bool
}

// recordFailure cancels the read deletionGracePeriod after the err of a quorum's last member has reported a deletion.
func (w *deletionWatcher) recordFailure(id certificate.MemberID, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if refusal, _ := bulwarkv1.FindRefusal(err); !refusal.IsDeletion() || w.memberIDs[id] {
		return
	}
	if w.memberIDs == nil {
		w.memberIDs = make(map[certificate.MemberID]bool)
	}
	w.memberIDs[id] = true
	if len(w.memberIDs) == w.quorumSize {
		time.AfterFunc(deletionGracePeriod, func() { w.cancel(errDeletedByQuorum) })
	}
}
