package certificate_test

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

var updateVectors = flag.Bool("update-vectors", false, "rewrite the test vectors under docs/")

const (
	formatsPagePath = "../docs/formats.md"
	vectorsFilePath = "../docs/test-vectors.json"
)

type hexBytes []byte

func (b hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

type certificateVector struct {
	Name        string   `json:"name"`
	Council     string   `json:"council"`
	Valid       bool     `json:"valid"`
	Entry       hexBytes `json:"entry,omitempty"`
	Index       uint64   `json:"index,omitempty"`
	Certificate hexBytes `json:"certificate"`
}

type signatureVector struct {
	Name      string                `json:"name"`
	Valid     bool                  `json:"valid"`
	Key       certificate.PublicKey `json:"key"`
	Message   hexBytes              `json:"message"`
	Signature hexBytes              `json:"signature"`
}

type keyVector struct {
	Registrable bool                  `json:"registrable"`
	Key         certificate.PublicKey `json:"key"`
}

type vectorsFile struct {
	Councils         map[string]json.RawMessage `json:"councils"`
	Certificates     []certificateVector        `json:"certificates"`
	Signatures       []signatureVector          `json:"signatures"`
	Keys             []keyVector                `json:"keys"`
	SmallOrderPoints []certificate.PublicKey    `json:"small_order_points"`
}

// newExampleChain returns the log that docs/formats.md describes.
func newExampleChain(t testing.TB, memberCount int) *chaintest.Chain {
	chain := chaintest.New(t, memberCount, []byte("entry 0"))
	chain.Append(time.Second, []byte("entry 1"), []byte("entry 2"), []byte("entry 3"), []byte("entry 4"))
	return chain
}

func newExampleEvidence(chain *chaintest.Chain) *certificate.Evidence {
	vote := chain.Certify(certificate.KindPrepare, chain.Tip).QC.Statement
	other := vote
	other.Hash = certificate.Hash{}
	return &certificate.Evidence{Key: chain.Council.Membership().Members()[3].SigningKey, First: chain.Sign(3, vote), Second: chain.Sign(3, other)}
}

func newExampleTlogProof(chain *chaintest.Chain) *certificate.TlogProof {
	proved := chain.Prove(2)
	return &certificate.TlogProof{Entry: proved.Entry, Index: proved.Index, Proof: proved.Proof, Checkpoint: chain.Cosign()}
}

// TestFormatVectors fails on any change to a signed format. The files under
// docs/ are its golden fixtures.
func TestFormatVectors(t *testing.T) {
	page := string(require.Value(os.ReadFile(formatsPagePath)))
	for label, content := range buildPageVectors(t) {
		block := regexp.MustCompile("(?s)```" + label + "\n.*?```\n")
		if !block.MatchString(page) {
			t.Fatalf("%s has no block labelled %q", formatsPagePath, label)
		}
		page = block.ReplaceAllLiteralString(page, "```"+label+"\n"+content+"```\n")
	}
	vectors := vectorsFile{Councils: make(map[string]json.RawMessage)}
	addCertificateVectors(t, &vectors)
	addSignatureVectors(&vectors)
	for path, expected := range map[string]string{
		formatsPagePath: page,
		vectorsFilePath: string(require.Value(json.MarshalIndent(vectors, "", " "))) + "\n",
	} {
		if *updateVectors {
			if err := os.WriteFile(path, []byte(expected), 0o644); err != nil {
				t.Fatal(err)
			}
		} else if string(require.Value(os.ReadFile(path))) != expected {
			t.Errorf("%s differs from the code; if the format change is deliberate, run with -update-vectors", path)
		}
	}
}

func buildPageVectors(t *testing.T) map[string]string {
	formatHex := func(data []byte) string {
		var text strings.Builder
		for line := range slices.Chunk(data, 48) {
			fmt.Fprintf(&text, "%x\n", line)
		}
		return text.String()
	}
	chain := newExampleChain(t, 4)
	council, proved := chain.Council, chain.Prove(2)
	return map[string]string{
		"json council":        string(require.Value(council.MarshalJSON())) + "\n",
		"hex membership-hash": council.Membership().Hash().String() + "\n",
		"hex header":          formatHex(codec.Encode(0, chain.Tip.Write)),
		"hex header-hash":     chain.Tip.Hash().String() + "\n",
		"hex commit-message":  formatHex(proved.QC.SigningBytes(council.ID())),
		"hex certificate":     formatHex(proved.Encode()),
		"hex evidence":        formatHex(newExampleEvidence(chain).Encode()),
		"text verifier-key":   certificate.NoteVerifierKey(council.ID(), &council.Membership().Members()[0]) + "\n",
		"text tlog-proof":     string(newExampleTlogProof(chain).Encode()),
	}
}

func addCertificateVectors(t *testing.T, vectors *vectorsFile) {
	add := func(name, councilName string, valid bool, proved *certificate.Certificate) {
		vector := certificateVector{Name: name, Council: councilName, Valid: valid, Certificate: proved.Encode()}
		if valid {
			vector.Entry, vector.Index = proved.Entry, proved.Index
		}
		vectors.Certificates = append(vectors.Certificates, vector)
	}
	large := newExampleChain(t, 31)
	vectors.Councils["large"] = require.Value(large.Council.MarshalJSON())
	proved := large.Prove(4)
	add("21 of 31", "large", true, proved)
	add("another council", "small", false, proved)
	proved.QC.Signers[20] = 31
	add("signer 31", "large", false, proved)
	proved.QC.Signers, proved.QC.Signatures = proved.QC.Signers[:20], proved.QC.Signatures[:20]
	add("20 of 31", "large", false, proved)
	proved.QC.Signers, proved.QC.Signatures = append(proved.QC.Signers, 20), append(proved.QC.Signatures, proved.QC.Signatures[19])
	add("21 signatures from 20 members", "large", false, proved)

	chain := newExampleChain(t, 4)
	vectors.Councils["small"] = require.Value(chain.Council.MarshalJSON())
	for _, variant := range []struct {
		name  string
		valid bool
		alter func(*certificate.Certificate)
	}{
		{"3 of 4", true, func(*certificate.Certificate) {}},
		{"4 of 4", true, func(c *certificate.Certificate) {
			c.QC.Signers, c.QC.Signatures = append(c.QC.Signers, 3), append(c.QC.Signatures, chain.Sign(3, c.QC.Statement).Signature)
		}},
		{"vote whose R has a torsion component", true, func(c *certificate.Certificate) {
			key := chain.PrivateKey(chain.Council.Membership().Members()[0].SigningKey)
			_, c.QC.Signatures[0] = signWithTorsion(key, c.QC.SigningBytes(chain.Council.ID()), 0, 1)
		}},
		{"invalid signature beyond the quorum", false, func(c *certificate.Certificate) {
			c.QC.Signers, c.QC.Signatures = append(c.QC.Signers, 3), append(c.QC.Signatures, c.QC.Signatures[0])
		}},
		{"prepare QC", false, func(c *certificate.Certificate) { c.CertifiedHeader = chain.Certify(certificate.KindPrepare, c.Header) }},
		{"QC of another header", false, func(c *certificate.Certificate) { c.Header.Time++ }},
		{"altered entry", false, func(c *certificate.Certificate) { c.Entry = []byte("entry 3") }},
		{"altered index", false, func(c *certificate.Certificate) { c.Index++ }},
		{"index beyond the log", false, func(c *certificate.Certificate) { c.Index += 8 }},
		{"short proof", false, func(c *certificate.Certificate) { c.Proof = c.Proof[:2] }},
		{"long proof", false, func(c *certificate.Certificate) { c.Proof = append(c.Proof, c.Proof[0]) }},
	} {
		proved := chain.Prove(2)
		variant.alter(proved)
		add(variant.name, "small", variant.valid, proved)
	}
	valid := chain.Prove(2)
	encoded := valid.Encode()
	bitmapOffset := len(encoded) - 2 - 3*ed25519.SignatureSize - 2
	paddedBitmap := slices.Concat(encoded[:bitmapOffset], []byte{2, 0b111, 0}, encoded[bitmapOffset+2:])
	vectors.Certificates = append(vectors.Certificates,
		certificateVector{Name: "bitmap with a trailing zero byte", Council: "small", Certificate: paddedBitmap},
		certificateVector{Name: "trailing byte", Council: "small", Certificate: append(valid.Encode(), 0)})

	transition := chain.Seal(chain.NewMembership(1, 5))
	chain.Append(time.Second, []byte("entry 5"))
	vectors.Councils["rotated"] = require.Value(chain.Council.MarshalJSON())
	add("superseded membership", "rotated", false, valid)
	proved = chain.Prove(2)
	add("new membership", "rotated", true, proved)
	add("unknown membership", "small", false, proved)
	proved.Transitions = []certificate.Transition{transition}
	add("with its transition", "small", true, proved)
	add("with a known transition", "rotated", true, proved)
	proved.Transitions[0].CertifiedHeader = chain.Certify(certificate.KindCommit, transition.Header)
	add("transition signed by the incoming membership", "small", false, proved)
}

// signWithTorsion signs as RFC 8032 does, but adds multiples of a point of
// order 8 to the public key and to R. Only cofactored verification accepts it.
func signWithTorsion(key ed25519.PrivateKey, message []byte, keyTorsion, nonceTorsion int) (certificate.PublicKey, certificate.Signature) {
	hashToScalar := func(parts ...[]byte) *scalar.Scalar {
		digest := sha512.Sum512(slices.Concat(parts...))
		return require.Value(scalar.NewFromBytesModOrderWide(digest[:]))
	}
	encodePoint := func(value *scalar.Scalar, torsion int) []byte {
		point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, value)
		return require.Value(point.Add(point, curve.EIGHT_TORSION[torsion]).MarshalBinary())
	}
	expanded := sha512.Sum512(key.Seed())
	expanded[0] &= 248
	expanded[31] = expanded[31]&127 | 64
	secret, nonce := require.Value(scalar.NewFromBytesModOrder(expanded[:32])), hashToScalar(expanded[32:], message)
	public, commitment := encodePoint(secret, keyTorsion), encodePoint(nonce, nonceTorsion)
	response := scalar.New().Mul(hashToScalar(commitment, public, message), secret)
	return certificate.PublicKey(public), certificate.Signature(append(commitment, require.Value(response.Add(response, nonce).MarshalBinary())...))
}

