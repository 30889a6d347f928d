package changeset

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// Reviewers find the parts of a governance request by these IDs, whichever version uploaded them.
func TestUploadIDMatchesGoldenValue(t *testing.T) {
	const expected = "01a2b3c4-d5e6-7818-b40a-70003ef4a614"
	requestID := require.Value(certificate.ParseRequestID("01a2b3c4-d5e6-7000-8000-0123456789ab"))
	if id := DeriveUploadID(requestID, 258); id.String() != expected {
		t.Errorf("the ID of part 258 is %s, expected %s", id, expected)
	}
}
