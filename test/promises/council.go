package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/provision"
)

//go:embed policy.cedar
var policyText string

// siteCount is the number of sites of the brief's council.
const siteCount = 5

// A principal's name is one of these prefixes and a number.
const (
	engineerPrefix = "eng"
	// contractorPrefix names the engineers that are suspended and resumed during a run.
	contractorPrefix = "contractor"
	// responderPrefix names the engineers that may send urgent and break-glass requests.
	responderPrefix = "responder"
	// flooderPrefix names the engineer that sends bursts and fills the lease table.
	flooderPrefix = "flooder"
	// colluderPrefix names the attacker's other principals. They may send urgent requests.
	colluderPrefix = "colluder"
	// surgePrefix names the honest engineers that cause the overloads.
	surgePrefix = "surge"
	// newcomerPrefix names the engineers that are registered during a run.
	newcomerPrefix = "newcomer"
	// temporaryPrefix names the engineers that are registered with a period and a passkey.
	temporaryPrefix = "temporary"
	// rotaPrefix names the principals that are registered with a role grant and a FIDO key.
	rotaPrefix = "rota"
	// listerPrefix names the responder whose leases, freezes and uses of break-glass are listed. It can acknowledge no other's.
	listerPrefix = "lister"
	// joinerPrefix names the engineers that are registered without a key, which the help desk then enrolls.
	joinerPrefix        = "joiner"
	helpdeskPrefix      = "desk"
	devicePrefix        = "device"
	administratorPrefix = "admin"
	auditorPrefix       = "auditor"
)

var principalGroups = map[string]struct {
	roles []string
	count int
}{
	engineerPrefix:      {[]string{"engineer"}, 4000},
	contractorPrefix:    {[]string{"engineer"}, 2},
	responderPrefix:     {[]string{"engineer", "responder"}, 20},
	flooderPrefix:       {[]string{"engineer"}, 1},
	colluderPrefix:      {[]string{"engineer", "responder"}, 9},
	surgePrefix:         {[]string{"engineer"}, 1000},
	newcomerPrefix:      {[]string{"engineer"}, 0},
	temporaryPrefix:     {[]string{"engineer"}, 0},
	listerPrefix:        {[]string{"responder"}, 1},
	joinerPrefix:        {[]string{"engineer"}, 0},
	helpdeskPrefix:      {[]string{"helpdesk"}, 2},
	devicePrefix:        {[]string{"device"}, 8},
	administratorPrefix: {[]string{"admin"}, 2},
	auditorPrefix:       {[]string{"auditor"}, 1},
}

func formatName(prefix string, index int) string { return fmt.Sprintf("%s-%04d", prefix, index) }

func getRoles(principal string) []string {
	prefix, _, _ := strings.Cut(principal, "-")
	return principalGroups[prefix].roles
}

func hasRole(principal, role string) bool { return slices.Contains(getRoles(principal), role) }

// deriveSigner derives a principal's key from its name, so the recorder needs no key files.
func deriveSigner(principal string) client.Signer {
	seed := sha256.Sum256([]byte("promises test key of " + principal))
	return client.NewKeySigner(principal, ed25519.NewKeyFromSeed(seed[:]))
}

var getSigners = sync.OnceValue(func() map[string][]client.Signer {
	signers := map[string][]client.Signer{}
	for prefix, group := range principalGroups {
		for index := range group.count {
			signers[prefix] = append(signers[prefix], deriveSigner(formatName(prefix, index)))
		}
	}
	return signers
})

func newRegistration(signer client.Signer) certificate.Change {
	return certificate.Change{
		Kind: certificate.ChangePutPrincipal, Name: signer.Principal(), Roles: getRoles(signer.Principal()),
		Keys: []certificate.PrincipalKey{mustSucceed(certificate.NewPrincipalKey(signer.Public()))},
	}
}

func getSchedulePath(directory string) string { return filepath.Join(directory, "faults.json") }

// initCouncil creates a council with the checker's principals and policy, and its schedules of faults and membership changes.
func initCouncil(options provision.Options, plan faultPlan) error {
	options.Policy = policyText
	if len(options.Hosts) == options.MemberCount {
		// The schedule depends on the sites, so a host for each member keeps the sites of a run on one machine.
		options.Sites = provision.SpreadMembers(options.MemberCount, min(options.MemberCount, siteCount))
	}
	for _, signers := range getSigners() {
		for _, signer := range signers {
			options.Changes = append(options.Changes, newRegistration(signer))
		}
	}
	council, err := provision.Init(options)
	if err != nil {
		return err
	}
	members := council.Membership().Members()
	schedule := drawSchedule(plan, members)
	changes, wipes := drawMembershipChanges(plan, len(members), schedule)
	if err := generateMemberships(options.Directory, council.Membership(), changes); err != nil {
		return err
	}
	return errors.Join(writeJSON(getSchedulePath(options.Directory), append(schedule, wipes...)), writeJSON(getChangesPath(options.Directory), changes))
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}
