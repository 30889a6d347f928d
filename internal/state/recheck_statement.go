package state

import (
	"fmt"
	"math"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// The periodic pass is limited, because no input pays for it, so a backlog delays it. From Rules5 any member can find
// a decidable request outside consensus, and log a certificate.KindRecheck for it, which the block is charged for.
// Its validity does not depend on the result, which only an evaluation gives. A rate limit bounds a faulty member instead.

const (
	// minRecheckStatementGap is the log time between two recheck statements of one member.
	minRecheckStatementGap = 4 * time.Second
	// recheckStatementCost is the highest charge of a review, which does the same work.
	recheckStatementCost = MaxInputCost - 2
)

var recheckStatementSection = newTableSection("recheck_statements", func(d *Directory) *table[certificate.Timestamp] { return &d.recheckStatements },
	writeTimestamp, readTimestamp)

func writeTimestamp(timestamp *certificate.Timestamp, builder *cryptobyte.Builder) {
	builder.AddUint64(uint64(*timestamp))
}

func readTimestamp(timestamp *certificate.Timestamp, input *cryptobyte.String) bool {
	return codec.ReadInt64(input, timestamp)
}

// getLastRecheckTime returns 0 if the member has logged no recheck statement.
func (d *Directory) getLastRecheckTime(id certificate.MemberID) certificate.Timestamp {
	last, _ := d.recheckStatements.get(string([]byte{byte(id)}), d.time)
	return last.value
}

// MakeRecheckStatement returns the next statement of the member id that asks for a recheck of pending.
func (d *Directory) MakeRecheckStatement(id certificate.MemberID, pending *Pending) certificate.Statement {
	return certificate.Statement{Kind: certificate.KindRecheck, View: uint64(d.getLastRecheckTime(id)), Height: pending.Index}
}

func (d *Directory) checkRecheckStatement(statement *certificate.SignedStatement) error {
	if isCheckStatement(statement) {
		return d.checkCheckStatement(statement)
	}
	pending, ok := d.pendingByIndex.Get(statement.Height)
	if !ok || !pending.isAction() || !pending.isRecheckable() || statement.Statement != d.MakeRecheckStatement(statement.Signer, pending) {
		return fmt.Errorf("%w: member %d cannot ask for a recheck of entry %d", ErrObsolete, statement.Signer, statement.Height)
	}
	if allowedAt := d.getLastRecheckTime(statement.Signer).Add(minRecheckStatementGap); d.time < allowedAt {
		return fmt.Errorf("%w: member %d can ask for a recheck in %s", ErrObsolete, statement.Signer, allowedAt.Sub(d.time))
	}
	return nil
}

func (e *executor) applyRecheckStatement(statement *certificate.SignedStatement) {
	if isCheckStatement(statement) {
		e.applyCheckStatement(statement)
		return
	}
	// The row never expires, so that no statement becomes valid a second time.
	e.recheckStatements.put(string([]byte{byte(statement.Signer)}), e.time, math.MaxInt64)
	if pending, ok := e.pendingByIndex.Get(statement.Height); ok {
		e.dueRechecks = append(e.dueRechecks, pending)
	}
}

// IsDecidable reports whether a recheck statement for pending would decide it in this state.
// It can take as long as an input of MaxInputCost, and is false before Rules5.
func (d *Directory) IsDecidable(pending *Pending) bool {
	pending, ok := d.FindPending(pending.Request.Principal, pending.Request.ID)
	if !ok || d.Rules() < certificate.Rules5 || !pending.isAction() || !pending.isRecheckable() {
		return false
	}
	if isPossible, _ := d.mayHaveEnoughApprovers(pending); !isPossible {
		return false
	}
	e := newExecutor(d, BlockContext{Epoch: d.epoch, Time: d.time, FirstIndex: d.logSize}, nil)
	e.addRecheckedDecision(pending)
	return len(e.entries) > 0
}
