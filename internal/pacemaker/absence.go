package pacemaker

// While an honest member of a bare quorum is down, Byzantine members can make every view fail. Those views
// do not show that the timeouts are too short, so they no longer count once that member is back. Each peer can
// cause that once until a leader proves itself, so Byzantine members can only postpone a backoff that is needed.

// absence records that a peer was not a live voter when a view failed.
type absence struct {
	// failedViewCount is Pacemaker.failedViewCount before that view.
	failedViewCount int
	hasEnded        bool
}

// recordAbsences runs before a failed view is counted.
func (p *Pacemaker) recordAbsences() {
	for _, member := range p.core.Membership().Members() {
		if member.ID != p.self && !p.peers.IsLiveVoter(p.peers.GetPeer(member.ID)) && p.absences[member.ID] == nil {
			p.absences[member.ID] = &absence{failedViewCount: p.failedViewCount}
		}
	}
}

// discountAbsences takes back the failed views since the absence of each peer that votes again.
func (p *Pacemaker) discountAbsences() {
	for id, recorded := range p.absences {
		if !recorded.hasEnded && p.peers.IsLiveVoter(p.peers.GetPeer(id)) {
			p.failedViewCount, recorded.hasEnded = min(p.failedViewCount, recorded.failedViewCount), true
		}
	}
}
