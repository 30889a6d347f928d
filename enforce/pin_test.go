package enforce_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/pinfile"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

func (f *fixture) checkPinIsLatest() {
	f.t.Helper()
	if stored := require.Value(certificate.LoadCouncil(f.pinPath)).Membership(); stored.Hash() != f.Latest().Membership().Hash() {
		f.t.Errorf("the file has membership %d (%s), expected %s", stored.Sequence(), stored.Hash(), f.Latest().Membership().Hash())
	}
}

func TestMembershipChangesAreFollowedAndStored(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		before := f.approve()
		f.RotateKeys()
		f.RotateKeys()
		require.NoError(t, f.redeem(f.approve()))
		f.checkPinIsLatest()
		f.RotateKeys()
		require.NoError(t, f.redeem(before))
		f.checkPinIsLatest()
	})
}

func TestPinExpiresUnlessConfirmed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.guard.MaxPinAge = time.Minute
		for range 3 {
			time.Sleep(40 * time.Second)
			require.NoError(t, f.guard.UpdatePin(apitest.NewContext(t)))
		}
		approval := f.approve()
		time.Sleep(61 * time.Second)
		if err := f.redeem(approval); !errors.Is(err, enforce.ErrStalePin) {
			t.Errorf("got %v, expected a stale pin", err)
		}
		f.updatePin()
		require.NoError(t, f.redeem(approval))
	})
}

// Earlier releases recorded no confirmation.
func TestPinWithoutRecordNeedsOneUpdate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.guard.MaxPinAge = 10 * time.Second
		time.Sleep(11 * time.Second)
		require.NoError(t, os.RemoveAll(f.pinPath+".confirmed"))
		approval := f.approve()
		err := f.redeem(approval)
		for _, expected := range []string{"`bulwark council update --membership HASH`", "no recorded confirmation", "upgrade"} {
			if !errors.Is(err, enforce.ErrStalePin) || !strings.Contains(err.Error(), expected) {
				t.Errorf("got %v, expected a stale pin with %q", err, expected)
			}
		}
		f.updatePin()
		require.NoError(t, f.redeem(approval))
	})
}

func TestModificationTimeDoesNotRenewPin(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.guard.MaxPinAge = 10 * time.Second
		time.Sleep(11 * time.Second)
		for _, modifiedAt := range []time.Time{time.Now(), time.Now().AddDate(1, 0, 0)} {
			require.NoError(t, os.Chtimes(f.pinPath, modifiedAt, modifiedAt))
			if err := f.redeem(f.approve()); !errors.Is(err, enforce.ErrStalePin) {
				t.Errorf("with the modification time %s got %v, expected a stale pin", modifiedAt, err)
			}
		}
		require.Value(pinfile.Store(f.pinPath, f.Pinned, time.Now().AddDate(1, 0, 0)))
		if err := f.redeem(f.approve()); !errors.Is(err, enforce.ErrStalePin) {
			t.Errorf("with a confirmation in the future got %v, expected a stale pin", err)
		}
	})
}

// A device that does not own the file may not set its times.
func TestRenewalLeavesCouncilFileUntouchedAndReportsFailure(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var log strings.Builder
		f.guard.MaxPinAge, f.guard.Logger = 10*time.Second, newLogger(&log)
		modifiedAt := time.Now().Truncate(time.Second)
		require.NoError(t, os.Chtimes(f.pinPath, modifiedAt, modifiedAt))
		for range 2 {
			time.Sleep(6 * time.Second)
			require.NoError(t, f.guard.UpdatePin(apitest.NewContext(t)))
		}
		if actual := require.Value(os.Stat(f.pinPath)).ModTime(); !actual.Equal(modifiedAt) {
			t.Errorf("the file's modification time is %s, expected %s", actual, modifiedAt)
		}
		f.breakPinLock()
		time.Sleep(6 * time.Second)
		require.NoError(t, f.guard.UpdatePin(apitest.NewContext(t)))
		if !strings.Contains(log.String(), "cannot renew the pin") {
			t.Errorf("got the log %q, expected a warning", log.String())
		}
	})
}

func (f *fixture) breakPinLock() {
	require.NoError(f.t, errors.Join(os.Remove(f.pinPath+".lock"), os.Symlink("missing/lock", f.pinPath+".lock")))
}

func TestPinThatCannotBeStoredDoesNotStopTheDevice(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.breakPinLock()
		var log strings.Builder
		f.guard.Logger = newLogger(&log)
		f.RotateKeys()
		require.NoError(t, f.redeem(f.approve()))
		if !strings.Contains(log.String(), "cannot store the new membership") {
			t.Errorf("got the log %q, expected a warning", log.String())
		}
	})
}

