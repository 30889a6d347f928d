package memberdir

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestDeletedKeysDirectoryIsRestored(t *testing.T) {
	path := t.TempDir()
	_, _, err := GenerateKeys(path)
	require.NoError(t, err)
	generation := require.Value(LoadKeyGenerations(path))[0]
	require.NoError(t, os.RemoveAll(filepath.Join(path, KeysDirectory)))
	_, err = generation.RestoreFiles(path)
	require.NoError(t, err)
	if actual := require.Value(LoadKeyGenerations(path)); !reflect.DeepEqual(actual, []KeyGeneration{generation}) {
		t.Errorf("the %d restored generations differ from the deleted one", len(actual))
	}
}

func TestKeysAreRestoredBesideNewKeysWithTheirNumber(t *testing.T) {
	path := t.TempDir()
	var expected []KeyGeneration
	for range 2 {
		require.NoError(t, os.RemoveAll(filepath.Join(path, KeysDirectory)))
		_, _, err := GenerateKeys(path)
		require.NoError(t, err)
		expected = append(require.Value(LoadKeyGenerations(path)), expected...)
	}
	for range 2 { // the second call must add no copy
		require.Value(expected[1].RestoreFiles(path))
	}
	expected[1].Number = 1
	if actual := require.Value(LoadKeyGenerations(path)); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the directory has %d generations, expected the new keys as 0 and the deleted keys as 1", len(actual))
	}
}
