package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestChangeBetweenTwoReadsOfACommandIsNotUndone(t *testing.T) {
	rotaPath := filepath.Join(t.TempDir(), "rota.csv")
	require.NoError(t, os.WriteFile(rotaPath, []byte("principal,role,starts_at,expires_at\neng-0000,on-call,2999-01-01T00:00:00Z,2999-01-02T00:00:00Z\n"), 0o600))
	for name, build := range map[string]func(s *session) (certificate.ChangeSet, error){
		"import": func(s *session) (certificate.ChangeSet, error) {
			return new(importFlags).buildChanges(s, []string{rotaPath})
		},
		"put-principal --keep-grants": func(s *session) (certificate.ChangeSet, error) {
			return s.putPrincipalWithPeriods(certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "eng-0000"}, nil, &periodFlags{}, true)
		},
		"set-period": func(s *session) (certificate.ChangeSet, error) {
			return s.updatePrincipalPeriod("eng-0000", periodUpdate{startsAt: new(certificate.Timestamp(1))})
		},
	} {
		apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
			s := newAdminSession(t, council)
			s.command.SetErr(io.Discard)
			period := certificate.Period{ExpiresAt: certificate.TimestampOf(s.client.Now().AddDate(1, 0, 0))}
			council.Govern(certificate.Change{Kind: certificate.ChangeSetGrants, Name: "eng-0000", Grants: []certificate.RoleGrant{{Role: "operator", Period: period}}})
			changes := require.Value(build(s))
			_, _, err := new(proposalFlags).completeChanges(s, changes)
			require.NoError(t, err)

			council.Govern(certificate.Change{Kind: certificate.ChangeSetGrants, Name: "eng-0000"}, certificate.Change{Kind: certificate.ChangeSetPeriod, Name: "eng-0000", Period: period})
			if _, _, err := new(proposalFlags).completeChanges(s, changes); err == nil || !strings.Contains(err.Error(), `changed "eng-0000" while this command ran`) {
				t.Errorf("%s returned %v, expected a refusal", name, err)
			}
		})
	}
}
