package changeset

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/testutil/apitest"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func parseAttributes(text string) certificate.Context {
	return require.Value(certificate.ParseContextJSON([]byte(text)))
}

func checkLines(t *testing.T, diff *Diff, expected ...string) {
	t.Helper()
	if text := strings.Join(expected, "\n") + "\n"; diff.Text != text {
		t.Errorf("the diff is\n%sexpected\n%s", diff.Text, text)
	}
}

func buildPolicy(ruleCount int) (text string) {
	for i := range ruleCount {
		text += fmt.Sprintf("@id(\"rule-%d\")\nforbid (principal, action == Action::\"a%d\", resource);\n", i, i)
	}
	return text
}

func newPolicyChange(previous, next string) certificate.Change {
	return certificate.Change{Kind: certificate.ChangeSetPolicy, Policy: next, Previous: &certificate.Previous{Exists: true, Policy: previous}}
}

func TestPolicyDiffShowsOnlyWhatChanges(t *testing.T) {
	previous := buildPolicy(500)
	next := strings.Replace(previous, "@id(\"rule-250\")\nforbid (principal, action == Action::\"a250\", resource);\n", "// gone\x1b[2J\n", 1)
	change := newPolicyChange(strings.ReplaceAll(previous, "\n", "\r\n"), next)
	checkLines(t, NewDiff(certificate.ChangeSet{change}, nil),
		"Changes (1):",
		"  "+formatHeading(&change),
		`    - rule "rule-250"`,
		"    @@ -498,8 +498,7 @@",
		`     forbid (principal, action == Action::"a248", resource);`,
		`     @id("rule-249")`,
		`     forbid (principal, action == Action::"a249", resource);`,
		`    -@id("rule-250")`,
		`    -forbid (principal, action == Action::"a250", resource);`,
		`    +// gone\x1b[2J`,
		`     @id("rule-251")`,
		`     forbid (principal, action == Action::"a251", resource);`,
		`     @id("rule-252")`)
}

// A line diff shows two harmless lines here.
func TestRulesThatACommentEnclosesAreListedAsRemoved(t *testing.T) {
	previous := buildPolicy(3)
	next := strings.NewReplacer(`@id("rule-1")`, "/*\n@id(\"rule-1\")", `@id("rule-2")`, "*/\n@id(\"rule-2\")", `"a0"`, `"b0"`).Replace(previous)
	change := newPolicyChange(previous, next+`permit (principal, action, resource);`)
	if line := FormatChange(&change); !strings.HasSuffix(line, `: - rule "rule-1"; ~ rule "rule-0"; + rule "policy2"`) {
		t.Errorf("the change is %s", line)
	}
}

func TestRegistryDiffOmitsUnchangedRowsAndMarksGains(t *testing.T) {
	key := require.Value(certificate.NewPrincipalKey(apitest.NewSigner("new").Public()))
	newPut := func(name string, previousRoles, roles []string) certificate.Change {
		return certificate.Change{Kind: certificate.ChangePutPrincipal, Name: name, Roles: roles, Previous: &certificate.Previous{Exists: previousRoles != nil, Roles: previousRoles}}
	}
	engineer, administrator := []string{"engineer"}, []string{"admin"}
	changes := slices.Repeat(certificate.ChangeSet{newPut("same", engineer, engineer)}, 4000)
	changes[2000] = newPut("ada", engineer, administrator)
	changes[2000].Previous.Attributes, changes[2000].Attributes = parseAttributes(`{"grade":3,"site":"north","x":1}`), parseAttributes(`{"grade":"3","site":"north"}`)
	rekeyed := newPut("root", administrator, administrator)
	rekeyed.Keys = []certificate.PrincipalKey{key}
	diff := NewDiff(append(changes, rekeyed, newPut("eve", nil, []string{"auditor"}),
		// The second change undoes the first, although it equals its Previous.
		newPut("bob", administrator, nil), newPut("bob", administrator, administrator),
		certificate.Change{Kind: certificate.ChangeDeleteResource, Name: "dam", Previous: &certificate.Previous{Exists: true, Attributes: parseAttributes(`{"critical":true}`)}},
		certificate.Change{Kind: certificate.ChangeSetThreshold, Value: 2, Previous: &certificate.Previous{Exists: true, Value: 3}},
		certificate.Change{Kind: certificate.ChangePutPrincipal, Name: "old", Roles: administrator}), nil)
	checkLines(t, diff,
		"Changes (8):",
		`  put-principal "ada" [GAINS admin]`,
		`    - role "engineer"`, `    + role "admin"`, `    - attribute {"grade":3}`, `    + attribute {"grade":"3"}`, `    - attribute {"x":1}`,
		`  put-principal "root" [NEW KEY FOR admin]`, "    + key "+key.Fingerprint(),
		`  put-principal "eve" roles ["auditor"] attributes {} (not registered before) [GAINS auditor]`,
		`  put-principal "bob" [LOSES admin]`, `    - role "admin"`,
		`  put-principal "bob" [GAINS admin]`, `    + role "admin"`,
		`  delete-resource "dam"`, `    - attribute {"critical":true}`,
		"  set-threshold from 3 to 2 administrators",
		`  put-principal "old" roles ["admin"] attributes {} [HAS OR GAINS admin]`,
		"Not shown, because they equal the values that they replace: 3999.",
		"Shown whole, because the proposal does not record the values that they replace: 1.",
		`GAINS admin: "ada"`, `NEW KEY FOR admin: "root"`, `GAINS auditor: "eve"`, `GAINS admin: "bob"`, `HAS OR GAINS admin: "old"`,
		`LOSES admin: "bob"`)
}

