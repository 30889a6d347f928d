package client

import (
	"context"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// Settings are the governed values other than principals, resources and members.
type Settings struct {
	Rules  certificate.RulesVersion
	Policy string
	// Threshold is the number of administrators who must agree to a change.
	Threshold      uint32
	SnapshotPeriod time.Duration
	// LeaderOrder lists the preferred sites of the leader, best first.
	LeaderOrder []string
	Retention   Retention
	// HelpdeskThreshold is the number of the help desk who must agree to its changes, or 0 if it has no powers.
	HelpdeskThreshold uint32
	// EnrollmentDelay is the time until a key that the help desk enrolls counts for reviews.
	EnrollmentDelay time.Duration
}

// Retention says which entries the council lets its members delete.
type Retention struct {
	// DayCount is the age at which an entry expires, or 0 if none does.
	DayCount uint32
	// LegalHolds has the names of the holds in force. Each stops all deletion.
	LegalHolds []string
	// NoticeEnd is the earliest time of the next expiry, or zero unless a notice period is running.
	NoticeEnd time.Time
	// ExpiryTime is the block time up to which entries have expired, or zero.
	ExpiryTime time.Time
}

func parseRetention(response *bulwarkv1.GetPolicyResponse) Retention {
	retention := Retention{DayCount: response.GetRetentionDays(), LegalHolds: response.GetLegalHolds()}
	if microseconds := response.GetDeletionNoticeEndUs(); microseconds != 0 {
		retention.NoticeEnd = certificate.Timestamp(microseconds).Time()
	}
	if microseconds := response.GetEntryExpiryTimeUs(); microseconds != 0 {
		retention.ExpiryTime = certificate.Timestamp(microseconds).Time()
	}
	return retention
}

// GetSettings returns the settings on which a quorum agrees. The signer
// must be an administrator or an auditor.
func (c *Client) GetSettings(ctx context.Context, signer Signer) (*Settings, error) {
	response, err := readAgreed(ctx, c, signer, func(ctx context.Context, e *endpoint) (*bulwarkv1.GetPolicyResponse, error) {
		return e.getService().GetPolicy(ctx, &bulwarkv1.GetPolicyRequest{})
	})
	if err != nil {
		return nil, err
	}
	return &Settings{
		Rules: certificate.RulesVersion(response.GetRulesVersion()), Policy: response.GetText(),
		Threshold: response.GetThreshold(), SnapshotPeriod: time.Duration(response.GetSnapshotPeriodMs()) * time.Millisecond,
		LeaderOrder: response.GetLeaderOrder(), Retention: parseRetention(response),
		HelpdeskThreshold: response.GetHelpdeskThreshold(), EnrollmentDelay: time.Duration(response.GetEnrollmentDelaySeconds()) * time.Second,
	}, nil
}

// FindPrincipals is ListPrincipals for those of names that are registered.
func (c *Client) FindPrincipals(ctx context.Context, signer Signer, names []string) (map[string]Principal, error) {
	return findByName(names, func(principal Principal) string { return principal.Name }, func(startName string) ([]Principal, string, error) {
		return c.fetchPrincipals(ctx, signer, &bulwarkv1.ListPrincipalsRequest{StartName: startName})
	})
}

// FindResources is ListResources for those of names that are registered.
func (c *Client) FindResources(ctx context.Context, signer Signer, names []string) (map[string]Resource, error) {
	return findByName(names, func(resource Resource) string { return resource.Name }, func(startName string) ([]Resource, string, error) {
		return c.fetchResources(ctx, signer, startName)
	})
}

// findByName fetches only the pages that can hold one of names.
func findByName[T any](names []string, getName func(T) string, fetchPage func(startName string) (page []T, nextName string, err error)) (map[string]T, error) {
	found := map[string]T{}
	for remaining := slices.Sorted(slices.Values(names)); len(remaining) > 0; {
		page, nextName, err := fetchPage(remaining[0])
		if err != nil {
			return nil, err
		}
		for _, item := range page {
			if _, isListed := slices.BinarySearch(remaining, getName(item)); isListed {
				found[getName(item)] = item
			}
		}
		if nextName == "" {
			break
		}
		coveredCount, _ := slices.BinarySearch(remaining, nextName)
		remaining = remaining[max(coveredCount, 1):]
	}
	return found, nil
}
