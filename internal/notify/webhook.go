package notify

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	postTimeout     = 15 * time.Second
	firstRetryDelay = 100 * time.Millisecond
	maxRetryDelay   = 5 * time.Second
	// maxRetryAfter bounds the delay that a receiver may ask for.
	maxRetryAfter   = 5 * time.Minute
	maxResponseSize = 64 << 10
	// portableBodySize is the bound that Standard Webhooks recommends. A receiver may fail in any way above it.
	portableBodySize = 20_000
	// fullAttemptCount failures that the content may have caused lead to its summary.
	fullAttemptCount = 3
	// The sizes of a secret that Standard Webhooks allows, in bytes.
	minSecretSize, maxSecretSize = 24, 64
	// minWrappedLineLength is where `openssl base64` wraps. A shorter line ends a secret.
	minWrappedLineLength = 64
)

// Webhook is a receiver. No error names its URL, which chat tools use as a credential.
type Webhook struct {
	url        string
	signer     *standardwebhooks.Webhook
	httpClient *http.Client
}

// ValidateURL checks the address of a receiver.
func ValidateURL(address string) error {
	if parsed, err := url.Parse(address); err != nil || parsed.Host == "" || strings.Contains(address, " ") || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return errors.New("the webhook must be an http or https URL without spaces")
	}
	return nil
}

// parseSecret reads one secret in base64, with or without the prefix whsec_.
func parseSecret(text string) ([]byte, error) {
	lines := strings.Fields(strings.TrimPrefix(strings.TrimSpace(text), "whsec_"))
	if len(lines) > 1 && len(lines[0]) < minWrappedLineLength {
		return nil, errors.New("the file has several lines or words; expected one secret and nothing else")
	}
	secret, err := base64.StdEncoding.DecodeString(strings.Join(lines, ""))
	if err != nil {
		return nil, fmt.Errorf("the secret must be whsec_ and base64: %w", err)
	}
	if len(secret) < minSecretSize || len(secret) > maxSecretSize {
		return nil, fmt.Errorf("the secret has %d bytes, expected %d to %d; `openssl rand -base64 32` prints a new one", len(secret), minSecretSize, maxSecretSize)
	}
	return secret, nil
}

// NewWebhook returns the receiver at address. secretText is the contents of a secret file.
func NewWebhook(address, secretText string) (*Webhook, error) {
	secret, err := parseSecret(secretText)
	if err != nil {
		return nil, err
	}
	signer, err := standardwebhooks.NewWebhookRaw(secret)
	if err != nil {
		return nil, err
	}
	// A redirect would turn the POST into a GET, whose success would lose the event.
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	// HTTP/2 would send every retry on a connection that has gone silent.
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, IdleConnTimeout: postTimeout, TLSHandshakeTimeout: postTimeout, Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(true)
	return &Webhook{address, signer, &http.Client{Transport: transport, Timeout: postTimeout, CheckRedirect: refuseRedirect}}, ValidateURL(address)
}

// statusError is an answer other than a success.
type statusError struct {
	status     int
	retryAfter time.Duration
}

func (e *statusError) Error() string {
	return fmt.Sprintf("the receiver answered with status %d", e.status)
}

// deliver posts event until the receiver answers with a 2xx status, or ctx ends.
// If it refuses the content, the summary counts too, so that no requester can block later events.
func (w *Webhook) deliver(ctx context.Context, event *message, logger *slog.Logger) error {
	body, err := json.Marshal(event)
	summary, summaryErr := json.Marshal(event.summarize())
	reference, referenceErr := json.Marshal(event.summarize().removeNames())
	if err = errors.Join(err, summaryErr, referenceErr); err != nil {
		return err
	}
	backoff := wait.Backoff{Initial: firstRetryDelay, Max: maxRetryDelay}
	for attemptCount := 1; ; attemptCount++ {
		err := w.post(ctx, event.id, body)
		if err != nil && ctx.Err() == nil && needsSummary(err, len(body), attemptCount) {
			logger.Warn("cannot deliver an event; trying its summary", "index", event.Data.Index, "size", len(body), "error", err)
			if err = w.post(ctx, event.id, summary); err != nil && needsSummary(err, len(summary), attemptCount) {
				err = w.post(ctx, event.id, reference)
			}
		}
		if err == nil {
			logger.Info("delivered an event", "type", event.Type, "index", event.Data.Index)
			return nil
		}
		if ctx.Err() == nil {
			logger.Warn("cannot deliver an event; retrying", "index", event.Data.Index, "error", err)
		}
		pause := backoff.ComputeDelay(attemptCount - 1)
		if refusal, ok := errors.AsType[*statusError](err); ok {
			pause = max(pause, refusal.retryAfter)
		}
		if err := wait.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// needsSummary reports whether the content of a body of bodySize bytes may have caused err.
func needsSummary(err error, bodySize, attemptCount int) bool {
	isSuspect := bodySize > portableBodySize
	if refusal, ok := errors.AsType[*statusError](err); ok {
		switch {
		case refusal.status == http.StatusRequestEntityTooLarge:
			return true
		case refusal.status == http.StatusTooManyRequests, refusal.retryAfter > 0:
			return false
		case refusal.status == http.StatusBadRequest, refusal.status == http.StatusForbidden, refusal.status == http.StatusUnprocessableEntity:
			isSuspect = true // as from a content filter
		}
	}
	return isSuspect && attemptCount >= fullAttemptCount
}

func (w *Webhook) post(ctx context.Context, id string, body []byte) error {
	now := time.Now()
	signature, signErr := w.signer.Sign(id, now, body)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url, bytes.NewReader(body))
	if err = errors.Join(signErr, err); err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	response, err := w.httpClient.Do(request)
	if err != nil {
		return errors.Unwrap(err) // a *url.Error
	}
	defer func() { _ = response.Body.Close() }()                               // only read
	_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, maxResponseSize)) // lets the connection be reused
	if response.StatusCode/100 == 2 {
		return nil
	}
	return &statusError{response.StatusCode, min(parseRetryAfter(response.Header.Get("Retry-After")), maxRetryAfter)}
}

// parseRetryAfter reads seconds or an HTTP date. It returns 0 for anything else.
func parseRetryAfter(value string) time.Duration {
	if date, err := http.ParseTime(value); err == nil {
		return max(time.Until(date), 0)
	}
	seconds, _ := strconv.ParseUint(value, 10, 16)
	return time.Duration(seconds) * time.Second
}
