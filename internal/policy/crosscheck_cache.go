package policy

import (
	"slices"
	"strconv"
	"strings"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"
)

// failureCache is rule.listFailures for the principals or the resources of a registry. It evaluates the rule
// once for all entities that its conditions cannot tell apart, which are usually all but a few of them.
type failureCache struct {
	rule     *rule
	variable types.String
	examples *attributeExamples
	// attributeNames are those that the rule reads from any entity.
	attributeNames []string
	// readsName is true if the result may depend on the entity's name, other than through the rule's nameTests.
	readsName bool
	failures  map[string][]error
	key       []byte
}

func (r *rule) newFailureCache(variable types.String, examples *attributeExamples) *failureCache {
	cache := &failureCache{rule: r, variable: variable, examples: examples, failures: map[string][]error{}}
	inspectConditions(&ast.Policy{Conditions: r.bodies}, func(node ast.IsNode) bool {
		if access := findAttributeAccess(node); access.Arg != nil && !isContext(access.Arg) {
			cache.attributeNames = append(cache.attributeNames, string(access.Value))
		}
		return true
	})
	if name, isAttribute := strings.CutPrefix(r.quota.groupBy, "resource."); isAttribute {
		cache.attributeNames = append(cache.attributeNames, name)
	}
	slices.Sort(cache.attributeNames)
	cache.attributeNames = slices.Compact(cache.attributeNames)
	if variable == principalVariable {
		cache.readsName = r.principalName || len(r.listLiteralNames(principalType)) > 0
	} else {
		cache.readsName = r.resourceUsage.readsName
	}
	return cache
}

// listFailures returns a list that the caller must not modify.
func (c *failureCache) listFailures(request Request) []error {
	if c.readsName {
		return c.rule.listFailures(c.variable, request, c.examples)
	}
	c.key = c.key[:0]
	attributes := request.Principal.Attributes
	if c.variable == resourceVariable {
		attributes = request.findResource().Attributes
		for _, test := range c.rule.resourceUsage.nameTests {
			c.key = strconv.AppendBool(c.key, test.isTrueFor(request.Resource))
		}
	}
	for _, name := range c.attributeNames {
		c.key = attributes.AppendField(c.key, name)
	}
	if c.rule.hierarchy {
		c.key = append(c.key, strings.Join(request.Principal.Roles, " ")...) // no role has a space
	}
	failures, isCached := c.failures[string(c.key)]
	if !isCached {
		failures = c.rule.listFailures(c.variable, request, c.examples)
		c.failures[string(c.key)] = failures
	}
	return failures
}
