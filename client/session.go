package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/auth"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	maxSessionCount = 8192
	maxRefusalSize  = 4096
	// tokenReuseTime lets a member verify one token for many reads.
	tokenReuseTime = auth.TokenWindow / 4
)

// sessionCache holds a read session for each key that has read.
type sessionCache struct {
	mutex    sync.Mutex
	sessions *simplelru.LRU[sessionKey, *session]
}

type sessionKey struct {
	publicKey certificate.PrincipalKey
	// isSkewed selects a second session for times far from Client.Now, so that two times do not replace each other's grant.
	isSkewed bool
}

type session struct {
	// mutex is held while the principal signs, so that it signs once.
	mutex  sync.Mutex
	grant  *auth.Session
	tokens map[certificate.MemberID]issuedToken
}

type issuedToken struct {
	header   string
	issuedAt certificate.Timestamp
}

func (c *sessionCache) find(signer Signer, isSkewed bool) (*session, error) {
	if granted, ok := signer.(*grantedSigner); ok {
		return granted.session, nil
	}
	key, err := certificate.GetSignerKey(signer)
	if err != nil {
		return nil, err
	}
	name := sessionKey{key, isSkewed}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sessions == nil {
		c.sessions, _ = simplelru.NewLRU[sessionKey, *session](maxSessionCount, nil) // the size is positive
	}
	found, isCached := c.sessions.Get(name)
	if !isCached {
		found = &session{tokens: map[certificate.MemberID]issuedToken{}}
		c.sessions.Add(name, found)
	}
	return found, nil
}

// IssueReadToken returns a value of the Authorization header with which the
// signer's key reads at one member, for at least a minute. Call CheckClock first if the local clock may be wrong.
func (c *Client) IssueReadToken(signer Signer, member certificate.MemberID) (string, error) {
	return c.issueReadTokenAt(signer, member, c.Now)
}

func (c *Client) issueReadTokenAt(signer Signer, member certificate.MemberID, readTime func() time.Time) (string, error) {
	s, err := c.sessions.find(signer, readTime().Sub(c.Now()).Abs() > clockTolerance)
	if err != nil {
		return "", err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := certificate.TimestampOf(readTime())
	if cached, found := s.tokens[member]; found && now.Sub(cached.issuedAt).Abs() < tokenReuseTime {
		return cached.header, nil
	}
	if s.grant == nil || !s.grant.Covers(now) {
		grant, err := auth.NewSession(c.Council().ID(), signer, now)
		if err != nil {
			return "", fmt.Errorf("sign read grant: %w", err)
		}
		s.grant, now = grant, certificate.TimestampOf(readTime()) // the key may have waited for a confirmation
	}
	s.tokens[member] = issuedToken{s.grant.IssueToken(member, now).String(), now}
	return s.tokens[member].header, nil
}

// authorizeCall returns the context for one authenticated call to e.
func (c *Client) authorizeCall(ctx context.Context, signer Signer, e *endpoint) (context.Context, error) {
	token, err := c.IssueReadToken(signer, e.member.ID)
	return attachToken(ctx, token), err
}

func attachToken(ctx context.Context, token string) context.Context {
	ctx, info := connect.NewClientContext(ctx)
	info.RequestHeader().Set("Authorization", token)
	return ctx
}

// prepareSession signs the grant before any member is asked, so that a key that
// cannot sign is reported as such and a slow one does not look like a slow member.
func (c *Client) prepareSession(signer Signer) error {
	_, err := c.IssueReadToken(signer, c.Council().Membership().Members()[0].ID)
	return err
}

// runRead is runConfirmedQuery with read authentication.
func runRead[T any](ctx context.Context, c *Client, signer Signer, plan queryPlan, ask func(context.Context, *endpoint) (T, claim, error)) ([]T, error) {
	values, err := retryWithCouncilTime(ctx, c, func() ([]T, error) {
		for {
			startedAt := certificate.TimestampOf(c.Now())
			if err := c.prepareSession(signer); err != nil {
				return nil, err
			}
			values, err := runConfirmedQuery(ctx, c, plan, func(ctx context.Context, e *endpoint) (value T, _ claim, err error) {
				if ctx, err = c.authorizeCall(ctx, signer, e); err != nil {
					return value, claimNothing, err
				}
				return ask(ctx, e)
			})
			// A token can expire while its read waits for a connection, or the machine is suspended.
			if !hasReason(err, bulwarkv1.Reason_REASON_EXPIRED) || certificate.TimestampOf(c.Now()).Sub(startedAt) < tokenReuseTime {
				return values, err
			}
		}
	})
	if hasReason(err, bulwarkv1.Reason_REASON_EXPIRED) && ctx.Err() != nil { // a corrected clock might have given a valid token
		return nil, &UnknownOutcomeError{Cause: context.Cause(ctx), Hint: err}
	}
	return values, err
}

// HTTPClient returns a client and the base URL for a member's plain HTTP
// routes, such as the log's tiles. It pins the member's key, and adds read
// tokens unless signer is nil. It does not fail over. It refuses a membership that is
// known to be retired, but confirms none: call UpdateCouncil for that.
func (c *Client) HTTPClient(signer Signer, member certificate.MemberID) (*http.Client, string, error) {
	e, err := c.getEndpoint(member)
	if err != nil {
		return nil, "", err
	}
	return &http.Client{Transport: &memberTransport{c, signer, member}, CheckRedirect: refuseRedirect}, e.getURL(), nil
}

func (c *Client) getEndpoint(id certificate.MemberID) (*endpoint, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if e := c.findEndpoint(id); e != nil {
		return e, nil
	}
	return nil, fmt.Errorf("the council has no member %d, or Options.Members excludes it", id)
}

type memberTransport struct {
	client *Client
	signer Signer
	member certificate.MemberID
}

// RoundTrip repeats a request without a body if the member refuses its token because the local clock is wrong.
func (t *memberTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.signer == nil || request.Body != nil {
		return t.sendRequest(request)
	}
	var refused *http.Response
	response, err := retryWithCouncilTime(request.Context(), t.client, func() (*http.Response, error) {
		response, err := t.sendRequest(request)
		if err != nil || !bufferExpiryRefusal(response) {
			return response, err
		}
		refused = response
		return nil, &RefusalError{Reason: bulwarkv1.Reason_REASON_EXPIRED}
	})
	if hasReason(err, bulwarkv1.Reason_REASON_EXPIRED) {
		return refused, nil
	}
	return response, err
}

// bufferExpiryRefusal reports whether response refuses the time of a read token. It replaces the body of any
// status 400 with the start of that body, which needs no Close.
func bufferExpiryRefusal(response *http.Response) bool {
	if response.StatusCode != http.StatusBadRequest {
		return false
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalSize)) // the status is enough if this fails
	_ = response.Body.Close()
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return bytes.Contains(body, []byte(auth.ErrTokenExpired.Error()))
}

func (t *memberTransport) sendRequest(request *http.Request) (*http.Response, error) {
	if err := t.client.waitForSuccessor(request.Context()); err != nil {
		return nil, err
	}
	e, err := t.client.getEndpoint(t.member)
	if err != nil {
		return nil, err
	}
	if t.signer != nil {
		token, err := t.client.IssueReadToken(t.signer, t.member)
		if err != nil {
			return nil, err
		}
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", token)
	}
	return e.transport.RoundTrip(request)
}
