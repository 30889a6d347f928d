package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// fleetApprovalBudget bounds the fleet approvals that have not expired.
var fleetApprovalBudget = budget{principalCount: 1024, principalSize: 4 << 20, totalSize: 128 << 20}

// fleetApproval stays in the state until it expires, so that each of its uses
// is a small request that carries no certificate.
type fleetApproval struct {
	index uint64
	input *Input
	// storedSize is that of input, which a scan of the principal's fleets then need not read.
	storedSize int
	digest     certificate.Hash
	resources  []string // sorted
	// reviewers is empty for an approval from before Rules3, whose snapshots lack them.
	reviewers []string
	// isLeaseExempt is indexed as resources. It is empty if no resource is exempt, and for an approval from before Rules4.
	isLeaseExempt []bool
	// attempts is certificate.Decision.Attempts.
	attempts uint8

	possibleRequirements atomic.Pointer[requirementsRecord]
}

// fleetEffects is what the policy asks for each resource of a fleet. An entry has
// room for only a summary, so replay computes it again.
type fleetEffects struct {
	resources  []string
	operations []policy.Operation // by index in resources
	quotas     []quotaDemand
}

// quotaDemand is the number of resources that count under one quota key.
type quotaDemand struct {
	policy.Quota
	count int
}

func (d *Directory) evaluateFleet(principal *Principal, input *Input) verdict {
	request := d.newActionRequest(principal, &input.request)
	fleet := d.groupResources(input, request, input.request.Resources)
	effects, offsets := &fleetEffects{resources: fleet.Resources}, map[string]int{}
	result := fleet.Evaluate(request, func(resource string, result *policy.Result) {
		effects.operations, request.Resource = append(effects.operations, result.Operation), resource
		for _, quota := range result.Quotas {
			quota.Key = quota.FindKey(&request)
			if _, exists := offsets[quota.Key]; !exists {
				offsets[quota.Key], effects.quotas = len(effects.quotas), append(effects.quotas, quotaDemand{Quota: quota})
			}
			effects.quotas[offsets[quota.Key]].count++
		}
	})
	return verdict{result, effects}
}

// listOperations returns the lease and freeze effects of an approval that is valid for seconds.
func (f *fleetEffects) listOperations(seconds uint32) (effects []certificate.Effect) {
	for i, operation := range f.operations {
		if operation != 0 {
			effects = append(effects, newOperationEffect(operation, f.resources[i], seconds))
		}
	}
	return effects
}

// findFleetLeaseConflict is findLeaseConflict for each resource of a fleet. It scans
// no lease twice, since a resource has no conflict if one of its ancestors has none.
func (d *Directory) findFleetLeaseConflict(principal string, effects *fleetEffects) (resource string, index uint64, ok bool) {
	// These resources have no conflict, and each is a prefix of the next.
	var cleared []string
	for i, resource := range effects.resources {
		for len(cleared) > 0 && !strings.HasPrefix(resource, cleared[len(cleared)-1]) {
			cleared = cleared[:len(cleared)-1]
		}
		isAncestor := func(prefix string) bool { return resource[len(prefix)] == '/' }
		if isLeaseExempt(effects.operations[i]) || slices.ContainsFunc(cleared, isAncestor) {
			continue
		}
		if index, ok := d.findLeaseConflict(principal, resource, effects.operations[i]); ok {
			return resource, index, true
		}
		cleared = append(cleared, resource)
	}
	return "", 0, false
}

