package sim

import (
	"os"
	"slices"
	"testing"
	"time"
)

// The backlog of the restart's stall has the busiest principal throttled. That principal sends four fifths of its share.
func TestBacklogOfTheBusiestPrincipalDrainsBesideFloods(t *testing.T) {
	t.Parallel()
	const recoveryDuration, loadDuration = 3500 * time.Millisecond, 5500 * time.Millisecond
	r := startLivenessRun(t, must(ParseStrategy(must(os.ReadFile("testdata/open-findings/fleet-floods-beside-a-restart.json")))))
	r.runFor(loadDuration)
	calls := slices.Clone(r.load.calls)
	r.runFor(correctLeaderBound)
	if r.restarted == nil || r.attacker.requestCount == 0 {
		t.Fatalf("%v has restarted beside %d hostile requests, expected a restart beside floods", r.restarted, r.attacker.requestCount)
	}
	for _, sent := range calls {
		sentAfter := sent.sentAt - r.startedAt
		if sent.answeredAt == 0 || sentAfter > recoveryDuration && r.measureWait(sent) > correctLeaderBound {
			t.Fatalf("the call sent at %s had %s; expected an answer, and after %s one within %s", sentAfter, sent.describeStages(), recoveryDuration, correctLeaderBound)
		}
	}
}
