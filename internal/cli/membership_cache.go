package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// membershipCacheSuffix is added to the path of a command's state file.
	membershipCacheSuffix   = ".council.json"
	membershipCacheInterval = time.Second
)

// resumeFunc has councilClient follow the membership changes that earlier runs
// of a command have seen. The caller must call stop when the command ends.
type resumeFunc func(command *cobra.Command, councilClient *client.Client) (stop func())

// run does nothing if f is nil.
func (f resumeFunc) run(command *cobra.Command, councilClient *client.Client) (stop func()) {
	if f == nil {
		return func() {}
	}
	return f(command, councilClient)
}

// cacheMemberships is a resumeFunc for a command that keeps state in statePath, or
// none if that is empty. The cache is a council file beside the state, so that a restart
// finds the council after all pinned members have left, also if the pin is read-only.
func cacheMemberships(command *cobra.Command, councilClient *client.Client, statePath string) (stop func()) {
	if statePath == "" {
		return func() {}
	}
	path := statePath + membershipCacheSuffix
	cached, err := certificate.LoadCouncil(path)
	if err == nil {
		err = councilClient.Follow(cached)
	}
	var failed *certificate.Council
	stored := councilClient.Council()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		stored = nil
		printAuditWarning(command, fmt.Errorf("replacing the cached membership changes in %s: %w", path, err))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for isRunning := true; isRunning; {
			isRunning = wait.Sleep(ctx, membershipCacheInterval) == nil
			latest := councilClient.Council()
			if latest == stored {
				continue
			}
			if err := provision.WriteCouncil(path, latest); err == nil {
				stored = latest
			} else if latest != failed && !errors.Is(err, fs.ErrNotExist) { // the command creates the directory
				failed = latest
				printAuditWarning(command, fmt.Errorf("cannot cache membership %d: %w", latest.Membership().Sequence(), err))
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}
