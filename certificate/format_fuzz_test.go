package certificate_test

import (
	"bytes"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

// fuzzCanonicalEncoding requires every input that parses to encode to itself.
func fuzzCanonicalEncoding[T any](f *testing.F, seed []byte, parse func([]byte) (T, error), encode func(T) []byte) {
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if value, err := parse(data); err == nil && !bytes.Equal(encode(value), data) {
			t.Fatalf("input %x encodes as %x", data, encode(value))
		}
	})
}

func FuzzParseMembership(f *testing.F) {
	fuzzCanonicalEncoding(f, newExampleChain(f, 4).Council.Membership().Encode(), certificate.ParseMembership, (*certificate.Membership).Encode)
}

func FuzzParseEvidence(f *testing.F) {
	fuzzCanonicalEncoding(f, newExampleEvidence(newExampleChain(f, 4)).Encode(), certificate.ParseEvidence, (*certificate.Evidence).Encode)
}

func FuzzParseTlogProof(f *testing.F) {
	fuzzCanonicalEncoding(f, newExampleTlogProof(newExampleChain(f, 4)).Encode(), certificate.ParseTlogProof, (*certificate.TlogProof).Encode)
}

func FuzzParseTransition(f *testing.F) {
	chain := newExampleChain(f, 4)
	transition := chain.Seal(chain.NewMembership(1, 4))
	fuzzCanonicalEncoding(f, transition.Encode(), certificate.ParseTransition, func(value certificate.Transition) []byte { return value.Encode() })
}

func FuzzReadBlock(f *testing.F) {
	encode := func(block *certificate.Block) []byte { return codec.Encode(0, block.Write) }
	fuzzCanonicalEncoding(f, encode(newExampleChain(f, 4).Append(1, []byte("entry"), nil)), func(data []byte) (*certificate.Block, error) {
		block := new(certificate.Block)
		return block, codec.Parse("block", data, block.Read)
	}, encode)
}

func FuzzVerifyCertificate(f *testing.F) {
	chain := newExampleChain(f, 4)
	for _, vector := range loadVectors().Certificates {
		f.Add([]byte(vector.Certificate))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := certificate.ParseCertificate(data)
		if err != nil {
			return
		}
		if !bytes.Equal(parsed.Encode(), data) {
			t.Fatalf("input %x encodes as %x", data, parsed.Encode())
		}
		if certificate.NewVerifier(chain.Council).Verify(parsed) == nil && !bytes.Equal(parsed.Entry, chain.Entries[parsed.Index]) {
			t.Fatalf("accepted entry %q at index %d", parsed.Entry, parsed.Index)
		}
	})
}

func FuzzVerifyCheckpoint(f *testing.F) {
	chain := newExampleChain(f, 4)
	f.Add(chain.Cosign())
	f.Fuzz(func(t *testing.T, note []byte) {
		checkpoint, err := chain.Council.VerifyCheckpoint(note)
		if err == nil && (checkpoint.LogSize != chain.Tip.LogSize || checkpoint.Root != chain.Tip.Root) {
			t.Fatalf("accepted size %d and root %s", checkpoint.LogSize, checkpoint.Root)
		}
	})
}

func FuzzParseCouncil(f *testing.F) {
	councils := loadVectors().Councils
	f.Add([]byte(councils["small"]))
	f.Add([]byte(councils["rotated"]))
	f.Fuzz(func(t *testing.T, data []byte) {
		council, err := certificate.ParseCouncil(data)
		if err != nil {
			return
		}
		again, err := certificate.ParseCouncil(require.Value(council.MarshalJSON()))
		if err != nil || again.ID() != council.ID() || again.Membership().Hash() != council.Membership().Hash() {
			t.Fatalf("council %s does not survive a round trip: %v", council.ID(), err)
		}
	})
}

func FuzzParseCertifiedHeader(f *testing.F) {
	chain := newExampleChain(f, 4)
	transition := chain.Seal(chain.NewMembership(1, 4))
	fuzzCanonicalEncoding(f, transition.CertifiedHeader.Encode(), certificate.ParseCertifiedHeader,
		func(value certificate.CertifiedHeader) []byte { return value.Encode() })
}

func FuzzParseContextJSON(f *testing.F) {
	f.Add([]byte(`{"percent": -20, "note": "é\n", "gates": [1, [true], {"id": "a"}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		context, err := certificate.ParseContextJSON(data)
		if err != nil {
			return
		}
		var decoded certificate.Context
		if err := codec.Parse("context", codec.Encode(0, context.Write), decoded.Read); err != nil || decoded != context {
			t.Fatalf("the encoding of %s is read as %s, with error %v", context, decoded, err)
		}
		if reparsed, err := certificate.ParseContextJSON([]byte(context.String())); err != nil || reparsed != context {
			t.Fatalf("%s is parsed as %s, with error %v", context, reparsed, err)
		}
	})
}

func FuzzParseRequestID(f *testing.F) {
	f.Add("01a2b3c4-d5e6-7000-8000-0123456789ab")
	f.Fuzz(func(t *testing.T, text string) {
		id, err := certificate.ParseRequestID(text)
		if err != nil {
			return
		}
		if reparsed, err := certificate.ParseRequestID(id.String()); err != nil || reparsed != id || id.Time() < 0 {
			t.Fatalf("%s with time %d is parsed as %s, with error %v", id, id.Time(), reparsed, err)
		}
	})
}
