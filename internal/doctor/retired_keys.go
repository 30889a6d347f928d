package doctor

import (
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
