package harness

import "time"

// ViewChange is a view whose new-view message reached a member.
type ViewChange struct {
	Epoch uint64 `json:"epoch"`
	View  uint64 `json:"view"`
	// Time is at most one report interval after the message.
	Time time.Time `json:"time"`
}

// ListViewChanges returns the views that Totals.ViewChangeCount counts, in no order.
func (m *Members) ListViewChanges() (changes []ViewChange) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for view, reportTime := range m.newViews {
		changes = append(changes, ViewChange{view.Epoch, view.View, reportTime})
	}
	return changes
}

// ViewLeader is the leader of a view, as a voting member reported it.
type ViewLeader struct {
	Epoch  uint64 `json:"epoch"`
	View   uint64 `json:"view"`
	Leader int    `json:"leader"`
}

// ListLeaders returns the leader of each view in which a member has been, in no order.
func (m *Members) ListLeaders() (leaders []ViewLeader) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for view, leader := range m.leaders {
		leaders = append(leaders, ViewLeader{view.Epoch, view.View, int(leader)})
	}
	return leaders
}
