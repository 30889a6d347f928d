package certificate_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/chaintest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func loadVectors() *vectorsFile {
	vectors := new(vectorsFile)
	return require.Value(vectors, json.Unmarshal(require.Value(os.ReadFile(vectorsFilePath)), vectors))
}

func verifyEncodedCertificate(verifier *certificate.Verifier, data []byte) error {
	parsed, err := certificate.ParseCertificate(data)
	if err != nil {
		return err
	}
	return verifier.Verify(parsed)
}

func TestCertificateVectors(t *testing.T) {
	vectors := loadVectors()
	for _, vector := range vectors.Certificates {
		verifier := certificate.NewVerifierWithMaxPinAge(require.Value(certificate.ParseCouncil(vectors.Councils[vector.Council])), certificate.NoMaxPinAge)
		if err := verifyEncodedCertificate(verifier, vector.Certificate); (err == nil) != vector.Valid {
			t.Errorf("%s: error %v, expected valid = %t", vector.Name, err, vector.Valid)
		}
	}
}

func TestBatchAndSingleVerificationAgreeOnEdgeCases(t *testing.T) {
	vectors := loadVectors()
	for _, key := range vectors.SmallOrderPoints {
		for _, commitment := range vectors.SmallOrderPoints {
			vectors.Signatures = append(vectors.Signatures, signatureVector{"small order", true, key, []byte("any"), append(commitment[:], make([]byte, 32)...)})
		}
	}
	var checks []certificate.SignatureCheck
	var expected []bool
	for _, vector := range vectors.Signatures {
		check := certificate.SignatureCheck{Key: vector.Key, Message: vector.Message, Signature: certificate.Signature(vector.Signature)}
		checks, expected = append(checks, check), append(expected, vector.Valid)
		single := certificate.VerifySignature(check.Key, check.Message, check.Signature)
		pair := certificate.VerifyBatch([]certificate.SignatureCheck{checks[0], check})
		if single != vector.Valid || !slices.Equal(pair, []bool{true, vector.Valid}) {
			t.Errorf("%s, key %s: single %t and batch %v, expected %t", vector.Name, vector.Key, single, pair, vector.Valid)
		}
	}
	if results := certificate.VerifyBatch(checks); !slices.Equal(results, expected) {
		t.Errorf("one batch of all cases gives %v, expected %v", results, expected)
	}
	for _, vector := range vectors.Keys {
		if err := vector.Key.Validate(); (err == nil) != vector.Registrable {
			t.Errorf("key %s: error %v, expected registrable = %t", vector.Key, err, vector.Registrable)
		}
	}
}

// checkEveryAlterationFails flips one bit of each byte of valid, and cuts it at each length.
func checkEveryAlterationFails(t *testing.T, valid []byte, verify func([]byte) error) {
	t.Helper()
	if err := verify(valid); err != nil {
		t.Fatal(err)
	}
	for offset := range valid {
		altered := bytes.Clone(valid)
		altered[offset] ^= 1 << (offset % 8)
		if verify(altered) == nil || verify(valid[:offset]) == nil {
			t.Errorf("accepted with byte %d of %d altered or cut", offset, len(valid))
		}
	}
}

func TestEveryAlterationIsRejected(t *testing.T) {
	chain := newExampleChain(t, 4)
	council := chain.Council
	t.Run("certificate", func(t *testing.T) {
		verifier := certificate.NewVerifier(council) // shared, so that its QC cache is warm
		checkEveryAlterationFails(t, chain.Prove(2).Encode(), func(data []byte) error { return verifyEncodedCertificate(verifier, data) })
	})
	t.Run("evidence", func(t *testing.T) {
		checkEveryAlterationFails(t, newExampleEvidence(chain).Encode(), func(data []byte) error {
			evidence, err := certificate.ParseEvidence(data)
			if err != nil {
				return err
			}
			return evidence.Verify(council)
		})
	})
	t.Run("tlog-proof", func(t *testing.T) {
		checkEveryAlterationFails(t, newExampleTlogProof(chain).Encode(), func(data []byte) error {
			proof, err := certificate.ParseTlogProof(data)
			if err == nil {
				_, err = proof.Verify(council)
			}
			return err
		})
	})
	t.Run("certificate with transition", func(t *testing.T) {
		transition := chain.Seal(chain.NewMembership(1, 4))
		chain.Append(time.Second)
		proved := chain.Prove(2)
		proved.Transitions = []certificate.Transition{transition}
		checkEveryAlterationFails(t, proved.Encode(), func(data []byte) error { return verifyEncodedCertificate(certificate.NewVerifier(council), data) })
	})
}

