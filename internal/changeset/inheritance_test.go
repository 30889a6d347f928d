package changeset

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestCommonPrefixSplitsNoCharacter(t *testing.T) {
	require.Equal(t, "prefix", findCommonPrefix([]string{"dam/\u00e4/1", "dam/\u00f6", "dam/\u00e4"}), "dam/")
}
