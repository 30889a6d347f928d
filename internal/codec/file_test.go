package codec

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestOversizedFileIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "large")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, 64<<20+1))
	if _, err := ReadTextFile(path); err == nil || !strings.Contains(err.Error(), path+" is larger than") {
		t.Errorf("ReadTextFile = %v, expected an error that names the file and the limit", err)
	}
}
