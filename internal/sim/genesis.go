package sim

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/merkle"
	"github.com/bulwark-council/bulwark/internal/signer"
	"github.com/bulwark-council/bulwark/internal/state"
)

const (
	maxSiteCount = 5
	policy       = `@id("open") permit (principal, action == Action::"floodgate.open", resource) when { context.percent <= 100 };
@id("costly") permit (principal, action == Action::"floodgate.inspect", resource)
when { context.percent > 100 && context.gates.containsAll(context.gates) };`
)

// genesisTime is the true time at which every run starts.
var genesisTime = certificate.TimestampOf(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC))

func (s *simulation) getTrueTime() certificate.Timestamp { return genesisTime.Add(s.now) }

// getTime is getTrueTime with the resolution of the scheduler.
func (s *simulation) getTime() time.Time { return genesisTime.Time().Add(s.now) }

func (s *simulation) generateKey() ed25519.PrivateKey {
	seed := s.drawHash()
	key := ed25519.NewKeyFromSeed(seed[:])
	s.privateKeys[certificate.PublicKeyOf(key)] = key
	return key
}

func formatSite(site int) string { return fmt.Sprintf("site-%d", site) }

// createMember returns the description of a new member, and adds its node with an empty disk.
func (s *simulation) createMember(id certificate.MemberID) certificate.Member {
	node := s.addNode(id, s.generateKey())
	return certificate.Member{
		ID: id, Site: formatSite(node.site),
		SigningKey: certificate.PublicKeyOf(node.keys[0]), TransportKey: certificate.PublicKeyOf(s.generateKey()),
		PeerAddress: fmt.Sprintf("member-%d.invalid:1", id), APIAddress: fmt.Sprintf("member-%d.invalid:2", id),
	}
}

// createCouncil registers the given numbers of principals. It draws a snapshotPeriod that is 0.
func (s *simulation) createCouncil(engineerCount, colluderCount int, snapshotPeriod time.Duration) {
	members := make([]certificate.Member, s.config.MemberCount)
	for id := range members {
		members[id] = s.createMember(certificate.MemberID(id))
		mustSucceed(signer.InitializeWith(s.nodes[id].disk, dataPath, s.walOptions))
	}
	s.memberships = []*certificate.Membership{must(certificate.NewMembership(0, members))}

	changes := append(s.createPrincipals(engineerCount, colluderCount), certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: policy})
	if len(s.config.LeaderOrder) > 0 {
		changes = append(changes, certificate.Change{Kind: certificate.ChangeSetLeaderOrder, Sites: s.config.LeaderOrder})
	}
	if snapshotPeriod == 0 {
		snapshotPeriod = choose(s, 5*time.Second, 10*time.Minute)
	}
	s.genesisEntries = must(state.BuildGenesisEntries(state.GenesisSpec{
		Time: genesisTime, Changes: changes, SnapshotPeriod: snapshotPeriod, Rules: s.config.rules,
	}))
	var frontier merkle.Frontier
	frontier.AppendEntries(s.genesisEntries)
	s.council = must(certificate.NewCouncil(certificate.Genesis{
		Name: "simulation", Time: genesisTime, Membership: s.memberships[0], LogSize: frontier.Size(), Root: frontier.Root(),
	}))
}
