package doctor

import (
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
)

// keyErasureTimeout is several times the interval at which a running member erases its retired signing keys.
const keyErasureTimeout = 10 * time.Second

// CheckRetiredKeys reports the signing keys in the member directory at path that council has retired.
func CheckRetiredKeys(path string, council *certificate.Council, now time.Time) []Finding {
	retired := check{name: "retired-keys"}
	generations, _ := memberdir.LoadKeyGenerations(path) // CheckMember reports the error
	for _, generation := range generations {
		if !generation.HasRetiredSigningKey(council) {
			continue
		}
		level, transitions := LevelFailure, council.Transitions()
		if now.Sub(transitions[len(transitions)-1].Header.Time.Time()).Abs() < keyErasureTimeout {
			level = LevelWarning
		}
		retired.add(level, "%s is retired, and still exists; start the member, which erases it, or delete it at its source if it is a link or read-only",
			generation.GetSigningKeyPath(path))
	}
	return retired.findings
}

// CheckNewKeys warns if the member in the directory at path has newer keys than those in force, so that its rotation is unfinished.
func CheckNewKeys(path string, council *certificate.Council) []Finding {
	generations, _ := memberdir.LoadKeyGenerations(path) // CheckMember reports the error
	isInForce := func(generation memberdir.KeyGeneration) bool {
		return slices.ContainsFunc(council.Membership().Members(), func(member certificate.Member) bool {
			return member.TransportKey == certificate.PublicKeyOf(generation.TransportKey)
		})
	}
	if !slices.ContainsFunc(generations, isInForce) {
		return nil // the machine is no member
	}
	unfinished := check{name: "new-keys"}
	if newest := slices.MaxFunc(generations, func(a, b memberdir.KeyGeneration) int { return a.Number - b.Number }); !isInForce(newest) {
		unfinished.add(LevelWarning, "%s is not in force; propose this directory's member.json with `bulwark governance put-members`", newest.GetSigningKeyPath(path))
	}
	return unfinished.findings
}
