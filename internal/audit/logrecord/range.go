package logrecord

import (
	"iter"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// Range selects entries by index and block time. The zero value selects all.
type Range struct {
	// FromIndex is inclusive. ToIndex is exclusive, and 0 means no limit.
	FromIndex uint64 `json:"from,omitzero"`
	ToIndex   uint64 `json:"to,omitzero"`
	// Since is inclusive. Until is exclusive, and the zero time means no limit.
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until,omitzero"`
}

// IsStartedBy reports whether the range starts before entry logSize, and at or before blockTime.
func (s Range) IsStartedBy(logSize uint64, blockTime certificate.Timestamp) bool {
	return (s.FromIndex == 0 || logSize > s.FromIndex) && !blockTime.Time().Before(s.Since)
}

// IsEndedBy reports whether the range ends at or before index or blockTime.
func (s Range) IsEndedBy(index uint64, blockTime certificate.Timestamp) bool {
	return s.ToIndex != 0 && index >= s.ToIndex || !s.Until.IsZero() && !blockTime.Time().Before(s.Until)
}

// Contains reports whether the range has the entry with index and blockTime.
func (s Range) Contains(index uint64, blockTime certificate.Timestamp) bool {
	return s.IsStartedBy(index+1, blockTime) && !s.IsEndedBy(index, blockTime)
}

// SelectEntries yields the entries of blocks whose indexes are in the range.
func (s Range) SelectEntries(blocks []*certificate.Block) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for _, block := range blocks {
			for i, entry := range block.Entries {
				index := block.FirstIndex() + uint64(i)
				if index >= s.FromIndex && (s.ToIndex == 0 || index < s.ToIndex) && !yield(index, entry) {
					return
				}
			}
		}
	}
}
