package member

import "github.com/bulwark-council/bulwark/internal/ledger/approverproof"

// startApproverScan has the log prove the approvers of the approvals from before rules version 4.
func (m *member) startApproverScan() {
	scanner := approverproof.Scanner{Self: m.self, Store: m.ledger.Store, Machine: m.ledger.Machine, Submit: m.Submit, SubmitStatement: m.SubmitStatement, Logger: m.logger}
	m.group.Go(func() error {
		scanner.Run(m.ctx)
		return nil
	})
}
