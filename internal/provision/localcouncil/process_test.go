package localcouncil

import "testing"

func TestThreadCountFollowsTheMembersShareOfTheCores(t *testing.T) {
	for _, c := range []struct{ memberCount, coreCount, expected int }{{31, 32, 2}, {31, 4, 2}, {7, 32, 4}, {4, 6, 3}, {1, 2, 2}, {4, 1, 1}} {
		if count := computeThreadCount(c.memberCount, c.coreCount); count != c.expected {
			t.Errorf("%d members on %d cores get %d threads each, expected %d", c.memberCount, c.coreCount, count, c.expected)
		}
	}
}
