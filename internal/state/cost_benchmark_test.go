package state

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	largeResourceCount  = 500_000
	largePrincipalCount = 40_000
)

func listNumbered[T any](count int, build func(i int) T) []T {
	items := make([]T, count)
	for i := range items {
		items[i] = build(i)
	}
	return items
}

func listIntegers(count int) []any { return listNumbered(count, func(i int) any { return i }) }

func makeResourceName(i int) string { return fmt.Sprintf("breaker/site%d/%07d", i%100, i) }

func putResource(name string, attributes map[string]any) certificate.Change {
	return certificate.Change{Kind: certificate.ChangePutResource, Name: name, Attributes: require.Value(certificate.NewContext(attributes))}
}

func newContextAction(action, resource string, context map[string]any) certificate.Request {
	return certificate.Request{Kind: certificate.RequestAction, Action: action, Resource: resource, Context: require.Value(certificate.NewContext(context))}
}

// listLargeRegistry gives only every tenth principal a key, to save time.
func listLargeRegistry(resourceCount, principalCount int) []certificate.Change {
	return slices.Concat(
		listNumbered(resourceCount, func(i int) certificate.Change {
			return putResource(makeResourceName(i), map[string]any{"critical": false})
		}),
		listNumbered(principalCount, func(i int) certificate.Change {
			if name := fmt.Sprintf("eng-%05d", i); i%10 != 0 {
				return certificate.Change{Kind: certificate.ChangePutPrincipal, Name: name, Roles: []string{"engineer"}}
			}
			return putPrincipal(fmt.Sprintf("eng-%05d", i), "engineer")
		}))
}

// costPolicy has an action for each kind of work that a requester can cause.
var costPolicy = `
permit (principal, action == Action::"plain", resource) when { context.a == 1 };
permit (principal, action == Action::"whole", resource) when { context == {} };
permit (principal, action == Action::"equal", resource) when { context.a == context.b };
permit (principal, action == Action::"all", resource) when { context.a.containsAll(context.b) };
permit (principal, action == Action::"any", resource) when { [context.a, context.b, context.a].containsAny([context.b]) };
permit (principal, action == Action::"like", resource) when { context.a like "*` + strings.Repeat("a", 200) + `b*" };
permit (principal, action == Action::"parse", resource) when { ip(context.a).isIpv4() };
permit (principal, action == Action::"attribute", resource) when { principal.name != "" && principal.names.contains(resource.path) };
permit (principal, action in Action::"in", resource) when { ` + strings.Repeat(`resource in Resource::"x" || action in Action::"x" || `, 20) + `false };
@reviewers("1 manager") permit (principal, action == Action::"review", resource) when { context.a != [] };
@lease("acquire") permit (principal, action == Action::"lease", resource);
permit (principal, action == Action::"approval.redeem", resource);
` + strings.Repeat(`permit (principal, action == Action::"errors", resource) when { resource.missing };`, 200) +
	strings.Repeat(`permit (principal, action == Action::"scopes", resource in Resource::"x");`, 2000) +
	strings.Join(listNumbered(100, func(i int) string {
		return fmt.Sprintf(`permit (principal, action == Action::"fields", resource) when { context has z%d };`, i)
	}), "") +
	strings.Join(listNumbered(7, func(i int) string {
		return fmt.Sprintf(`@id("q%d") @quota("1000 per 1h by resource") permit (principal, action == Action::"quota", resource);`, i)
	}), "")

// listCostlyActions returns the requests with the most work for their cost that are known.
func listCostlyActions(random *rand.Rand) map[string]func() certificate.Request {
	withContext := func(action string, context map[string]any) func() certificate.Request {
		return func() certificate.Request {
			return newContextAction(action, makeResourceName(random.IntN(largeResourceCount)), context)
		}
	}
	pairs := func(count int) []any { return listNumbered(count, func(i int) any { return []any{i, -i} }) } // all have the hash 0
	fields := map[string]any{}
	for i := range 5000 {
		fields[fmt.Sprintf("%x", i)] = true
	}
	deepResource := func() string { return fmt.Sprint(random.IntN(10)) + strings.Repeat("/a", 127) }
	return map[string]func() certificate.Request{
		"plain":             withContext("plain", map[string]any{"a": 1}),
		"long_string":       withContext("equal", map[string]any{"a": strings.Repeat("a", 16000), "b": strings.Repeat("a", 16000)}),
		"colliding_scalars": withContext("plain", map[string]any{"a": append(listIntegers(300), slices.Repeat([]any{false}, 300)...)}),
		"colliding_sets":    withContext("plain", map[string]any{"a": pairs(150)}),
		"equal_sets":        withContext("equal", map[string]any{"a": pairs(70), "b": pairs(70)}),
		"nested_sets":       withContext("equal", map[string]any{"a": []any{pairs(30), pairs(31)}, "b": []any{pairs(31), pairs(30)}}),
		"contains_all":      withContext("all", map[string]any{"a": pairs(70), "b": pairs(70)}),
		"set_literal":       withContext("any", map[string]any{"a": pairs(30), "b": pairs(30)}),
		"small_records":     withContext("plain", map[string]any{"a": listNumbered(40, func(i int) any { return map[string]any{"a": i} })}),
		"whole_context":     withContext("whole", fields),
		"field_search":      withContext("fields", map[string]any{"a": fields["0"], "b": fields}),
		"like":              withContext("like", map[string]any{"a": strings.Repeat("a", 30000)}),
		"parse_error":       withContext("parse", map[string]any{"a": strings.Repeat("\x01", 30000)}),
		"scopes":            withContext("scopes", nil),
		"review":            withContext("review", map[string]any{"a": []any{2}}),
		"lease":             withContext("lease", nil),
		"quotas":            withContext("quota", nil),
		"errors":            func() certificate.Request { return newContextAction("errors", strings.Repeat("é", 127), nil) },
		"errors_ascii":      func() certificate.Request { return newContextAction("errors", strings.Repeat("a", 254), nil) },
		"errors_short":      func() certificate.Request { return newContextAction("errors", strings.Repeat("é", 27), nil) },
		"hierarchy": func() certificate.Request {
			return newContextAction("in"+strings.Repeat(".a", 63), deepResource(), nil)
		},
		"deep_resource": func() certificate.Request { return newContextAction("lease", deepResource(), nil) },
	}
}

