package policy

import (
	"fmt"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestListOverrides(t *testing.T) {
	current := registrations{}
	for name, text := range map[string]string{
		"a": `{"critical": true}`, "a/own": `{"critical": false}`, "a/plain": `{}`, "a/plain/1": `{}`, "b/1": `{"serial": "x"}`,
		"d": `{"critical": false, "serial": "d"}`, "d/repeated": `{"critical": false, "serial": "r"}`, "e": `{"critical": false}`, "e/f/plain": `{}`, "g/1": `{"critical": false}`,
	} {
		current[name] = require.Value(certificate.ParseContextJSON([]byte(text)))
	}
	put := func(name, text string) certificate.Change {
		return certificate.Change{Kind: certificate.ChangePutResource, Name: name, Attributes: require.Value(certificate.ParseContextJSON([]byte(text)))}
	}
	for name, test := range map[string]struct {
		changes  certificate.ChangeSet
		expected string
	}{
		"new descendant":             {certificate.ChangeSet{put("a/x/1", `{"serial": "y"}`)}, "a/x/1 critical of a removed=true"},
		"other value":                {certificate.ChangeSet{put("a/1", `{"critical": "true"}`)}, "a/1 critical of a removed=false"},
		"repeated value":             {certificate.ChangeSet{put("a/1", `{"critical": true, "serial": "y"}`)}, ""},
		"own attribute removed":      {certificate.ChangeSet{put("a/own", `{}`)}, "a/own critical of a removed=true"},
		"own attribute changed":      {certificate.ChangeSet{put("a/own", `{"critical": 0}`)}, ""},
		"earlier override":           {certificate.ChangeSet{put("a/plain/1", `{"serial": "y"}`), put("a/plain/2", `{}`)}, ""},
		"deleted middle ancestor":    {certificate.ChangeSet{{Kind: certificate.ChangeDeleteResource, Name: "a/plain"}}, ""},
		"name with the same prefix":  {certificate.ChangeSet{put("ab/1", `{}`)}, ""},
		"new ancestor":               {certificate.ChangeSet{put("b", `{"locked": true}`)}, "b/1 locked of b removed=true"},
		"new ancestor, repeated":     {certificate.ChangeSet{put("b", `{"locked": true}`), put("b/1", `{"locked": false}`)}, ""},
		"new ancestor and new child": {certificate.ChangeSet{put("c/1", `{}`), put("c", `{"locked": true}`)}, "c/1 locked of c removed=true"},
		"repeated value outdated":    {certificate.ChangeSet{put("d", `{"critical": true, "serial": "d"}`)}, "d/repeated critical of d removed=false"},
		"repeated value updated":     {certificate.ChangeSet{put("d", `{"critical": true}`), put("d/repeated", `{"critical": true}`)}, ""},
		"value that always differed": {certificate.ChangeSet{put("d", `{"critical": false, "serial": "e"}`)}, ""},
		"hidden value changed":       {certificate.ChangeSet{put("e", `{"critical": true}`)}, "e/f/plain critical of e removed=true"},
		"nearer ancestor":            {certificate.ChangeSet{put("e/f", `{"critical": false}`)}, ""},
		"new ancestor, other value":  {certificate.ChangeSet{put("g", `{"critical": true}`)}, "g/1 critical of g removed=false"},
	} {
		var lines []string
		for _, override := range ListOverrides(current, test.changes) {
			lines = append(lines, fmt.Sprintf("%s %s of %s removed=%t", override.Resource, override.Attribute, override.Ancestor, override.IsRemoved))
		}
		require.Equal(t, "the overrides of "+name, strings.Join(lines, "; "), test.expected)
	}
}
