package certificate_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// The TypeScript verifier refuses such a file.
func TestCouncilFileWithAKeyInAnotherCaseIsRefused(t *testing.T) {
	data := bytes.Replace(require.Value(chaintest.New(t, 4).Council.MarshalJSON()), []byte("\"genesis\""), []byte("\"Genesis\""), 1)
	if _, err := certificate.ParseCouncil(data); err == nil || !strings.Contains(err.Error(), "Genesis") {
		t.Errorf("got %v, expected a refusal of the key Genesis", err)
	}
}
