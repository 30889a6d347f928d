package segment

import (
	"errors"
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
)

// CopiedFrame is a frame that is ready for a CopyWriter.
type CopiedFrame struct {
	*Frame
	Encoded []byte
}

// NewCopiedFrame indexes a frame whose chain the caller has verified, and checks
// its QC. The frame must be the parsed form of encoded.
func NewCopiedFrame(frame *Frame, encoded []byte, verifyQC VerifyQCFunc) (CopiedFrame, error) {
	frame.updateIndex()
	if frame.Certified != nil {
		if err := verifyQC(frame.Certified); err != nil {
			return CopiedFrame{}, err
		}
	}
	return CopiedFrame{frame, encoded}, nil
}

// CutAfter returns the blocks of f up to tip, with the QC of tip.
func (f CopiedFrame) CutAfter(tip *certificate.CertifiedHeader) (CopiedFrame, error) {
	blocks, err := f.Blocks()
	if err != nil {
		return CopiedFrame{}, err
	}
	// No boundary of this layout lies within a frame of any other.
	builder := NewFrameBuilder(DefaultLayout, &f.Parent, &f.Frontier)
	if err := builder.AppendBlocks(blocks[:tip.Header.Height-f.Parent.Height], &tip.QC); err != nil || len(builder.Closed) > 0 {
		return CopiedFrame{}, errors.Join(fmt.Errorf("%w: the frame at height %d does not end at the tip", ErrDamaged, f.FirstHeight()), err)
	}
	return CopiedFrame{&builder.Open, builder.Open.Encode()}, nil
}
