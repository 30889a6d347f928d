//go:build unix

package approvals

import (
	"sync"
	"testing"

	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// Several clients keep blocks in flight, so that the signers of a certificate commit its block at different times.
func TestSignerOfACertificateNeverAnswersNotFound(t *testing.T) {
	const clientCount, requestCount = 8, 25
	c := &council{counciltest.Start(t, provision.Options{MemberCount: *memberCount}), t}
	councilClient, engineer := c.Connect("eng-0000")
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for range requestCount {
				approval, err := councilClient.Submit(counciltest.NewContext(t), engineer, newAction(pumpAction, pumpResource))
				if err != nil {
					t.Error(err)
					return
				}
				var lookups sync.WaitGroup
				for _, id := range approval.Certificate.QC.Signers {
					lookups.Go(func() {
						httpClient, url, err := councilClient.HTTPClient(engineer, id)
						_, err = bulwarkv1connect.NewCouncilServiceClient(require.Value(httpClient, err), url).Get(counciltest.NewContext(t),
							&bulwarkv1.GetRequest{Principal: engineer.Principal(), Id: approval.Entry.Request.ID.String()})
						if refusal, _ := bulwarkv1.FindRefusal(err); refusal.GetReason() == bulwarkv1.Reason_REASON_NOT_FOUND {
							t.Errorf("member %d signed the certificate of entry %d, and then answered %v", id, approval.Certificate.Index, err)
						}
					})
				}
				lookups.Wait()
			}
		})
	}
	clients.Wait()
}
