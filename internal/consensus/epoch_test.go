package consensus

import "testing"

// A member that catches up over two seals starts a log sync for each, and they can finish in either order.
func TestLateSyncOfAnEarlierSealLeavesTheCurrentOneStored(t *testing.T) {
	var core Core
	core.MarkSealStored(3)
	core.MarkSealStored(2)
	if core.storedSealEpoch != 3 {
		t.Errorf("storedSealEpoch is %d, expected 3", core.storedSealEpoch)
	}
}