// concludeFleet completes the approval decision, or denies the whole request.
func (e *executor) concludeFleet(request *certificate.Request, effects *fleetEffects, decision certificate.Decision) certificate.Decision {
	if resource, index, ok := e.findFleetLeaseConflict(request.Principal, effects); ok {
		e.details = append(e.details, fmt.Sprintf("resource %q is under the lease of entry %d", resource, index))
		return denyBecauseOf(certificate.ReasonLeaseHeld, index)
	}
	var keys [certificate.EffectUnfreeze + 1][]string
	addEffect := func(summary certificate.Effect, key string) {
		keys[summary.Kind] = append(keys[summary.Kind], key)
		if len(decision.Effects) < certificate.MaxEffectCount && !slices.Contains(decision.Effects, summary) {
			decision.Effects = append(decision.Effects, summary)
		}
	}
	for _, effect := range effects.listOperations(decision.ValiditySeconds) {
		addEffect(certificate.Effect{Kind: effect.Kind, Key: certificate.FleetEffectKey, Seconds: effect.Seconds}, effect.Key)
	}
	for _, quota := range effects.quotas {
		if freeCount := max(0, quota.Limit-len(e.listQuotaUses(quota.Key))); quota.count > freeCount {
			e.details = append(e.details, fmt.Sprintf("quota %q has %d unused approvals, and the resources need %d", quota.Key, freeCount, quota.count))
			return denyByQuota(quota.PolicyID)
		}
		addEffect(certificate.Effect{Kind: certificate.EffectQuota, Key: quota.PolicyID, Seconds: quota.Seconds}, quota.Key)
	}
	hasCapacity := e.hasCapacityForFleet(request)
	for kind := range keys {
		hasCapacity = hasCapacity && e.hasCapacityForEffect(request.Principal, certificate.EffectKind(kind), keys[kind]...)
	}
	if !hasCapacity {
		return deny(certificate.ReasonCapacityExceeded)
	}
	e.concludedFleet = effects
	return decision
}

func (d *Directory) hasCapacityForFleet(request *certificate.Request) bool {
	own := usage{count: 1, size: getStoredSize(request, len(request.Encode()))}
	totalSize := d.fleetSize + own.size
	for _, found := range d.fleets.scan(request.Principal + " ") {
		own = usage{own.count + 1, own.size + found.value.storedSize}
	}
	return fleetApprovalBudget.admits(own, totalSize, d.isResponderRequest(request))
}

func (e *executor) applyFleetApproval(input *Input, decision *certificate.Decision) error {
	request, effects := &input.request, e.concludedFleet
	e.concludedFleet = nil
	if len(decision.Effects) > 0 {
		if requester, ok := e.FindPrincipal(request.Principal); effects == nil && ok {
			effects = e.evaluateFleet(requester, input).fleet
		}
		if effects == nil || len(effects.operations) != request.Resources.Len() {
			return errors.New("the policy does not permit the approved fleet")
		}
		e.applyEffects(request.Principal, effects.listOperations(decision.ValiditySeconds))
		for _, quota := range effects.quotas {
			e.addQuotaUses(request.Principal, quota.Key, quota.count, addSeconds(e.time, quota.Seconds))
		}
	}
	approval, err := e.newFleetApproval(e.logSize, input.encoded)
	if err != nil {
		return err
	}
	if e.Rules() >= certificate.Rules3 {
		approval.reviewers = decision.Reviewers
	}
	if e.Rules() >= certificate.Rules4 && effects != nil && slices.ContainsFunc(effects.operations, isLeaseExempt) {
		for _, operation := range effects.operations {
			approval.isLeaseExempt = append(approval.isLeaseExempt, isLeaseExempt(operation))
		}
	}
	approval.attempts = decision.Attempts
	e.retriableFleetCount += min(int(approval.attempts), 1)
	e.fleets.put(makePendingKey(request.Principal, request.ID), approval, addSeconds(e.time, decision.ValiditySeconds))
	return nil
}

// newFleetApproval adds to fleetSize. It copies request, which would otherwise keep its whole block in memory.
func (d *Directory) newFleetApproval(index uint64, request []byte) (*fleetApproval, error) {
	input, err := NewRequestInput(bytes.Clone(request))
	if err != nil {
		return nil, err
	}
	d.fleetSize += input.getStoredSize()
	names := make([]string, 0, input.request.Resources.Len())
	return &fleetApproval{index: index, input: input, storedSize: input.getStoredSize(), digest: input.request.Digest(), resources: slices.AppendSeq(names, input.request.Resources.All())}, nil
}

func (d *Directory) pruneFleets() {
	d.fleets.share()
	for range getPruneLimit(d.Rules()) {
		key, approval, ok := d.fleets.findExpired(d.time)
		if !ok {
			return
		}
		d.fleets.remove(key)
		d.fleetSize -= approval.storedSize
		d.retriableFleetCount -= min(int(approval.attempts), 1)
	}
}

// HasFleetApproval reports whether target is an approved fleet that has not expired.
func (d *Directory) HasFleetApproval(target *certificate.Target) bool {
	_, ok := d.findFleet(target)
	return ok
}

func (d *Directory) findFleet(target *certificate.Target) (row[*fleetApproval], bool) {
	return d.fleets.get(makePendingKey(target.Principal, target.ID), d.time)
}
