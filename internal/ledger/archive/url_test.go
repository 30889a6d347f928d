package archive

import (
	"context"
	"errors"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestRegionComesFromTheConfigurationOrTheURL(t *testing.T) {
	// The client knows its region without a request, and this context would prevent one.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for config, expected := range map[Config]string{
		{URL: "https://s3.eu-west-1.amazonaws.com/bucket"}:                       "eu-west-1",
		{URL: "https://s3.dualstack.us-gov-west-1.amazonaws.com/bucket"}:         "us-gov-west-1",
		{URL: "https://s3.eu-west-1.amazonaws.com/bucket", Region: "eu-north-1"}: "eu-north-1",
		{URL: "https://s3.amazonaws.com/bucket"}:                                 defaultRegion,
		{URL: "https://s3.example.net/bucket"}:                                   defaultRegion,
	} {
		archive := require.Value(Open(config, certificate.Hash{}))
		require.Equal(t, "the region of "+config.URL, require.Value(archive.client.GetBucketLocation(ctx, archive.bucket)), expected)
	}
}

// Open makes no request.
func TestPlainHTTPNeedsLoopbackOrAnOption(t *testing.T) {
	for rawURL, isRefused := range map[string]bool{
		"http://s3.example.net/bucket":        true,
		"HTTP://192.0.2.1:9000/bucket":        true,
		"http://127.0.0.1.example.net/bucket": true,
		"http://127.0.0.1:9000/bucket":        false,
		"http://[::1]:9000/bucket":            false,
		"http://localhost/bucket":             false,
		"https://s3.example.net/bucket":       false,
	} {
		if _, err := Open(Config{URL: rawURL}, certificate.Hash{}); errors.Is(err, ErrPlainHTTP) != isRefused || !isRefused && err != nil {
			t.Errorf("Open(%q) = %v, expected a refusal: %t", rawURL, err, isRefused)
		}
		config := require.Value(ParseConfig([]byte(`{"url": "` + rawURL + `", "allow_plain_http": true}`)))
		require.Value(Open(config, certificate.Hash{}))
	}
}
