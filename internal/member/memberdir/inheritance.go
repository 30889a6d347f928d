package memberdir

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// InheritedStateFile holds the parts of the state that a successor council loads in its
// first blocks. It needs no checksum, because the genesis holds the digest:
//
//	"bulwark/inherited-state/v1\0" ‖ (part: bytes24)*
const InheritedStateFile = "inherited-state.bin"

const inheritedStateMagic = "bulwark/inherited-state/v1\x00"

// EncodeInheritedState returns the contents of InheritedStateFile.
func EncodeInheritedState(parts [][]byte) []byte {
	const lengthSize = 3
	size := len(inheritedStateMagic)
	for _, part := range parts {
		size += lengthSize + len(part)
	}
	return codec.Encode(size, func(builder *cryptobyte.Builder) {
		builder.AddBytes([]byte(inheritedStateMagic))
		for _, part := range parts {
			codec.AddBytes24(builder, part)
		}
	})
}

// LoadInheritedState returns the parts in the InheritedStateFile of the directory at path. It checks them against link.
func LoadInheritedState(path string, link certificate.InheritanceLink) (parts [][]byte, err error) {
	path = filepath.Join(path, InheritedStateFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	err = codec.Parse("inherited state", data, func(input *cryptobyte.String) bool {
		var magic []byte
		ok := input.ReadBytes(&magic, len(inheritedStateMagic)) && string(magic) == inheritedStateMagic
		for ok && !input.Empty() {
			var part []byte
			ok = codec.ReadBytes24(input, &part)
			parts = append(parts, part)
		}
		return ok
	})
	if err == nil {
		err = link.CheckParts(parts)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged or of another council: %w", path, err)
	}
	return parts, nil
}
