package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	labrecord "github.com/bulwark-council/bulwark/internal/lab/record"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// calmRatio is the time without hostile principals that follows an overload, divided by the overload's length.
	calmRatio = 3
	// surgeRatePerClient keeps each client's window from holding back the overload.
	surgeRatePerClient = 1000
)

// listOverloads returns the periods of the schedule's overloads. Their machines lose no power, so they are on time.
func (r *record) listOverloads() (overloads []period) {
	for _, fault := range r.Faults {
		if fault.Kind == faults.RequestFlood {
			overloads = append(overloads, period{r.getFaultTime(fault.Start()), r.getFaultTime(fault.End())})
		}
	}
	return overloads
}

func getCalmPeriod(overload period) period {
	return period{overload.end, overload.end.Add(calmRatio * overload.end.Sub(overload.start))}
}

// isCalmWithin reports whether a hostile load that starts now and lasts for duration would reach a calm period.
func (r *recorder) isCalmWithin(duration time.Duration) bool {
	hostile := period{r.readClock(), r.readClock().Add(duration)}
	return slices.ContainsFunc(r.record.listOverloads(), func(overload period) bool { return getCalmPeriod(overload).overlaps(hostile) })
}

// offerOverloads sends rate requests a second during each overload of the schedule in directory. It records none of them.
func offerOverloads(ctx context.Context, directory, site string, startAt time.Time, rate float64) error {
	schedule, err := faults.Load(getSchedulePath(directory))
	if err != nil {
		return err
	}
	councilFile, err := os.ReadFile(provision.GetCouncilPath(directory))
	if err != nil {
		return err
	}
	council, err := certificate.ParseCouncil(councilFile)
	if err != nil {
		return fmt.Errorf("council file of %s: %w", directory, err)
	}
	clients := make([]*client.Client, 1+int(rate/surgeRatePerClient))
	for i := range clients {
		clients[i] = client.New(council, client.Options{Site: site})
		defer clients[i].Close()
	}
	for _, fault := range schedule {
		if fault.Kind == faults.RequestFlood {
			followMembership(ctx, clients, startAt.Add(fault.Start()))
			offerOverload(ctx, clients, startAt.Add(fault.Start()), startAt.Add(fault.End()), rate)
		}
	}
	return ctx.Err()
}

// followMembership keeps the membership of clients current until endAt. A client follows
// one change at a time, so the changes of a long run would otherwise outlast its overload.
func followMembership(ctx context.Context, clients []*client.Client, endAt time.Time) {
	ctx, cancel := context.WithDeadline(ctx, endAt)
	defer cancel()
	var group sync.WaitGroup
	for _, c := range clients {
		group.Go(func() {
			for ; ctx.Err() == nil; _ = wait.Sleep(ctx, samplePeriod) {
				_, _ = c.UpdateCouncil(ctx) // fails during an outage, and is repeated
			}
		})
	}
	group.Wait()
}

// offerOverload abandons all of its calls at endAt.
func offerOverload(ctx context.Context, clients []*client.Client, startAt, endAt time.Time, rate float64) {
	ctx, cancel := context.WithDeadline(ctx, endAt)
	defer cancel()
	var group sync.WaitGroup
	var offeredCount int
	var certifiedCount atomic.Int64
	for due := startAt; ; due = due.Add(time.Duration(float64(time.Second) / rate)) {
		if _ = wait.Sleep(ctx, time.Until(due)); ctx.Err() != nil {
			break
		}
		offeredCount++
		group.Go(func() {
			c := drawItem(clients)
			if _, err := c.SubmitSigned(ctx, mustSucceed(c.Sign(drawSigner(surgePrefix), drawGateRequest()))); err == nil {
				certifiedCount.Add(1)
			}
		})
	}
	group.Wait()
	slog.Info("ended an overload", "offered_count", offeredCount, "certified_count", certifiedCount.Load())
}

func isSurgeEntry(entry *certificate.Entry) bool {
	return entry.Request != nil && strings.HasPrefix(entry.Request.Principal, surgePrefix)
}

// listSurgeSubmissions returns the overloads' requests in the log. No record has them, so a valid signature shows that they were sent.
func (c *checker) listSurgeSubmissions() []*labrecord.Record {
	keys := map[string]ed25519.PublicKey{}
	for _, signer := range getSigners()[surgePrefix] {
		keys[signer.Principal()], _ = signer.Public().(ed25519.PublicKey)
	}
	submissions := make([]*labrecord.Record, len(c.entries))
	runInParallel(len(c.entries), func(index int) {
		if request := c.entries[index].Request; isSurgeEntry(c.entries[index]) && keys[request.Principal] != nil &&
			ed25519.Verify(keys[request.Principal], request.SigningBytes(c.councilID), request.Signature[:]) {
			submissions[index] = &labrecord.Record{Principal: request.Principal, ID: request.ID}
		}
	})
	return slices.DeleteFunc(submissions, func(submission *labrecord.Record) bool { return submission == nil })
}
