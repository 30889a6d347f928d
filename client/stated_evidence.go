package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// StatedEvidence is evidence from the members' state, which keeps it after the deletion of its entry.
type StatedEvidence struct {
	// Index is that of the entry. It has no certificate, but more than f members have stated it.
	Index    uint64
	Evidence *certificate.Evidence
	// IsDeleted means that a member says that it has deleted the entry after the council's retention.
	IsDeleted bool
}

// ListStatedEvidence returns, in log order, the verified evidence of every conviction, wherever each member's log starts.
func (c *Client) ListStatedEvidence(ctx context.Context, signer Signer) ([]StatedEvidence, error) {
	type statement struct {
		index   uint64
		encoded string
	}
	plan := queryPlan{needsAgreement: true, expectsAbsence: true, hedgeDelay: scanHedgeDelay}
	answers, err := runRead(ctx, c, signer, plan, func(ctx context.Context, e *endpoint) (map[statement]bool, claim, error) {
		response, err := e.getService().ListEvidence(ctx, &bulwarkv1.ListEvidenceRequest{StartIndex: math.MaxUint64, IncludesDeleted: true})
		if err != nil {
			return nil, claimNothing, err
		}
		isDeleted := make(map[statement]bool)
		for _, deleted := range response.GetDeletedEvidence() {
			isDeleted[statement{deleted.GetIndex(), string(deleted.GetEvidence())}] = !deleted.GetIsRetained()
		}
		return isDeleted, claimAbsence, nil
	})
	if err != nil {
		return nil, err
	}
	memberCounts, isDeletedAnywhere := make(map[statement]int), make(map[statement]bool)
	for _, answer := range answers {
		for stated, isDeleted := range answer {
			memberCounts[stated]++
			isDeletedAnywhere[stated] = isDeletedAnywhere[stated] || isDeleted
		}
	}
	var list []StatedEvidence
	for stated, memberCount := range memberCounts {
		if memberCount <= c.Council().Membership().FaultLimit() {
			continue
		}
		evidence, err := certificate.ParseEvidence([]byte(stated.encoded))
		if err == nil {
			err = evidence.Verify(c.Council())
		}
		if err != nil {
			return nil, fmt.Errorf("the evidence of entry %d: %w", stated.index, err)
		}
		list = append(list, StatedEvidence{stated.index, evidence, isDeletedAnywhere[stated]})
	}
	slices.SortFunc(list, func(a, b StatedEvidence) int { return cmp.Compare(a.Index, b.Index) })
	return list, nil
}
