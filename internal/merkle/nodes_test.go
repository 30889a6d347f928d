package merkle

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

// checkExtension compares an Extension with Frontier.Append.
func checkExtension(t *testing.T, baseSize uint64, entries [][]byte, chunkSize int) {
	hashes := make([]Hash, bits.OnesCount64(baseSize))
	for i := range hashes {
		hashes[i] = HashLeaf([]byte{byte(i)})
	}
	expected, err := NewFrontier(baseSize, hashes)
	if err != nil {
		t.Fatal(err)
	}
	var extension Extension
	extension.Reset(&expected)
	for chunk := range slices.Chunk(entries, chunkSize) {
		extension.Append(chunk)
	}
	sizes, roots := []uint64{baseSize}, []Hash{expected.Root()}
	for _, entry := range entries {
		if leaf, found := extension.FindNode(0, expected.Size()); !found || leaf != HashLeaf(entry) {
			t.Fatalf("the leaf hash of an entry of %d bytes differs", len(entry))
		}
		expected.Append(HashLeaf(entry))
		sizes, roots = append(sizes, expected.Size()), append(roots, expected.Root())
	}
	if extension.Frontier() != expected || !slices.Equal(extension.ComputeRoots(sizes), roots) {
		t.Fatalf("the frontier or a root differs for %d entries after %d", len(entries), baseSize)
	}
	if _, found := extension.FindNode(0, expected.Size()); found {
		t.Error("FindNode found a leaf beyond the end")
	}
}

func TestExtensionMatchesFrontierForEveryEntrySize(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	entries := make([][]byte, 1060)
	for size := range entries {
		entries[size] = make([]byte, size)
		_, _ = source.Read(entries[size])
	}
	for _, baseSize := range []uint64{0, 1, 255, 1<<32 - 500, 66e9} {
		for _, chunkSize := range []int{1, 2, 3, 15, 16, 17, len(entries)} {
			checkExtension(t, baseSize, entries, chunkSize)
			random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		}
	}
}

func FuzzExtension(f *testing.F) {
	f.Add(uint32(7), []byte("entries are the suffixes of this text"), uint8(20))
	f.Fuzz(func(t *testing.T, baseSize uint32, data []byte, chunkSize uint8) {
		var entries [][]byte
		for ; len(data) > 0 && len(entries) < 100; data = data[min(1+int(data[0]%8), len(data)):] {
			entries = append(entries, data)
		}
		checkExtension(t, uint64(baseSize), entries, 1+int(chunkSize))
	})
}
