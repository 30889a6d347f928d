package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/pinfile"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestCachedConfirmationSavesConnectionsUntilItExpires(t *testing.T) {
	cacheDirectory := t.TempDir()
	t.Setenv("XDG_CACHE_HOME", cacheDirectory)
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		flags := councilFlags{councilPath: filepath.Join(t.TempDir(), "council.json"), maxPinAge: pinfile.DefaultMaxAge}
		require.Value(pinfile.Store(flags.councilPath, council.Pinned, time.Time{}))
		require.Value(flags.loadCouncil())
		checkRequest := func(description string, isCached bool) {
			cache, previousCount := confirmationCache{}, council.ConnectionCount.Load()
			councilClient := cache.newClient(&flags, client.Options{Site: apitest.HomeSite, Dial: council.Dial})
			result := apitest.Submit(t, councilClient, "eng-0000", apitest.NewOpening(20), certificate.OutcomeApproved)
			councilClient.Close()
			cache.storeConfirmation(councilClient)
			require.NoError(t, certificate.NewVerifier(council.Pinned).Verify(result.Certificate))
			if count := council.ConnectionCount.Load() - previousCount; (count == 1) != isCached {
				t.Errorf("%s: %d connections, expected only one: %t", description, count, isCached)
			}
			time.Sleep(time.Second)
		}
		council.RotateKeys()
		checkRequest("no cache", false)
		checkRequest("recent cache", true)
		time.Sleep(client.ConfirmationLifetime)
		checkRequest("expired cache", false)
		path := require.Value(filepath.Glob(filepath.Join(cacheDirectory, "bulwark", "*.council.json")))[0]
		require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
		checkRequest("damaged cache", false)
		checkRequest("replaced cache", true)
	})
}

func TestRequestFromAFastClockCachesTheMembersTime(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		flags := councilFlags{councilPath: filepath.Join(t.TempDir(), "council.json"), maxPinAge: pinfile.DefaultMaxAge}
		require.Value(pinfile.Store(flags.councilPath, council.Pinned, time.Time{}))
		require.Value(flags.loadCouncil())
		memberTime, cache := time.Now(), confirmationCache{}
		council.SuspendHosts(2 * time.Hour)
		council.WallClockLag.Store(int64(2 * time.Hour))
		councilClient := cache.newClient(&flags, client.Options{Dial: council.Dial})
		require.Value(councilClient.UpdateCouncil(apitest.NewContext(t)))
		councilClient.Close()
		cache.storeConfirmation(councilClient)
		if _, recorded := cache.file.Load(); recorded.Time.Sub(memberTime).Abs() > time.Minute {
			t.Errorf("the cache has the time %s, expected the members' time %s", recorded.Time, memberTime)
		}
	})
}
