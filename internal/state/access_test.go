package state

import "testing"

func TestRoleThatALaterPolicyAddedReadsADecidedRequest(t *testing.T) {
	for name, request := range reviewedRequests {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, setPolicy(`permit (principal, action, resource);`))
			unreviewed := h.submit("ann", request, permitted)
			h.applyChanges(requireReviewers("1 engineer"))
			pending := h.submit("ann", request, reviewRequired)
			h.applyChanges(requireReviewers("1 manager"))
			h.review("lead", pending, true, reviewed)
			directory := h.leader.Directory()
			for readerName, expected := range map[string]bool{"boss": true, "bob": true, "device": false} {
				reader, _ := directory.FindPrincipal(readerName)
				if actual := directory.CanReviewEntry(reader, pending.Entry); actual != expected {
					t.Errorf("CanReviewEntry returned %t for %s, expected %t", actual, readerName, expected)
				}
				if directory.CanReviewEntry(reader, unreviewed.Entry) {
					t.Errorf("CanReviewEntry returned true for %s and a request that was never pending", readerName)
				}
			}
		})
	}
}
