package transport

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
	"github.com/bulwark-council/bulwark/internal/wait"
)

func TestDialOutlastsALongRoundTripAndRepeatsALostSYN(t *testing.T) {
	const lost = time.Hour
	for name, test := range map[string]struct {
		// delays has the time until the answer to each dial that is expected.
		delays           []time.Duration
		err              error
		expectedDuration time.Duration
	}{
		"long round trip": {[]time.Duration{3 * time.Second, 3 * time.Second}, nil, 3 * time.Second},
		"lost SYN":        {[]time.Duration{lost, time.Millisecond}, nil, 2*time.Second + time.Millisecond},
		"partition":       {[]time.Duration{lost, lost}, context.DeadlineExceeded, dialTimeout},
		"refusal":         {[]time.Duration{time.Millisecond}, syscall.ECONNREFUSED, time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				var dialCount atomic.Int64
				dialer := &Transport{config: Config{Dial: func(ctx context.Context, _ certificate.Member) (net.Conn, error) {
					if err := wait.Sleep(ctx, test.delays[dialCount.Add(1)-1]); err != nil {
						return nil, err
					}
					if test.err != nil {
						return nil, test.err
					}
					conn, _ := net.Pipe()
					return conn, nil
				}}}
				startedAt := time.Now()
				_, err := dialer.dialSocket(t.Context(), func() certificate.Member { return certificate.Member{} })
				require.Equal(t, "the error", fmt.Sprint(err), fmt.Sprint(test.err))
				require.Equal(t, "the duration", time.Since(startedAt), test.expectedDuration)
				require.Equal(t, "the number of dials", int(dialCount.Load()), len(test.delays))
			})
		})
	}
}
