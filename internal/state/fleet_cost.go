package state

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// A fleet request, a review of it and its revocation as a whole have a charge that
// does not depend on the policy or the names, because estimating their work is work
// that the sender must be charged for first. Once the input is authentic, it is
// refused if the estimate exceeds that charge. estimateFleetDecision has an exception.
const (
	fleetBaseCost     = 32
	fleetResourceCost = 2

	// fleetWork covers the requester's other pending requests and fleet approvals.
	fleetWork = 500 * time.Microsecond
	// fleetResourceWork and fleetByteWork cover validating, decoding and storing a name.
	fleetResourceWork = 800 * time.Nanosecond
	fleetByteWork     = 12 * time.Nanosecond
	// fleetRowWork is below rowWork because the rows share the copied paths.
	fleetRowWork = 8 * time.Microsecond
	// expectedApproverCount is the number of approvers for which a request must leave room before Rules4.
	expectedApproverCount = 2
)

// fleetRecord caches the groups of an input's resources, which only governance changes.
type fleetRecord struct {
	registry *registry
	fleet    *policy.Fleet
}

func getFleetCost(resources certificate.ResourceSet) int {
	return min(fleetBaseCost+fleetResourceCost*resources.Len(), maxChangeSetCost)
}

// getFleetCharge adds to getFleetCost, from Rules4, one scan of the leases.
func (d *Directory) getFleetCharge(resources certificate.ResourceSet) int {
	cost := getFleetCost(resources)
	if d.Rules() >= certificate.Rules4 {
		cost += int(time.Duration(d.leases.countRows()) * scanWork / changeUnitWork)
	}
	return min(cost, maxChangeSetCost)
}

// estimateFleetDecision bounds deciding input, which evaluates the policy on the resources of subject. From Rules6 a small fleet
// request pays only its estimate, which is about a quarter of the charge. Making that estimate takes no more than an action may.
func (d *Directory) estimateFleetDecision(principal *Principal, input *Input, subject *certificate.Request) time.Duration {
	charge := d.getFleetCharge(subject.Resources)
	work := time.Duration(charge) * unitWork
	if d.Rules() < certificate.Rules6 || !input.request.IsFleet() || charge > MaxActionCost {
		return work
	}
	estimate := d.estimateFleetOnce(principal, input, subject)
	return min(work, estimate.work+d.estimateFleetLeaseSearch(estimate.leaseSearch)+time.Duration(d.leases.countRows())*scanWork)
}

func getFleetWorkLimit(resources certificate.ResourceSet) time.Duration {
	return time.Duration(getFleetCost(resources)) * changeUnitWork
}

// groupResources groups the resources on which input evaluates request.
func (d *Directory) groupResources(input *Input, request policy.Request, resources certificate.ResourceSet) *policy.Fleet {
	record := input.fleet.Load()
	if record == nil || record.registry != d.registry {
		record = &fleetRecord{d.registry, d.Policy().NewFleet(request, resources, getFleetWorkLimit(resources))}
		input.fleet.Store(record)
	}
	return record.fleet
}

// groupPendingResources also serves the reviews of pending.
func (d *Directory) groupPendingResources(pending *Pending) *policy.Fleet {
	requester, _ := d.FindPrincipal(pending.Request.Principal) // a principal is never removed
	return d.groupResources(pending.input, d.newActionRequest(requester, pending.Request), pending.Request.Resources)
}

// findEvaluatedFleet returns the fleet request on whose resources principal's request evaluates the policy, or nil.
func (d *Directory) findEvaluatedFleet(principal *Principal, request *certificate.Request) *certificate.Request {
	switch {
	case request.IsFleet():
		return request
	case request.Kind == certificate.RequestReview:
		if pending, ok := d.FindPending(request.Target.Principal, request.Target.ID); ok && pending.Request.IsFleet() &&
			d.isPossibleReviewer(principal, pending) && !d.isWithdrawal(principal, pending, request) {
			return pending.Request
		}
	case request.IsFleetUse() && request.Resource == "" && !isOwnRevocation(request):
		if found, ok := d.findFleet(&request.Target); ok && found.value.digest == request.Target.Digest {
			return &found.value.input.request
		}
	}
	return nil
}

// checkFleet refuses an authentic input whose work on a fleet could exceed its
// charge, and a fleet request with a name that could be mistaken for another.
func (d *Directory) checkFleet(input *Input) error {
	request := &input.request
	if !request.IsFleet() && !request.IsFleetUse() && request.Kind != certificate.RequestReview {
		return nil
	}
	principal, denial := d.checkSigner(request.Principal, request.KeyID)
	if denial != 0 {
		return nil
	}
	subject := d.findEvaluatedFleet(principal, request)
	if subject == nil {
		return nil
	}
	estimate := d.estimateFleetOnce(principal, input, subject)
	if estimate.work+d.estimateFleetLeaseSearch(estimate.leaseSearch) > getFleetWorkLimit(subject.Resources) {
		return fmt.Errorf("%w: under the policy in force, its %d resources cost more than the %d units that they are charged; split them between several requests",
			ErrTooCostly, subject.Resources.Len(), getFleetCost(subject.Resources))
	}
	return estimate.nameErr
}

