package certificate_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestFleetKeepsExactlyItsResources(t *testing.T) {
	// These characters share first or last bytes, which a prefix or a suffix must not split.
	name := rapid.StringOfN(rapid.SampledFrom([]rune("ab/äöɶ€₤")), 1, 5, -1)
	rapid.Check(t, func(t *rapid.T) {
		names, other := rapid.SliceOfN(name, 1, 12).Draw(t, "names"), name.Draw(t, "other")
		parsed := require.Value(certificate.ParseRequest(newExampleFleet(names...).Request.Encode()))
		if actual, expected := slices.Collect(parsed.AllResources()), slices.Compact(slices.Sorted(slices.Values(names))); !slices.Equal(actual, expected) {
			t.Fatalf("parsed %q, expected %q", actual, expected)
		}
		if parsed.Covers(other) != slices.Contains(names, other) || parsed.Covers("") {
			t.Fatalf("the fleet %q has the wrong answer for %q or for no resource", names, other)
		}
	})
}

func TestFleetSizeLimits(t *testing.T) {
	validate := func(count int, makeName func(i int) string) (err error) {
		names := make([]string, count)
		for i := range names {
			names[i] = makeName(i)
		}
		request := *newExampleFleet("x").Request
		request.Resources, err = certificate.NewResourceSet(names)
		if err != nil {
			return err
		}
		return request.Validate()
	}
	numbered := func(i int) string { return fmt.Sprintf("%0200d.north.grid.example", i) }
	random := func(i int) string { return fmt.Sprintf("rtu/%.18x", sha256.Sum256(fmt.Append(nil, i))) } // as long as a UUID
	require.NoError(t, errors.Join(validate(certificate.MaxFleetSize, numbered), validate(1500, random)))
	if validate(certificate.MaxFleetSize+1, numbered) == nil || validate(0, numbered) == nil {
		t.Errorf("a fleet of 0 or %d resources is valid", certificate.MaxFleetSize+1)
	}
	if err := validate(certificate.MaxFleetSize, random); !errors.Is(err, certificate.ErrRequestTooLarge) {
		t.Errorf("got %v, expected a request that is too large", err)
	}
}
