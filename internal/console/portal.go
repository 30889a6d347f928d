package console

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/auth"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// maxBodySize fits the names of the largest fleet.
	maxBodySize          = 1 << 20
	confirmationInterval = 10 * time.Minute
)

// Portal serves the console to many people, who sign in and sign their requests with passkeys.
// It has no key of its own: it reads only with the sessions that people have granted, and keeps those in memory.
type Portal struct {
	origin string
	client *client.Client
	// signInClient has connections of its own, because members charge a connection for each unknown key that it presents.
	signInClient *client.Client
	logger       *slog.Logger
	handler      http.Handler

	signIns       *lru.Cache[certificate.Hash, *auth.UnsignedSession] // by challenge
	signInLimiter *rate.Limiter
	sessions      sessionStore
	monitor       *monitor

	stop  context.CancelFunc
	group sync.WaitGroup
}

// NewPortal returns the portal of origin, which must pass certificate.ValidateOrigin. The caller must close it.
func NewPortal(origin string, newClient func() *client.Client, logger *slog.Logger) *Portal {
	p := &Portal{origin: origin, client: newClient(), signInClient: newClient(), logger: logger, signInLimiter: rate.NewLimiter(signInRate, signInBurst)}
	p.signIns, _ = lru.New[certificate.Hash, *auth.UnsignedSession](maxSignInCount) // the size is positive
	p.monitor = &monitor{client: p.client, findSigner: p.sessions.findViewer, dropSigner: p.sessions.dropViewer}

	mux := http.NewServeMux()
	mux.Handle("GET /{file}", newFileServer())
	mux.Handle("GET /{$}", newFileServer())
	mux.HandleFunc("GET /mode.js", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/javascript")
		_, _ = io.WriteString(writer, "export const isPortal = true;\n") // fails only if the browser is gone
	})
	mux.Handle("POST /api/enrollment", serveJSON(newReadContext, p.createEnrollment))
	mux.Handle("POST /api/sign-in/challenge", serveJSON(newReadContext, p.startSignIn))
	mux.HandleFunc("POST /api/sign-in", p.serveSignIn)
	mux.HandleFunc("POST /api/sign-out", p.serveSignOut)
	mux.HandleFunc("/api/", p.serveSession)
	p.handler = http.MaxBytesHandler(mux, maxBodySize)

	ctx, cancel := context.WithCancel(context.Background())
	p.stop = cancel
	p.group.Go(func() { p.monitor.run(ctx) })
	p.group.Go(func() { p.confirmCouncilPeriodically(ctx) })
	return p
}

// confirmCouncilPeriodically keeps the membership of an idle portal from becoming too old to use.
func (p *Portal) confirmCouncilPeriodically(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, confirmationInterval) == nil {
		for _, councilClient := range []*client.Client{p.client, p.signInClient} {
			callCtx, cancel := newReadContext(ctx)
			if _, err := councilClient.UpdateCouncil(callCtx); err != nil && ctx.Err() == nil {
				p.logger.Warn("cannot confirm the council's membership", "error", err)
			}
			cancel()
		}
	}
}

// Close ends the portal's connections to the council.
func (p *Portal) Close() {
	p.stop()
	p.group.Wait()
	p.client.Close()
	p.signInClient.Close()
}

func (p *Portal) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	setSecurityHeaders(writer.Header())
	if strings.HasPrefix(p.origin, "https:") {
		writer.Header().Set("Strict-Transport-Security", "max-age=31536000")
	}
	// A sibling host is the same site, so the cookie's SameSite does not keep out its pages.
	site, isWrite := request.Header.Get("Sec-Fetch-Site"), request.Method != http.MethodGet && request.Method != http.MethodHead
	isForeignRead := strings.HasPrefix(request.URL.Path, "/api/") && site != "" && site != "same-origin"
	if isForeignRead || isWrite && request.Header.Get("Origin") != p.origin {
		http.Error(writer, "Open this portal at "+p.origin+"/.", http.StatusForbidden)
		return
	}
	p.handler.ServeHTTP(writer, request)
}

func decodeBody[T any](request *http.Request) (body T, _ error) {
	decoder := json.NewDecoder(request.Body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&body); err != nil {
		return body, fmt.Errorf("malformed request body: %.200s", err.Error())
	}
	return body, nil
}
