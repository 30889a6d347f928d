package state

import (
	"errors"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

// No certificate proves that an approval has no further approver; only a member that has read the log knows. Each
// member therefore logs, in a certificate.KindApproverScan, how many entries before the switch to Rules4 it has found to
// need no further approver proof. An approval that may have had reviewers is redeemed only once f + 1 members have passed it.

// ErrUnprovenApproval means that a redemption must wait until the log holds the proofs of its approval's approvers.
var ErrUnprovenApproval = errors.New("the approvers of this approval from an earlier release are not proven yet")

// minApproverScanGap is the log time between two statements of one member, which bounds a faulty member's entries.
const minApproverScanGap = time.Second

var (
	approverScanLengthSection = newUint64Section("approver_scan_length", func(d *Directory) *uint64 { return &d.approverScanLength })
	approverScanReportSection = newHeightReportSection("approver_scan_reports", func(d *Directory) *table[heightReport] { return &d.approverScanReports })
)

// GetApproverProofRange returns the index before which an approval may lack approver proofs. ok is false before Rules5.
func (d *Directory) GetApproverProofRange() (endIndex uint64, ok bool) {
	return d.rules4Index - d.approverScanLength, d.Rules() >= certificate.Rules5
}

// FindDueApproverScan returns the statement by which the member id reports that no approval
// from startIndex on lacks a proof. It is not due if the log has it already, or f + 1 members have passed startIndex.
func (d *Directory) FindDueApproverScan(id certificate.MemberID, startIndex uint64) (_ certificate.Statement, isDue bool) {
	endIndex, ok := d.GetApproverProofRange()
	last, length := d.findHeightReport(&d.approverScanReports, id), d.rules4Index-startIndex
	isDue = ok && startIndex < endIndex && length > last.height && d.time.Sub(last.loggedAt) >= minApproverScanGap
	return certificate.Statement{Kind: certificate.KindApproverScan, Height: length, Hash: d.Membership().Hash()}, isDue
}

func (d *Directory) checkApproverScan(statement *certificate.SignedStatement) error {
	expected, isDue := d.FindDueApproverScan(statement.Signer, d.rules4Index-min(statement.Height, d.rules4Index))
	if !isDue || statement.Statement != expected {
		return fmt.Errorf("%w: member %d cannot report a scan of %d entries for approvers", ErrObsolete, statement.Signer, statement.Height)
	}
	return nil
}

func (e *executor) applyApproverScan(statement *certificate.SignedStatement) {
	e.approverScanLength = max(e.approverScanLength, e.addHeightReport(&e.approverScanReports, statement))
}

// checkApprovalIsProven returns ErrUnprovenApproval if input redeems an approval that has not ended, and whose approvers the state may lack.
func (d *Directory) checkApprovalIsProven(input *Input) error {
	endIndex, ok := d.GetApproverProofRange()
	if !ok || endIndex == 0 || input.request.Kind != certificate.RequestRedeem {
		return nil
	}
	cited, denial := d.findCitedApproval(input)
	if denial != 0 || cited.index >= endIndex || cited.fleet == nil && input.approval.entry.Kind != certificate.EntryDecision {
		return nil
	}
	if _, hasEnded := d.checkUnused(&cited); hasEnded {
		return nil
	}
	return fmt.Errorf("%w: the members have searched the log back to entry %d, and the approval is entry %d; submit the request again", ErrUnprovenApproval, endIndex, cited.index)
}
