package replica

import (
	"testing"
	"time"
)

func TestMessageLargerThanTheBurstOverdrawsTheBudget(t *testing.T) {
	var budget byteBudget
	limit := byteRate{perSecond: 1000, burst: time.Second}
	for _, step := range []struct {
		now       time.Duration
		byteCount int
		expected  bool
	}{
		{0, 3000, true},
		{1999 * time.Millisecond, 1, false},
		{2001 * time.Millisecond, 500, true},
		{time.Hour, 1000, true},
		{time.Hour, 1, false}, // an idle hour has earned only one burst
	} {
		if isSpent := budget.trySpend(step.now, step.byteCount, limit); isSpent != step.expected {
			t.Fatalf("trySpend(%s, %d) = %t, expected %t", step.now, step.byteCount, isSpent, step.expected)
		}
	}
}
