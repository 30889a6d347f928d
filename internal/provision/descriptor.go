package provision

import (
	"crypto/ed25519"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// DescriptorFile is the file in a member directory that holds its public part.
const DescriptorFile = "member.json"

const (
	descriptorVersion = 1
	descriptorDomain  = "bulwark/member-descriptor/v1\x00"
)

// descriptorFile is self-signed. That shows that someone holds the signing key
// and that no field was changed in transit, but not who holds the key.
type descriptorFile struct {
	Version   int                `json:"version"`
	Member    certificate.Member `json:"member"`
	Signature []byte             `json:"signature"`
}

func getDescriptorMessage(member certificate.Member) []byte {
	return codec.Encode(256, func(builder *cryptobyte.Builder) {
		builder.AddBytes([]byte(descriptorDomain))
		member.Write(builder)
	})
}

func encodeDescriptor(member certificate.Member, signingKey ed25519.PrivateKey) []byte {
	return codec.EncodeJSON(descriptorFile{descriptorVersion, member, ed25519.Sign(signingKey, getDescriptorMessage(member))})
}

// ParseDescriptor parses and verifies the contents of a DescriptorFile.
func ParseDescriptor(data []byte) (certificate.Member, error) {
	var file descriptorFile
	if err := codec.ParseVersionedJSON(data, descriptorVersion, &file); err != nil {
		return certificate.Member{}, err
	}
	if err := file.Member.Validate(); err != nil {
		return certificate.Member{}, err
	}
	if !ed25519.Verify(file.Member.SigningKey[:], getDescriptorMessage(file.Member), file.Signature) {
		return certificate.Member{}, fmt.Errorf("signature of member %d does not match: the file was altered", file.Member.ID)
	}
	return file.Member, nil
}

// loadDescriptor reads a DescriptorFile.
func loadDescriptor(path string) (certificate.Member, error) {
	data, err := codec.ReadTextFile(path)
	if err != nil {
		return certificate.Member{}, err
	}
	member, err := ParseDescriptor(data)
	if err != nil {
		return member, fmt.Errorf("member descriptor %s: %w", path, err)
	}
	return member, nil
}

// LoadDescriptors reads several DescriptorFiles.
func LoadDescriptors(paths []string) (members []certificate.Member, err error) {
	members = make([]certificate.Member, len(paths))
	for i, path := range paths {
		members[i], err = loadDescriptor(path)
		if err != nil {
			return nil, err
		}
	}
	return members, nil
}
