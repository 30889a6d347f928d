package archive

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestGoldenConfigLoads(t *testing.T) {
	expected := Config{URL: "https://s3.example.net/audit-logs/production", Region: "eu-west-1", IsReadOnly: true, RetentionDays: 90}
	if config := require.Value(LoadConfig("testdata")); config != expected {
		t.Errorf("LoadConfig returned %+v, expected %+v", config, expected)
	}
}
