package history

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/logstore"
	"github.com/bulwark-council/bulwark/internal/ledger/searchindex"
	"github.com/bulwark-council/bulwark/internal/member"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestMembersCertifyAndServeTheSearchIndex(t *testing.T) {
	t.Parallel()
	for _, hasSearchIndex := range []bool{false, true} {
		t.Run(fmt.Sprint("built by the lab: ", hasSearchIndex), func(t *testing.T) {
			t.Parallel()
			directory := generateCouncil(t, 4, Options{RequestCount: 10_000, Rate: 20, RedeemFraction: 0.9, HasSearchIndex: hasSearchIndex, layout: smallLayout})
			require.NoError(t, installTemplates(directory, nil, smallLayout))
			require.NoError(t, os.RemoveAll(filepath.Join(getLogPath(directory, 3), "search")))
			newReader := startAuditedMembers(t, directory, member.Options{
				Ledger: ledger.Options{Store: logstore.Options{Layout: smallLayout}}, StorageTaskInterval: 20 * time.Millisecond,
			})
			// A member builds a file only after the roots of all earlier segments are certified.
			require.WaitUntil(t, counciltest.Timeout, "every member has indexed every sealed segment", func() bool {
				for id := range certificate.MemberID(4) {
					path := getLogPath(directory, id)
					if len(require.Value(searchindex.NewDirectory(disk.OS{}, path).List())) < len(require.Value(logstore.ListSegmentFiles(logstore.GetSegmentsPath(path)))) {
						return false
					}
				}
				return true
			})
			listIndexes := func(pattern string) (indexes []uint64) {
				require.Value(newReader().Search(t.Context(), logrecord.Filter{Resource: pattern}, func(record logrecord.Record) bool {
					indexes = append(indexes, record.Index)
					return true
				}))
				return indexes
			}
			resource := findSampleRequest(t, newReader()).Resource
			require.Equal(t, "the matches of "+resource, fmt.Sprint(listIndexes(resource)), fmt.Sprint(listIndexes("?"+resource[1:])))
			require.Value(newReader().Replay(t.Context(), audit.ReplayOptions{Full: true}))
		})
	}
}

// findSampleRequest returns an approved action after the genesis.
func findSampleRequest(t testing.TB, reader *audit.Reader) (sample *certificate.Request) {
	require.Value(reader.Search(t.Context(), logrecord.Filter{Outcome: certificate.OutcomeApproved}, func(record logrecord.Record) bool {
		sample = record.Request
		return false
	}))
	return sample
}
