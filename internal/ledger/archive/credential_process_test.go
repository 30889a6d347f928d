package archive

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// writeCredentialHelper creates a program with a space in its path, whose key ID is its arguments joined by "+".
func writeCredentialHelper(t *testing.T) {
	t.Helper()
	clearCredentials(t)
	require.NoError(t, errors.Join(os.Mkdir(".aws", 0o700), os.Mkdir("my tools", 0o700)))
	script := "#!/bin/sh\nIFS=+\nprintf '{\"Version\": 1, \"AccessKeyId\": \"id+%s\", \"SecretAccessKey\": \"s\"}' \"$*\"\n"
	require.NoError(t, os.WriteFile("my tools/helper", []byte(script), 0o700))
}

func TestCredentialProcessAcceptsQuotes(t *testing.T) {
	for _, test := range []struct{ name, profile, config, credentials, expected string }{
		{name: "no argument", credentials: "[default]\ncredential_process = \"./my tools/helper\"\n", expected: "id+"},
		{name: "arguments", config: "[default]\ncredential_process = \"./my tools/helper\" --role=\"a b\" 'c d' e&f\n", expected: "id+--role=a b+c d+e&f"},
		{name: "named profile", profile: "log", config: "[default]\naws_access_key_id = a\n[profile log]\ncredential_process = './my tools/helper' log\n", expected: "id+log"},
		{
			name: "credentials file first", expected: "id+second",
			config: "[default]\ncredential_process = './my tools/helper' first\n", credentials: "[default]\ncredential_process = './my tools/helper' second\n",
		},
		{name: "static keys first", config: "[default]\ncredential_process = './my tools/helper'\n", credentials: validProfile, expected: "a"},
	} {
		t.Run(test.name, func(t *testing.T) {
			writeCredentialHelper(t)
			t.Setenv("AWS_PROFILE", test.profile)
			require.NoError(t, errors.Join(os.WriteFile(".aws/config", []byte(test.config), 0o600), os.WriteFile(".aws/credentials", []byte(test.credentials), 0o600)))
			require.Equal(t, "key ID", require.Value(readCredentials(nil)).value.AccessKeyID, test.expected)
		})
	}
}

func TestFailedCredentialProcessIsReportedWithoutItsSecrets(t *testing.T) {
	for commandLine, expected := range map[string]string{
		`"./my tools/helper SECRET-VALUE`:   "unclosed quote",
		`"./my tools/missing" SECRET-VALUE`: "no such file",
		`echo SECRET-VALUE`:                 "printed no JSON",
		`false SECRET-VALUE`:                "exit status 1",
	} {
		writeCredentialHelper(t)
		require.NoError(t, os.WriteFile(".aws/config", []byte("[default]\ncredential_process = "+commandLine+"\n"), 0o600))
		if _, err := readCredentials(nil); !errors.Is(err, errCredentials) || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "SECRET-VALUE") {
			t.Errorf("%s gives %v, expected %q without the secret", commandLine, err, expected)
		}
	}
}
