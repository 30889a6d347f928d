package enforce_test

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/enforce"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestGuardsThatShareADirectoryWarnOfNoLoggedResult(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		directory, approval := filepath.Join(t.TempDir(), "results"), f.requestStop()
		guards := []*enforce.Guard{f.guard, f.newGuard(client.Options{})}
		var log bytes.Buffer
		logger := newLogger(&log)
		guards[0].Logger, guards[1].Logger = logger, logger
		require.NoError(t, guards[0].StoreResultsIn(directory))
		redeemed := require.Value(guards[0].Redeem(apitest.NewContext(t), approval.Certificate.Encode(), "pump.stop", "pump/east/0001"))
		f.IsHalted.Store(true)
		guards[0].QueueResult(redeemed, enforce.Result{HasSucceeded: true})
		require.NoError(t, guards[1].StoreResultsIn(directory))
		f.IsHalted.Store(false)
		require.NoError(t, guards[1].FlushResults(apitest.NewContext(t)))
		f.checkResult(approval, "succeeded")
		if text := log.String(); strings.Contains(text, "level=WARN") || !strings.Contains(text, "no_open_attempt") {
			t.Errorf("the guards logged %q, expected the denial of one copy and no warning", text)
		}
	})
}
