package audit

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// handlerTransport serves requests in the test's process, without a socket.
type handlerTransport struct{ http.Handler }

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// The stale members keep serving the tip and the checkpoint from before a key rotation. They need no retired key.
func TestRunningMirrorFollowsAMembershipChange(t *testing.T) {
	const initialLogSize, finalLogSize, updateCount = 1000, 2000, 5
	for staleMemberCount := range 2 {
		t.Run(fmt.Sprintf("%d stale members", staleMemberCount), func(t *testing.T) {
			log, staleLog := newTestLog(t).grow(initialLogSize), newTestLog(t).grow(initialLogSize)
			var council atomic.Pointer[certificate.Council]
			council.Store(log.Council)
			reader := newSmallReader(Config{
				Council: council.Load, UpdateCouncil: func(context.Context) error { council.Store(log.Council); return nil }, Site: "any", Timeout: 5 * time.Second,
				Connect: func(id certificate.MemberID) (*http.Client, string, error) {
					served := log
					if int(id) < staleMemberCount {
						served = staleLog
					}
					return &http.Client{Transport: handlerTransport{served.newHandler()}}, "http://member.invalid", nil
				},
			})
			mirror := require.Value(reader.OpenMirror(t.TempDir()))
			defer mirror.Close()
			result := require.Value(mirror.Update(t.Context(), nil))

			log.rotateKeys().grow(finalLogSize)
			for range updateCount {
				result = require.Value(mirror.Update(t.Context(), nil))
			}
			if sequence := council.Load().Membership().Sequence(); result.EntryCount != finalLogSize || sequence != 1 {
				t.Errorf("after %d updates the mirror has %d entries and trusts membership %d, expected %d entries and membership 1",
					updateCount, result.EntryCount, sequence, finalLogSize)
			}
		})
	}
}

// The current members have other TLS keys or addresses, so no answer names the new membership.
func TestReaderFollowsAMembershipChangeThatNoMemberNames(t *testing.T) {
	log, staleLog := newTestLog(t).grow(100).rotateKeys().grow(200), newTestLog(t).grow(100)
	council := staleLog.Council
	reader := newSmallReader(Config{
		Council: func() *certificate.Council { return council }, UpdateCouncil: func(context.Context) error { council = log.Council; return nil }, Site: "any",
		Connect: func(id certificate.MemberID) (*http.Client, string, error) {
			served := log
			if id == 0 {
				served = staleLog
			} else if council != log.Council {
				return nil, "", errors.New("connection refused")
			}
			return &http.Client{Transport: handlerTransport{served.newHandler()}}, "http://member.invalid", nil
		},
	})
	reader.councilUpdatedAt = reader.readClock().Add(-councilUpdateInterval)
	if tip := require.Value(reader.FetchTip(t.Context())); tip.LogSize != 200 {
		t.Errorf("the tip has %d entries, expected 200", tip.LogSize)
	}
}
