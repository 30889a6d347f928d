package merkle

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"sync"
)

const (
	batchSize = 8
	// maxPaddedSize bounds a message of a batch. A longer leaf gains too little to be worth copying.
	maxPaddedSize = 15 * sha256.BlockSize
	// minPaddingSize is the byte 0x80 and the 64-bit length that end a padded message.
	minPaddingSize = 1 + 8
	// A marshaled digest is a 4-byte tag, the hash state, a block buffer and the length.
	stateOffset   = 4
	marshaledSize = stateOffset + sha256.Size + sha256.BlockSize + 8
)

type marshalingDigest interface {
	hash.Hash
	encoding.BinaryAppender
}

// batch computes independent hashes with crypto/sha256, about twice as fast as
// Sum256 does for a node. It pads each message itself, writes it in one call,
// and reads the hash from the marshaled state, whose layout package hash keeps
// compatible. Consecutive writes then overlap in the processor. That saves about
// a fifth of a replay's CPU time; see journal/log-store.md.
//
// It copies its inputs when they are added, and has written every output when flush returns.
type batch struct {
	messages  [batchSize][maxPaddedSize]byte
	sizes     [batchSize]int
	outputs   [batchSize]*Hash
	digests   [batchSize]marshalingDigest
	marshaled [batchSize][marshaledSize]byte
	count     int
}

var batchPool = sync.Pool{New: func() any {
	b := new(batch)
	for i := range b.digests {
		b.digests[i] = sha256.New().(marshalingDigest)
	}
	return b
}}

func acquireBatch() *batch { return batchPool.Get().(*batch) }

func (b *batch) release() {
	clear(b.outputs[:])
	batchPool.Put(b)
}

func (b *batch) addLeaf(output *Hash, entry []byte) {
	if computePaddedSize(1+len(entry)) > maxPaddedSize {
		*output = HashLeaf(entry)
		return
	}
	message := &b.messages[b.count]
	message[0] = 0
	b.addMessage(output, 1+copy(message[1:], entry))
}

func (b *batch) addNode(output, left, right *Hash) {
	message := &b.messages[b.count]
	message[0] = 1
	*(*Hash)(message[1:]) = *left
	*(*Hash)(message[1+sha256.Size:]) = *right
	b.addMessage(output, 1+2*sha256.Size)
}

func computePaddedSize(size int) int {
	return (size + minPaddingSize + sha256.BlockSize - 1) &^ (sha256.BlockSize - 1)
}

// addMessage pads the next message, which has size bytes, as FIPS 180-4 section 5.1.1 defines.
func (b *batch) addMessage(output *Hash, size int) {
	// A buffer that last held a message of this size still has its padding.
	if b.sizes[b.count] != size {
		padding := b.messages[b.count][size:computePaddedSize(size)]
		clear(padding)
		padding[0] = 0x80
		binary.BigEndian.PutUint64(padding[len(padding)-8:], 8*uint64(size))
		b.sizes[b.count] = size
	}
	b.outputs[b.count] = output
	b.digests[b.count].Reset()
	b.count++
	if b.count == batchSize {
		b.flush()
	}
}

// flush has one loop for each step, so that no step waits for the store before it.
func (b *batch) flush() {
	digests := b.digests[:b.count]
	for i, digest := range digests {
		digest.Write(b.messages[i][:computePaddedSize(b.sizes[i])])
	}
	for i, digest := range digests {
		_, _ = digest.AppendBinary(b.marshaled[i][:0]) // it fills the array and never fails
	}
	for i := range digests {
		*b.outputs[i] = Hash(b.marshaled[i][stateOffset:])
	}
	b.count = 0
}
