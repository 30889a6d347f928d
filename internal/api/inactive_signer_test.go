package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

func TestInactiveSignerGetsOnlyTheEntryOfItsOwnRetry(t *testing.T) {
	for _, kind := range []certificate.ChangeKind{certificate.ChangeSuspend, certificate.ChangeRevoke} {
		t.Run(kind.String(), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				stolen, other := apitest.NewSigner("owner"), client.NewSigner("owner", apitest.NewSigner("other key"))
				registration := newRegistration("owner", "engineer")
				registration.Keys = append(registration.Keys, require.Value(certificate.NewPrincipalKey(other.Public())))
				f.Govern(registration)
				own, foreign := f.signRequest(stolen, apitest.NewOpening(20)), f.signRequest(other, apitest.NewOpening(20))
				require.Value(f.streamAll([][]byte{own.Encode(), foreign.Encode()}))
				f.Govern(newRegistration("newcomer", "engineer"), certificate.Change{Kind: kind, Name: "owner"})

				altered := *own
				altered.Resource += "0"
				for name, request := range map[string]*certificate.Request{"retry": own, "other content": &altered, "other key": foreign} {
					responses := require.Value(f.streamAll([][]byte{f.signRequest(stolen, *request).Encode()}))
					last := responses[len(responses)-1]
					require.Equal(t, name+": the presence of an entry", len(last.GetEntries()) > 0, request == own)
					for _, refusal := range last.GetRefusals() {
						require.Equal(t, name+": the refusal", refusal.GetRefusal().GetReason(), bulwarkv1.Reason_REASON_REVOKED)
					}
				}
			})
		})
	}
}

// The block time stops in a halted council, so only the member's clock shows the expiry.
func TestExpiredSignerGetsOnlyTheEntryOfItsOwnRetry(t *testing.T) {
	for isHalted, expectedReason := range map[bool]bulwarkv1.Reason{false: bulwarkv1.Reason_REASON_REVOKED, true: bulwarkv1.Reason_REASON_NOT_READY} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			const lifetime = 3 * time.Second
			f.Govern(certificate.Change{Kind: certificate.ChangeSetPeriod, Name: engineer.Principal(), Period: newPeriodFromNow(lifetime)})
			own := f.signRequest(engineer, apitest.NewOpening(20))
			require.Value(f.streamAll([][]byte{own.Encode()}))
			f.IsHalted.Store(isHalted)
			time.Sleep(lifetime)
			if !isHalted {
				f.Govern(newRegistration("newcomer", "engineer"))
			}

			altered := *own
			altered.Resource += "0"
			for name, request := range map[string]*certificate.Request{"retry": own, "other content": &altered} {
				responses := require.Value(f.streamAll([][]byte{f.signRequest(engineer, *request).Encode()}))
				last := responses[len(responses)-1]
				require.Equal(t, name+": the presence of an entry", len(last.GetEntries()) > 0, request == own)
				for _, refusal := range last.GetRefusals() {
					require.Equal(t, name+": the refusal", refusal.GetRefusal().GetReason(), expectedReason)
				}
			}
		})
	}
}

func TestSuspendedSignerIsLimitedByCostAndLeavesOthersTheirDenials(t *testing.T) {
	for padding, maxCount := range map[int]uint64{0: 300, 1000: 170} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.suspendEngineer()
			f.Govern(newRegistration("newcomer", "engineer"), certificate.Change{Kind: certificate.ChangeSuspend, Name: "eng-0001"})
			request, logSize := apitest.NewOpening(20), f.LogSize()
			request.Justification = strings.Repeat("x", padding)
			for range 10 {
				var batch [][]byte
				for range 120 {
					batch = append(batch, f.signRequest(engineer, request).Encode())
				}
				for _, response := range require.Value(f.streamAll(append(batch, f.signRequest(apitest.NewSigner("eng-0001"), apitest.NewOpening(20)).Encode()))) {
					for _, refusal := range response.GetRefusals() {
						if refusal.GetTag() == uint64(len(batch)) {
							t.Errorf("eng-0001 got %v, expected a denial", refusal)
						}
					}
				}
				time.Sleep(time.Second)
			}
			if count := f.LogSize() - logSize; count > maxCount {
				t.Errorf("%d requests with %d bytes of padding were logged, expected at most %d", count, padding, maxCount)
			}
		})
	}
}
