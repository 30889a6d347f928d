package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/lab/check"
	"github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/merkle"
)

// forgeryCount is the number of denials that a device tries to redeem.
const forgeryCount = 6

// forgeryKind says which part of a forged redemption is the only invalid one.
type forgeryKind int

const (
	invalidQC forgeryKind = iota
	invalidInclusionProof
	invalidCitation
	forgeryKindCount
)

// submitForgeries has a device that skips package enforce present denials as approvals. It runs after the
// load and on a client of its own, since members may penalize a connection that carries a forgery.
func (d *Devices) submitForgeries() {
	forger := d.devices[0]
	sender := client.New(forger.client.Council(), forger.client.Options)
	defer sender.Close()
	ctx, cancel := context.WithTimeout(context.Background(), d.timeout)
	defer cancel()
	var group sync.WaitGroup
	for index := range len(d.denials) {
		denial := <-d.denials
		group.Go(func() {
			scheduled := time.Now()
			denied, request, err := forgeRedemption(*denial, forgeryKind(index)%forgeryKindCount)
			if err != nil {
				d.recorder.Report.Addf(check.ValidCertificate, "forge a redemption of the denial at index %d: %v", denial.Index, err)
				return
			}
			response, err := sender.Submit(ctx, forger.signer, *request)
			d.addUseResponse(forger.signer.describeUse(denied, request.Resource, forger.client.Site, scheduled), record.Forged, response, err)
		})
	}
	group.Wait()
}

// forgeRedemption turns the entry of a denial into an approval, and returns its request and the redemption.
func forgeRedemption(forgery certificate.Certificate, kind forgeryKind) (denied, redemption *certificate.Request, err error) {
	entry, err := certificate.ParseEntry(forgery.Entry)
	if err != nil {
		return nil, nil, err
	}
	entry.Decision = certificate.Decision{Outcome: certificate.OutcomeApproved, Reason: certificate.ReasonPermitted, ValiditySeconds: uint32(time.Hour.Seconds())}
	forgery.Entry = entry.Encode()
	if kind == invalidQC {
		forgery.Index, forgery.Proof = 0, nil
		forgery.Header.LogSize, forgery.Header.Root = 1, merkle.HashLeaf(forgery.Entry)
		forgery.QC.Hash = forgery.Header.Hash()
	}
	newRequest := certificate.NewUseRequest
	if kind == invalidCitation {
		newRequest = certificate.NewCitingUseRequest
	}
	redemption, err = newRequest(certificate.RequestRedeem, &forgery, slices.Collect(entry.Request.AllResources())[0])
	return entry.Request, redemption, err
}
