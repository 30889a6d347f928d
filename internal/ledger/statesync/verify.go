package statesync

import (
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
)

const (
	// blockMemorySize approximates a decoded block without its entries.
	blockMemorySize = 256
	// minEntryMemorySize is that of the slice of an empty entry.
	minEntryMemorySize = 24
	// maxUncertifiedSize bounds the decoded blocks that wait for a later frame's QC. They are stored
	// under that one QC, so a higher limit would let a faulty peer cause a segment that readers refuse.
	maxUncertifiedSize = segment.MaxUncertifiedBytes
)

// A FrameVerifier turns the consecutive frames of one untrusted source into runs.
type FrameVerifier struct {
	council    *certificate.Council
	retired    *RetiredChain
	nextHeight uint64
	// first is the first frame, and last the last header of the latest one.
	first *segment.Frame
	last  certificate.Header
	// uncertified are the blocks after the latest QC.
	uncertified []*certificate.Block
	// decodedSize is the memory of all frames so far, and certifiedSize its value before the latest frame with a QC.
	decodedSize, certifiedSize int
}

// NewFrameVerifier returns a verifier whose first frame must hold firstHeight, which is at least 1.
// It accepts a QC of a retired membership only in a frame that retired has authenticated.
func NewFrameVerifier(council *certificate.Council, retired *RetiredChain, firstHeight uint64) *FrameVerifier {
	return &FrameVerifier{council: council, retired: retired, nextHeight: firstHeight}
}

// Verify checks the next encoded frame and returns the blocks that it
// certifies: none if it has no QC. They may start below the first height.
// After an error the verifier must not be used again.
func (v *FrameVerifier) Verify(data []byte) (ledger.Run, error) {
	frame, err := segment.ParseFrame(data)
	if err != nil {
		return ledger.Run{}, err
	}
	if frame.FirstHeight() > v.nextHeight || frame.Last.Height < v.nextHeight || v.first != nil && frame.Parent != v.last {
		return ledger.Run{}, fmt.Errorf("frame of heights [%d, %d] does not continue the chain at height %d", frame.FirstHeight(), frame.Last.Height, v.nextHeight)
	}
	if frame.Certified != nil {
		if err := v.council.AuthenticateHeader(frame.Certified); err != nil && (!errors.Is(err, certificate.ErrSupersededMembership) || !v.retired.hasFrame(frame)) {
			return ledger.Run{}, err
		}
		v.certifiedSize = v.decodedSize
	}
	blocks, err := frame.Blocks()
	if err != nil {
		return ledger.Run{}, err
	}
	for _, block := range blocks {
		v.decodedSize += blockMemorySize + max(block.EncodedSize()-certificate.HeaderSize, minEntryMemorySize*len(block.Entries))
	}
	if size := v.decodedSize - v.certifiedSize; size > maxUncertifiedSize {
		return ledger.Run{}, fmt.Errorf("no QC in the %d bytes up to height %d", size, frame.Last.Height)
	}
	if v.first == nil {
		v.first = frame
	}
	v.last, v.nextHeight = frame.Last, frame.Last.Height+1
	v.uncertified = append(v.uncertified, blocks...)
	if frame.Certified == nil {
		return ledger.Run{}, nil
	}
	count := len(v.uncertified) - int(frame.Last.Height-frame.Certified.Header.Height)
	run := ledger.Run{Blocks: v.uncertified[:count:count], QC: &frame.Certified.QC}
	v.uncertified = append([]*certificate.Block(nil), v.uncertified[count:]...)
	return run, nil
}
