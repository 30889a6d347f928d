package client_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
)

// BenchmarkSubmission includes the mock council, whose latency sets the time of an operation. Compare allocations and CPU profiles.
func BenchmarkSubmission(b *testing.B) {
	const callerCount = 64
	for name, clientCount := range map[string]int{"gateway": 1, "light": callerCount} {
		b.Run(name, func(b *testing.B) {
			council, clients := apitest.Start(b, 31), make([]*client.Client, clientCount)
			for i := range clients {
				clients[i] = council.Connect(client.Options{Site: apitest.HomeSite})
			}
			var startedCount atomic.Int64
			var callers sync.WaitGroup
			b.ReportAllocs()
			b.ResetTimer()
			for i := range callerCount {
				callers.Go(func() {
					for startedCount.Add(1) <= int64(b.N) {
						if _, err := clients[i%clientCount].Submit(b.Context(), engineer, apitest.NewOpening(20)); err != nil {
							b.Error(err)
						}
					}
				})
			}
			callers.Wait()
		})
	}
}
