package examplepolicy_test

import (
	"os"
	"reflect"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	examplepolicy "github.com/bulwark-council/bulwark/examples/policy"
	"github.com/bulwark-council/bulwark/internal/policy"
)

func TestCasesPass(t *testing.T) {
	set, err := policy.Compile(examplepolicy.Text)
	if err != nil {
		t.Fatal(err)
	}
	if warnings := set.Warnings(); len(warnings) > 0 {
		t.Errorf("warnings: %q", warnings)
	}
	data, err := os.ReadFile("cases.json")
	if err != nil {
		t.Fatal(err)
	}
	cases, err := policy.ParseCases(data)
	if err != nil {
		t.Fatal(err)
	}
	earlier, err := policy.CompileUnder(certificate.Rules4, examplepolicy.Text)
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(earlier.RunCases(cases), set.RunCases(cases)) {
		t.Error("rules version 4 decides a case differently")
	}
	for _, result := range set.RunCases(cases) {
		if result.Failure != "" {
			t.Errorf("%s: %s %q", result.Name, result.Failure, result.Errors)
		}
	}
}
