package client

import (
	"context"
	"errors"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// fetchCertifiedLogSize returns a log size that includes every entry that was certified
// before the call. It is 0 if the members run an earlier release, which reports none.
func (c *Client) fetchCertifiedLogSize(ctx context.Context, signer Signer) (uint64, error) {
	plan := queryPlan{needsAgreement: true, expectsAbsence: true}
	logSizes, err := runRead(ctx, c, signer, plan, func(ctx context.Context, e *endpoint) (uint64, claim, error) {
		response, err := e.getService().GetIdentity(ctx, &bulwarkv1.GetIdentityRequest{})
		if err != nil {
			return 0, claimNothing, err
		}
		header, err := c.readCouncil(nil, response.GetCertifiedHeader())
		if header == nil || err != nil {
			return 0, claimAbsence, err
		}
		return header.Header.LogSize, claimAbsence, c.verifyMemberHeader(ctx, e, header)
	})
	if err != nil {
		return 0, err
	}
	return slices.Max(logSizes), nil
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
