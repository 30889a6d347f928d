package main

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/lab/faults"
)

func TestUnknownOutcomeOfRefusedRequestNeedsFault(t *testing.T) {
	for sentSeconds, isViolationExpected := range map[float64]bool{1: true, 8: false, 15: false, 21: true} {
		c := newTestChecker(record{Faults: []faults.Fault{{Kind: faults.Pause, StartSeconds: 10, EndSeconds: 20, Target: faults.Target{IDs: []int{0}}}}})
		o := newWait(sentSeconds, sentSeconds+5)
		o.MustFail, o.Answer, o.HasUnrefusedCopy = true, answerRefusal, true
		c.checkAnswer(&o, timeline{})
		if hasViolation := c.hasViolation(checkAnswered); hasViolation != isViolationExpected {
			t.Errorf("a call sent at %v s, with a pause from 10 to 20 s: violation is %t, expected %t", sentSeconds, hasViolation, isViolationExpected)
		}
	}
}
