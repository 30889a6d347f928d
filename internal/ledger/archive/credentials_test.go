package archive

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	credentialsFileVariable = "AWS_SHARED_CREDENTIALS_FILE"
	validProfile            = "[default]\naws_access_key_id=a\naws_secret_access_key=b\n"
)

// clearCredentials also enters an empty home directory.
func clearCredentials(t *testing.T) {
	t.Helper()
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_PROFILE", "AWS_CONFIG_FILE", credentialsFileVariable} {
		t.Setenv(name, "")
	}
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Chdir(home)
}

func TestUnusableCredentialsAreReported(t *testing.T) {
	for _, test := range []struct {
		name, variable, value, path, text, expected string
		isSent                                      bool
	}{
		{name: "key ID only", variable: "AWS_ACCESS_KEY_ID", value: "a", expected: "only one of"},
		{name: "secret only", variable: "AWS_SECRET_ACCESS_KEY", value: "SECRET-VALUE", expected: "only one of"},
		{name: "missing file", variable: credentialsFileVariable, value: "missing", expected: "missing: no such file"},
		{name: "malformed file", variable: credentialsFileVariable, value: "file", path: "file", text: "[default]\nSECRET-VALUE\n", expected: "delimiter not found"},
		{name: "open quote", variable: credentialsFileVariable, value: "file", path: "file", text: "[default]\nkey=`SECRET-VALUE\n", expected: "missing closing"},
		{name: "empty profile", variable: credentialsFileVariable, value: "file", path: "file", text: "[default]\n", expected: "no aws_access_key_id"},
		{name: "unknown profile", variable: "AWS_PROFILE", value: "unknown", path: ".aws/credentials", text: validProfile, expected: "no such profile"},
		{name: "malformed default file", path: ".aws/credentials", text: "[default\n", expected: "unclosed section", isSent: true},
		{name: "none", expected: "anonymous request", isSent: true},
		{name: "valid", path: ".aws/credentials", text: validProfile, expected: "Access Denied", isSent: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			var isSent atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				isSent.Store(true)
				writer.WriteHeader(http.StatusForbidden)
			}))
			defer server.Close()
			clearCredentials(t)
			if test.variable != "" {
				t.Setenv(test.variable, test.value)
			}
			if test.path != "" {
				require.NoError(t, os.Mkdir(".aws", 0o700))
				require.NoError(t, os.WriteFile(test.path, []byte(test.text), 0o600))
			}
			_, err := newFixture(t, server.URL+"/bucket", 1).archive.FindSegment(t.Context(), 0)
			if !IsRefusal(err) || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "SECRET-VALUE") || isSent.Load() != test.isSent {
				t.Errorf("got %v with isSent %t, expected a refusal with %q, without the secret, and isSent %t", err, isSent.Load(), test.expected, test.isSent)
			}
		})
	}
}

func TestArchiverReportsCredentialsBeforeFirstUpload(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	clearCredentials(t)
	t.Setenv(credentialsFileVariable, "file")
	f := newFixture(t, server.URL+"/bucket", 1)
	f.store = f.openStore(memdisk.New(2)) // it has no segment
	archiver := f.newArchiver(Config{})
	if err := archiver.Synchronize(t.Context()); err == nil || !strings.Contains(err.Error(), "credentials") {
		t.Errorf("Synchronize = %v, expected an error about the credentials", err)
	}
	require.NoError(t, os.WriteFile("file", []byte(validProfile), 0o600))
	require.NoError(t, archiver.Synchronize(t.Context()))
}

func TestBlockedCredentialProcessBlocksNoRequest(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	clearCredentials(t)
	t.Setenv(credentialsFileVariable, "file")
	require.NoError(t, os.WriteFile("file", []byte("[default]\ncredential_process=sh blocked.sh\n"), 0o600))
	// The process ends when the test's directory is removed.
	require.NoError(t, os.WriteFile("blocked.sh", []byte("while [ -e blocked.sh ]; do sleep 1; done\n"), 0o600))
	archive := require.Value(openArchive(Config{URL: server.URL + "/bucket"}, certificate.Hash{}, time.Hour))
	for name, sendRequest := range map[string]func(context.Context) error{
		"list": func(ctx context.Context) error { _, err := archive.FindSegment(ctx, 0); return err },
		"get": func(ctx context.Context) error {
			_, err := (&objectReader{archive: archive, ctx: ctx, object: Object{Size: 1}}).ReadAt(make([]byte, 1), 0)
			return err
		},
		"put": func(ctx context.Context) error {
			return archive.putObject(ctx, "name", strings.NewReader("a"), 1, false)
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		if err := sendRequest(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s = %v, expected the error of its context", name, err)
		}
		cancel()
	}

	archive = require.Value(openArchive(Config{URL: server.URL + "/bucket"}, certificate.Hash{}, 100*time.Millisecond))
	_, err := archive.FindSegment(t.Context(), 0)
	if err == nil || !strings.Contains(err.Error(), "credential_process") {
		t.Fatalf("FindSegment = %v, expected a timeout that names credential_process", err)
	}
	// A corrected file is used although the first process never ends.
	require.NoError(t, os.WriteFile("file", []byte(validProfile), 0o600))
	require.WaitUntil(t, time.Minute, "a request reaches the server", func() bool {
		_, err := archive.FindSegment(t.Context(), 0)
		return getStatus(err) == http.StatusNotFound
	})
}

func TestProcessCredentialsAreCachedUntilExpiration(t *testing.T) {
	clearCredentials(t)
	t.Setenv(credentialsFileVariable, "file")
	require.NoError(t, os.WriteFile("file", []byte("[default]\ncredential_process=cat output\n"), 0o600))
	provider := &credentialProvider{timeout: time.Hour}
	for _, step := range []struct{ keyID, year, expected string }{{"a", "2000", "a"}, {"b", "2200", "b"}, {"c", "2200", "b"}} {
		output := `{"AccessKeyId":"` + step.keyID + `","SecretAccessKey":"s","Expiration":"` + step.year + `-01-01T00:00:00Z"}`
		require.NoError(t, os.WriteFile("output", []byte(output), 0o600))
		require.NoError(t, provider.refresh(t.Context()))
		require.Equal(t, "key ID", require.Value(provider.Retrieve()).AccessKeyID, step.expected)
	}
}
