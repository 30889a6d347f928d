package state

import (
	"fmt"

	"github.com/bulwark-council/bulwark/certificate"
)

// statementRule says when a kind of member statement may be logged, and what it changes.
type statementRule struct {
	// check returns ErrObsolete unless the statement applies to the state. It verifies no
	// signature, and must refuse a statement that is logged, which bounds a member's entries.
	check func(*Directory, *certificate.SignedStatement) error
	apply func(*executor, *certificate.SignedStatement)
}

// statementRules has each kind that a certificate.EntryStatement can hold.
var statementRules = map[certificate.StatementKind]statementRule{
	certificate.KindApproverScan:      {(*Directory).checkApproverScan, (*executor).applyApproverScan},
	certificate.KindLogVerification:   {(*Directory).checkLogVerification, (*executor).applyLogVerification},
	certificate.KindRecheck:           {(*Directory).checkRecheckStatement, (*executor).applyRecheckStatement},
	certificate.KindSearchRoot:        {(*Directory).checkSearchRoot, (*executor).applySearchRoot},
	certificate.KindTimeDiscontinuity: {(*Directory).checkDiscontinuity, (*executor).applyDiscontinuity},
	certificate.KindTimeLag:           {(*Directory).checkTimeLag, (*executor).applyTimeLag},
}

func (d *Directory) checkStatement(statement *certificate.SignedStatement) error {
	if statement.Kind == certificate.KindReadiness {
		return d.checkReadiness(statement)
	}
	rule, isKnown := statementRules[statement.Kind]
	if !isKnown || d.Rules() < certificate.Rules5 {
		return fmt.Errorf("%w: rules version %d logs no %s statement", ErrObsolete, d.Rules(), statement.Kind)
	}
	return rule.check(d, statement)
}

func (e *executor) applyStatement(statement *certificate.SignedStatement) error {
	rule, isKnown := statementRules[statement.Kind]
	if !isKnown {
		return fmt.Errorf("a statement entry cannot hold a %s statement", statement.Kind)
	}
	rule.apply(e, statement)
	return nil
}

func newStatementEntry(statement *certificate.SignedStatement) *certificate.Entry {
	if statement.Kind == certificate.KindReadiness {
		return &certificate.Entry{Kind: certificate.EntryReadiness, Readiness: statement}
	}
	return &certificate.Entry{Kind: certificate.EntryStatement, Statement: statement}
}
