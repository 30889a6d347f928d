package enforce

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/wait"
)

// disconnectTimeout is how long a call may continue after its client has disconnected.
const disconnectTimeout = 5 * time.Minute

// passedHeaders go to the upstream server on every route.
var passedHeaders = []string{"Accept", "Accept-Encoding", "Accept-Language", "User-Agent"}

// forwardingHeaderPattern matches the headers that httputil.ReverseProxy removes even if a route lists them.
var forwardingHeaderPattern = regexp.MustCompile(`(?i)^(forwarded|x-forwarded-(for|host|proto))$`)

// NewProxy returns a handler that passes a request to upstream only after it
// has redeemed an approval of exactly its action, resource and parameters. It
// answers as Middleware does, with 404 for a request that matches no route, and
// with 429 if other requests hold its memory for bodies throughout RequestTimeout.
// It answers 503 and redeems nothing if it cannot connect to upstream. After the
// redemption, a failure of upstream gives 502, and UpstreamTimeout gives 504.
// It reports each result that it knows with QueueResult.
//
// The upstream server gets a new request that is built from what was approved,
// so it cannot read the client's bytes in another way than the proxy did.
func (g *Guard) NewProxy(upstream *url.URL, routes []Route) (http.Handler, error) {
	if upstream.Scheme != "http" && upstream.Scheme != "https" || upstream.Host == "" || upstream.RawQuery+upstream.Fragment != "" || upstream.User != nil {
		return nil, fmt.Errorf("upstream %q must be an http or https URL without a user, a query or a fragment", upstream.Redacted())
	}
	if err := validateRoutes(routes); err != nil {
		return nil, err
	}
	return &proxy{g, upstream, slices.Clone(routes), newBodyBudgets()}, nil
}

type proxy struct {
	guard    *Guard
	upstream *url.URL
	routes   []Route
	budgets  bodyBudgets
}

func (p *proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !checkHeaderSize(writer, request) {
		return
	}
	for i := range p.routes {
		if resource, variables, ok := p.routes[i].match(request); ok {
			call := &proxyCall{route: &p.routes[i], request: request, budget: p.budgets.selectBudget(&p.routes[i]), values: map[string]any{}}
			for name, text := range variables {
				call.values[name] = call.route.parseValue(name, text)
			}
			p.serveCall(writer, call, resource)
			return
		}
	}
	http.Error(writer, "no route has this method and path", http.StatusNotFound)
}

func (p *proxy) serveCall(writer http.ResponseWriter, call *proxyCall, resource string) {
	encoded, ok := readCertificateHeader(writer, call.request)
	if !ok {
		return
	}
	verified, err := p.admitCall(call, encoded, resource)
	if err != nil {
		writeRefusal(writer, err)
		return
	}
	defer call.releaseBody()
	if err := call.readBody(writer); err != nil {
		writeRefusal(writer, &requestError{err})
		return
	}
	if err := call.checkParameters(call.approved); err != nil {
		writeRefusal(writer, fmt.Errorf("%w: %w", ErrInvalid, err))
		return
	}
	if call.request.Context().Err() != nil {
		writeRefusal(writer, call.request.Context().Err()) // the client has left, and its approval stays unused
		return
	}
	ctx, cancel := detachContext(call.request.Context())
	defer cancel()
	exchange := &upstreamExchange{upstream: p.upstream, timeout: p.guard.UpstreamTimeout}
	exchange.closeTimeout = max(exchange.timeout, exchange.timeout+disconnectTimeout) // the sum may overflow
	defer exchange.closeConnection()
	if err := exchange.openConnection(call.request.Context()); err != nil {
		p.guard.Logger.Error("cannot connect to the upstream server", "error", err)
		writeRefusal(writer, errors.New("cannot connect to the upstream server; this request did not use the approval"))
		return
	}
	approval, ok := p.guard.redeemForRequest(ctx, writer, verified.Encode(), call.route.Action, resource)
	if !ok {
		return
	}
	logger := p.guard.Logger.With("principal", approval.Request.Principal, "id", approval.Request.ID, "action", call.route.Action, "resource", resource)
	logger.Info("redeemed an approval", "redemption_index", approval.RedemptionIndex)
	exchange.checkUnexpired = func(ctx context.Context) error { return p.guard.CheckUnexpired(ctx, approval) }
	reporter := &httpReporter{guard: p.guard, approval: approval}
	forwarded := call.request.Clone(ctx)
	forwarded.Header.Del("Upgrade") // it is never passed on, and ReverseProxy would refuse an invalid one after the redemption
	(&httputil.ReverseProxy{
		Transport: exchange,
		ErrorLog:  slog.NewLogLogger(logger.Handler(), slog.LevelError),
		Rewrite:   func(proxied *httputil.ProxyRequest) { call.rewrite(proxied, p.upstream, approval) },
		ModifyResponse: func(response *http.Response) error {
			reporter.watchResponse(response)
			return p.rewriteResponse(response)
		},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
			reportUpstreamError(writer, exchange, reporter, logger, err)
		},
	}).ServeHTTP(detachedWriter{writer}, forwarded)
}

