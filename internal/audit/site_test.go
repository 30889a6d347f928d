package audit

import (
	"net/http"
	"sync/atomic"
	"testing"
)

// stallProbes answers the poll of FetchTip, and not the probes of selectNearestSite.
func stallProbes(member http.Handler) http.Handler {
	var requestCount atomic.Int32
	return routeByPath("tip", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requestCount.Add(1) > 1 {
			<-r.Context().Done()
			return
		}
		member.ServeHTTP(w, r)
	}), member)
}

func TestReplayPrefersTheMembersOfItsSite(t *testing.T) {
	log := newTestLog(t).grow(2000)
	for name, test := range map[string]struct {
		site           string
		isSouthFailing bool
		expected       [testMemberCount]bool // whether each member served frames; 1 and 3 are at south
	}{
		"nearest site":       {"", false, [...]bool{false, true, false, true}},
		"named site":         {"north", false, [...]bool{true, false, true, false}},
		"unknown site":       {"any", false, [...]bool{true, true, true, true}},
		"nearest site fails": {"", true, [...]bool{true, false, true, false}},
	} {
		t.Run(name, func(t *testing.T) {
			var hasServed [testMemberCount]atomic.Bool
			var handlers []http.Handler
			for id := range testMemberCount {
				member := log.newHandler()
				if id%2 == 0 {
					member = stallProbes(member)
				}
				handlers = append(handlers, routeByPath("frames", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if test.isSouthFailing && id%2 == 1 {
						w.WriteHeader(http.StatusServiceUnavailable)
						return
					}
					hasServed[id].Store(true)
					member.ServeHTTP(w, r)
				}), member))
			}
			reader := newTestReader(t, log, Config{}, handlers...)
			reader.config.Site, reader.site = test.site, test.site
			checkWholeReplay(t, reader, log, ReplayOptions{})
			for id, expected := range test.expected {
				if actual := hasServed[id].Load(); actual != expected {
					t.Errorf("member %d served frames: %t, expected %t", id, actual, expected)
				}
			}
		})
	}
}