func TestPastMembershipIsComparedWithItsPredecessor(t *testing.T) {
	apitest.Run(t, 7, func(t *testing.T, council *apitest.Council) {
		members := council.Pinned.Membership().Members()
		removal := certificate.Change{Kind: certificate.ChangeSetMembership, Membership: require.Value(certificate.NewMembership(1, members[:6]))}
		council.Govern(removal)
		council.Govern(certificate.Change{Kind: certificate.ChangeSetMembership, Membership: require.Value(certificate.NewMembership(2, members[:5]))})
		checkLines(t, NewDiff(certificate.ChangeSet{removal}, council.Latest()), "Changes (1):", "  "+formatHeading(&removal), "    - "+FormatMember(members[6]))
	})
}

func TestOpenProposalWithoutPreviousIsComparedWithCurrentState(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		reader := Reader{council.Connect(client.Options{}), apitest.NewSigner("admin-1"), newContextFunction(t)}
		getKeys := func(name string) []certificate.PrincipalKey {
			return []certificate.PrincipalKey{require.Value(certificate.NewPrincipalKey(apitest.NewSigner(name).Public()))}
		}
		changes := certificate.ChangeSet{
			{Kind: certificate.ChangePutPrincipal, Name: "eng-0000", Roles: []string{"engineer"}, Keys: getKeys("eng-0000")},
			{Kind: certificate.ChangePutPrincipal, Name: "eng-0001", Roles: []string{"admin", "engineer"}, Keys: getKeys("eng-0001")},
			{Kind: certificate.ChangeAddKeys, Name: "auditor-0", Keys: getKeys("other")},
			{Kind: certificate.ChangeResume, Name: "admin-0"},
		}
		checkLines(t, reader.Describe(&certificate.Entry{}, changes, true),
			"Compared with the current state, because the proposal does not record the values that it replaces.",
			"Changes (3):",
			`  put-principal "eng-0001" [GAINS admin]`, `    + role "admin"`,
			`  add-keys "auditor-0" key `+getKeys("other")[0].Fingerprint()+" [NEW KEY FOR auditor]",
			`  resume "admin-0" [REGAINS admin]`,
			"Not shown, because they equal the values that they replace: 1.",
			`GAINS admin: "eng-0001"`, `NEW KEY FOR auditor: "auditor-0"`, `REGAINS admin: "admin-0"`)
	})
}

func TestOpenProposalMarksTheRemovalOfAPrivilegedPrincipal(t *testing.T) {
	apitest.Run(t, 4, func(t *testing.T, council *apitest.Council) {
		reader := Reader{council.Connect(client.Options{}), apitest.NewSigner("admin-1"), newContextFunction(t)}
		changes := certificate.ChangeSet{
			{Kind: certificate.ChangeSuspend, Name: "admin-0"},
			{Kind: certificate.ChangeRevoke, Name: "auditor-0"},
			{Kind: certificate.ChangeSuspend, Name: "eng-0000"},
		}
		checkLines(t, reader.Describe(&certificate.Entry{}, changes, true),
			"Changes (3):", `  suspend "admin-0" [SUSPENDS admin]`, `  revoke "auditor-0" [REVOKES auditor]`, `  suspend "eng-0000"`,
			`SUSPENDS admin: "admin-0"`, `REVOKES auditor: "auditor-0"`)

		// So is a suspension alone, if it waits for reviewers.
		pending := &certificate.Entry{Decision: certificate.Decision{Requirements: []certificate.Requirement{{Role: certificate.RoleAdministrator, Count: 1}}}}
		checkLines(t, reader.Describe(pending, changes[:1], true), "Changes (1):", `  suspend "admin-0" [SUSPENDS admin]`, `SUSPENDS admin: "admin-0"`)

		// Any principal may suspend itself, without permission to read the roles.
		reader.Signer = apitest.NewSigner("eng-0000")
		checkLines(t, reader.Describe(&certificate.Entry{}, changes[2:], true), "Changes (1):", `  suspend "eng-0000"`)
	})
}

func newContextFunction(t *testing.T) func() (context.Context, context.CancelFunc) {
	return func() (context.Context, context.CancelFunc) { return context.WithCancel(apitest.NewContext(t)) }
}
