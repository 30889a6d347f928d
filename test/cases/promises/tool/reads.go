//go:build ignore

package main

// Reads. Each keeps a closure that compares its answer with the log after the run.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	cert "github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
)

// checkFreshness checks a read that does not reflect the entry at index.
func checkFreshness(name string, o *Operation, index uint64, isReflected bool) {
	age := o.Start - getConfirmationTime(index)
	checkCase(name+" reflects what was confirmed 3 s earlier", isReflected || age < 3.2, "index %d, confirmed %.3f s earlier: %s", index, age, o)
	checkCase("A14 (strict) "+name, isReflected || age <= 0, "index %d, confirmed %.3f s earlier: %s", index, age, o)
}

func (s *Session) readDecision(method string, request *cert.Request) *client.Result {
	operation := &Operation{Method: method, Key: formatKey(request.Principal, request.ID), verify: func(o *Operation) {
		indexes := model.indexes[o.Key]
		if o.err == nil {
			checkCase("A2 Get and Wait return the request's entry", slices.Contains(indexes, o.Index), "%s", o)
		}
		if len(indexes) > 0 && (o.err == nil || errors.Is(o.err, client.ErrNotFound)) {
			checkFreshness("A5,A13 Get", o, indexes[0], o.err == nil)
			checkFreshness("A5,A13 Get", o, indexes[len(indexes)-1], o.Index == indexes[len(indexes)-1])
		}
	}}
	return s.recordCall(operation, func(ctx context.Context) (*client.Result, error) {
		if method == "Wait" {
			return s.Wait(ctx, drawSigner("aud"), request.Principal, request.ID)
		}
		return s.Get(ctx, drawSigner("aud"), request.Principal, request.ID)
	})
}

func recordResults(results []*client.Result) (indexes []uint64) {
	for _, result := range results {
		recordResult(result)
		indexes = append(indexes, result.Certificate.Index)
	}
	return indexes
}

// recordRead records call. Its returned function runs after the run if there was no error.
func (s *Session) recordRead(method string, call func(context.Context, client.Signer) (func(*Operation), error)) {
	operation := &Operation{Method: method}
	s.recordCall(operation, func(ctx context.Context) (*client.Result, error) {
		verify, err := call(ctx, drawSigner("aud"))
		if err == nil {
			operation.verify = verify
		}
		return nil, err
	})
}

func (s *Session) readHistory(approval *client.Result) {
	key := formatKey(approval.Entry.Request.Principal, approval.ID)
	s.recordRead("GetHistory", func(ctx context.Context, signer client.Signer) (func(*Operation), error) {
		history, err := s.GetHistory(ctx, signer, approval)
		if err != nil {
			return nil, err
		}
		indexes, fleet, use := recordResults(history.Entries), history.Fleet, history.Use
		return func(o *Operation) {
			o.Key = key
			for _, index := range slices.Concat(model.indexes[key], model.citations[key]) {
				checkFreshness("A3 GetHistory", o, index, slices.Contains(indexes, index))
			}
			state := model.approvals[key]
			for resource := range state.entry.Request.AllResources() {
				isRedeemed, isRevoked := use == client.UseRedeemed, use == client.UseRevoked
				if fleet != nil {
					isRedeemed, isRevoked = slices.Contains(fleet.Redeemed, resource), slices.Contains(fleet.Revoked, resource)
				}
				actual, found := state.uses[resource]
				checkCase("K9,D28 a reported use is in the log", (!isRedeemed || actual.kind == cert.RequestRedeem) && (!isRevoked || actual.kind == cert.RequestRevoke), "%s: %s", resource, o)
				if found {
					checkFreshness("K9,D28,A13 use", o, actual.index, isRedeemed || isRevoked)
				}
			}
		}, nil
	})
}

