package load

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
)

const (
	// calibrationConcurrency saturates a council that certifies 20,000 requests a second in 100 ms.
	calibrationConcurrency = 2000
	// Certificates count for calibrationTime, after calibrationWarmUp.
	calibrationWarmUp  = time.Second
	calibrationTime    = 2 * time.Second
	calibrationTimeout = 10 * time.Second
)

// MeasureCapacity returns the certificates a second that clients get in a closed loop. fraction is the
// share of the concurrent calls that this process makes, while others make the rest.
func (r *Recorder) MeasureCapacity(ctx context.Context, clients []SiteClient, seed uint64, fraction float64) float64 {
	startedAt := time.Now()
	var certifiedCount atomic.Int64
	var workers sync.WaitGroup
	for index := range int(calibrationConcurrency * fraction) {
		workers.Go(func() {
			generator := workload.NewGenerator(seed + uint64(index))
			for ctx.Err() == nil && time.Since(startedAt) < calibrationWarmUp+calibrationTime {
				next := &task{client: clients[index%len(clients)], class: record.Calibration, scheduled: time.Now()}
				next.Principal = workload.GetPopulation().Principals[index%workload.PrincipalCount]
				next.Request = generator.DrawRequest(next.Principal, next.scheduled)
				isCertified := r.submit(next, calibrationTimeout).IsCertified()
				if elapsed := time.Since(startedAt) - calibrationWarmUp; isCertified && elapsed >= 0 && elapsed < calibrationTime {
					certifiedCount.Add(1)
				}
			}
		})
	}
	workers.Wait()
	return float64(certifiedCount.Load()) / calibrationTime.Seconds()
}
