package console

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/auth"
)

const (
	// sessionCookieName has the prefix with which a browser lets no other host set it.
	sessionCookieName = "__Host-bulwark"
	// maxPrincipalSessionCount also bounds the memory, since only a registered passkey gets a session.
	maxPrincipalSessionCount = 8
	// sessionCacheDivisor makes the caches of a session smaller than those of a console.
	sessionCacheDivisor = 16
	// keyCheckInterval is the time between two checks of a session's key by f + 1 members. One member checks it for every read.
	keyCheckInterval = 10 * time.Second
	// viewerTimeout is the time after the last request for the overview at which the portal stops polling the members.
	viewerTimeout = 10 * time.Second
)

// portalSession is a person who has signed in. Its Console has caches of its own, which hold only what that person may read.
type portalSession struct {
	*Console
	key certificate.PrincipalKey
	// credentialID lets the browser offer only this passkey.
	credentialID []byte
	grant        *auth.Session
	expiresAt    time.Time
	routes       http.Handler
	// drafts holds, by challenge, the requests that wait for the passkey.
	drafts *lru.Cache[certificate.Hash, draft]
	// viewedAt is the time of the last call for the overview. The mutex of the sessionStore guards it.
	viewedAt time.Time
	// responses is for the request that was shown last.
	responses atomic.Pointer[cachedResponses]

	mutex        sync.Mutex
	keyCheckedAt time.Time
	// isUnreachable is true if the last check timed out. The overview must then show the outage without that delay.
	isUnreachable bool
	// isKeyRefused is set from a refused poll until checkKey has asked the council.
	isKeyRefused atomic.Bool
}

func (p *Portal) newSession(principal string, grant *auth.Session, credentialID []byte) *portalSession {
	s := &portalSession{
		Console: newConsole(p.client, client.NewGrantedSigner(principal, grant), p.monitor, sessionCacheDivisor),
		key:     grant.Key, grant: grant, credentialID: credentialID, expiresAt: grant.GetEnd().Time(), keyCheckedAt: time.Now(),
	}
	s.drafts, _ = lru.New[certificate.Hash, draft](maxDraftCount) // the size is positive
	s.findResponses = s.listResponses
	routes := s.newAPIRoutes()
	routes.Handle("GET /api/identity", serveJSON(newReadContext, s.getIdentity))
	routes.Handle("POST /api/drafts/action", serveJSON(newReadContext, s.draftAction))
	routes.Handle("POST /api/drafts/response", serveJSON(newReadContext, s.draftResponse))
	routes.Handle("POST /api/submit", serveJSON(newReadContext, s.submitDraft))
	s.routes = routes
	return s
}

// identityView is the person who has signed in.
type identityView struct {
	Principal    string `json:"principal"`
	CredentialID []byte `json:"credential_id"`
	Fingerprint  string `json:"fingerprint"`
}

func (s *portalSession) getIdentity(*http.Request) (any, error) {
	return identityView{s.signer.Principal(), s.credentialID, s.key.Fingerprint()}, nil
}

// checkKey returns the council's refusal of the session's key, or nil. An outage is no refusal, since the page must show it.
// isSharedRead is true if the portal answers from its own poll, so that no member sees the key.
func (s *portalSession) checkKey(ctx context.Context, isSharedRead bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	checkKey := s.client.ScreenKey
	isDue := time.Since(s.keyCheckedAt) >= keyCheckInterval || s.isKeyRefused.Load()
	if isDue {
		checkKey = func(ctx context.Context, signer client.Signer) error {
			_, err := s.client.GetKeyOwner(ctx, signer)
			return err
		}
	} else if !isSharedRead || s.isUnreachable {
		return nil
	}
	checkCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pollTimeout)
	defer cancel()
	err := checkKey(checkCtx, s.signer)
	if errors.Is(err, client.ErrRefused) {
		return err
	}
	s.isUnreachable = err != nil
	if isDue {
		s.keyCheckedAt = time.Now()
		s.isKeyRefused.Store(false)
	}
	return nil
}

