package cli

import (
	"io"
	"os"
	"path/filepath"
	"slices"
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

func TestImportListsOnlyTheResourcesNearItsOwn(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		reader := newAdminSession(t, council).newChangeSetReader()
		putResource := func(name string) certificate.Change {
			return certificate.Change{Kind: certificate.ChangePutResource, Name: name}
		}
		council.Govern(putResource("tank/north/1"), putResource("tank/south/1"), putResource("well/1"))
		for name, expected := range map[string]string{"tank/north/2": "tank/north/1", "tank/North/1": "tank/north/1 tank/south/1"} {
			require.Equal(t, "the neighbors of "+name, strings.Join(require.Value(reader.FetchNeighborNames(certificate.ChangeSet{putResource(name)})), " "), expected)
		}
		names := require.Value(reader.FetchNeighborNames(certificate.ChangeSet{putResource("Well/1")}))
		require.Equal(t, "whether a new first segment is compared with all", slices.Contains(names, "well/1"), true)
	})
}

func TestKeyPeriodFromAnEarlierReadIsStale(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		s, keys := newAdminSession(t, council), []certificate.PrincipalKey{require.Value(certificate.GetSignerKey(apitest.NewSigner("eng-0000")))}
		changes := require.Value(s.updateKeyPeriods("eng-0000", keys, periodUpdate{startsAt: new(certificate.Timestamp(1))}))
		completed, _, err := new(proposalFlags).completeChanges(s, changes)
		require.NoError(t, err)
		period := certificate.Period{ExpiresAt: certificate.TimestampOf(s.client.Now().AddDate(1, 0, 0))}
		council.Govern(certificate.Change{Kind: certificate.ChangeSetKeyPeriod, Name: "eng-0000", Keys: keys, Period: period})

		if _, _, err := new(proposalFlags).completeChanges(s, changes); err == nil || !strings.Contains(err.Error(), "another proposal changed") {
			t.Errorf("got the error %v, expected one about the other proposal", err)
		}
		result := require.Value(s.client.Submit(apitest.NewContext(t), s.signer, *require.Value(certificate.NewGovernanceRequests(completed, ""))[0]))
		require.Equal(t, "the reason", result.Entry.Decision.Reason, certificate.ReasonStaleProposal)

		changes = require.Value(s.updateKeyPeriods("eng-0000", keys, periodUpdate{startsAt: new(certificate.Timestamp(1))}))
		completed, _, err = new(proposalFlags).completeChanges(s, changes)
		require.NoError(t, err)
		council.Govern(completed...)
		period.StartsAt = 1
		require.Equal(t, "the period", require.Value(s.findPrincipalOrZero("eng-0000")).Keys[0].Period, period)
	})
}
