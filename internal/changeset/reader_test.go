package changeset

import (
	"encoding/binary"
	"strings"
	"testing"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestInvisibleCharactersAreShown(t *testing.T) {
	for _, character := range "\u034f\u115f\u17b4\u180b\u2800\u3164\ufe0f\uffa0\ufffc\U000e0100" {
		change := newPolicyChange(buildPolicy(1), strings.Replace(buildPolicy(1), `"a0"`, `"a0`+string(character)+`"`, 1))
		if strings.ContainsRune(NewDiff(certificate.ChangeSet{change}, nil).Text, character) {
			t.Errorf("the diff does not escape %U", character)
		}
	}
}

func TestAttributeLargerThanARequestIsShownAndListed(t *testing.T) {
	value := strings.Repeat("x", certificate.MaxRequestSize)
	field := append(binary.BigEndian.AppendUint16([]byte("\x01a\x03"), uint16(len(value))), value...)
	change := certificate.Change{Kind: certificate.ChangePutResource, Name: "pump/large"}
	require.Equal(t, "Read", change.Attributes.Read(new(cryptobyte.String(append(binary.BigEndian.AppendUint16(nil, uint16(len(field))), field...)))), true)
	update := change
	update.Previous = (&certificate.Previous{Exists: true})
	if !strings.Contains(FormatChange(&update), value) {
		t.Errorf("the change is shown as %.100s", FormatChange(&update))
	}
	var parsed certificate.Context
	require.NoError(t, parsed.UnmarshalJSON([]byte(change.Attributes.String())))
	require.Equal(t, "the size of the parsed attributes", parsed.EncodedSize(), len(field))
}

func TestDiffWithoutTheCurrentRolesIsIncomplete(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		reader := Reader{council.Connect(client.Options{}), apitest.NewSigner("eng-0000"), newContextFunction(t)}
		if diff := reader.Describe(&certificate.Entry{}, certificate.ChangeSet{{Kind: certificate.ChangeResume, Name: "admin-0"}}, true); diff.ReadErr == nil {
			t.Errorf("a reader that cannot list roles got a diff without an error:\n%s", diff.Text)
		}
	})
}

func TestUnchangedRowOfARevokedPrincipalIsRedundant(t *testing.T) {
	key := require.Value(certificate.NewPrincipalKey(apitest.NewSigner("ada").Public()))
	current := &Current{principals: map[string]client.Principal{"ada": {
		Status: client.PrincipalRevoked, Roles: []string{"engineer"}, Keys: []client.RegisteredKey{{PublicKey: key, Status: client.PrincipalRevoked}},
	}}}
	for role, expected := range map[string]bool{"engineer": true, "admin": false} {
		_, isRedundant := current.Complete(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "ada", Roles: []string{role}, Keys: []certificate.PrincipalKey{key}})
		require.Equal(t, "isRedundant with the role "+role, isRedundant, expected)
	}
}
