package enforce

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/pinfile"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestPinIsParsedOnlyAfterItChanges(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		path := filepath.Join(t.TempDir(), "council.json")
		require.Value(pinfile.Store(path, council.Pinned, time.Now()))
		guard := New(council.Connect(client.Options{}), apitest.NewSigner("device-0"), path)
		first, data := require.Value(guard.loadPin()), require.Value(os.ReadFile(path))
		require.Equal(t, "the council of an unchanged file is reused", require.Value(guard.loadPin()) == first, true)

		require.NoError(t, os.WriteFile(path, data[1:], 0o600))
		for range 2 {
			if _, err := guard.loadPin(); err == nil {
				t.Error("loadPin accepted a damaged file")
			}
		}
		require.NoError(t, os.WriteFile(path, append(data, '\n'), 0o600))
		require.Equal(t, "the council of a changed file is reused", require.Value(guard.loadPin()) == first, false)
	})
}