func TestQCWithRepeatedSignerIsRejected(t *testing.T) {
	chain := newExampleChain(t, 31)
	proved := chain.Prove(0)
	proved.QC.Signers[20], proved.QC.Signatures[20] = proved.QC.Signers[19], proved.QC.Signatures[19]
	if err := certificate.NewVerifier(chain.Council).Verify(proved); err == nil {
		t.Error("accepted 21 signatures from 20 members")
	}
}

func TestQuorumsShareAnHonestMember(t *testing.T) {
	chain := chaintest.New(t, 4)
	for memberCount := 4; memberCount <= 40; memberCount++ {
		membership := chain.NewMembership(0, memberCount)
		faultLimit, quorum := membership.FaultLimit(), membership.QuorumSize()
		isSafe, isMinimal := 2*quorum-memberCount > faultLimit, 2*(quorum-1)-memberCount <= faultLimit
		if !isSafe || !isMinimal || quorum > memberCount-faultLimit || 3*(faultLimit+1) < memberCount {
			t.Errorf("%d members: f = %d, quorum = %d", memberCount, faultLimit, quorum)
		}
	}
}

func TestRetiredKeysAreRefused(t *testing.T) {
	chain := newExampleChain(t, 31)
	forger := chain.Fork()
	chain.Seal(chain.NewMembership(1, 31))
	forger.Append(time.Second, []byte("forged"))
	forged := forger.Prove(5)
	verifier := certificate.NewVerifier(chain.Council)
	_, checkpointErr := chain.Council.VerifyCheckpoint(forger.Cosign())
	for _, err := range []error{verifier.Verify(forged), checkpointErr} {
		if !errors.Is(err, certificate.ErrSupersededMembership) {
			t.Errorf("error %v, expected ErrSupersededMembership", err)
		}
	}
	// Nor can the retired keys hand the council to keys of their own.
	transition := forger.Seal(forger.NewMembership(1, 4))
	forger.Append(time.Second)
	forged = forger.Prove(5)
	forged.Transitions = []certificate.Transition{transition}
	if verifier.Verify(forged) == nil || verifier.Council() != chain.Council {
		t.Error("followed a second transition from a retired membership")
	}
}

