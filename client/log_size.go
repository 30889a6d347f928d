package client

import (
	"context"
	"errors"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// fetchCertifiedLogSize returns the log size of fetchCertifiedTip.
func (c *Client) fetchCertifiedLogSize(ctx context.Context, signer Signer) (uint64, error) {
	tip, err := c.fetchCertifiedTip(ctx, signer)
	return tip.LogSize, err
}

// fetchCertifiedTip returns the header of a log that includes every entry that was certified
// before the call. It is zero if the members run an earlier release, which reports none.
func (c *Client) fetchCertifiedTip(ctx context.Context, signer Signer) (tip certificate.Header, err error) {
	plan := queryPlan{needsAgreement: true, expectsAbsence: true}
	headers, err := runRead(ctx, c, signer, plan, func(ctx context.Context, e *endpoint) (*certificate.CertifiedHeader, claim, error) {
		response, err := e.getService().GetIdentity(ctx, &bulwarkv1.GetIdentityRequest{})
		if err != nil {
			return nil, claimNothing, err
		}
		header, err := c.readCouncil(nil, response.GetCertifiedHeader())
		if header == nil || err != nil {
			return nil, claimAbsence, err
		}
		return header, claimAbsence, c.verifyMemberHeader(ctx, e, header)
	})
	for _, header := range headers {
		if header != nil && header.Header.Height >= tip.Height {
			tip = header.Header
		}
	}
	return tip, err
}

// verifyMemberHeader asks e for its transitions if header is of an unknown membership.
func (c *Client) verifyMemberHeader(ctx context.Context, e *endpoint, header *certificate.CertifiedHeader) error {
	err := c.verifier.VerifyHeader(header)
	if !errors.Is(err, certificate.ErrUnknownMembership) {
		return err
	}
	_, err = c.fetchCouncil(ctx, e)
	if err != nil {
		return err
	}
	return c.verifier.VerifyHeader(header)
}
