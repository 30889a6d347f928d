package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// The S3 client splits a credential_process at every space, and refuses one without an argument. So this file runs it.

var (
	quotedPattern   = regexp.MustCompile(`"[^"]*"|'[^']*'`)
	argumentPattern = regexp.MustCompile(`(?:` + quotedPattern.String() + `|[^\s"'])+`)
)

// findCredentialProcess returns the credential_process of the selected AWS profile. It returns "" if the
// profile has none, or has a source that takes precedence, or a file is malformed, which the S3 client reports.
func findCredentialProcess() string {
	profile := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	configSections := []string{"profile " + profile}
	if profile == "default" {
		configSections = append(configSections, profile)
	}
	settings := make(map[string]string)
	for _, source := range []struct {
		path         string
		sectionNames []string
	}{
		{getAWSFilePath("AWS_CONFIG_FILE", "config"), configSections},
		{getAWSFilePath("AWS_SHARED_CREDENTIALS_FILE", "credentials"), []string{profile}},
	} {
		file, err := ini.LoadSources(ini.LoadOptions{Loose: true, PreserveSurroundedQuote: true}, source.path)
		if err != nil {
			return ""
		}
		if index := slices.IndexFunc(source.sectionNames, file.HasSection); index >= 0 {
			for _, key := range file.Section(source.sectionNames[index]).Keys() {
				settings[key.Name()] = key.Value()
			}
		}
	}
	for name, value := range settings {
		if value != "" && (name == "aws_access_key_id" || name == "aws_secret_access_key" || strings.HasPrefix(name, "sso_")) {
			return ""
		}
	}
	return settings["credential_process"]
}

// getAWSFilePath returns the value of an environment variable, or else fileName in ~/.aws, or "" without a home directory.
func getAWSFilePath(variable, fileName string) string {
	home, err := os.UserHomeDir()
	if path := os.Getenv(variable); path != "" || err != nil {
		return path
	}
	return filepath.Join(home, ".aws", fileName)
}

// splitCommand splits commandLine at the spaces outside quotes. A backslash is an ordinary character, as in a Windows path.
func splitCommand(commandLine string) ([]string, error) {
	arguments := argumentPattern.FindAllString(commandLine, -1)
	if len(arguments) == 0 || strings.TrimSpace(argumentPattern.ReplaceAllString(commandLine, "")) != "" {
		return nil, errors.New("credential_process is empty or has an unclosed quote")
	}
	for i := range arguments {
		arguments[i] = quotedPattern.ReplaceAllStringFunc(arguments[i], func(quoted string) string { return quoted[1 : len(quoted)-1] })
	}
	return arguments, nil
}

// runCredentialProcess runs commandLine without a shell. Its errors omit the arguments and the output, which may hold secrets.
func runCredentialProcess(commandLine string) (result credentialResult, err error) {
	arguments, err := splitCommand(commandLine)
	if err != nil {
		return result, err
	}
	output, err := exec.CommandContext(context.Background(), arguments[0], arguments[1:]...).Output() //nolint:gosec // the operator's own profile names it
	if err != nil {
		return result, fmt.Errorf("credential_process: %w", err)
	}
	var parsed struct {
		AccessKeyID     string    `json:"AccessKeyId"`
		SecretAccessKey string    `json:"SecretAccessKey"`
		SessionToken    string    `json:"SessionToken"`
		Expiration      time.Time `json:"Expiration"`
	}
	if json.Unmarshal(output, &parsed) != nil || parsed.AccessKeyID == "" || parsed.SecretAccessKey == "" {
		return result, errors.New("credential_process printed no JSON object with AccessKeyId and SecretAccessKey")
	}
	result.value = credentials.Value{
		AccessKeyID: parsed.AccessKeyID, SecretAccessKey: parsed.SecretAccessKey, SessionToken: parsed.SessionToken,
		Expiration: parsed.Expiration, SignerType: credentials.SignatureV4,
	}
	result.expiry.SetExpiration(parsed.Expiration, credentials.DefaultExpiryWindow)
	return result, nil
}
