package api

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// StartHistoryCall returns readHistory for a call that name starts in the current state.
func (s *Server) StartHistoryCall(t *testing.T, name string) func(index uint64) []uint64 {
	directory, ctx := s.config.Machine.Directory(), newReadCall(t, s, newTestListener(), name).ctx
	principal, _ := directory.FindPrincipal(name)
	return func(index uint64) []uint64 {
		indexes, _, err := s.readHistory(ctx, reader{principal, directory}, index, nil, time.Now())
		require.NoError(t, err)
		return indexes
	}
}
