// Package console serves a read-only web page about a council to the user's own
// browser. The page holds no key: this process reads with the user's key, and
// forwards only entries whose certificates it has verified.
//
// A Portal serves the same page to many people, and lets them sign with passkeys.
package console

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/wait"
)

//go:embed static
var staticFiles embed.FS

const (
	readTimeout         = 10 * time.Second
	cachedViewCount     = 4096
	cachedDiffCount     = 64
	cachedDecisionCount = 1024
	// contentSecurityPolicy lets the page load nothing from elsewhere, and run no inline script.
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

// Console is a web server on a loopback address.
type Console struct {
	client   *client.Client
	signer   client.Signer
	listener net.Listener
	// secret starts every path that has data. Unlike a cookie, it is not sent to the other
	// ports of this host. The page moves it from its address to the storage of its origin.
	secret  string
	monitor *monitor
	// commandFlags give the commands that the page offers this console's council and key.
	commandFlags []string
	// findResponses is nil except in a portal.
	findResponses func(context.Context, *client.History) responsesView
	// The caches are by log index.
	finalViews *lru.Cache[uint64, entryView]
	diffs      *lru.Cache[uint64, cachedDiff]
	// decisions holds the decided requests that other entries cite.
	decisions *lru.Cache[certificate.RequestKey, *client.Result]
}

// Listen binds address, which must be a loopback IP address and a port.
func Listen(address string, councilClient *client.Client, signer client.Signer, commandFlags ...string) (*Console, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil || !net.ParseIP(host).IsLoopback() {
		return nil, fmt.Errorf("listen address %q is not a loopback address and port, such as 127.0.0.1:8700", address)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	c := newConsole(councilClient, signer, &monitor{client: councilClient, findSigner: func() client.Signer { return signer }}, 1)
	c.listener, c.secret, c.commandFlags = listener, rand.Text(), commandFlags
	return c, nil
}

// newConsole returns the part of a Console that answers the page's calls. cacheDivisor divides the sizes of its caches.
func newConsole(councilClient *client.Client, signer client.Signer, monitor *monitor, cacheDivisor int) *Console {
	c := &Console{client: councilClient, signer: signer, monitor: monitor}
	c.finalViews, _ = lru.New[uint64, entryView](cachedViewCount / cacheDivisor) // the sizes are positive
	c.diffs, _ = lru.New[uint64, cachedDiff](cachedDiffCount / cacheDivisor)
	c.decisions, _ = lru.New[certificate.RequestKey, *client.Result](cachedDecisionCount / cacheDivisor)
	return c
}

// newFileServer serves the page's own code, which holds no data.
func newFileServer() http.Handler {
	static, _ := fs.Sub(staticFiles, "static") // the name is valid
	files := http.NewServeMux()
	files.Handle("GET /", http.FileServerFS(static))
	return files
}

// URL returns the address of the page. Whoever has it can read as the user.
func (c *Console) URL() string { return "http://" + c.listener.Addr().String() + "/" + c.secret + "/" }

// Serve polls the council and serves the page until ctx ends.
func (c *Console) Serve(ctx context.Context) error {
	mux, files := c.newAPIRoutes(), newFileServer()
	mux.Handle("GET /", files)

	ctx, cancel := context.WithCancel(ctx)
	server := &http.Server{Handler: c.requireSecret(mux, files), ReadHeaderTimeout: readTimeout, BaseContext: func(net.Listener) context.Context { return ctx }}
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		c.monitor.run(ctx)
		_ = server.Close() // its only errors come from closing the listener
	})
	if err := server.Serve(c.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (c *Console) newAPIRoutes() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /api/overview", serveJSON(newReadContext, func(*http.Request) (any, error) { return c.monitor.getOverview(c.signer.Principal()), nil }))
	mux.Handle("GET /api/pending", serveJSON(newListingContext, c.listPending))
	mux.Handle("GET /api/search", serveJSON(newReadContext, c.searchEntries))
	mux.Handle("GET /api/entries/{index}", serveJSON(newReadContext, c.describeEntry))
	return mux
}

// requireSecret keeps out other web sites, including those that rebind their own name
// to a loopback address, and the other users of this machine. Without the secret only files answers,
// with the page's own code.
func (c *Console) requireSecret(next, files http.Handler) http.Handler {
	next = http.StripPrefix("/"+c.secret, next)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		setSecurityHeaders(writer.Header())
		secret, rest, hasSlash := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
		site := request.Header.Get("Sec-Fetch-Site")
		// A link in a chat or a ticket may open the page, which has no data, and which its opener cannot read.
		isPageLink := (secret == "" || hasSlash && rest == "") && request.Header.Get("Sec-Fetch-Dest") == "document"
		if hasSlash && subtle.ConstantTimeCompare([]byte(secret), []byte(c.secret)) != 1 ||
			request.Host != c.listener.Addr().String() || site != "" && site != "none" && site != "same-origin" && !isPageLink {
			http.Error(writer, "Open the exact URL that `bulwark console` printed.", http.StatusForbidden)
			return
		}
		if !hasSlash {
			files.ServeHTTP(writer, request)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func setSecurityHeaders(header http.Header) {
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
}

func newReadContext(parent context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(parent, readTimeout)
}

// newListingContext applies readTimeout to each page of a listing.
func newListingContext(parent context.Context) (context.Context, context.CancelFunc) {
	return wait.WithProgressTimeout(parent, func() (context.Context, context.CancelFunc) { return newReadContext(parent) })
}