// fleetEstimate caches the slow part of checkFleet. Its key must hold all the state that it depends on:
// if Check accepted an input that Build refuses, members would replace one correct leader after another.
type fleetEstimate struct {
	key         fleetEstimateKey
	work        time.Duration
	leaseSearch leaseSearchSize
	nameErr     error
}

type fleetEstimateKey struct {
	registry *registry
	subject  *certificate.Request
	// reviewed is nil unless the input is a review. Each accepted review replaces it.
	reviewed *Pending
}

// leaseSearchSize describes the search for the leases on a fleet's resources.
type leaseSearchSize struct{ lookupCount, depthCount int }

func (d *Directory) estimateFleetOnce(principal *Principal, input *Input, subject *certificate.Request) *fleetEstimate {
	key := fleetEstimateKey{registry: d.registry, subject: subject}
	if input.request.Kind == certificate.RequestReview {
		key.reviewed, _ = d.FindPending(subject.Principal, subject.ID)
	}
	if cached := input.content.Load(); cached != nil && cached.key == key {
		return cached
	}
	estimate := &fleetEstimate{key: key}
	estimate.work, estimate.leaseSearch = d.estimateFleet(principal, input, subject, key.reviewed)
	estimate.nameErr = checkResourceNames(input.request.Resources)
	input.content.Store(estimate)
	return estimate
}

func checkResourceNames(resources certificate.ResourceSet) error {
	for resource := range resources.All() {
		if err := certificate.ValidateCanonicalResource(resource); err != nil {
			return err
		}
	}
	return nil
}

// estimateFleet bounds deciding input, which evaluates the policy on the resources of subject,
// apart from the search for leases. pending is nil unless input is a review.
func (d *Directory) estimateFleet(principal *Principal, input *Input, subject *certificate.Request, pending *Pending) (time.Duration, leaseSearchSize) {
	limit := getFleetWorkLimit(subject.Resources)
	work := fleetWork + time.Duration(subject.Resources.Len())*fleetResourceWork +
		time.Duration(subject.Resources.NameSize()+subject.Context.EncodedSize())*fleetByteWork
	if input.request.Kind == certificate.RequestRevoke {
		request := d.newUseRequest(principal, certificate.RequestRevoke, subject, "")
		fleet := d.groupResources(input, request, subject.Resources)
		return work + fleet.Work.Duration + fleet.EstimateWork(request, limit), leaseSearchSize{}
	}
	if pending == nil {
		pending = &Pending{Request: subject, input: input}
	}
	fleet := d.groupPendingResources(pending)
	work += fleet.Work.Duration + time.Duration(fleet.Work.RowCount)*fleetRowWork
	if d.Rules() < certificate.Rules4 {
		work += time.Duration(len(pending.Reviews)) * reviewWork
	}
	work += fleet.EstimateWork(d.newActionRequest(d.getRequester(pending), subject), limit-work)
	if d.hasReviewRules(pending) {
		for _, reviewer := range d.listEstimatedReviewers(principal, pending, fleet.MaxRequirements) {
			work += d.estimateReviewRules(reviewer, pending, limit-work)
		}
	}
	return work, measureLeaseSearch(fleet.Resources)
}

// listEstimatedReviewers returns those for whom an input of principal, who requests or reviews the fleet
// pending, must leave room to evaluate the forbids on reviews. A new request has stand-ins for the
// approvers that its last review evaluates, so that it does not wait in vain.
func (d *Directory) listEstimatedReviewers(principal *Principal, pending *Pending, requirements []certificate.Requirement) (reviewers []*Principal) {
	switch isReview := principal.Name != pending.Request.Principal; {
	case isReview && d.Rules() < certificate.Rules4:
		return append(d.listReviewers(pending, true), principal, principal)
	case isReview:
		return []*Principal{principal} // selectApprovers limits the work for the others
	case len(requirements) == 0:
		return nil
	case d.Rules() < certificate.Rules4:
		return slices.Repeat([]*Principal{principal}, expectedApproverCount+1)
	case pending.Request.BreakGlass:
		return nil
	}
	for _, requirement := range requirements {
		standIn := &Principal{Principal: &policy.Principal{Name: principal.Name, Roles: []string{requirement.Role}, Attributes: principal.Attributes}}
		reviewers = append(reviewers, slices.Repeat([]*Principal{standIn}, int(requirement.Count))...)
	}
	// The last reviewer is evaluated twice.
	return append(reviewers[:min(len(reviewers), certificate.MaxReviewerCount)], principal)
}

func measureLeaseSearch(resources []string) (size leaseSearchSize) {
	depths := map[int]bool{}
	for _, resource := range resources {
		depth := 1 + strings.Count(resource, "/")
		depths[depth], size.lookupCount = true, size.lookupCount+depth+1
	}
	size.depthCount = len(depths)
	return size
}

// estimateFleetLeaseSearch counts a lease once for each depth at which a resource can be its ancestor.
// From Rules4 it does not depend on the leases, with which other principals could make a fleet too costly.
func (d *Directory) estimateFleetLeaseSearch(size leaseSearchSize) time.Duration {
	work := time.Duration(size.lookupCount) * lookupWork
	switch {
	case d.Rules() >= certificate.Rules4:
		return work // getFleetCharge covers the scan
	case d.leases.countRows() == 0:
		return 0
	}
	return work + time.Duration(size.depthCount*d.leases.countRows())*scanWork
}
