package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/merkle"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

func (f *fixture) approveByJSON() *bulwarkv1.SubmitResponse {
	f.t.Helper()
	_, body := f.submitJSON(f.signRequest(engineer, apitest.NewOpening(20)).Encode())
	response := new(bulwarkv1.SubmitResponse)
	f.checkError(protojson.Unmarshal([]byte(body), response))
	return response
}

// redeemByJSON redeems the bytes of a certificate as they are, and requires expectedText in the response.
func (f *fixture) redeemByJSON(encoded []byte, expectedStatus int, expectedText string) {
	f.t.Helper()
	request := require.Value(certificate.NewApprovalRequest(certificate.RequestRedeem, require.Value(certificate.ParseCertificate(encoded))))
	request.Certificate = encoded
	if status, body := f.submitJSON(f.signRequest(apitest.NewSigner("device-0"), *request).Encode()); status != expectedStatus || !strings.Contains(body, expectedText) {
		f.t.Errorf("the redemption returned %d %.300s, expected %d with %q", status, body, expectedStatus, expectedText)
	}
}

func TestJSONClientRedeemsItsCertificateAcrossMembershipChanges(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		before := f.approveByJSON()
		f.RotateKeys()
		between := f.approveByJSON()
		f.RotateKeys()
		after, last := f.approveByJSON(), f.approveByJSON()
		if approval := require.Value(certificate.ParseCertificate(last.GetSummary().GetApproval())); len(approval.Transitions) > 0 {
			t.Errorf("the summary's approval has %d transitions", len(approval.Transitions))
		}
		for _, encoded := range [][]byte{before.GetCertificate(), between.GetCertificate(), after.GetCertificate(), last.GetSummary().GetApproval()} {
			f.redeemByJSON(encoded, http.StatusOK, `"accepted"`)
			f.redeemByJSON(encoded, http.StatusOK, "already_redeemed")
		}
	})
}

func TestCertificateOfAnotherMembershipIsJudgedByTheLog(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		issued := f.approveByJSON().GetCertificate()
		f.RotateKeys()

		forged := require.Value(certificate.ParseCertificate(issued))
		entry := require.Value(certificate.ParseEntry(forged.Entry))
		entry.Decision.ValiditySeconds++
		forged.Entry, forged.Index, forged.Proof = entry.Encode(), 0, nil
		forged.Header.LogSize, forged.Header.Root = 1, merkle.HashLeaf(forged.Entry)
		f.redeemByJSON(forged.Encode(), http.StatusBadRequest, "invalid approval certificate")

		// To a member that lags, a valid certificate has an unknown membership and a future height.
		ahead := *forged
		ahead.Header.MembershipHash[0]++
		ahead.Header.Height += 1 << 20
		f.redeemByJSON(ahead.Encode(), http.StatusServiceUnavailable, "cannot prove the approval")
	})
}

// Any member could attach a proof to these requests later, so a refusal would not be final.
func TestCertificateWithAnInvalidSignatureIsJudgedByTheLog(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		issued := f.approveByJSON().GetCertificate()
		forge := func(modify func(*certificate.Entry)) []byte {
			forged := require.Value(certificate.ParseCertificate(issued))
			entry := require.Value(certificate.ParseEntry(forged.Entry))
			modify(entry)
			forged.Entry, forged.Index, forged.Proof = entry.Encode(), 0, nil
			forged.Header.LogSize, forged.Header.Root = 1, merkle.HashLeaf(forged.Entry)
			return forged.Encode()
		}
		f.redeemByJSON(forge(func(entry *certificate.Entry) { entry.Decision.ValiditySeconds++ }), http.StatusBadRequest, "invalid approval certificate")
		f.redeemByJSON(forge(func(entry *certificate.Entry) { entry.Time = entry.Time.Add(time.Minute) }), http.StatusServiceUnavailable, "cannot prove the approval")

		damaged := require.Value(certificate.ParseCertificate(issued))
		damaged.QC.Signatures[0][0]++
		f.redeemByJSON(damaged.Encode(), http.StatusOK, `"accepted"`)
	})
}
