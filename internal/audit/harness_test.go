package audit

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/logserver"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const testMemberCount = 4

var testLayout = segment.Layout{FrameBits: 6, SegmentBits: 9}

// newTestEntry returns an entry whose principal, resource and outcome depend on index.
func newTestEntry(index int, blockTime certificate.Timestamp) []byte {
	entry := certificate.Entry{
		Kind: certificate.EntryRequest,
		Time: blockTime,
		Request: &certificate.Request{
			Kind:          certificate.RequestAction,
			ID:            certificate.MakeRequestID(blockTime.Time(), [10]byte{8: byte(index >> 8), 9: byte(index)}),
			Principal:     fmt.Sprintf("eng-%d", index%7),
			Action:        "floodgate.open",
			Resource:      fmt.Sprintf("floodgate/%s/%d", []string{"north", "south"}[index%2], index),
			Justification: `=HYPERLINK("x"), line two`,
			Signature:     certificate.Signature(make([]byte, ed25519.SignatureSize)),
		},
		Decision: certificate.Decision{Outcome: certificate.OutcomeApproved, Reason: certificate.ReasonPermitted},
	}
	if index%5 == 0 {
		entry.Decision = certificate.Decision{Outcome: certificate.OutcomeDenied, Reason: certificate.ReasonNoPermit}
	}
	return entry.Encode()
}

// testLog is a chain and a real store that holds it.
type testLog struct {
	*chaintest.Chain
	t       testing.TB
	store   *logstore.Store
	indexer *searchindex.Indexer

	mutex sync.Mutex
	note  []byte
	// logTime is what the members report as the current time.
	logTime time.Time
	// isRestarted makes the members report logstore.UnknownLogTime.
	isRestarted bool
}

func newTestLog(t testing.TB, genesisEntries ...[]byte) *testLog {
	if genesisEntries == nil {
		genesisEntries = [][]byte{newTestEntry(0, chaintest.GenesisTime)}
	}
	return openTestLog(t, chaintest.New(t, testMemberCount, genesisEntries...), genesisEntries)
}

func openTestLog(t testing.TB, chain *chaintest.Chain, genesisEntries [][]byte) *testLog {
	options := logstore.Options{Layout: testLayout}
	store := require.Value(logstore.Open(memdisk.New(1), "/log", chain.Council, genesisEntries, options))
	t.Cleanup(func() { store.Close() })
	return &testLog{Chain: chain, t: t, store: store}
}

// commit appends blocks that end at the tip, and cosigns it.
func (l *testLog) commit(blocks ...*certificate.Block) {
	qc := l.Certify(certificate.KindCommit, l.Tip).QC
	if err := l.store.Append(blocks, &qc); err != nil {
		l.t.Fatal(err)
	}
	l.setNote(l.Cosign())
}

func (l *testLog) setNote(note []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.note = note
}

// growWith appends blocks of 0 to 9 entries, 100 ms apart, up to logSize. Only
// one block in 32 has a QC, so some frames have none.
func (l *testLog) growWith(logSize int, newEntry func(index int, blockTime certificate.Timestamp) []byte) *testLog {
	const interval = 100 * time.Millisecond
	var blocks []*certificate.Block
	for len(l.Entries) < logSize {
		entries := make([][]byte, min(int(l.Tip.Height%10), logSize-len(l.Entries)))
		for i := range entries {
			entries[i] = newEntry(len(l.Entries)+i, l.Tip.Time.Add(interval))
		}
		if blocks = append(blocks, l.Append(interval, entries...)); len(blocks) == 32 || len(l.Entries) == logSize {
			l.commit(blocks...)
			blocks = nil
		}
	}
	require.Value(l.store.Sync())
	return l
}

func (l *testLog) grow(logSize int) *testLog { return l.growWith(logSize, newTestEntry) }

// growAltered is grow with another entry at alteredIndex.
func (l *testLog) growAltered(logSize, alteredIndex int) *testLog {
	return l.growWith(logSize, func(index int, blockTime certificate.Timestamp) []byte {
		if index == alteredIndex {
			index++
		}
		return newTestEntry(index, blockTime)
	})
}

// rotateKeys commits an empty block that replaces every member's keys.
func (l *testLog) rotateKeys() *testLog {
	l.commitSeal(l.Append(time.Second), l.NewMembership(l.Council.Membership().Sequence()+1, testMemberCount))
	return l
}

// commitSeal appends the block at the tip as the one that installs next.
func (l *testLog) commitSeal(block *certificate.Block, next *certificate.Membership) {
	transition := l.Seal(next)
	block.Header = transition.Header
	if err := l.store.Append([]*certificate.Block{block}, &transition.QC); err != nil {
		l.t.Fatal(err)
	}
}

func (l *testLog) newHandler() http.Handler {
	return logserver.NewHandler(logserver.Config{
		Store: l.store, Indexer: l.indexer,
		LatestNote: func() []byte {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			return l.note
		},
		GetLogTime: func() time.Time {
			if l.isRestarted {
				return time.Time{}
			}
			return cmp.Or(l.logTime, chaintest.GenesisTime.Time())
		},
		GetAuditorName: func(context.Context) string { return "auditor" },
		RequireAuditor: func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Header.Get("Authorization") == "engineer" {
					http.Error(w, "the role auditor is needed", http.StatusForbidden)
					return
				}
				next.ServeHTTP(w, r)
			})
		},
	})
}

// newTestReader serves handlers[i] as member i, and log as the other members.
func newTestReader(t testing.TB, log *testLog, config Config, handlers ...http.Handler) *Reader {
	servers := make([]*httptest.Server, testMemberCount)
	for id := range servers {
		handler := log.newHandler()
		if id < len(handlers) {
			handler = handlers[id]
		}
		servers[id] = httptest.NewServer(handler)
		t.Cleanup(servers[id].Close)
	}
	council := log.Council
	config.Council = func() *certificate.Council { return council }
	config.Connect = func(id certificate.MemberID) (*http.Client, string, error) {
		return servers[id].Client(), servers[id].URL, nil
	}
	config.Site = cmp.Or(config.Site, "any") // so that every member serves chunks
	reader := newSmallReader(config)
	reader.turn = testMemberCount - 2 // so that a replay, after it has polled for the tip, starts at member 0
	return reader
}

func newSmallReader(config Config) *Reader {
	reader := NewReader(config)
	reader.layout, reader.chunkEntryCount = testLayout, 200
	reader.readClock, reader.maxLogLead = chaintest.GenesisTime.Time, math.MaxInt64 // so that no tip is stale
	return reader
}

// routeByPath serves pattern with special, and other paths with fallback.
func routeByPath(pattern string, special, fallback http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle(segment.RoutePrefix+pattern, special)
	mux.Handle("/", fallback)
	return mux
}

// writeBody reports whether the reader is still there.
func writeBody(w http.ResponseWriter, data []byte) bool {
	_, err := w.Write(data)
	return err == nil
}
