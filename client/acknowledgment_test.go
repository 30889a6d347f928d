package client

import (
	"slices"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

func TestOneMemberNeitherHidesNorInventsDisplacedUses(t *testing.T) {
	honest := []*bulwarkv1.DisplacedUses{{Principal: "dee", Count: 2, FirstIndex: 5, LastIndex: 9}}
	invented := &bulwarkv1.DisplacedUses{Principal: "eve", Count: 1}
	for _, faulty := range [][]*bulwarkv1.DisplacedUses{
		nil, {invented, invented}, {{Principal: "dee", Count: 1, FirstIndex: 9, LastIndex: 1}}, {{Principal: "dee", Count: 99, LastIndex: 99}},
	} {
		merged := mergeDisplacedUses(map[certificate.MemberID][]*bulwarkv1.DisplacedUses{0: faulty, 1: honest, 2: honest}, 1)
		if expected := []DisplacedUses{{"dee", 2, 5, 9}}; !slices.Equal(merged, expected) {
			t.Errorf("the claim %v gives %v, expected %v", faulty, merged, expected)
		}
	}
}