func addSignatureVectors(vectors *vectorsFile) {
	key, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []byte("message")
	add := func(name string, valid bool, public certificate.PublicKey, signature certificate.Signature) {
		vectors.Signatures = append(vectors.Signatures, signatureVector{name, valid, public, message, signature[:]})
	}
	for _, torsion := range [][2]int{{0, 0}, {0, 1}, {1, 0}, {3, 5}} {
		public, signature := signWithTorsion(key, message, torsion[0], torsion[1])
		add(fmt.Sprintf("torsion %d in A and %d in R", torsion[0], torsion[1]), true, public, signature)
		if torsion[1] == 0 {
			vectors.Keys = append(vectors.Keys, keyVector{true, public})
		}
	}
	public, signature := signWithTorsion(key, message, 0, 0)
	order := require.Value(scalar.BASEPOINT_ORDER.MarshalBinary())
	unreduced, carry := signature, 0
	for i := range order {
		carry += int(unreduced[32+i]) + int(order[i])
		unreduced[32+i], carry = byte(carry), carry>>8
	}
	add("s plus the group order", false, public, unreduced)
	offCurve := certificate.PublicKey{2}
	add("A is not on the curve", false, offCurve, signature)
	add("R is not on the curve", false, public, certificate.Signature(append(offCurve[:], signature[32:]...)))
	add("signature of another message", false, public, certificate.Signature(ed25519.Sign(key, nil)))

	for _, point := range curve.EIGHT_TORSION {
		vectors.SmallOrderPoints = append(vectors.SmallOrderPoints, certificate.PublicKey(require.Value(point.MarshalBinary())))
	}
	// The encoding of y = 2^255 - 19 + offset, with the given sign bit.
	encodeLargeY := func(offset int, sign byte) certificate.PublicKey {
		encoded := certificate.PublicKey(slices.Repeat([]byte{0xff}, 32))
		encoded[0], encoded[31] = byte(0xed+offset), 0x7f|sign<<7
		return encoded
	}
	vectors.SmallOrderPoints = append(vectors.SmallOrderPoints, certificate.PublicKey{0: 1, 31: 0x80},
		encodeLargeY(-1, 1), encodeLargeY(0, 0), encodeLargeY(0, 1), encodeLargeY(1, 0), encodeLargeY(1, 1))
	// y = 3 is a point of large order, so only its encoding differs.
	vectors.Keys = append(vectors.Keys, keyVector{true, certificate.PublicKey{3}}, keyVector{false, encodeLargeY(3, 0)}, keyVector{false, offCurve})
	for _, point := range vectors.SmallOrderPoints {
		vectors.Keys = append(vectors.Keys, keyVector{false, point})
	}
}
