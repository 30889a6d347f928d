package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

var errCredentials = errors.New("no usable archive credentials")

type credentialResult struct {
	value credentials.Value
	// expiry is in the past if the source gave no time, so that each request reads it again.
	expiry credentials.Expiry
	// fileErr is the reason why value is anonymous.
	fileErr error
}

// readCredentials reads the environment, and then the AWS shared files, which can block forever. It fails if the environment
// names credentials that are unusable. If it names none and the default files have none, requests are anonymous.
func readCredentials(credentialContext *credentials.CredContext) (credentialResult, error) {
	value, _ := new(credentials.EnvAWS).RetrieveWithCredContext(credentialContext) // it never fails
	if (value.AccessKeyID == "") != (value.SecretAccessKey == "") {
		return credentialResult{}, fmt.Errorf("%w: only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set", errCredentials)
	}
	if value.AccessKeyID != "" {
		return credentialResult{value: value}, nil
	}
	if commandLine := findCredentialProcess(); commandLine != "" {
		result, err := runCredentialProcess(commandLine)
		if err != nil {
			return credentialResult{}, fmt.Errorf("%w: %w", errCredentials, err)
		}
		return result, nil
	}
	var files credentials.FileAWSCredentials
	value, err := files.RetrieveWithCredContext(credentialContext)
	if err == nil && value.AccessKeyID != "" && value.SecretAccessKey != "" {
		return credentialResult{value: value, expiry: files.Expiry}, nil
	}
	path, profile := os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), os.Getenv("AWS_PROFILE")
	err = fmt.Errorf("%w: AWS_ACCESS_KEY_ID is not set, and profile %q of %q fails: %s",
		errCredentials, cmp.Or(profile, "default"), cmp.Or(path, "~/.aws/credentials"), describeProfileError(path, err))
	if path != "" || profile != "" {
		return credentialResult{}, err
	}
	return credentialResult{value: credentials.Value{SignerType: credentials.SignatureAnonymous}, fileErr: err}, nil
}

// describeProfileError omits the text that a syntax error quotes, which may be a secret key. err is nil for a profile without keys.
func describeProfileError(path string, err error) string {
	if _, statErr := os.Stat(path); path != "" && statErr != nil {
		return statErr.Error()
	}
	if _, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return err.Error()
	}
	if err == nil {
		return "it has no aws_access_key_id and aws_secret_access_key"
	}
	message := err.Error()
	if strings.HasPrefix(message, "section ") {
		return "there is no such profile"
	}
	return strings.TrimSpace(message[:strings.IndexAny(message+":", ":\"'`")])
}

// anonymousRefusalTransport replaces the refusal of an anonymous request with the reason why it was anonymous.
type anonymousRefusalTransport struct {
	http.RoundTripper
	provider *credentialProvider
}

func (t anonymousRefusalTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	fileErr := t.provider.getCurrent().fileErr
	if err != nil || fileErr == nil || request.Header.Get("Authorization") != "" ||
		response.StatusCode != http.StatusUnauthorized && response.StatusCode != http.StatusForbidden {
		return response, err
	}
	_ = response.Body.Close()
	return nil, fmt.Errorf("the server refused an anonymous request with status %d: %w", response.StatusCode, fileErr)
}
