package describe

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/codec"
)

func TestTermMatchesWholeNumbersAndSegments(t *testing.T) {
	text := Text{
		Index: "#420", Principal: "eng-10", ID: "01234567-89ab-7def-8123-456789abcdef", Resource: "breaker/north/70", Resources: "rtu/east-a/x1",
		Justification: "See pump/7. Digest 9f86d081884c.",
		Parameters:    codec.FormatJSONForDisplay("{\"note\":\"a`b\\\"c\\\\d\"}"),
	}
	for term, expected := range map[string]bool{
		"": true, "#420": true, "#42": false, "420": true, "20": false, "eng-1": false, "eng-10": true, "eng": true,
		"breaker/north/7": false, "breaker/north/70": true, "breaker/north": true, "breaker/north/": true, "/70": true, "north/70": true, "break": true,
		"breaker/nor": false, "eaker/north": false, "rtu/east": false, "rtu/east-a": true, "a/x1": false, "rtu/east-a/x": false, "pump/7": true,
		"9f86d08": true, "8188": true, "01234": true,
		"a`b\"c\\d": true, "a`b\\\"c\\\\d": true, "b\"d": false,
	} {
		if actual := text.MatchesAll(FoldTerms([]string{term}), ""); actual != expected {
			t.Errorf("the match of %q is %t, expected %t", term, actual, expected)
		}
	}
}
