package bulwarkv1_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// These are the limits that released clients have.
const (
	releasedMaxFieldCount = 131072
	releasedMaxSize       = 16 << 20
)

// The limits of members on a page of certificates and on the keys of a principal.
const (
	pageLength     = 64
	keyRecordCount = 256
)

func repeatItem[T any](item T, count int) []T { return slices.Repeat([]T{item}, count) }

var (
	longestName = strings.Repeat("n", certificate.MaxNameSize)
	// largestCertificates have the largest entry, and room for a proof and the signatures of the largest council.
	largestCertificates = repeatItem(make([]byte, certificate.MaxEntrySize+4096+certificate.MaxMemberCount*128), pageLength)
)

// newLargestHistory returns a full batch of the largest fleets, each with every field of an approval.
func newLargestHistory() *bulwarkv1.GetHistoryResponse {
	states := make([]byte, certificate.MaxFleetSize)
	progress := &bulwarkv1.Progress{
		IsReadable: true, IsExpired: true, UsedResourceCount: 1, ResourceStates: states, BlockingReason: 1, BlockedResources: states, ActiveResourceCount: new(uint32(1)),
		Cause: &bulwarkv1.Cause{
			Reason: 1, Resource: longestName, LeaseHolder: longestName, LeaseIndex: 1, InactiveReviewers: repeatItem(longestName, certificate.MaxReviewerCount),
		},
		AttemptStates: states, AttemptsLeft: states, ExitCodes: repeatItem(int32(math.MinInt32), certificate.MaxFleetSize),
		IsResultPeriodOver: true, AwaitsAcknowledgment: true, IsAcknowledgmentOverdue: true,
	}
	return &bulwarkv1.GetHistoryResponse{Certificates: largestCertificates, NextIndex: 1, Progress: repeatItem(progress, pageLength), CertifiedHeader: largestCertificates[0]}
}

func TestLargestResponsesAreWithinTheLimitsOfReleasedClients(t *testing.T) {
	for _, response := range []proto.Message{
		newLargestHistory(),
		&bulwarkv1.ListPendingResponse{Certificates: largestCertificates, NextIndex: 1},
		&bulwarkv1.ListUnacknowledgedResponse{
			Certificates: largestCertificates, NextIndex: 1,
			Displaced: repeatItem(&bulwarkv1.DisplacedUses{Principal: longestName, Count: 1, FirstIndex: 1, LastIndex: 1}, 256),
		},
		&bulwarkv1.ListEvidenceResponse{Certificates: largestCertificates, NextIndex: 1},
		&bulwarkv1.ListEventsResponse{Certificates: largestCertificates, NextIndex: 1},
		&bulwarkv1.SearchResponse{Certificates: largestCertificates, NextIndex: 1},
	} {
		if fieldCount, size := bulwarkv1.CountFields(response), proto.Size(response); fieldCount > releasedMaxFieldCount || size > releasedMaxSize {
			t.Errorf("%T has %d fields and %d bytes, expected at most %d and %d", response, fieldCount, size, releasedMaxFieldCount, releasedMaxSize)
		}
	}
}

// A page of the registry ends with the item that reaches half of the limit.
func TestLargestPrincipalFitsIntoTheRestOfAPage(t *testing.T) {
	period := &bulwarkv1.Period{StartsAtUs: 1, ExpiresAtUs: 2}
	key := &bulwarkv1.PrincipalKey{PublicKey: "key", Status: "active", Period: period, KeyClass: "fido", Attested: true, ReviewsFromUs: 1}
	principal := &bulwarkv1.Principal{
		Name: longestName, Status: "active", Attributes: "{}", Period: period, Keys: repeatItem(key, keyRecordCount),
		Roles: repeatItem(longestName, certificate.MaxRoleCount), GrantedRoles: repeatItem(longestName, certificate.MaxGrantCount),
		Grants: repeatItem(&bulwarkv1.RoleGrant{Role: longestName, Period: period}, certificate.MaxGrantCount),
	}
	if fieldCount := bulwarkv1.CountFields(principal); fieldCount > releasedMaxFieldCount/4 || bulwarkv1.MaxResponseFieldCount > releasedMaxFieldCount {
		t.Errorf("the largest principal has %d fields and the limit is %d, expected at most a quarter of %d", fieldCount, bulwarkv1.MaxResponseFieldCount, releasedMaxFieldCount)
	}
}