// serveSession passes request to the session of its cookie.
func (p *Portal) serveSession(writer http.ResponseWriter, request *http.Request) {
	token := readSessionToken(request)
	session := p.sessions.findSession(token)
	if session == nil {
		http.Error(writer, "Sign in with your passkey.", http.StatusUnauthorized)
		return
	}
	isOverview := request.URL.Path == "/api/overview"
	if err := session.checkKey(request.Context(), isOverview); err != nil {
		p.sessions.removeSession(token)
		http.Error(writer, explainError(err), http.StatusUnauthorized)
		return
	}
	if isOverview {
		p.sessions.recordViewer(session)
	}
	session.routes.ServeHTTP(writer, request)
}

func newSessionCookie(token string, maxAgeSeconds int) *http.Cookie {
	return &http.Cookie{Name: sessionCookieName, Value: token, Path: "/", MaxAge: maxAgeSeconds, Secure: true, HttpOnly: true, SameSite: http.SameSiteStrictMode}
}

func readSessionToken(request *http.Request) string {
	cookie, err := request.Cookie(sessionCookieName)
	if err != nil {
		return ""
	}
	return cookie.Value
}

// sessionStore holds the sessions by the hash of their token, so that the time of a lookup reveals none.
type sessionStore struct {
	mutex    sync.Mutex
	sessions map[certificate.Hash]*portalSession
}

func hashToken(token string) certificate.Hash { return sha256.Sum256([]byte(token)) }

// hasExpired is also true if the portal's clock has been corrected to a time before the grant, which then issues no token.
func (s *portalSession) hasExpired() bool {
	now := s.client.Now()
	return !now.Before(s.expiresAt) || !s.grant.Covers(certificate.TimestampOf(now))
}

// addSession returns the token of session. It removes the expired ones, and the oldest of a principal that has too many.
func (s *sessionStore) addSession(session *portalSession) (token string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessions == nil {
		s.sessions = map[certificate.Hash]*portalSession{}
	}
	maps.DeleteFunc(s.sessions, func(_ certificate.Hash, other *portalSession) bool { return other.hasExpired() })
	var ownHashes []certificate.Hash
	for hash, other := range s.sessions {
		if other.signer.Principal() == session.signer.Principal() {
			ownHashes = append(ownHashes, hash)
		}
	}
	if len(ownHashes) >= maxPrincipalSessionCount {
		delete(s.sessions, slices.MinFunc(ownHashes, func(a, b certificate.Hash) int { return s.sessions[a].expiresAt.Compare(s.sessions[b].expiresAt) }))
	}
	token = rand.Text()
	s.sessions[hashToken(token)] = session
	return token
}

// findSession returns nil if token has no session, or an expired one.
func (s *sessionStore) findSession(token string) *portalSession {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if session := s.sessions[hashToken(token)]; session != nil && !session.hasExpired() {
		return session
	}
	return nil
}

func (s *sessionStore) removeSession(token string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, hashToken(token))
}

func (s *sessionStore) recordViewer(session *portalSession) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	session.viewedAt = time.Now()
}

// dropViewer stops the polls with signer, whose key the members have refused, and makes the next call of its session check that key.
func (s *sessionStore) dropViewer(signer client.Signer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, session := range s.sessions {
		if session.signer == signer {
			session.isKeyRefused.Store(true)
		}
	}
}

// findViewer returns the signer with which to poll the members for all sessions, or nil if nobody is looking.
// Every active principal may read all that the overview shows.
func (s *sessionStore) findViewer() client.Signer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var viewer *portalSession
	for _, session := range s.sessions {
		if time.Since(session.viewedAt) <= viewerTimeout && !session.isKeyRefused.Load() && (viewer == nil || session.viewedAt.After(viewer.viewedAt)) {
			viewer = session
		}
	}
	if viewer == nil {
		return nil
	}
	return viewer.signer
}
