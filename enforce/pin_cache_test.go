package enforce

import (
	"bytes"
	"errors"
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

func TestSettledPinIsReadAgainOnlyAfterItChanges(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		path, modifiedAt := filepath.Join(t.TempDir(), "council.json"), time.Now().Add(-time.Minute)
		require.Value(pinfile.Store(path, council.Pinned, time.Now()))
		data := require.Value(os.ReadFile(path))
		damaged := bytes.Repeat([]byte("x"), len(data))
		writeFile := func(path string, data []byte, modifiedAt time.Time) {
			require.NoError(t, errors.Join(os.WriteFile(path, data, 0o600), os.Chtimes(path, modifiedAt, modifiedAt)))
		}
		guard := New(council.Connect(client.Options{}), apitest.NewSigner("device-0"), path)
		for name, test := range map[string]struct {
			firstModifiedAt time.Time
			change          func()
			isRead          bool
		}{
			"the same metadata": {modifiedAt, func() { writeFile(path, damaged, modifiedAt) }, false},
			"a recent write":    {time.Now(), func() { writeFile(path, damaged, time.Now()) }, true},
			"another time":      {modifiedAt, func() { writeFile(path, damaged, modifiedAt.Add(time.Second)) }, true},
			"another size":      {modifiedAt, func() { writeFile(path, damaged[1:], modifiedAt) }, true},
			"another file": {modifiedAt, func() {
				writeFile(path+".new", damaged, modifiedAt)
				require.NoError(t, os.Rename(path+".new", path))
			}, true},
		} {
			writeFile(path, data, test.firstModifiedAt)
			require.Value(guard.loadPin())
			test.change()
			_, err := guard.loadPin()
			require.Equal(t, "whether the damage is found after "+name, err != nil, test.isRead)
		}
	})
}