// fillChangeSet returns as many changes as one governance request can hold.
func fillChangeSet(build func(i int) certificate.Change) certificate.ChangeSet {
	changes := certificate.ChangeSet(listNumbered(certificate.MaxProposalItemCount, build))
	for CheckChangeSetCost(changes) != nil || func() bool { _, err := certificate.NewGovernanceRequests(changes, ""); return err != nil }() {
		changes = changes[:len(changes)*19/20]
	}
	return changes
}

func listCostlyChangeSets(random *rand.Rand) map[string]func() certificate.ChangeSet {
	resources := func(attributes map[string]any) func() certificate.ChangeSet {
		return func() certificate.ChangeSet {
			return fillChangeSet(func(int) certificate.Change {
				return putResource(makeResourceName(random.IntN(largeResourceCount)), attributes)
			})
		}
	}
	return map[string]func() certificate.ChangeSet{
		"one_resource": func() certificate.ChangeSet { return certificate.ChangeSet{putResource("new", nil)} },
		"resources":    resources(map[string]any{"critical": true}),
		"sorted_resources": func() certificate.ChangeSet {
			return fillChangeSet(func(i int) certificate.Change {
				return putResource(fmt.Sprintf("pump/%05d", i), map[string]any{"critical": true})
			})
		},
		"attributes": resources(map[string]any{"flags": slices.Repeat([]any{false}, 2000)}),
		"principals": func() certificate.ChangeSet {
			return fillChangeSet(func(i int) certificate.Change {
				change := certificate.Change{Kind: certificate.ChangePutPrincipal, Name: fmt.Sprintf("eng-%05d-%d", random.IntN(largePrincipalCount), i), Roles: []string{"engineer"}}
				if i < certificate.MaxProposalKeyCount {
					publicKey, _, err := ed25519.GenerateKey(nil)
					change.Keys = append(change.Keys, require.Value(certificate.NewPrincipalKey(require.Value(publicKey, err))))
				}
				return change
			})
		},
		"resumptions": func() certificate.ChangeSet {
			return fillChangeSet(func(int) certificate.Change {
				return certificate.Change{Kind: certificate.ChangeResume, Name: fmt.Sprintf("eng-%05d", random.IntN(largePrincipalCount))}
			})
		},
		"policy": func() certificate.ChangeSet {
			return certificate.ChangeSet{setPolicy(strings.Repeat(`permit (principal in Role::"engineer", action == Action::"valve.open", resource in Resource::"valve/north")
				when { context.percent >= 0 && context has ticket };`, 1500))}
		},
	}
}

func requireNoSkippedInput(t failer, layer *Layer, inputs []*Input) {
	t.Helper()
	for i, input := range inputs[:len(inputs)-len(layer.Deferred())] {
		if !slices.ContainsFunc(layer.Ordered(), func(ordered Ordered) bool { return ordered.Key == input.Key() }) {
			t.Fatalf("Build skipped input %d", i)
		}
	}
}

// commitUnchecked commits inputs at h.leader alone, in as many blocks as they need.
func (h *harness) commitUnchecked(inputs ...*Input) {
	for inputs = append(h.listChecks(inputs...), inputs...); len(inputs) > 0; {
		blockContext := h.getNextContext(time.Millisecond)
		layer, entries := h.leader.Build(nil, blockContext, inputs)
		requireNoSkippedInput(h.t, layer, inputs)
		h.leader.Commit(layer)
		h.chain.Append(time.Millisecond, entries...)
		inputs = layer.Deferred()
	}
}

