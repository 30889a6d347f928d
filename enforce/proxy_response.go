package enforce

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// detachedWriter hides a disconnect from httputil.ReverseProxy, which would close
// the connection to an upstream server that answers while it still reads or acts.
type detachedWriter struct{ http.ResponseWriter }

func (w detachedWriter) Write(data []byte) (int, error) {
	// A client that stops reading counts as disconnected. It would otherwise hold its call, and a shutdown, forever.
	controller := http.NewResponseController(w.ResponseWriter)
	timer := time.AfterFunc(disconnectTimeout, func() { _ = controller.SetWriteDeadline(time.Now()) })
	defer timer.Stop()
	_, _ = w.ResponseWriter.Write(data)
	_ = controller.Flush()
	return len(data), nil
}

// Unwrap lets http.ResponseController flush.
func (w detachedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (p *proxy) rewriteResponse(response *http.Response) error {
	response.Header.Del(RedemptionHeader) // the writer has the proxy's own
	for _, name := range []string{"Location", "Content-Location"} {
		for i, location := range response.Header[name] {
			response.Header[name][i] = rewriteLocation(location, p.upstream)
		}
	}
	return nil
}

// rewriteLocation maps an absolute URL or path under upstream to its path at the proxy, and leaves others unchanged.
func rewriteLocation(location string, upstream *url.URL) string {
	target, err := url.Parse(location)
	if err != nil || target.Host == "" && !strings.HasPrefix(location, "/") {
		return location
	}
	target = upstream.ResolveReference(target)
	path, hasPrefix := strings.CutPrefix(target.EscapedPath(), strings.TrimSuffix(upstream.EscapedPath(), "/"))
	isUpstream := strings.EqualFold(target.Host, upstream.Host) || strings.EqualFold(getAddress(target), getAddress(upstream))
	// The proxy would send a redirect to HTTPS back over HTTP. A service behind a TLS terminator may name itself with http.
	isUpgrade := target.Scheme != upstream.Scheme && target.Scheme != "http"
	if path = cmp.Or(path, "/"); !isUpstream || isUpgrade || !hasPrefix || path[0] != '/' {
		return location
	}
	if strings.HasPrefix(path, "//") {
		path = "/." + path // a client would take the first segment for a host
	}
	return path + (&url.URL{RawQuery: target.RawQuery, Fragment: target.Fragment, RawFragment: target.RawFragment}).String()
}

// reportUpstreamError answers a call whose approval is used. A timeout does not interrupt the action.
func reportUpstreamError(writer http.ResponseWriter, exchange *upstreamExchange, reporter *httpReporter, logger *slog.Logger, err error) {
	const message = "the approval is used, but the upstream server did not read the whole request or did not answer"
	logger.Error(message, "error", err)
	if errors.Is(err, errNotSent) {
		reporter.reportFailure(http.StatusBadGateway)
	}
	if !errors.Is(err, errUpstreamTimeout) {
		http.Error(writer, message, http.StatusBadGateway)
		return
	}
	// The response must be complete, and its connection not reused, while this handler still runs.
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	writer.Header().Set("Content-Length", strconv.Itoa(len(message+"\n")))
	writer.Header().Set("Connection", "close")
	writer.WriteHeader(http.StatusGatewayTimeout)
	_, _ = io.WriteString(writer, message+"\n") // a detachedWriter flushes, and never fails
	if status, err := exchange.discardResponse(reporter.watchResponse); err != nil {
		logger.Error("abandoned a call after its timeout", "error", err)
	} else {
		logger.Warn("the upstream server answered after the timeout", "status", status)
	}
}