// admitCall makes every check that needs no body, and returns the verified approval. Only
// the holder of one that is still redeemable gets memory for a body, which the caller must release.
func (p *proxy) admitCall(call *proxyCall, encoded []byte, resource string) (*certificate.Certificate, error) {
	if _, err := p.guard.loadPin(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(call.request.Context(), p.guard.RequestTimeout)
	defer cancel()
	verified, entry, err := p.guard.verifyApproval(ctx, encoded, call.route.Action, resource)
	if err != nil {
		return nil, err
	}
	call.approved = entry.Request.Context
	if err := errors.Join(call.readQuery(), call.checkContentLength()); err != nil {
		return nil, &requestError{err}
	}
	if call.getBufferSize() > 0 {
		if err := p.guard.checkRedeemable(ctx, verified, resource); err != nil {
			return nil, err
		}
	}
	return verified, call.reserveBody(ctx)
}

// detachContext returns a context that ends disconnectTimeout after clientCtx. From
// the redemption on, a disconnect must not waste the approval or truncate the action.
func detachContext(clientCtx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(clientCtx))
	stop := context.AfterFunc(clientCtx, func() {
		_ = wait.Sleep(ctx, disconnectTimeout) // it fails if the call ends first
		cancel()
	})
	return ctx, func() { stop(); cancel() }
}

// proxyCall is a request that matches a route.
type proxyCall struct {
	route   *Route
	request *http.Request
	budget  bodyBudget
	// values are the parameters, apart from the digest of the body.
	values map[string]any
	query  url.Values
	body   []byte
	// approved holds the parameters of the verified approval.
	approved certificate.Context
}

func (c *proxyCall) readQuery() (err error) {
	c.query, err = url.ParseQuery(c.request.URL.RawQuery)
	if err != nil {
		return fmt.Errorf("invalid query: %w", err)
	}
	for name, texts := range c.query {
		if !slices.Contains(c.route.Query, name) || len(texts) > 1 {
			return fmt.Errorf("the query parameter %.80q is repeated or unknown; expected %q, once each", name, c.route.Query)
		}
		c.values[name] = c.route.parseValue(name, texts[0])
	}
	return nil
}

// checkParameters requires that the request has every approved parameter, and no other.
func (c *proxyCall) checkParameters(approved certificate.Context) error {
	names := slices.Sorted(maps.Keys(c.values))
	if c.route.BodySHA256 != "" {
		names = append(names, c.route.BodySHA256)
		digest := sha256.Sum256(c.body)
		if err := ExpectDigest(c.route.BodySHA256, digest[:])(approved); err != nil {
			return err
		}
	}
	expected, err := certificate.NewContext(c.values)
	if err != nil {
		return err
	}
	return cmp.Or(ExpectNoOtherParameters(names...)(approved), ExpectParameters(expected)(approved))
}

// rewrite replaces everything in proxied.Out, which already lacks the hop-by-hop headers, but for its method and path.
func (c *proxyCall) rewrite(proxied *httputil.ProxyRequest, upstream *url.URL, approval *Approval) {
	out, header := proxied.Out, http.Header{}
	for _, name := range slices.Concat(passedHeaders, c.route.Headers) {
		values := out.Header.Values(name)
		if forwardingHeaderPattern.MatchString(name) {
			values = proxied.In.Header.Values(name)
		}
		if len(values) > 0 {
			header[http.CanonicalHeaderKey(name)] = values
		}
	}
	switch {
	case len(c.route.JSON) > 0:
		header.Set("Content-Type", "application/json")
	case c.route.BodySHA256 != "" && header.Get("Content-Type") == "":
		header.Set("Content-Type", "application/octet-stream")
	}
	header.Set("Bulwark-Principal", approval.Request.Principal)
	header.Set("Bulwark-Id", approval.Request.ID.String())
	header.Set("Bulwark-Index", strconv.FormatUint(approval.Index, 10))
	out.Header, out.Trailer, out.TransferEncoding = header, nil, nil
	out.URL = &url.URL{Path: proxied.In.URL.Path, RawQuery: c.query.Encode()}
	out.Body, out.ContentLength = nil, int64(len(c.body))
	if len(c.body) > 0 {
		out.Body = io.NopCloser(bytes.NewReader(c.body))
	}
	proxied.SetURL(upstream)
}
