package signer

import (
	"path/filepath"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/disk"
	"github.com/bulwark-council/bulwark/internal/wal"
)

// Salvaged is what the intact batches of a WAL hold. It is not verified, and never a basis for voting.
type Salvaged struct {
	Blocks []*certificate.Block
	// CommitQCs and Locks are sorted by rank, highest first.
	CommitQCs, Locks []*certificate.QC
}

// SalvageStored returns the blocks and QCs of a WAL that is damaged, or that Open has replaced. It changes no file.
func SalvageStored(fileSystem disk.FS, dataPath string) (salvaged Salvaged) {
	for _, record := range wal.ReadIntactRecords(fileSystem, filepath.Join(dataPath, WALDirectory)) {
		var state State
		var stored Stored
		if input := cryptobyte.String(record); readRecord(&input, &state, &stored) {
			salvaged.Blocks = append(salvaged.Blocks, stored.Blocks...)
			salvaged.CommitQCs, salvaged.Locks = append(salvaged.CommitQCs, stored.CommitQC), append(salvaged.Locks, state.Lock)
		}
	}
	salvaged.CommitQCs, salvaged.Locks = sortByRank(salvaged.CommitQCs), sortByRank(salvaged.Locks)
	return salvaged
}

func sortByRank(qcs []*certificate.QC) []*certificate.QC {
	qcs = slices.DeleteFunc(qcs, func(qc *certificate.QC) bool { return qc == nil })
	slices.SortFunc(qcs, func(a, b *certificate.QC) int { return b.Rank().Compare(a.Rank()) })
	return slices.CompactFunc(qcs, func(a, b *certificate.QC) bool { return a.Statement == b.Statement })
}
