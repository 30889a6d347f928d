package chaintest

import (
	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
)

// HashStore is the part of logstore.Store that serves the nodes of the tree.
type HashStore interface {
	ReadHashes(level int, start, end uint64) ([]certificate.Hash, error)
}

// NewHashReader returns the tree of store, from which package tlog computes roots and proofs.
func NewHashReader(store HashStore) tlog.HashReader {
	return tlog.HashReaderFunc(func(storedIndexes []int64) (hashes []tlog.Hash, _ error) {
		for _, storedIndex := range storedIndexes {
			level, index := tlog.SplitStoredHashIndex(storedIndex)
			nodes, err := store.ReadHashes(level, uint64(index), uint64(index)+1)
			if err != nil {
				return nil, err
			}
			hashes = append(hashes, tlog.Hash(nodes[0]))
		}
		return hashes, nil
	})
}

// ComputeRoot returns the tree hash of the first logSize entries of store.
func ComputeRoot(store HashStore, logSize uint64) (certificate.Hash, error) {
	root, err := tlog.TreeHash(int64(logSize), NewHashReader(store))
	return certificate.Hash(root), err
}
