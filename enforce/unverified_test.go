//go:build unix

package enforce_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/cputime"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// stallProofs makes every member hold each call for a proof, and returns the count of those calls.
func (f *fixture) stallProofs() *atomic.Int64 {
	var callCount atomic.Int64
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		callCount.Add(1)
		<-request.Context().Done()
	})
	for _, member := range f.Members {
		member.SetFault(apitest.Fault{Handler: handler, HandlerPath: bulwarkv1connect.CouncilServiceProveProcedure})
	}
	return &callCount
}

// Anyone can send a proxy a certificate, and the members charge each proof to the device.
func TestForgedCertificatesCauseOneProofAtATime(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		retired := f.approve()
		f.RotateKeys()
		f.updatePin()
		unknown, callCount := f.approve(), f.stallProofs()
		retired.Header.Time++
		if err := f.redeem(retired); !errors.Is(err, enforce.ErrInvalid) || callCount.Load() > 0 {
			t.Errorf("got %v after %d calls for a proof, expected an invalid approval and no call", err, callCount.Load())
		}

		const forgeryCount = 1000
		unknown.Header.MembershipHash[0]++
		unknown.Transitions = slices.Repeat(f.Latest().Transitions(), 100)
		var endedCount atomic.Int64
		var group sync.WaitGroup
		defer group.Wait()
		callCount.Store(0)
		for range forgeryCount {
			group.Go(func() {
				if f.redeem(unknown) == nil {
					t.Error("a forged approval was accepted")
				}
				endedCount.Add(1)
			})
		}
		time.Sleep(time.Second)
		if count := callCount.Load(); count == 0 || count > int64(len(f.Members)) {
			t.Errorf("the members got %d calls for a proof, expected 1 to %d", count, len(f.Members))
		}
		if size := (forgeryCount - endedCount.Load()) * int64(len(unknown.Encode())); size > 64<<20 {
			t.Errorf("%d bytes of unverified certificates wait, expected at most 64 MiB", size)
		}
		require.NoError(t, f.redeem(f.approve()))
	})
}

func TestTransitionsOfAnUnverifiedCertificateAreNotParsed(t *testing.T) {
	const maxRatio = 10
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.RotateKeys()
		plain := f.approve()
		padded := *plain
		padded.Transitions = slices.Repeat(f.Latest().Transitions(), 1000)
		refuse := func(encoded []byte) func() {
			return func() {
				if _, err := f.guard.Redeem(t.Context(), encoded, "other.action", apitest.GateResource); !errors.Is(err, enforce.ErrInvalid) {
					t.Errorf("got %v, expected an invalid approval", err)
				}
			}
		}
		if ratio := cputime.MeasureRatio(refuse(padded.Encode()), refuse(plain.Encode())); ratio > maxRatio {
			t.Errorf("1000 transitions made the refusal take %.0f times as long, expected at most %d", ratio, maxRatio)
		}
	})
}

func TestProxyRefusesLargeHeadersBesidesTheCertificate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		approval := f.approveProgram(nil)
		f.checkUpload(f.newUnconnectedProxy(), http.StatusRequestHeaderFieldsTooLarge, approval, programPath+"?"+strings.Repeat("a", 64<<10), 0, nil)
	})
}
