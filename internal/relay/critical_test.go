package relay

import (
	"slices"
	"testing"
	"time"
)

func TestSiteIsCriticalWhileItsBundlesCompleteTheQuorum(t *testing.T) {
	var observed arrivals
	var height uint64
	sites := []string{"a", "b", "c"}
	for _, phase := range []struct {
		// lags has the time from each QC to the bundle of each site. Site i sends one for every periods[i] blocks.
		lags     [3]time.Duration
		periods  [3]uint64
		expected []string
	}{
		{[3]time.Duration{0, 0, 0}, [3]uint64{1, 3, 2}, []string{"a", "c"}},
		{[3]time.Duration{0, 0, -2 * criticalLead}, [3]uint64{8, 1, 1}, []string{"b"}},
		{[3]time.Duration{criticalLag, 2 * criticalLag, -2 * criticalLead}, [3]uint64{1, 1, 1}, []string{"a"}},
	} {
		for range 4 * shareWindow {
			height++
			qcAt := time.Duration(height) * time.Second
			observed.observeQC(qcAt, height)
			for i, site := range sites {
				if height%phase.periods[i] == 0 {
					observed.observeBundle(qcAt+phase.lags[i], site, height)
				}
			}
		}
		if actual := slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return !observed.isCritical(site) }); !slices.Equal(actual, phase.expected) {
			t.Errorf("with the lags %v and periods %v the critical sites are %q, expected %q", phase.lags, phase.periods, actual, phase.expected)
		}
	}
}
