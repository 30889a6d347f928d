package console

import (
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestEvidenceOfTwoCutsNamesTheirEpochAndView(t *testing.T) {
	cut := certificate.SignedStatement{Statement: certificate.Statement{Kind: certificate.KindPrepare, View: 3<<certificate.CutViewBits | 2, Height: 7}}
	entry := &certificate.Entry{Kind: certificate.EntryEvidence, Evidence: &certificate.Evidence{First: cut, Second: cut}}
	view := newEntryView(&client.Result{Entry: entry, Certificate: new(certificate.Certificate)})
	require.Equal(t, "the parameters", view.Parameters, "conflicting cuts in epoch 3, view 2, height 7")
}
