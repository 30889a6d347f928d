package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// startDelay is the time that members get to start before the load and the faults do.
const startDelay = 4 * time.Second

// localOverloadRatio is the rate of an overload on one machine, divided by the rate of the load.
const localOverloadRatio = 10

func getEventsPath(directory string) string { return filepath.Join(directory, "events.jsonl") }

// recordLocalRun is recordRun, and runs the members and the overloads on this machine, with the bulwark-lab at labPath.
func recordLocalRun(ctx context.Context, labPath, directory, recordPath string, rate float64, labOutput io.Writer) error {
	startAt := time.Now().Add(startDelay)
	command := exec.Command(labPath, "members", "--dir", directory, "--faults", getSchedulePath(directory),
		"--start-at", startAt.Format(time.RFC3339Nano), "--events", getEventsPath(directory))
	command.Stderr = labOutput
	if err := command.Start(); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		// The lab fails if it could not inject a fault, or if a member stopped by itself.
		if err := command.Wait(); err != nil {
			return fmt.Errorf("%s members: %w", labPath, err)
		}
		return nil
	})
	group.Go(func() error { return offerOverloads(ctx, directory, "", startAt, localOverloadRatio*rate) })
	err := recordRun(ctx, directory, recordPath, startAt, rate)
	_ = command.Process.Signal(syscall.SIGTERM) // fails only if the process has exited
	return errors.Join(err, group.Wait())
}
