package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

var errCredentials = errors.New("no usable archive credentials")

// credentialProvider reads the environment, and then the AWS shared files. It fails if the environment
// names credentials that are unusable. If it names none and the default files have none, requests are anonymous.
type credentialProvider struct {
	credentials.FileAWSCredentials
	// fileErr is the reason for the last anonymous result.
	fileErr atomic.Pointer[error]
}

func (p *credentialProvider) Retrieve() (credentials.Value, error) {
	return p.RetrieveWithCredContext(nil)
}

func (p *credentialProvider) RetrieveWithCredContext(credentialContext *credentials.CredContext) (credentials.Value, error) {
	value, _ := new(credentials.EnvAWS).RetrieveWithCredContext(credentialContext) // it never fails
	if (value.AccessKeyID == "") != (value.SecretAccessKey == "") {
		return credentials.Value{}, fmt.Errorf("%w: only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set", errCredentials)
	}
	if value.AccessKeyID != "" {
		return value, nil
	}
	value, err := p.FileAWSCredentials.RetrieveWithCredContext(credentialContext)
	if err == nil && value.AccessKeyID != "" && value.SecretAccessKey != "" {
		return value, nil
	}
	path, profile := os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), os.Getenv("AWS_PROFILE")
	err = fmt.Errorf("%w: AWS_ACCESS_KEY_ID is not set, and profile %q of %q fails: %s",
		errCredentials, cmp.Or(profile, "default"), cmp.Or(path, "~/.aws/credentials"), describeProfileError(path, err))
	if path != "" || profile != "" {
		return credentials.Value{}, err
	}
	p.fileErr.Store(&err)
	return credentials.Value{SignerType: credentials.SignatureAnonymous}, nil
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

// checkCredentials returns the error with which every request would fail before it is sent.
func (a *Archive) checkCredentials(ctx context.Context) error {
	result := make(chan error, 1)
	go func() { // a profile's credential_process can block
		_, err := a.client.GetCreds()
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// anonymousRefusalTransport replaces the refusal of an anonymous request with the reason why it was anonymous.
type anonymousRefusalTransport struct {
	http.RoundTripper
	provider *credentialProvider
}

func (t anonymousRefusalTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	fileErr := t.provider.fileErr.Load()
	if err != nil || fileErr == nil || request.Header.Get("Authorization") != "" ||
		response.StatusCode != http.StatusUnauthorized && response.StatusCode != http.StatusForbidden {
		return response, err
	}
	_ = response.Body.Close()
	return nil, fmt.Errorf("the server refused an anonymous request with status %d: %w", response.StatusCode, *fileErr)
}
