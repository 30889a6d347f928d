package main

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/wait"
)

const (
	// tacticDuration is how long all colluders follow one tactic.
	tacticDuration = 3 * time.Second
	// colluderCostRatio is the cost a second that each colluder offers, divided by the rate of the load.
	// At 2,000 scenarios a second it gives 3 times the share of docs/protocol.md.
	colluderCostRatio = 0.45
	// minPacedCost limits the rate of cheap requests, all of which the record must hold.
	minPacedCost = 5
	// anonymousConnectionRatio is the number of unauthenticated connections to each member, divided by the rate of the load.
	anonymousConnectionRatio = 0.005
)

// tactic is a shape of request, with its approximate cost from docs/cost.md.
type tactic struct {
	cost        float64
	drawRequest func() certificate.Request
}

var tactics = []tactic{
	{1, drawGateRequest},
	{11, func() certificate.Request {
		request := drawGateRequest()
		request.Context = mustSucceed(certificate.NewContext(map[string]any{"percent": int64(1), "padding": strings.Repeat("x", 4000)}))
		return request
	}},
	{78, func() certificate.Request {
		request, items := newAction("list.scan", 500), make([]any, 500)
		for i := range items {
			items[i] = int64(i)
		}
		request.Context = mustSucceed(certificate.NewContext(map[string]any{"items": items}))
		return request
	}},
	{400, func() certificate.Request {
		request := newFleet("gate.open", 2000, 200)
		request.Context = mustSucceed(certificate.NewContext(map[string]any{"percent": int64(1)}))
		return request
	}},
}

// isHostile reports whether principal is one of the attacker's ten, to which P7 promises nothing.
func isHostile(principal string) bool {
	return strings.HasPrefix(principal, colluderPrefix) || strings.HasPrefix(principal, flooderPrefix)
}

// runTactic has all colluders send one random shape of request for tacticDuration, beside unauthenticated
// connections to every member. The requests may be urgent, have old IDs, or go to several members each.
func (r *recorder) runTactic(ctx context.Context, rate float64) {
	tacticContext, cancel := context.WithTimeout(ctx, tacticDuration)
	defer cancel()
	var group sync.WaitGroup
	pattern := drawItem([]faults.Pattern{faults.PipelinedReads, faults.StalledCalls, faults.Pings})
	for _, member := range r.hostile.clients[0].Council().Membership().Members() {
		group.Go(func() {
			faults.FloodConnections(tacticContext, dialMember, member, pattern, 1+int(rate*anonymousConnectionRatio))
		})
	}
	drawn, isUrgent, copyCount := drawItem(tactics), rand.IntN(3) == 0, drawItem([]int{1, 3})
	age := drawItem([]time.Duration{0, time.Minute})
	slog.Info("starting a tactic", "cost", drawn.cost, "is_urgent", isUrgent, "copy_count", copyCount, "id_age", age, "pattern", pattern)
	period := time.Duration(max(drawn.cost, minPacedCost) / (colluderCostRatio * rate) * float64(time.Second))
	sendRequest := func(signer client.Signer) {
		request := drawn.drawRequest()
		request.ID, request.Urgent = certificate.NewRequestID(time.Now().Add(-age)), isUrgent && request.Resource != ""
		signed := r.signRequest(signer, request)
		for range copyCount {
			r.calls.Go(func() { r.submitToMember(ctx, operation{}, signed) })
		}
	}
	for _, signer := range getSigners()[colluderPrefix] {
		group.Go(func() {
			for due := time.Now().Add(rand.N(period)); ; due = due.Add(period) {
				if _ = wait.Sleep(tacticContext, time.Until(due)); tacticContext.Err() != nil {
					return
				}
				sendRequest(signer)
			}
		})
	}
	group.Wait()
}

func dialMember(ctx context.Context, member certificate.Member) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", member.APIAddress)
}
