package certificate

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
)

const tlogProofHeader = "c2sp.org/tlog-proof@v1"

// TlogProof is a C2SP tlog-proof file: an entry, its inclusion proof and the
// checkpoint that the proof leads to. The entry is the file's extra data.
type TlogProof struct {
	Entry []byte
	Index uint64
	Proof []Hash
	// Checkpoint is a signed note.
	Checkpoint []byte
}

// Encode returns the contents of a .tlog-proof file.
func (p *TlogProof) Encode() []byte {
	file := fmt.Appendf(nil, "%s\nextra %s\nindex %d\n", tlogProofHeader, base64.StdEncoding.EncodeToString(p.Entry), p.Index)
	for _, hash := range p.Proof {
		file = append(base64.StdEncoding.AppendEncode(file, hash[:]), '\n')
	}
	return append(append(file, '\n'), p.Checkpoint...)
}

// ParseTlogProof is the inverse of Encode. It verifies nothing.
func ParseTlogProof(data []byte) (*TlogProof, error) {
	proof, err := parseTlogProof(string(data))
	if err != nil {
		return nil, fmt.Errorf("malformed tlog-proof: %w", err)
	}
	return proof, nil
}

func parseTlogProof(file string) (*TlogProof, error) {
	if !strings.HasPrefix(file, tlogProofHeader+"\n") {
		return nil, fmt.Errorf("the first line is not %q ended by a line feed", tlogProofHeader)
	}
	head, checkpoint, found := strings.Cut(file, "\n\n")
	lines := strings.SplitN(head, "\n", 3+maxProofLength+1)
	if !found || len(lines) < 3 || len(lines) > 3+maxProofLength {
		return nil, fmt.Errorf("expected extra, index, at most %d hashes, an empty line and a checkpoint", maxProofLength)
	}
	extra, hasExtra := strings.CutPrefix(lines[1], "extra ")
	entry, err := base64.StdEncoding.DecodeString(extra)
	if !hasExtra || err != nil || base64.StdEncoding.EncodeToString(entry) != extra {
		return nil, errors.New(`line 2 is not "extra" and the entry in base64`)
	}
	index, hasIndex := strings.CutPrefix(lines[2], "index ")
	if !hasIndex {
		return nil, errors.New(`line 3 does not start with "index"`)
	}
	proof := &TlogProof{Entry: entry, Checkpoint: []byte(checkpoint)}
	proof.Index, err = parseDecimal(index)
	if err != nil {
		return nil, err
	}
	for _, line := range lines[3:] {
		hash, err := parseBase64Hash(line)
		if err != nil {
			return nil, err
		}
		proof.Proof = append(proof.Proof, hash)
	}
	return proof, nil
}

// Verify checks that a quorum of the council's latest membership cosigned a log
// that has Entry at Index, and returns that checkpoint.
func (p *TlogProof) Verify(council *Council) (*Checkpoint, error) {
	checkpoint, err := council.VerifyCheckpoint(p.Checkpoint)
	if err != nil {
		return nil, err
	}
	if err := VerifyInclusion(p.Entry, p.Index, p.Proof, checkpoint.LogSize, checkpoint.Root); err != nil {
		return nil, err
	}
	return checkpoint, nil
}
