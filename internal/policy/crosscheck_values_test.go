package policy

import (
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestAttributeValueInAnotherCaseBlocksAChange(t *testing.T) {
	const forbid = `permit (principal, action, resource); forbid (principal, action, resource) when `
	registry := newTestRegistry()
	for name, attributes := range map[string]string{"pump/1": `{"tags": ["Hospital"], "class": "Critical"}`, "pump/2": `{"tags": ["Hospital", "hospital"]}`} {
		registry.Resources[name] = &Resource{Name: name, Attributes: require.Value(certificate.ParseContextJSON([]byte(attributes)))}
	}
	for text, expected := range map[string]string{
		forbid + `{ resource has tags && resource.tags.contains("hospital") };`:                                                         `for "hospital", but these resources have "Hospital": pump/1`,
		forbid + `{ resource has tags && resource.tags.containsAny(["school", "hospital"]) };`:                                          `have "Hospital": pump/1`,
		forbid + `{ resource has class && "critical" == resource.class };`:                                                              `have "Critical": pump/1`,
		forbid + `{ resource has class && ["critical"].contains(resource.class) };`:                                                     `have "Critical": pump/1`,
		forbid + `{ principal has site && principal.site == "North" };`:                                                                 `these principals have "north": ada`,
		`forbid (principal, action, resource in Resource::"pump/1/motor") when { resource has class && resource.class == "critical" };`: `have "Critical": pump/1`,

		forbid + `{ resource has class && ["critical", "Critical"].contains(resource.class) };`:                                "",
		`forbid (principal, action, resource in Resource::"dam") when { resource has class && resource.class == "critical" };`: "",
		`permit (principal, action, resource) when { resource has class && resource.class == "critical" };`:                    "",
	} {
		problems := slices.DeleteFunc(require.Value(Compile(text)).FindProblems(registry), func(problem Problem) bool { return !problem.BlocksChange })
		if actual := strings.Join(SummarizeProblems(problems), "\n"); (actual == "") != (expected == "") || !strings.HasSuffix(actual, expected) {
			t.Errorf("the policy %s has the blocking problems %q, expected %q", text, actual, expected)
		}
	}
}
