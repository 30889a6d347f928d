package localcouncil

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	pollInterval  = 100 * time.Millisecond
	statusTimeout = 5 * time.Second
)

// WaitReady waits until every running member is voting and has committed a
// block. It fails early if a member exits by itself meanwhile, or has done so.
func (c *Council) WaitReady(ctx context.Context) error {
	return c.pollStatuses(ctx, func(statuses []client.MemberStatus) error {
		running := c.ListRunning()
		for _, status := range statuses {
			if slices.Contains(running, status.Member.ID) && (status.State != client.StateVoting || status.Height == 0) {
				return fmt.Errorf("member %d is %s at height %d %s", status.Member.ID, status.State, status.Height, status.Reason)
			}
		}
		return nil
	})
}

// FindLeader waits until a member says that it leads, and returns it.
func (c *Council) FindLeader(ctx context.Context) (leader certificate.Member, err error) {
	err = c.pollStatuses(ctx, func(statuses []client.MemberStatus) error {
		index := slices.IndexFunc(statuses, func(status client.MemberStatus) bool { return status.IsLeader })
		if index < 0 {
			return errors.New("no member leads")
		}
		leader = statuses[index].Member
		return nil
	})
	return leader, err
}

// pollStatuses asks the members for their status until check returns nil.
func (c *Council) pollStatuses(ctx context.Context, check func([]client.MemberStatus) error) error {
	councilClient, signer, err := provision.Connect(c.options.Directory, provision.AuditorName)
	if err != nil {
		return err
	}
	defer councilClient.Close()
	for {
		statusContext, cancel := context.WithTimeout(ctx, statusTimeout)
		cause := check(councilClient.Status(statusContext, signer))
		cancel()
		if err := c.findFailure(); err != nil || cause == nil {
			return err
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("wait for the council: %w: %w", err, cause)
		}
	}
}
