package doctor_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/doctor"
)

func TestDoctorSuggestsTheCentralSiteDespiteAByzantineMember(t *testing.T) {
	membership := newMembership(t, "aabbbcc")
	members := membership.Members()
	central, edge := members[2].Site, members[0].Site
	for firstSite, expectedLevel := range map[string]doctor.Level{central: doctor.LevelOK, edge: doctor.LevelWarning} {
		var statuses []client.MemberStatus
		for _, member := range members {
			status := client.MemberStatus{Member: member, LeaderOrder: []string{firstSite}, PeerRoundTrips: map[certificate.MemberID]time.Duration{}}
			for _, peer := range members { // b is 20 ms from a and c, which are 80 ms apart
				distance := time.Duration(member.Site[0]) - time.Duration(peer.Site[0])
				status.PeerRoundTrips[peer.ID] = distance * distance * 20 * time.Millisecond
				if member.ID == 0 {
					status.LeaderOrder, status.PeerRoundTrips[peer.ID] = []string{"atlantis"}, time.Hour
				}
			}
			statuses = append(statuses, status)
		}
		findings := doctor.CheckStatuses(membership, statuses, time.Now())
		finding := findings[slices.IndexFunc(findings, func(finding doctor.Finding) bool { return finding.Check == "leader order" })]
		if finding.Level != expectedLevel || !strings.Contains(finding.Message, central+" "+edge+" "+members[6].Site) {
			t.Errorf("with %s first, got %+v, expected the level %s and an order that starts with %s", firstSite, finding, expectedLevel, central)
		}
	}
}
