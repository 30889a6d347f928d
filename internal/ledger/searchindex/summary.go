package searchindex

import (
	"cmp"
	"fmt"
	"os"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
)

// ReadSummary returns the summary in the index file of the segment at height, if VerifySummary accepts it.
func (d *Directory) ReadSummary(certified []state.SearchRoot, height uint64) ([]byte, error) {
	file, err := d.fileSystem.OpenFile(d.getPath(height), os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // nothing is written
	encoded := make([]byte, summarySize)
	if _, err := file.ReadAt(encoded, int64(len(filePrefix))); err != nil {
		return nil, err
	}
	_, err = VerifySummary(certified, encoded)
	return encoded, err
}

// VerifySummary returns the last header of the segment that encoded summarizes, if certified has its root.
// That header is authentic without a QC or a descendant.
func VerifySummary(certified []state.SearchRoot, encoded []byte) (*certificate.Header, error) {
	var parsed summary
	if input := cryptobyte.String(encoded); len(encoded) != summarySize || !parsed.read(&input) {
		return nil, fmt.Errorf("%w: the summary of %d bytes is malformed", segment.ErrDamaged, len(encoded))
	}
	index, found := slices.BinarySearchFunc(certified, parsed.last.Height+1, func(root state.SearchRoot, endHeight uint64) int {
		return cmp.Compare(root.EndHeight, endHeight)
	})
	if !found || certified[index].Root != hashSummary(encoded) {
		return nil, fmt.Errorf("the state certifies no such summary up to height %d: %w", parsed.last.Height, segment.ErrUnavailable)
	}
	return &parsed.last, nil
}
