package policy

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"

	"github.com/cedar-policy/cedar-go/types"
	"github.com/cedar-policy/cedar-go/x/exp/ast"
)

// Many JSON decoders, such as Go's, read the key "Force" as the field force, which a policy would not have seen.
// From Rules5, a policy therefore fails if the context has a key that differs only in case from one that it
// reads, unless a matching policy reads that spelling too.

// contextKey is a key of a record in the context.
type contextKey struct {
	// parent is the key that holds the record, or its list. It is rootParent or anyParent otherwise.
	parent, name string
}

// No key of a context has these names.
const (
	rootParent = ""
	anyParent  = "\xff"
)

func (k contextKey) fold() contextKey { return contextKey{k.parent, foldCase(k.name)} }

// foldCase folds the ASCII letters and the two others that Unicode folds to one. A decision
// must not depend on the Unicode tables of a Go release. It allocates only if name changes.
func foldCase(name string) string {
	if !mayNeedFolding(name) {
		return name
	}
	return strings.Map(func(character rune) rune {
		switch {
		case character == '\u212a':
			return 'k'
		case character == '\u017f':
			return 's'
		case character <= unicode.MaxASCII:
			return unicode.ToLower(character)
		}
		return character
	}, name)
}

// mayNeedFolding is quicker than strings.Map for the usual key, which every request has.
func mayNeedFolding(name string) bool {
	for i := range len(name) {
		if name[i] > unicode.MaxASCII || 'A' <= name[i] && name[i] <= 'Z' {
			return true
		}
	}
	return false
}

// keyRead is a key that a rule may read from the context.
type keyRead struct{ exact, folded contextKey }

// recordKeyReads sets r.keyReads and r.readsUpperCaseKey.
func (r *rule) recordKeyReads() {
	isRecorded := map[contextKey]bool{}
	record := func(parent string, name types.String) {
		// No key is longer, and the parser's copies of a long literal share its bytes.
		key := contextKey{parent, string(name)}
		if max(len(parent), len(name)) > math.MaxUint8 || isRecorded[key] {
			return
		}
		isRecorded[key] = true
		r.keyReads = append(r.keyReads, keyRead{key, key.fold()})
		r.readsUpperCaseKey = r.readsUpperCaseKey || key != key.fold()
	}
	inspectConditions(&ast.Policy{Conditions: r.bodies}, func(node ast.IsNode) bool {
		literal, _ := node.(ast.NodeTypeRecord)
		for _, field := range literal.Elements {
			record(anyParent, field.Key)
		}
		access := findAttributeAccess(node)
		switch operand := access.Arg.(type) {
		case ast.NodeTypeVariable:
			if isContext(operand) {
				record(rootParent, access.Value)
			}
		case ast.NodeTypeAccess:
			record(string(operand.Value), access.Value)
		case ast.NodeTypeIfThenElse:
			record(anyParent, access.Value)
		}
		return true
	})
}

// keyCheck finds the keys of one request's context that differ only in case from those that its candidates read.
type keyCheck struct {
	candidates []*rule
	// readsUpperCaseKey is false if no key in lower case can be such a key.
	readsUpperCaseKey bool
	// isExactByKey holds the keys that the candidates read, and their folded forms. It is nil until a key needs it.
	isExactByKey map[contextKey]bool
	// variants holds, by its folded form, the least of each such key.
	variants map[contextKey]string
}

// checkKeyCase adds an error to result for each candidate that reads such a key in another case, and has no error yet.
func (e *evaluation) checkKeyCase(result *Result) {
	check, readsKey := keyCheck{candidates: e.candidates}, false
	for _, r := range e.candidates {
		readsKey = readsKey || len(r.keyReads) > 0
		check.readsUpperCaseKey = check.readsUpperCaseKey || r.readsUpperCaseKey
	}
	if !readsKey {
		return
	}
	for name := range e.request.Context.Names() {
		check.visitKey(contextKey{rootParent, name})
	}
	if !e.request.Context.IsFlat(math.MaxInt) {
		for name, value := range e.contextRecord.All() { // it has only the fields that are read
			check.visitValue(string(name), value)
		}
	}
	if len(check.variants) == 0 {
		return
	}
	hasFailed := map[string]bool{}
	for _, id := range result.PolicyIDs {
		hasFailed[id] = true
	}
	for _, r := range e.candidates {
		index := slices.IndexFunc(r.keyReads, func(read keyRead) bool { return check.variants[read.folded] != "" })
		if index >= 0 && !hasFailed[r.id] {
			read := r.keyReads[index]
			result.addError(r.id, fmt.Sprintf("the context has the key %q, which differs from %q only in case", check.variants[read.folded], read.exact.name))
		}
	}
}

func (c *keyCheck) visitValue(parent string, value types.Value) {
	switch value := value.(type) {
	case types.Set:
		for element := range value.All() {
			c.visitValue(parent, element)
		}
	case types.Record:
		for name, field := range value.All() {
			c.visitKey(contextKey{parent, string(name)})
			c.visitValue(string(name), field)
		}
	}
}

func (c *keyCheck) visitKey(key contextKey) {
	foldedName := foldCase(key.name)
	if foldedName == key.name && !c.readsUpperCaseKey {
		return
	}
	if c.isExactByKey == nil {
		c.indexReads()
	}
	if c.isExactByKey[key] || c.isExactByKey[contextKey{anyParent, key.name}] {
		return
	}
	for _, folded := range []contextKey{{key.parent, foldedName}, {anyParent, foldedName}} {
		_, isRead := c.isExactByKey[folded]
		if earlier := c.variants[folded]; isRead && (earlier == "" || key.name < earlier) {
			c.variants[folded] = key.name
		}
	}
}

func (c *keyCheck) indexReads() {
	readCount := 0
	for _, r := range c.candidates {
		readCount += len(r.keyReads)
	}
	c.isExactByKey, c.variants = make(map[contextKey]bool, readCount), map[contextKey]string{}
	for _, r := range c.candidates {
		for _, read := range r.keyReads {
			if read.folded != read.exact && !c.isExactByKey[read.folded] {
				c.isExactByKey[read.folded] = false
			}
			c.isExactByKey[read.exact] = true
		}
	}
}
