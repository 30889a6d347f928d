package archive

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// credentialProvider is a credentials.Provider that never blocks, because the S3 client calls it under a lock
// that ignores contexts. Call refresh before each request.
type credentialProvider struct {
	credentialContext *credentials.CredContext
	timeout           time.Duration

	mutex sync.Mutex
	// current is the last successful result.
	current credentialResult
	pending *credentialRetrieval
}

// credentialRetrieval is one call of readCredentials, which concurrent requests share.
type credentialRetrieval struct {
	startTime time.Time
	// maxAge is the age at which it is abandoned. Its credential_process may be waiting for a person and is not killed,
	// so maxAge doubles each time, and a day's outage leaves 11 processes.
	maxAge time.Duration
	done   chan struct{}
	err    error
}

// refresh waits for unexpired credentials, until ctx ends or their retrieval is older than p.timeout.
func (p *credentialProvider) refresh(ctx context.Context) error {
	retrieval := p.startRetrieval()
	if retrieval == nil {
		return nil
	}
	select {
	case <-retrieval.done:
		return retrieval.err
	case <-ctx.Done():
		return fmt.Errorf("wait for the archive credentials: %w", ctx.Err())
	case <-time.After(p.timeout - time.Since(retrieval.startTime)):
		return fmt.Errorf("no archive credentials within %s: the AWS profile's credential_process, SSO portal or file does not answer", p.timeout)
	}
}

// startRetrieval returns the pending retrieval or a new one, or nil if the current credentials have not expired.
func (p *credentialProvider) startRetrieval() *credentialRetrieval {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.current.expiry.IsExpired() {
		return nil
	}
	previousMaxAge := p.timeout
	if p.pending != nil {
		if previousMaxAge = p.pending.maxAge; time.Since(p.pending.startTime) < previousMaxAge {
			return p.pending
		}
	}
	p.pending = &credentialRetrieval{startTime: time.Now(), maxAge: 2 * previousMaxAge, done: make(chan struct{})}
	go p.runRetrieval(p.pending)
	return p.pending
}

func (p *credentialProvider) runRetrieval(retrieval *credentialRetrieval) {
	result, err := readCredentials(p.credentialContext)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pending == retrieval { // an abandoned retrieval must not replace a later result
		p.pending = nil
		if err == nil {
			p.current = result
		}
	}
	retrieval.err = err
	close(retrieval.done)
}

func (p *credentialProvider) getCurrent() credentialResult {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current
}

func (p *credentialProvider) Retrieve() (credentials.Value, error) { return p.getCurrent().value, nil }

func (p *credentialProvider) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return p.Retrieve()
}

// IsExpired disables the S3 client's own cache.
func (*credentialProvider) IsExpired() bool { return true }