// measureBlock reports a voter's time for each unit of the fullest block that
// inputs give: in all, and on the consensus goroutine.
func measureBlock(b *testing.B, h *harness, inputs []*Input) {
	h.commitUnchecked(h.listChecks(inputs...)...)
	blockContext := h.getNextContext(time.Millisecond)
	layer, entries := h.leader.Build(nil, blockContext, inputs)
	requireNoSkippedInput(b, layer, inputs)
	var executeTime time.Duration
	runtime.GC() // of the setup's garbage
	for b.Loop() {
		compiledPolicies.Purge()
		body := h.leader.Preverify(entries)
		start := time.Now()
		require.Value(h.leader.Execute(nil, blockContext, body))
		executeTime += time.Since(start)
	}
	unitCount := float64(b.N * layer.Cost())
	b.ReportMetric(float64(b.Elapsed().Microseconds())/unitCount, "µs/unit")
	b.ReportMetric(float64(executeTime.Microseconds())/unitCount, "execute-µs/unit")
	b.ReportMetric(float64(layer.Ordered()[0].Cost), "units/input")
}

// BenchmarkCost compares costs with measured times, in a registry of 500,000
// resources and 40,000 principals. On an idle machine, only the scattered
// changes of governance/resources should far exceed 100 µs/unit; see changeWork.
func BenchmarkCost(b *testing.B) {
	names := listNumbered(1000, func(i int) any { return makeResourceName(i) })
	h := newHarness(b, slices.Concat([]certificate.Change{setPolicy(costPolicy)}, listLargeRegistry(largeResourceCount, largePrincipalCount), []certificate.Change{
		{Kind: certificate.ChangePutPrincipal, Name: "bob", Roles: []string{"engineer"}, Attributes: require.Value(certificate.NewContext(map[string]any{"names": names}))},
	})...)
	h.voter, h.replayer = nil, nil
	random, signer := rand.New(rand.NewPCG(1, 2)), deriveSigner("ann")
	signAll := func(count int, build func() certificate.Request) []*Input {
		return listNumbered(count, func(int) *Input { return h.signWith(signer, "ann", build()) })
	}
	actions := listCostlyActions(random)
	h.commitUnchecked(slices.Concat(signAll(30_000, actions["lease"]), signAll(3000, actions["quotas"]))...)
	actions["lease_descendants"] = func() certificate.Request { return newContextAction("plain", "breaker", map[string]any{"a": 1}) }
	for name, build := range actions {
		b.Run("action/"+name, func(b *testing.B) {
			measureBlock(b, h, signAll(MaxBlockCost/h.leader.GetCost(signAll(1, build)[0]), build))
		})
	}
	b.Run("action/attribute_list", func(b *testing.B) {
		measureBlock(b, h, listNumbered(MaxBlockCost, func(int) *Input { return h.sign("bob", newContextAction("attribute", gate, nil)) }))
	})
	b.Run("redeem", func(b *testing.B) {
		firstIndex := h.chain.Tip.LogSize
		h.commitUnchecked(signAll(MaxBlockCost/2, actions["plain"])...)
		measureBlock(b, h, listNumbered(MaxBlockCost/2, func(i int) *Input {
			return h.sign("device", h.newUse(certificate.RequestRedeem, &result{index: firstIndex + uint64(i)}))
		}))
	})
	b.Run("upload", func(b *testing.B) {
		measureBlock(b, h, listNumbered(MaxBlockCost, func(i int) *Input {
			return h.sign("admin-2", certificate.Request{Kind: certificate.RequestUpload, Payload: fmt.Append(nil, i)})
		}))
	})
	for name, build := range listCostlyChangeSets(random) {
		b.Run("governance/"+name, func(b *testing.B) {
			h.chain.Append(time.Minute) // ends the proposer's rate limit
			requests := require.Value(certificate.NewGovernanceRequests(build(), ""))
			inputs := listNumbered(len(requests), func(i int) *Input { return h.sign("admin-0", *requests[i]) })
			h.commitUnchecked(inputs[:len(inputs)-1]...)
			proposal := inputs[len(inputs)-1]
			b.Run("proposal", func(b *testing.B) { measureBlock(b, h, []*Input{proposal}) })
			h.commitUnchecked(proposal)
			if _, ok := h.leader.Directory().FindPending("admin-0", proposal.request.ID); !ok {
				b.Fatal("the proposal is not pending")
			}
			b.Run("review", func(b *testing.B) {
				measureBlock(b, h, []*Input{h.sign("admin-1", certificate.Request{Kind: certificate.RequestReview, Target: proposal.request.AsTarget(), Approve: true})})
			})
			h.commitUnchecked(h.sign("admin-0", certificate.Request{Kind: certificate.RequestCancel, Target: proposal.request.AsTarget()}))
		})
	}
	b.Run("snapshot", func(b *testing.B) {
		directory := *h.leader.Directory()
		for b.Loop() {
			directory.registry = directory.registry.clone() // without its cached encoding
			(&Snapshot{directory: &directory}).Digest()
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(directory.estimateDigestTime()), "measured/delay")
	})
}
