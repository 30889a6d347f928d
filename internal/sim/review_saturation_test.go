package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/state"
)

// The leader of a busy council proposes the honest load in batches of 12 quotas, so that it counts as saturated. It skips one request.
func TestReviewBatchesOfAnIncidentAreNoSaturation(t *testing.T) {
	for _, testCase := range []struct{ periodMs, paddingSize int }{{340, 400}, {380, 400}} {
		for _, isSkewed := range []bool{false, true} {
			t.Run(fmt.Sprintf("%dms/%d/%t", testCase.periodMs, testCase.paddingSize, isSkewed), func(t *testing.T) {
				c := startSmallProgressCase(t, Strategy{Byzantine: "even", RequestRate: 800, IsLoadSkewed: isSkewed})
				c.repeatEvery(time.Second/1200, func() {
					c.sendHonestCall(choose(c.simulation, c.clients.engineers[10:]...), requestShape{paddingSize: testCase.paddingSize})
				})
				c.repeatEvery(100*time.Millisecond, func() {
					for _, colluder := range c.clients.colluders {
						c.attacker.requestCount++
						c.forwardToLeader(c.byzantine[0], c.createInput(colluder, requestShape{paddingSize: 10_000}, false))
					}
				})
				c.runFor(500 * time.Millisecond)
				var target *state.Input
				w := c.withholdInputs(func(input *state.Input) bool { return !strings.HasPrefix(input.Principal(), colluderPrefix) })
				c.repeatEvery(convertToDuration(testCase.periodMs), func() {
					isOther := func(input *state.Input) bool { return target == nil || input.Key() != target.Key() }
					w.timed, w.untimed = filter(w.timed, isOther), filter(w.untimed, isOther)
					w.releaseInputs(len(w.untimed))
				})
				c.runFor(2*convertToDuration(testCase.periodMs) + 10*time.Millisecond)
				target = c.createInput(c.clients.engineers[99], requestShape{}, false)
				c.startCall(target, 0)
				c.runFor(5 * time.Second)
				if len(c.tenures) == 1 {
					t.Error("the leader was not replaced")
				}
				c.checkOutcome()
			})
		}
	}
}

// One client of a principal has a clock that is 4 s ahead. The principal's other client sends 250 units a second.
func TestReviewRequestWithALaterIDIsTimed(t *testing.T) {
	c := startSmallProgressCase(t, Strategy{Byzantine: "even", RequestRate: 5})
	sender := c.clients.engineers[0]
	c.repeatEvery(200*time.Millisecond, func() { c.sendHonestCall(sender, requestShape{paddingSize: 18_900}) })
	c.runFor(time.Second)
	c.censorInput(c.makeRequestInputs(1, sender, c.getTrueTime().Add(4*time.Second), requestShape{})[0])
}