// The device missed a rotation. Member 0 answers first, from a second council that has the retired keys.
func TestRetiredKeysCertifyNothing(t *testing.T) {
	const forgedHost = "forged-"
	for name, test := range map[string]struct{ hasForgedTransition, isRecentlyConfirmed bool }{
		"under the retired membership": {false, false}, "with a forged transition": {true, false},
		"under the retired membership, recently confirmed": {false, true}, "with a forged transition, recently confirmed": {true, true},
	} {
		hasForgedTransition := test.hasForgedTransition
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				forger := apitest.Start(t, 4)
				if forger.Pinned.ID() != f.Pinned.ID() {
					t.Fatal("the second council has another ID")
				}
				if hasForgedTransition {
					members := slices.Clone(f.Pinned.Membership().Members())
					for i := range members {
						members[i].APIAddress = forgedHost + members[i].APIAddress
					}
					forger.Govern(certificate.Change{Kind: certificate.ChangeSetMembership, Membership: require.Value(certificate.NewMembership(1, members))})
				}
				forged := apitest.Submit(t, forger.Connect(client.Options{}), "eng-0000", apitest.NewOpening(99), certificate.OutcomeApproved).Certificate
				var confirmation client.Confirmation
				if test.isRecentlyConfirmed {
					confirmation = client.Confirmation{MembershipHash: f.Pinned.Membership().Hash(), Time: time.Now()}
				}
				f.RotateKeys()
				for _, member := range f.Members {
					member.SetFault(apitest.Fault{ResponseDelay: time.Second})
				}
				var log strings.Builder
				connectDevice := func() {
					deviceClient := client.New(require.Value(certificate.LoadCouncil(f.pinPath)), client.Options{
						Logger: newLogger(&log), Confirmation: confirmation,
						Dial: func(ctx context.Context, member certificate.Member) (net.Conn, error) {
							if member.ID == 0 || strings.HasPrefix(member.APIAddress, forgedHost) {
								return forger.Dial(ctx, member)
							}
							return f.Dial(ctx, member)
						},
					})
					t.Cleanup(deviceClient.Close)
					f.guard = enforce.New(deviceClient, apitest.NewSigner("device-0"), f.pinPath)
				}
				connectDevice()
				forgerLogSize := forger.LogSize()
				if err := f.redeem(forged); err == nil {
					t.Error("the forged approval was accepted")
				}
				// The device connects to no address that a forged transition names. Without a recent confirmation, it learns of the rotation first.
				if hasCertified := forger.LogSize() > forgerLogSize; !hasCertified && !hasForgedTransition && test.isRecentlyConfirmed {
					t.Error("the forger certified no redemption, so the test proves nothing")
				}
				f.checkPinIsLatest()
				require.NoError(t, f.redeem(f.approve()))
				if isReported := strings.Contains(log.String(), "forged membership change"); isReported != hasForgedTransition {
					t.Errorf("got the log %q, expected a report of a forged transition: %t", log.String(), hasForgedTransition)
				}
				f.checkPinIsLatest()
				connectDevice()
				if err := f.redeem(forged); !errors.Is(err, enforce.ErrInvalid) {
					t.Errorf("got %v, expected an invalid approval", err)
				}
				require.NoError(t, f.redeem(f.approve()))
			})
		})
	}
}

// Status 403 promises that the approval is unused.
func TestFailedVerificationAfterTheRedemptionIsNoRefusal(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		approval := f.approve()
		f.RotateKeys()
		refuser := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_ = connect.NewErrorWriter().Write(writer, request, bulwarkv1.NewRefusal(bulwarkv1.Reason_REASON_NOT_FOUND, "no such entry").AsError())
		})
		for _, member := range f.Members {
			member.SetFault(apitest.Fault{Handler: refuser, HandlerPath: bulwarkv1connect.CouncilServiceProveProcedure})
		}
		handler := f.guard.Middleware(func(*http.Request) (string, string) { return apitest.OpenAction, apitest.GateResource }, http.NotFoundHandler())
		f.checkUpload(handler, http.StatusServiceUnavailable, approval, "/", 0, nil)
		f.checkUpload(handler, http.StatusForbidden, approval, "/", 0, nil) // the guard now knows the membership, and redeems nothing
	})
}

// The device's clock is 2 h fast. After its correction, the record must not be 2 h younger than the confirmation.
func TestConfirmationFromAFastClockLastsNoLongerThanTheLimit(t *testing.T) {
	const lead = 2 * time.Hour
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.RotateKeys() // the guard stores every change
		startedAt := time.Now()
		f.SuspendHosts(lead)
		f.WallClockLag.Store(int64(lead))
		require.NoError(t, f.guard.UpdatePin(apitest.NewContext(t)))
		if recordedAt := pinfile.LoadConfirmation(f.pinPath).Time; recordedAt.Sub(startedAt).Abs() > time.Minute {
			t.Errorf("the device's record has the time %s, expected the members' time %s", recordedAt, startedAt)
		}
	})
}
