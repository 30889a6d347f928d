package ledger

import (
	"bytes"
	"os"
	"testing"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func (s *SnapshotFile) encode() []byte { return append(encodeSnapshotPrefix(s.DigestIndex), s.Data...) }

func TestSnapshotFileMatchesFixture(t *testing.T) {
	golden, err := os.ReadFile("testdata/snapshot")
	require.NoError(t, err)
	snapshot, err := parseSnapshotFile(golden)
	if err != nil || snapshot.DigestIndex != 258 || string(snapshot.Data) != "state" || !bytes.Equal(snapshot.encode(), golden) {
		t.Errorf("snapshot file parses to %+v, %v", snapshot, err)
	}
}

func FuzzParseSnapshotFile(f *testing.F) {
	f.Add((&SnapshotFile{DigestIndex: 3, Data: []byte("state")}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if snapshot, err := parseSnapshotFile(data); err == nil && !bytes.Equal(snapshot.encode(), data) {
			t.Errorf("%x parses but encodes differently", data)
		}
	})
}
