package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// A fleet request, a review of it and its revocation as a whole have a charge that
// depends only on the number of resources, because estimating their work is work
// that the sender must be charged for first. Once the input is authentic, it is
// refused if the estimate exceeds that charge.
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
	// expectedApproverCount is the number of approvers for which a request must leave room.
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
		if pending, ok := d.FindPending(request.Target.Principal, request.Target.ID); ok && pending.Request.IsFleet() && d.CanReview(principal, pending) {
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
	if limit := getFleetWorkLimit(subject.Resources); d.estimateFleet(principal, input, subject, limit) > limit {
		return fmt.Errorf("%w: under the policy in force, its %d resources cost more than the %d units that they are charged; split them between several requests",
			ErrTooCostly, subject.Resources.Len(), getFleetCost(subject.Resources))
	}
	var err error
	for resource := range request.Resources.All() {
		err = cmp.Or(err, certificate.ValidateCanonicalResource(resource))
	}
	return err
}

// estimateFleet bounds deciding input, which evaluates the policy on the resources of subject.
func (d *Directory) estimateFleet(principal *Principal, input *Input, subject *certificate.Request, limit time.Duration) time.Duration {
	work := fleetWork + time.Duration(subject.Resources.Len())*fleetResourceWork +
		time.Duration(subject.Resources.NameSize()+subject.Context.EncodedSize())*fleetByteWork
	if input.request.Kind == certificate.RequestRevoke {
		request := d.newUseRequest(principal, certificate.RequestRevoke, subject, "")
		fleet := d.groupResources(input, request, subject.Resources)
		return work + fleet.Work.Duration + fleet.EstimateWork(request, limit)
	}
	// The decision evaluates every approver again, the new one included. For a new
	// request the requester stands in for them, so that it does not wait in vain.
	pending, reviewers := &Pending{Request: subject, input: input}, slices.Repeat([]*Principal{principal}, expectedApproverCount+1)
	if input.request.Kind == certificate.RequestReview {
		pending, _ = d.FindPending(subject.Principal, subject.ID)
		reviewers = append(d.listReviewers(pending, true), principal, principal)
	}
	requester, _ := d.FindPrincipal(subject.Principal) // a principal is never removed
	fleet := d.groupPendingResources(pending)
	work += fleet.Work.Duration + time.Duration(fleet.Work.RowCount)*fleetRowWork + time.Duration(len(pending.Reviews))*reviewWork +
		d.estimateFleetLeaseSearch(fleet.Resources)
	work += fleet.EstimateWork(d.newActionRequest(requester, subject), limit-work)
	if d.hasReviewRules(pending) && (fleet.MayNeedReviewers || input.request.Kind == certificate.RequestReview) {
		for _, reviewer := range reviewers {
			work += fleet.EstimateWork(d.newReviewRequest(reviewer, pending), limit-work)
		}
	}
	return work
}

// estimateFleetLeaseSearch counts a lease once for each depth at which a resource can be its ancestor.
func (d *Directory) estimateFleetLeaseSearch(resources []string) (work time.Duration) {
	if d.leases.countRows() == 0 {
		return 0
	}
	depths := map[int]bool{}
	for _, resource := range resources {
		depth := 1 + strings.Count(resource, "/")
		depths[depth], work = true, work+time.Duration(depth+1)*lookupWork
	}
	return work + time.Duration(len(depths)*d.leases.countRows())*scanWork
}