func TestConflicts(t *testing.T) {
	type statement = certificate.Statement
	const prepare, commit, viewChange = certificate.KindPrepare, certificate.KindCommit, certificate.KindViewChange
	other := certificate.Hash{1}
	for name, test := range map[string]struct {
		a, b     statement
		expected bool
	}{
		"double prepare":           {statement{Kind: prepare}, statement{Kind: prepare, Hash: other}, true},
		"double commit":            {statement{Kind: commit}, statement{Kind: commit, Hash: other}, true},
		"resent vote":              {statement{Kind: commit}, statement{Kind: commit}, false},
		"other view":               {statement{Kind: prepare}, statement{Kind: prepare, View: 1, Hash: other}, false},
		"other height":             {statement{Kind: prepare}, statement{Kind: prepare, Height: 1, Hash: other}, false},
		"other epoch":              {statement{Kind: prepare}, statement{Kind: prepare, Epoch: 1, Hash: other}, false},
		"prepare and commit":       {statement{Kind: prepare}, statement{Kind: commit, Hash: other}, false},
		"double view change":       {statement{Kind: viewChange}, statement{Kind: viewChange, LockView: 1}, true},
		"double new view":          {statement{Kind: certificate.KindNewView}, statement{Kind: certificate.KindNewView, Height: 1}, true},
		"hidden lock":              {statement{Kind: commit, View: 1, Height: 5}, statement{Kind: viewChange, View: 2, LockView: 1, Height: 4}, true},
		"reported lock":            {statement{Kind: commit, View: 1, Height: 5}, statement{Kind: viewChange, View: 2, LockView: 1, Height: 5}, false},
		"lock of a later view":     {statement{Kind: commit, View: 1, Height: 5}, statement{Kind: viewChange, View: 3, LockView: 2, Height: 4}, false},
		"commit after view change": {statement{Kind: commit, View: 2, Height: 5}, statement{Kind: viewChange, View: 2}, false},
		"forked checkpoint":        {statement{Kind: certificate.KindCheckpoint}, statement{Kind: certificate.KindCheckpoint, View: 9, Hash: other}, true},
		"idle checkpoint":          {statement{Kind: certificate.KindCheckpoint}, statement{Kind: certificate.KindCheckpoint, View: 9}, false},
		"two rejoins":              {statement{Kind: certificate.KindRejoin}, statement{Kind: certificate.KindRejoin, Hash: other}, false},
	} {
		if certificate.Conflicts(&test.a, &test.b) != test.expected || certificate.Conflicts(&test.b, &test.a) != test.expected {
			t.Errorf("%s: expected conflict = %t in both orders", name, test.expected)
		}
	}
}

func TestVerifyCheckpoint(t *testing.T) {
	chain := newExampleChain(t, 4)
	council, statement := chain.Council, certificate.CheckpointStatement(&chain.Tip)
	encode := func(lines ...certificate.SignedStatement) []byte {
		return certificate.EncodeCheckpoint(council.ID(), council.Membership(), lines)
	}
	quorum := chain.SignByQuorum(statement)
	torsion := chain.Sign(3, statement)
	_, torsion.Signature = signWithTorsion(chain.PrivateKey(council.Membership().Members()[3].SigningKey), statement.SigningBytes(council.ID()), 0, 1)
	for expected, note := range map[string][]byte{
		"below the quorum of 3":              encode(quorum[:2]...),
		"repeats key":                        encode(quorum[0], quorum[1], quorum[1]),
		"cosignature of member 3 is invalid": encode(append(quorum, torsion)...),
		"origin is":                          newExampleChain(t, 5).Cosign(),
	} {
		if _, err := council.VerifyCheckpoint(note); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}

	statement.View += 1000
	note := append(encode(quorum[0], quorum[1], chain.Sign(2, statement)), "— witness.example AAAAAAAA\n"...)
	checkpoint, err := council.VerifyCheckpoint(note)
	if err != nil || checkpoint.LogSize != 5 || checkpoint.Root != chain.Tip.Root || !checkpoint.Time.Equal(chain.Tip.Time.Time()) {
		t.Errorf("with an unknown witness and one future timestamp: checkpoint %+v, error %v", checkpoint, err)
	}
}

func TestParseCouncilRefusesBadFiles(t *testing.T) {
	chain := newExampleChain(t, 4)
	file, members := string(require.Value(chain.Council.MarshalJSON())), chain.Council.Membership().Members()
	for expected, replacement := range map[string][2]string{
		"the file was altered": {`"example"`, `"other"`},
		"version 2":            {`"version": 1`, `"version": 2`},
		"unknown field":        {`"site"`, `"place"`},
		"already a key":        {members[1].SigningKey.String(), members[0].SigningKey.String()},
		"small order":          {members[1].SigningKey.String(), certificate.PublicKey{1}.String()},
		"appears twice":        {`"id": 1`, `"id": 0`},
		"not host:port":        {":7000", ":70000"},
	} {
		_, err := certificate.ParseCouncil([]byte(strings.Replace(file, replacement[0], replacement[1], 1)))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
	if _, err := certificate.ParseCouncil([]byte("\ufeff" + strings.ReplaceAll(file, "\n", "\r\n"))); err != nil {
		t.Errorf("file as saved on Windows: %v", err)
	}
}