// checkVersion checks that value is a version of the governed item name, and that it is fresh.
func checkVersion(check string, o *Operation, name, value string) {
	versions := model.versions[name]
	for position, version := range slices.Backward(versions) {
		if version.value == value && earliestTimes[version.index] < o.End {
			next := versions[min(position+1, len(versions)-1)]
			checkFreshness(check, o, next.index, next == version)
			return
		}
	}
	checkCase(check+" returns a logged value", false, "%s is %q: %s", name, value, o)
}

func (s *Session) runListRead() {
	logSize := latestHeader.Load().Header.LogSize
	switch rand.IntN(8) {
	case 0:
		s.recordRead("ListPending", func(ctx context.Context, signer client.Signer) (func(*Operation), error) {
			results, err := s.ListPending(ctx, signer)
			listed := recordResults(results)
			return func(o *Operation) {
				for _, key := range model.pendingKeys {
					indexes := model.indexes[key]
					if isListed := slices.Contains(listed, indexes[0]); isListed && len(indexes) > 1 {
						checkFreshness("A3,A13 ListPending", o, indexes[1], false)
					} else if earliestTimes[indexes[0]] < o.Start && (len(indexes) == 1 || earliestTimes[indexes[1]] > o.End) {
						checkFreshness("A3,A13 ListPending", o, indexes[0], isListed)
					}
				}
			}, err
		})
	case 1:
		first := logSize - min(logSize, rand.Uint64N(2000))
		s.recordRead("ListEvents", func(ctx context.Context, signer client.Signer) (func(*Operation), error) {
			results, err := s.ListEvents(ctx, signer, first, logSize)
			listed := recordResults(results)
			return func(o *Operation) {
				expected := slices.DeleteFunc(slices.Clone(model.events), func(index uint64) bool { return index < first || index >= logSize })
				checkCase("A3,N4 ListEvents is complete", slices.Equal(listed, expected), "got %v, expected %v: %s", listed, expected, o)
			}, err
		})
	case 2:
		s.recordRead("GetPolicy", func(ctx context.Context, signer client.Signer) (func(*Operation), error) {
			text, err := s.GetPolicy(ctx, signer)
			return func(o *Operation) { checkVersion("A4 GetPolicy", o, "policy", text) }, err
		})
	case 3:
		s.recordRead("ListResources", func(ctx context.Context, signer client.Signer) (func(*Operation), error) {
			resources, err := s.ListResources(ctx, signer, "")
			return func(o *Operation) {
				for _, resource := range resources {
					checkVersion("A4 ListResources", o, resource.Name, resource.Attributes.String())
				}
			}, err
		})
	case 4:
		s.recordRead("GetPrincipal", func(ctx context.Context, signer client.Signer) (func(*Operation), error) {
			principal, err := s.GetPrincipal(ctx, signer, drawSigner("victim").Principal())
			return func(o *Operation) { checkVersion("A4 GetPrincipal", o, principal.Name, string(principal.Status)) }, err
		})
	case 5:
		index := drawItem([]uint64{logSize - 1, rand.Uint64N(logSize)})
		s.recordCall(&Operation{Method: "Prove"}, func(ctx context.Context) (*client.Result, error) { return s.Prove(ctx, drawSigner("aud"), index) })
	case 6:
		s.recordRead("DryRun", func(ctx context.Context, _ client.Signer) (func(*Operation), error) {
			signer, id := drawSigner("eng"), s.NewRequestID()
			explanation, err := s.DryRun(ctx, signer, cert.Request{ID: id, Action: "pump.stop", Resource: "pump/bulk/1"})
			return func(o *Operation) {
				checkCase("A4,D2 a dry run is right and is not logged", explanation.Decision.Outcome == cert.OutcomeApproved && model.indexes[formatKey(signer.Principal(), id)] == nil, "%s", o)
			}, err
		})
	case 7:
		s.recordRead("ConfirmCouncil", func(ctx context.Context, _ client.Signer) (func(*Operation), error) {
			confirmed, err := s.ConfirmCouncil(ctx, s.Council())
			return func(o *Operation) {
				checkVersion("A7,G18 ConfirmCouncil", o, "membership", fmt.Sprint(confirmed.Membership().Sequence()))
			}, err
		})
	}
}
