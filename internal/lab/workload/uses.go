package workload

import (
	"fmt"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
)

const (
	// MaxUseDelay is the longest time from an approval to its use in a long run.
	MaxUseDelay = time.Minute

	// These are shares of the requests. A request is in at most one of them.
	reviewedFraction = 0.03
	fleetFraction    = 0.02
	expiringFraction = 0.005
	// These are shares of the approvals and of the redemptions.
	revokedFraction   = 0.01
	secondUseFraction = 0.01
	failedFraction    = 0.02

	maxFleetSize   = 20
	reviewedAction = "firmware.push"
	reviewerCount  = 2
	// An expiring request asks for expiringSeconds of validity, and is redeemed only after that time.
	expiringSeconds = 1
)

// BuildUsePolicy returns the Cedar text that a load with a UseMix needs besides BuildPolicy.
func BuildUsePolicy() string {
	return fmt.Sprintf(`@id("firmware-push")
@reviewers("%d engineer")
permit (principal in Role::"engineer", action == Action::%q, resource);

@id("device-redeem")
permit (principal in Role::"device", action == Action::"approval.redeem", resource);

@id("requester-role-redeem")
forbid (principal, action == Action::"approval.redeem", resource)
unless { Request::"current".requester in Role::"engineer" };
`, reviewerCount, reviewedAction)
}

// UseMix describes what follows the requests of a load. Each plan depends only on
// the request, so a seed gives the same uses whatever the order of the responses.
type UseMix struct {
	// Fraction is the share of the approved resources that devices redeem.
	Fraction float64
	// MaxDelay bounds the time from an approval to its use, and from a pending entry to its last review.
	MaxDelay time.Duration
	// HasResults means that a device reports the result of each accepted redemption.
	HasResults bool
}

// Use is a redemption or a revocation.
type Use struct {
	// Delay counts from the approval.
	Delay time.Duration
	// IsRevocation means that the requester revokes the whole approval. The fields below are then zero.
	IsRevocation bool
	// DeviceIndex is an index of Population.Devices.
	DeviceIndex int
	Resource    string
	// IsContested means that the council may deny the redemption, for another use or for the expiry.
	IsContested bool
}

// Review is one approving review.
type Review struct {
	// Delay counts from the pending entry or the previous review.
	Delay    time.Duration
	Reviewer *Principal
}

func hashText(text string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(text))
	return hash.Sum64()
}

// newRequestRandom seeds a generator from purpose and the part of id that does not hold the time.
func newRequestRandom(id certificate.RequestID, purpose string) *rand.Rand {
	const timeSize = 6
	return rand.New(rand.NewPCG(hashText(string(id[timeSize:])), hashText(purpose)))
}

// drawDelay is skewed, since most devices act at once: the median is an eighth of MaxDelay.
func (m UseMix) drawDelay(random *rand.Rand) time.Duration {
	return time.Duration(math.Pow(random.Float64(), 3) * float64(m.MaxDelay))
}

// varyRequest turns a few requests of Generator.DrawRequest into reviewed, fleet or expiring ones.
func varyRequest(request *certificate.Request) {
	random := newRequestRandom(request.ID, "kind")
	switch draw := random.Float64(); {
	case draw < reviewedFraction:
		request.Action = reviewedAction
	case draw < reviewedFraction+fleetFraction:
		request.Resource, request.Resources = "", drawFleet(random, request.Action)
	case draw < reviewedFraction+fleetFraction+expiringFraction:
		request.ValiditySeconds = expiringSeconds
	}
}

func drawFleet(random *rand.Rand, action string) certificate.ResourceSet {
	operationIndex := slices.IndexFunc(operations, func(candidate operation) bool { return candidate.action == action })
	size := 2 + random.IntN(maxFleetSize-1)
	firstIndex := operationIndex*resourcesPerOperation + random.IntN(resourcesPerOperation-size+1)
	var names []string
	for _, resource := range GetPopulation().Resources[firstIndex : firstIndex+size] {
		names = append(names, resource.Name)
	}
	resources, err := certificate.NewResourceSet(names)
	if err != nil {
		panic(err) // this package chose the names
	}
	return resources
}

// PlanReviews returns the reviews that decide a pending request. A policy
// other than the workload's can leave other actions pending, and they get none.
func (m UseMix) PlanReviews(pending *certificate.Request) (reviews []Review) {
	if pending.Action != reviewedAction {
		return nil
	}
	random := newRequestRandom(pending.ID, "reviews")
	for index := random.IntN(PrincipalCount); len(reviews) < reviewerCount; index++ {
		if reviewer := GetPopulation().Principals[index%PrincipalCount]; reviewer.Name != pending.Principal {
			reviews = append(reviews, Review{m.drawDelay(random) / reviewerCount, reviewer})
		}
	}
	return reviews
}

// PlanRedemptions returns at most one redemption for each resource of an approved request, by the device of that resource.
func (m UseMix) PlanRedemptions(approved *certificate.Request) (uses []Use) {
	random := newRequestRandom(approved.ID, "redemptions")
	for resource := range approved.AllResources() {
		if random.Float64() < m.Fraction {
			uses = append(uses, Use{Delay: m.drawDelay(random), DeviceIndex: GetDeviceIndex(resource), Resource: resource})
		}
	}
	return uses
}

// GetDeviceIndex returns the index in Population.Devices of the device of resource.
func GetDeviceIndex(resource string) int { return int(hashText(resource) % DeviceCount) }

// PlanResult returns the duration and the exit code of the action that the approval of the request id permits on resource.
func (m UseMix) PlanResult(id certificate.RequestID, resource string) (duration time.Duration, exitCode int) {
	random := newRequestRandom(id, "result of "+resource)
	if random.Float64() < failedFraction {
		exitCode = 1 + random.IntN(3)
	}
	return m.drawDelay(random), exitCode
}

// PlanUses is PlanRedemptions with a few second uses, revocations and uses after the expiry.
func (m UseMix) PlanUses(approved *certificate.Request) []Use {
	uses, random := m.PlanRedemptions(approved), newRequestRandom(approved.ID, "conflicts")
	// Half of the conflicts are races, in which both uses are sent at one time.
	drawConflictDelay := func(first Use) time.Duration {
		if random.IntN(2) == 0 {
			return first.Delay
		}
		return m.drawDelay(random)
	}
	isRevoked, isExpiring := random.Float64() < revokedFraction, approved.ValiditySeconds == expiringSeconds
	for i := range uses {
		hasSecondUse := random.Float64() < secondUseFraction
		uses[i].IsContested = hasSecondUse || isRevoked || isExpiring
		if isExpiring {
			uses[i].Delay = max(uses[i].Delay, expiringSeconds*time.Second)
		} else if hasSecondUse {
			second := uses[i]
			second.Delay, second.DeviceIndex = drawConflictDelay(uses[i]), (second.DeviceIndex+1)%DeviceCount
			uses = append(uses, second)
		}
	}
	if isRevoked && len(uses) > 0 {
		uses = append(uses, Use{Delay: drawConflictDelay(uses[0]), IsRevocation: true})
	}
	return uses
}
