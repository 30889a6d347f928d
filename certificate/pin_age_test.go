package certificate_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/pinfile"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/testutil/virtualtime"
)

func TestVerifierRefusesACouncilFileThatIsNotConfirmed(t *testing.T) {
	var genesis, rotated *certificate.Council
	var retired, latest *certificate.Certificate
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		c := council.Connect(client.Options{})
		retired = apitest.Submit(t, c, "eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved).Certificate
		council.RotateKeys()
		latest = apitest.Submit(t, c, "eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved).Certificate
		genesis, rotated = council.Pinned, council.Latest()
	})
	virtualtime.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(genesis.Genesis().Time.Time()))
		path := filepath.Join(t.TempDir(), "council.json")
		require.Value(pinfile.Store(path, genesis, time.Time{}))
		pinned := require.Value(certificate.LoadCouncil(path))
		verifier := certificate.NewVerifier(pinned)
		checkVerification := func(proof *certificate.Certificate, expected error) {
			t.Helper()
			if err := verifier.Verify(proof); !errors.Is(err, expected) {
				t.Fatalf("got %v, expected %v", err, expected)
			}
		}
		parsed := require.Value(certificate.ParseCouncil(require.Value(os.ReadFile(path))))
		checkVerification(retired, nil)
		require.NoError(t, certificate.NewVerifier(parsed).Verify(retired))
		time.Sleep(client.DefaultMaxPinAge + time.Hour)
		for proof, council := range map[*certificate.Certificate]*certificate.Council{retired: parsed, latest: require.Value(parsed.Follow(rotated.Transitions()...))} {
			require.Equal(t, "whether a parsed council is stale", errors.Is(certificate.NewVerifier(council).Verify(proof), certificate.ErrStalePin), true)
			require.NoError(t, certificate.NewVerifierWithMaxPinAge(council, certificate.NoMaxPinAge).Verify(proof))
		}
		checkVerification(retired, client.ErrStalePin)
		checkVerification(latest, client.ErrStalePin)
		require.NoError(t, certificate.NewVerifierWithMaxPinAge(pinned, 2*client.DefaultMaxPinAge).Verify(retired))

		require.Value(pinfile.Store(path, genesis, time.Now().Add(24*time.Hour)))
		checkVerification(retired, client.ErrStalePin)

		// A running verifier reads the renewed files, with their membership change.
		require.Value(pinfile.Store(path, rotated, time.Now()))
		checkVerification(retired, certificate.ErrSupersededMembership)
		checkVerification(latest, nil)
		require.NoError(t, certificate.NewVerifier(require.Value(pinned.Follow(rotated.Transitions()...))).Verify(latest))
	})
}

func TestRunningVerifierFollowsAnUpdateOfItsFile(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		path := filepath.Join(t.TempDir(), "council.json")
		require.Value(pinfile.Store(path, council.Pinned, time.Now()))
		verifier := certificate.NewVerifier(require.Value(certificate.LoadCouncil(path)))
		retired := apitest.Submit(t, council.Connect(client.Options{}), "eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved).Certificate
		require.NoError(t, verifier.Verify(retired))

		council.RotateKeys()
		require.Value(pinfile.Store(path, council.Latest(), time.Now()))
		time.Sleep(time.Second)
		if err := verifier.Verify(retired); !errors.Is(err, certificate.ErrSupersededMembership) {
			t.Errorf("got the error %v for a certificate of the retired keys, expected ErrSupersededMembership", err)
		}
	})
}
