package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/testutil/memdisk"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const goldenDirectory = "testdata/v1"

// The test reads the golden store and does not compare encodings, because
// compressed bytes may change with the version of the compression library.
func TestGoldenStoreOpens(t *testing.T) {
	f := newFixture(t, segment.Layout{FrameBits: 7, SegmentBits: 8}, 1)
	for height := range 130 {
		f.addBlock(time.Second, []byte{byte(height)}, nil, []byte("entry"))
		if height%20 == 19 || height == 129 {
			f.certify(height == 19)
		}
	}
	// A request entry pins the fingerprint function and the key records.
	f.addBlock(time.Second, f.newEntry(f.newRequest(), certificate.EntryRequest, certificate.OutcomeApproved))
	requestIndex := f.Tip.LogSize - 1
	f.addBlock(time.Second, make([][]byte, 130)...)
	f.addBlock(time.Second, make([][]byte, 130)...)
	f.certify(false)
	if require.ShouldUpdate() {
		require.NoError(t, errors.Join(os.RemoveAll(goldenDirectory), os.MkdirAll(goldenDirectory, 0o755)))
		store, err := Open(disk.OS{}, goldenDirectory, f.Council, f.genesisEntries, Options{Layout: f.layout})
		require.NoError(t, err)
		require.NoError(t, f.fill(store).Close())
	}
	fileSystem := memdisk.New(1)
	require.NoError(t, fs.WalkDir(os.DirFS(goldenDirectory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return errors.Join(err, fileSystem.MkdirAll(filepath.Join(testDirectory, path)))
		}
		return disk.WriteFileAtomically(fileSystem, filepath.Join(testDirectory, path), readFile(t, disk.OS{}, filepath.Join(goldenDirectory, path)))
	}))
	store := f.open(fileSystem)
	f.scrubAll(store)
	entries, err := store.ReadEntries(0, f.Tip.LogSize)
	if err != nil || !slices.EqualFunc(entries, f.Entries, bytes.Equal) || len(store.ListSealed()) != 2 || len(store.Gaps()) > 0 {
		t.Fatalf("the golden store differs from its log: %v, gaps %v", err, store.Gaps())
	}
	seal, err := store.readSealFile(1)
	require.NoError(t, errors.Join(err, f.verifyQC(&seal), f.checkEntry(store, requestIndex)))
	if hashes, err := store.ReadHashes(segment.TileHeight, 0, 2); err != nil || hashes[0] != f.Prove(300).Proof[segment.TileHeight] {
		t.Errorf("the first stored node differs: %v", err)
	}
}

// replaceChecksum makes the checksum at the end of record valid.
func replaceChecksum(record []byte) []byte {
	body := slices.Clone(record[:max(len(record)-crc32.Size, 0)])
	return binary.BigEndian.AppendUint32(body, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
}

func TestOpenRefusesNewerFormatVersion(t *testing.T) {
	f := newFixture(t, smallLayout, 1).grow(100, 3)
	fileSystem, path := f.newFilledDisk(), filepath.Join(testDirectory, tailName)
	tail := readFile(t, fileSystem, path)
	tail[len(segment.FrameMagic)]++
	require.NoError(t, disk.WriteFileAtomically(fileSystem, path, replaceChecksum(tail)))
	if _, err := f.tryOpen(fileSystem); !errors.Is(err, segment.ErrUnsupportedVersion) {
		t.Errorf("Open = %v, expected ErrUnsupportedVersion", err)
	}
}

func FuzzParseFrame(f *testing.F) {
	log := newFixture(f, smallLayout, 1).grow(40, 3)
	for data, err := range log.open(log.newFilledDisk()).ReadFrames(f.Context(), 0, log.Tip.Height) {
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = segment.ReadFrame(bytes.NewReader(data))
		frame, err := segment.ParseFrame(replaceChecksum(data))
		if err != nil {
			return
		}
		_ = smallLayout.CheckBoundaries(nil, frame)
		blocks, err := frame.Blocks()
		if err != nil || frame.IsGenesis() || frame.Last.Height > log.Tip.Height || frame.Last != log.blocks[frame.Last.Height].Header {
			return
		}
		// The last header authenticates everything else.
		for _, block := range blocks {
			if expected := log.blocks[block.Height]; block.Header != expected.Header || !slices.EqualFunc(block.Entries, expected.Entries, bytes.Equal) {
				t.Fatalf("a verified frame has a wrong block at height %d", block.Height)
			}
		}
	})
}

func FuzzParseSeal(f *testing.F) {
	f.Add(require.Value(os.ReadFile(filepath.Join(goldenDirectory, sealsDirectory, "000000000001"))))
	f.Fuzz(func(t *testing.T, data []byte) {
		var seal certificate.CertifiedHeader
		if data = replaceChecksum(data); segment.ParseRecord(segment.SealMagic, data, seal.Read) == nil && !bytes.Equal(segment.EncodeRecord(segment.SealMagic, 0, seal.Write), data) {
			t.Fatalf("%x is not the canonical encoding of its seal", data)
		}
	})
}
