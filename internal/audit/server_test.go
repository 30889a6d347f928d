package audit

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func serveRequest(handler http.Handler, path, principal string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, Prefix+path, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", principal)
	handler.ServeHTTP(response, request)
	return response
}

func TestEndpoints(t *testing.T) {
	log := newTestLog(t)
	handler := log.newHandler()
	for _, path := range []string{"checkpoint", "tip"} {
		if status := serveRequest(handler, path, "").Code; status != http.StatusServiceUnavailable {
			t.Errorf("%s at genesis: status %d, expected 503", path, status)
		}
	}
	log.grow(300)
	for path, expected := range map[string][2]int{ // the status for an engineer and for an auditor
		"checkpoint":                          {200, 200},
		"tile/0/000":                          {200, 200},
		"tile/0/001.p/44":                     {200, 200},
		"tile/1/000.p/1":                      {200, 200},
		"tile/entries/000":                    {403, 200},
		"tile/%65ntries/000":                  {403, 200},
		"tile/entries%2F000":                  {404, 404},
		"tile/data/000":                       {404, 404},
		"frames?first=0&last=3":               {403, 200},
		"frames?first=3&last=0":               {403, 400},
		"tile/entries/001":                    {403, 404},
		"tile/0/001.p/45":                     {404, 404},
		"tile/0/000.p/0":                      {404, 404},
		"tile/0/0":                            {404, 404},
		"tile/63/000":                         {404, 404},
		"tile/0/x072/x057/x594/x037/x927/936": {404, 404}, // 2^56, whose first index wraps to 0
	} {
		if status := [2]int{serveRequest(handler, path, "engineer").Code, serveRequest(handler, path, "").Code}; status != expected {
			t.Errorf("%s: status %v, expected %v", path, status, expected)
		}
	}
	response := serveRequest(handler, "tile/entries/001.p/44", "")
	if !bytes.Equal(response.Body.Bytes(), encodeBundle(log.Entries[256:])) || response.Header().Get("Cache-Control") != privateCaching {
		t.Errorf("partial bundle has %d bytes and headers %v", response.Body.Len(), response.Header())
	}
}

func TestTilePathAtSevenYears(t *testing.T) {
	const logSize int64 = 66_000_000_001
	tile := tlog.Tile{H: tileHeight, L: bundleLevel, N: logSize / tileWidth, W: int(logSize % tileWidth)}
	if path := formatTilePath(tile); path != "tile/entries/x257/x812/500.p/1" || require.Value(parseTilePath(path)) != tile {
		t.Errorf("path %s does not match %+v", path, tile)
	}
}

func FuzzParseTilePath(f *testing.F) {
	f.Add("tile/entries/x001/x234/067.p/8")
	f.Add("tile/3/000")
	f.Fuzz(func(t *testing.T, path string) {
		if tile, err := parseTilePath(path); err == nil && (tile.W < 1 || tile.W > tileWidth || tile.L < bundleLevel || tile.N*tileWidth < 0) {
			t.Fatalf("%q parses as %+v", path, tile)
		}
	})
}

func TestThrottleTightensWithLoad(t *testing.T) {
	for growth, expectedRate := range map[float64]float64{0: idleRate, 300: idleRate / 60, 2000: busyRate} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			limit := newThrottle(func() uint64 { return uint64(growth * time.Since(start).Seconds()) })
			time.Sleep(time.Second)
			byteCount := 0
			for time.Since(start) < 11*time.Second && limit.wait(t.Context(), 0) {
				limit.charge(3 * burstSize / 2)
				byteCount += 3 * burstSize / 2
			}
			if ratio := float64(byteCount) / 10 / expectedRate; ratio < 0.9 || ratio > 1.1 {
				t.Errorf("at %.0f entries/s: %d bytes in 10 s, expected %.0f a second", growth, byteCount, expectedRate)
			}
		})
	}
}

func TestThrottleRefusesALongQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newThrottle(func() uint64 { return 0 })
		limit.charge(10 * busyRate)
		if start := time.Now(); limit.wait(context.Background(), storedTileCost) || time.Since(start) > 0 {
			t.Error("expected an immediate refusal behind 10 s of work")
		}
	})
}
