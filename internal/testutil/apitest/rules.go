package apitest

import (
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/ledger/segment"
	"github.com/bulwark-council/bulwark/internal/state"
)

// RunWithRules is Run with a council that starts under an earlier rules version.
func RunWithRules(t *testing.T, memberCount int, rules certificate.RulesVersion, test func(*testing.T, *Council)) {
	t.Helper()
	runCouncil(t, councilSpec{memberCount, segment.DefaultLayout, rules}, test)
}

// SwitchToLatestRules has every member declare its readiness until the latest rules version is in force.
func (c *Council) SwitchToLatestRules() {
	c.t.Helper()
	for c.machine.Directory().Rules() < certificate.LatestRules {
		for _, member := range c.Members {
			statement, _ := c.machine.Directory().FindDueReadiness(member.ID)
			c.mutex.Lock()
			signed := c.chain.Sign(member.ID, statement)
			c.mutex.Unlock()
			c.checkError(c.Enqueue(state.NewStatementInput(signed)))
		}
		time.Sleep(time.Second)
	}
}
