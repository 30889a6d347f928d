package certificate

import (
	"fmt"
	"math"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

const (
	certificateMagic   = "BWCT"
	certificateVersion = 1
	maxProofLength     = 63
	maxTransitionCount = 4096
)

// Certificate proves that a council committed Entry at Index.
type Certificate struct {
	Entry []byte
	Index uint64
	// Proof is the RFC 6962 inclusion proof of Entry under Header.Root.
	Proof []Hash
	CertifiedHeader
	// Transitions optionally leads a verifier with an older council.json to the
	// membership that signed QC.
	Transitions []Transition
}

// Encode returns the canonical encoding.
func (c *Certificate) Encode() []byte {
	return codec.Encode(len(c.Entry)+3072, func(builder *cryptobyte.Builder) {
		builder.AddBytes([]byte(certificateMagic))
		builder.AddUint8(certificateVersion)
		codec.AddBytes16(builder, c.Entry)
		builder.AddUint64(c.Index)
		codec.AddHashes(builder, c.Proof)
		c.CertifiedHeader.Write(builder)
		codec.AddList(builder, c.Transitions, (*Transition).Write)
	})
}

// ParseCertificate is the inverse of Encode. It verifies nothing, and Entry
// aliases data.
func ParseCertificate(data []byte) (*Certificate, error) {
	return parseCertificate(data, func(c *Certificate, input *cryptobyte.String) bool {
		return codec.ReadList(input, &c.Transitions, maxTransitionCount, (*Transition).Read)
	})
}

// PeekCertificate is ParseCertificate, and only counts the transitions. Parsing them validates
// every member's keys, which takes ten times as long for each byte as the rest.
func PeekCertificate(data []byte) (c *Certificate, transitionCount int, err error) {
	var count uint16
	c, err = parseCertificate(data, func(_ *Certificate, input *cryptobyte.String) bool {
		return input.ReadUint16(&count) && (count == 0 || input.Skip(len(*input)))
	})
	return c, int(count), err
}

func parseCertificate(data []byte, readTransitions func(*Certificate, *cryptobyte.String) bool) (*Certificate, error) {
	body, err := cutFilePrefix("certificate", certificateMagic, certificateVersion, data)
	if err != nil {
		return nil, err
	}
	c := new(Certificate)
	if err := codec.Parse("certificate", body, func(input *cryptobyte.String) bool {
		return codec.ReadBytes16(input, &c.Entry) && input.ReadUint64(&c.Index) &&
			codec.ReadHashes(input, &c.Proof, maxProofLength) && c.CertifiedHeader.Read(input) && readTransitions(c, input)
	}); err != nil {
		return nil, err
	}
	return c, nil
}

// VerifyInclusion checks Proof against Header. It does not check the QC.
func (c *Certificate) VerifyInclusion() error {
	return VerifyInclusion(c.Entry, c.Index, c.Proof, c.Header.LogSize, c.Header.Root)
}

// VerifyInclusion checks an RFC 6962 proof that entry is at index in the log
// of the given size and root.
func VerifyInclusion(entry []byte, index uint64, proof []Hash, logSize uint64, root Hash) error {
	// The upper bound keeps the signed arithmetic of package tlog from overflowing.
	if index >= logSize || logSize > math.MaxInt64/2 {
		return fmt.Errorf("index %d is outside a log of %d entries", index, logSize)
	}
	recordProof := make(tlog.RecordProof, len(proof))
	for i, hash := range proof {
		recordProof[i] = tlog.Hash(hash)
	}
	if tlog.CheckRecord(recordProof, int64(logSize), tlog.Hash(root), int64(index), tlog.Hash(merkle.HashLeaf(entry))) != nil {
		return fmt.Errorf("inclusion proof of entry %d does not match the log root", index)
	}
	return nil
}
