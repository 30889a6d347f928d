package certificate

import (
	"crypto/sha256"
	"sync"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// cachedHeaderCount is the size of one generation of a HeaderCache, which takes about 400 KB.
// It covers the blocks of a busy minute, within which most approvals are redeemed.
const cachedHeaderCount = 1 << 13

// HeaderCache verifies each recent certified header once. Its key covers every byte of the QC, so no
// result depends on what it holds. The zero value is empty, and it is safe for concurrent use.
type HeaderCache struct {
	// verifying is indexed by height, and makes concurrent callers with one QC share one verification.
	verifying [256]sync.Mutex

	mutex             sync.Mutex
	current, previous map[Hash]struct{}
}

// Verify returns the result of certified.Verify.
func (c *HeaderCache) Verify(certified *CertifiedHeader, councilID Hash, membership *Membership) error {
	key := hashVerification(certified, councilID, membership)
	if c.contains(key) {
		return nil
	}
	verifying := &c.verifying[certified.Header.Height%uint64(len(c.verifying))]
	verifying.Lock()
	defer verifying.Unlock()
	if c.contains(key) {
		return nil
	}
	err := certified.Verify(councilID, membership)
	if err == nil {
		c.add(key)
	}
	return err
}

// hashVerification covers the list of signers too, since the encoding of a QC hides a repeated or misplaced one.
func hashVerification(certified *CertifiedHeader, councilID Hash, membership *Membership) Hash {
	membershipHash, qc := membership.Hash(), &certified.QC
	return sha256.Sum256(codec.Encode(HeaderSize+256+(1+len(Signature{}))*len(qc.Signatures), func(builder *cryptobyte.Builder) {
		builder.AddBytes(councilID[:])
		builder.AddBytes(membershipHash[:])
		builder.AddUint32(uint32(len(qc.Signers)))
		for _, id := range qc.Signers {
			builder.AddUint8(uint8(id))
		}
		certified.Write(builder)
	}))
}

func (c *HeaderCache) contains(key Hash) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isCurrent := c.current[key]
	_, isPrevious := c.previous[key]
	return isCurrent || isPrevious
}

func (c *HeaderCache) add(key Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || len(c.current) == cachedHeaderCount {
		c.current, c.previous = map[Hash]struct{}{}, c.current
	}
	c.current[key] = struct{}{}
}
