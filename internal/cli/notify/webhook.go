package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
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
)

// Webhook is a receiver. No error names its URL, which chat tools use as a credential.
type Webhook struct {
	url        string
	signer     *standardwebhooks.Webhook
	httpClient *http.Client
}

// ValidateURL checks the address of a receiver.
func ValidateURL(address string) error {
	if parsed, err := url.Parse(address); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return errors.New("the webhook must be an http or https URL")
	}
	return nil
}

// NewWebhook returns the receiver at address. secret is base64, with or without the prefix whsec_.
func NewWebhook(address, secret string) (*Webhook, error) {
	signer, err := standardwebhooks.NewWebhook(secret)
	if err != nil {
		return nil, fmt.Errorf("the secret must be whsec_ and base64: %w", err)
	}
	// A redirect would turn the POST into a GET, whose success would lose the event.
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Webhook{address, signer, &http.Client{Timeout: postTimeout, CheckRedirect: refuseRedirect}}, ValidateURL(address)
}

// deliver posts event until the receiver answers with a 2xx status, or ctx ends.
func (w *Webhook) deliver(ctx context.Context, event *message, logger *slog.Logger) error {
	body, err := json.Marshal(event)
	if err != nil {
		return err
	}
	backoff := wait.Backoff{Initial: firstRetryDelay, Max: maxRetryDelay}
	for retryCount := 0; ; retryCount++ {
		retryAfter, err := w.post(ctx, event.id, body)
		if err == nil {
			logger.Info("delivered an event", "type", event.Type, "index", event.Data.Index)
			return nil
		}
		if ctx.Err() == nil {
			logger.Warn("cannot deliver an event; retrying", "index", event.Data.Index, "error", err)
		}
		if err := wait.Sleep(ctx, max(backoff.ComputeDelay(retryCount), retryAfter)); err != nil {
			return err
		}
	}
}

func (w *Webhook) post(ctx context.Context, id string, body []byte) (retryAfter time.Duration, _ error) {
	now := time.Now()
	signature, signErr := w.signer.Sign(id, now, body)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url, bytes.NewReader(body))
	if err = errors.Join(signErr, err); err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	response, err := w.httpClient.Do(request)
	if err != nil {
		return 0, errors.Unwrap(err) // a *url.Error
	}
	defer func() { _ = response.Body.Close() }()                               // only read
	_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, maxResponseSize)) // lets the connection be reused
	if response.StatusCode/100 == 2 {
		return 0, nil
	}
	seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16) // otherwise the backoff applies
	return min(time.Duration(seconds)*time.Second, maxRetryAfter), fmt.Errorf("the receiver answered with status %d", response.StatusCode)
}
