package wait_test

import (
	"math"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/wait"
)

func TestBackoffDoublesUpToMax(t *testing.T) {
	backoff := wait.Backoff{Initial: 3 * time.Second, Max: 20 * time.Second}
	for retryCount, expectedSeconds := range map[int]time.Duration{-1: 3, 0: 3, 1: 6, 2: 12, 3: 20, 33: 20, 64: 20, math.MaxInt: 20} {
		if delay := backoff.ComputeDelay(retryCount); delay != expectedSeconds*time.Second {
			t.Errorf("the delay of retry %d is %v, expected %d s", retryCount, delay, expectedSeconds)
		}
	}
}

func TestBackoffJitterCoversTheUpperHalf(t *testing.T) {
	delays := map[time.Duration]bool{}
	for range 1000 {
		delays[wait.Backoff{Initial: 2, Max: 100}.DrawDelay(1)] = true
	}
	if len(delays) != 3 || !delays[2] || !delays[3] || !delays[4] {
		t.Errorf("drew the delays %v, expected 2, 3 and 4 ns", delays)
	}
}
