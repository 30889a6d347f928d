package logserver

import (
	"context"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

func TestThrottleTightensWithLoad(t *testing.T) {
	for growth, expectedRate := range map[float64]float64{0: idleRate, 300: idleRate / 60, 2000: busyRate} {
		virtualtime.Test(t, func(t *testing.T) {
			start := time.Now()
			limit := newThrottle(func() uint64 { return uint64(growth * time.Since(start).Seconds()) })
			time.Sleep(time.Second)
			byteCount := 0
			for time.Since(start) < 11*time.Second && limit.wait(t.Context(), 0) {
				limit.charge(3 * burstSize / 2)
				byteCount += 3 * burstSize / 2
			}
			if ratio := float64(byteCount) / 10 / expectedRate; ratio < 0.9 || ratio > 1.1 {
				t.Errorf("at %.0f entries/s: %d bytes in 10 s, expected %.0f a second", growth, byteCount, expectedRate)
			}
		})
	}
}

func TestThrottleRefusesALongQueue(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		limit := newThrottle(func() uint64 { return 0 })
		limit.charge(10 * busyRate)
		if start := time.Now(); limit.wait(context.Background(), storedTileCost) || time.Since(start) > 0 {
			t.Error("expected an immediate refusal behind 10 s of work")
		}
	})
}
