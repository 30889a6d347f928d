package provision

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
)

const (
	testCouncilName = "test.bulwark.example"
	// remoteBasePort is the default with Hosts, whose free ports are unknown.
	remoteBasePort = 7100
	// memberConcurrency overlaps the fsyncs of several member directories.
	memberConcurrency = 8
)

// Options describes a test council.
type Options struct {
	// Directory must be new or empty.
	Directory string
	// MemberCount is ignored if Sites is set.
	MemberCount int
	// BasePort is the first of PortsPerMember ports for each member. If it is 0,
	// a council on loopback gets a free range.
	BasePort int
	// Hosts has one host for each site, or for each member. By default all members are on loopback.
	Hosts []string
	// Sites defaults to SpreadMembers over Hosts, or over five sites.
	Sites []Site
	// Policy is Cedar text that replaces the example policy.
	Policy string
	// Changes are applied at genesis after the example principals and resources.
	Changes certificate.ChangeSet
	// LeaderOrder lists the preferred sites of the leader, best first.
	LeaderOrder []string
	// Rules defaults to certificate.LatestRules. Members of an earlier release can run a council with their version.
	Rules certificate.RulesVersion
	// Time is the genesis time. The default is now.
	Time time.Time
}

func (o *Options) countMembers() (memberCount int) {
	if o.Sites == nil {
		return o.MemberCount
	}
	for _, site := range o.Sites {
		memberCount += site.MemberCount
	}
	return memberCount
}

func (o *Options) getSites() []Site {
	if o.Sites != nil {
		return o.Sites
	}
	return SpreadMembers(o.MemberCount, cmp.Or(len(o.Hosts), len(defaultSiteNames)))
}

func (o *Options) getHost(siteIndex, memberIndex int) string {
	switch len(o.Hosts) {
	case 0:
		return loopbackHost
	case o.countMembers():
		return o.Hosts[memberIndex]
	}
	return o.Hosts[siteIndex]
}

// Validate checks the directory name, the member count, the rules version, the ports, the hosts and the leader order.
func (o *Options) Validate() error {
	if o.Directory == "" {
		return errors.New("the council directory has an empty name")
	}
	if err := checkMemberCount(o.countMembers()); err != nil {
		return err
	}
	if err := cmp.Or(o.Rules, certificate.LatestRules).Validate(); err != nil {
		return err
	}
	if maxBasePort := math.MaxUint16 + 1 - o.countMembers()*PortsPerMember; o.BasePort < 0 || o.BasePort > maxBasePort {
		return fmt.Errorf("base port %d must be between 1 and %d for %d members", o.BasePort, maxBasePort, o.countMembers())
	}
	if siteCount := len(o.getSites()); len(o.Hosts) > 0 && len(o.Hosts) != siteCount && len(o.Hosts) != o.countMembers() {
		return fmt.Errorf("%d hosts are given for %d sites and %d members", len(o.Hosts), siteCount, o.countMembers())
	}
	var siteNames []string
	for _, site := range o.getSites() {
		siteNames = append(siteNames, site.Name)
	}
	return certificate.ValidateLeaderOrder(o.LeaderOrder, siteNames)
}

// Init creates a test council. If it fails, it leaves the directory empty.
func Init(options Options) (council *certificate.Council, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if options.BasePort == 0 && len(options.Hosts) > 0 {
		options.BasePort = remoteBasePort
	} else if options.BasePort == 0 {
		options.BasePort, err = FindFreeBasePort(options.countMembers())
		if err != nil {
			return nil, err
		}
	}
	err = createDirectory(options.Directory, func() error {
		council, err = fillCouncilDirectory(&options)
		return err
	})
	return council, err
}

func fillCouncilDirectory(options *Options) (*certificate.Council, error) {
	changes, err := createExampleChanges(options.Directory, options.Policy)
	if err != nil {
		return nil, err
	}
	plans := planMembers(options)
	members := make([]certificate.Member, len(plans))
	if err := runForEach(len(plans), func(i int) (err error) {
		members[i], err = CreateMember(GetMemberPath(options.Directory, plans[i].Config.ID), plans[i])
		return err
	}); err != nil {
		return nil, err
	}
	council, entries, err := buildGenesis(GenesisOptions{
		Name: testCouncilName, Time: cmp.Or(options.Time, time.Now()), Members: members,
		Changes: append(changes, options.Changes...), LeaderOrder: options.LeaderOrder, Rules: options.Rules,
	})
	if err != nil {
		return nil, err
	}
	if err := runForEach(len(members), func(i int) error {
		_, err := InstallGenesis(GetMemberPath(options.Directory, members[i].ID), council, entries)
		return err
	}); err != nil {
		return nil, err
	}
	// council.json comes last, since it marks the directory as complete.
	return council, writeGenesis(options.Directory, council, entries)
}

func runForEach(count int, run func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(memberConcurrency)
	for i := range count {
		group.Go(func() error { return run(i) })
	}
	return group.Wait()
}

// planMembers assigns IDs site by site, and addresses.
func planMembers(options *Options) (plans []MemberOptions) {
	for siteIndex, site := range options.getSites() {
		for range site.MemberCount {
			host := options.getHost(siteIndex, len(plans))
			// A remote host's name or public address may not be one of its interfaces.
			listenHost := ""
			if host == "localhost" || net.ParseIP(host).IsLoopback() {
				listenHost = host
			}
			port := options.BasePort + len(plans)*PortsPerMember
			plans = append(plans, MemberOptions{
				Site: site.Name, PeerAddress: joinHostPort(host, port), APIAddress: joinHostPort(host, port+1),
				Config: memberdir.Config{
					ID: certificate.MemberID(len(plans)), PeerListen: joinHostPort(listenHost, port),
					APIListen: joinHostPort(listenHost, port+1), MetricsListen: joinHostPort(loopbackHost, port+2),
				},
			})
		}
	}
	return plans
}
