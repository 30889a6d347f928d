package enforce

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"

	"github.com/bulwark-council/bulwark/certificate"
)

// The largest bodies that a proxy holds in memory.
const (
	maxJSONBodySize   = 256 << 10
	maxOpaqueBodySize = 32 << 20
)

// passedHeaders go to the upstream server on every route.
var passedHeaders = []string{"Accept", "Accept-Encoding", "Accept-Language", "User-Agent"}

// NewProxy returns a handler that passes a request to upstream only after it
// has redeemed an approval of exactly its action, resource and parameters. It
// answers as Middleware does, and with 404 for a request that matches no route.
//
// The upstream server gets a new request that is built from what was approved,
// so it cannot read the client's bytes in another way than the proxy did.
func (g *Guard) NewProxy(upstream *url.URL, routes []Route) (http.Handler, error) {
	if upstream.Scheme != "http" && upstream.Scheme != "https" || upstream.Host == "" || upstream.RawQuery != "" || upstream.User != nil {
		return nil, fmt.Errorf("upstream %q must be an http or https URL without a user or a query", upstream.Redacted())
	}
	if err := validateRoutes(routes); err != nil {
		return nil, err
	}
	// Package http repeats a GET that fails on a reused connection, which could act twice.
	transport := &http.Transport{DisableKeepAlives: true, DisableCompression: true, TLSHandshakeTimeout: defaultRequestTimeout}
	return &proxy{g, upstream, slices.Clone(routes), transport}, nil
}

type proxy struct {
	guard     *Guard
	upstream  *url.URL
	routes    []Route
	transport http.RoundTripper
}

func (p *proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	for i := range p.routes {
		if resource, variables, ok := p.routes[i].match(request); ok {
			call := &proxyCall{route: &p.routes[i], request: request, values: map[string]any{}}
			for name, text := range variables {
				call.values[name] = certificate.ParseContextValue(text)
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
	// Only the holder of an approval for this route makes the proxy read a body.
	ctx, cancel := context.WithTimeout(call.request.Context(), p.guard.RequestTimeout)
	defer cancel()
	verified, _, err := p.guard.verifyApproval(ctx, encoded, call.route.Action, resource)
	if err != nil {
		writeRefusal(writer, err)
		return
	}
	if err := errors.Join(call.readQuery(), call.readBody(writer)); err != nil {
		status := http.StatusBadRequest
		if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
			status = http.StatusRequestEntityTooLarge
		}
		http.Error(writer, err.Error(), status)
		return
	}
	approval, ok := p.guard.redeemForRequest(writer, call.request, verified.Encode(), call.route.Action, resource, call.checkParameters)
	if !ok {
		return
	}
	logger := p.guard.Logger.With("principal", approval.Request.Principal, "id", approval.Request.ID, "action", call.route.Action, "resource", resource)
	logger.Info("redeemed an approval", "redemption_index", approval.RedemptionIndex)
	(&httputil.ReverseProxy{
		Transport: p.transport,
		ErrorLog:  slog.NewLogLogger(logger.Handler(), slog.LevelError),
		Rewrite:   func(proxied *httputil.ProxyRequest) { call.rewrite(proxied, p.upstream, approval) },
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
			logger.Error("the upstream server did not answer", "error", err)
			http.Error(writer, "the approval is used, but the upstream server did not answer", http.StatusBadGateway)
		},
	}).ServeHTTP(writer, call.request)
}

// proxyCall is a request that matches a route.
type proxyCall struct {
	route   *Route
	request *http.Request
	// values are the parameters, apart from the digest of the body.
	values map[string]any
	query  url.Values
	body   []byte
}

func (c *proxyCall) readQuery() (err error) {
	if c.query, err = url.ParseQuery(c.request.URL.RawQuery); err != nil {
		return fmt.Errorf("invalid query: %w", err)
	}
	for name, texts := range c.query {
		if !slices.Contains(c.route.Query, name) || len(texts) > 1 {
			return fmt.Errorf("the query parameter %.80q is repeated or unknown; expected %q, once each", name, c.route.Query)
		}
		c.values[name] = certificate.ParseContextValue(texts[0])
	}
	return nil
}

func (c *proxyCall) readBody(writer http.ResponseWriter) (err error) {
	var limit int64
	switch {
	case c.route.BodySHA256 != "":
		limit = maxOpaqueBodySize
	case len(c.route.JSON) > 0:
		limit = maxJSONBodySize
	}
	if c.request.ContentLength > limit {
		err = &http.MaxBytesError{Limit: limit}
	} else {
		c.body, err = io.ReadAll(http.MaxBytesReader(writer, c.request.Body, limit))
	}
	if err != nil {
		return fmt.Errorf("read a body of at most %d bytes: %w", limit, err)
	}
	if len(c.route.JSON) == 0 {
		return nil
	}
	fields, err := certificate.ParseContextJSON(c.body)
	if err != nil {
		return fmt.Errorf("invalid body: %w", err)
	}
	for name, value := range fields.All() {
		if !slices.Contains(c.route.JSON, name) {
			return fmt.Errorf("the body's field %.80q is unknown; expected %q", name, c.route.JSON)
		}
		if hasAmbiguousKeys(value) {
			return fmt.Errorf("the body's field %q has keys that differ only in case", name)
		}
		c.values[name] = value
	}
	c.body = fields.AppendJSON(nil)
	return nil
}

// checkParameters requires that the request has every approved parameter, and no other.
func (c *proxyCall) checkParameters(approved certificate.Context) error {
	for name := range approved.All() {
		if _, found := c.values[name]; !found && (name != c.route.BodySHA256 || name == "") {
			return fmt.Errorf("the request lacks its parameter %.80q", name)
		}
	}
	if c.route.BodySHA256 != "" {
		digest := sha256.Sum256(c.body)
		if err := ExpectDigest(c.route.BodySHA256, digest[:])(approved); err != nil {
			return err
		}
	}
	expected, err := certificate.NewContext(c.values)
	if err != nil {
		return err
	}
	return ExpectParameters(expected)(approved)
}

// rewrite replaces everything in proxied.Out, which already lacks the hop-by-hop headers, but for its method and path.
func (c *proxyCall) rewrite(proxied *httputil.ProxyRequest, upstream *url.URL, approval *Approval) {
	out, header := proxied.Out, http.Header{}
	for _, name := range slices.Concat(passedHeaders, c.route.Headers) {
		if values := out.Header.Values(name); len(values) > 0 {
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
	if out.Body, out.ContentLength = nil, int64(len(c.body)); len(c.body) > 0 {
		out.Body = io.NopCloser(bytes.NewReader(c.body))
	}
	proxied.SetURL(upstream)
}
