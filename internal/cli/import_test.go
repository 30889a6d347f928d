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
