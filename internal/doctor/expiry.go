package doctor

import (
	"time"

	"github.com/bulwark-council/bulwark/client"
)

// ExpiryLeadTime is how far ahead CheckExpiries warns. It is twice the review period of the change that extends access.
const ExpiryLeadTime = 14 * 24 * time.Hour

// maxExpiryFindingCount keeps the end of a large contract from hiding the other findings.
const maxExpiryFindingCount = 20

// CheckExpiries reports the result of client.Client.ListExpiries.
func CheckExpiries(expiries []client.Expiry, err error) []Finding {
	result := check{name: "expiries"}
	if err != nil {
		result.add(LevelWarning, "not checked: %v", err)
	}
	for _, expiry := range expiries[:min(len(expiries), maxExpiryFindingCount)] {
		result.add(LevelWarning, "%s", expiry.Describe(func(name string) string { return name }))
	}
	if omittedCount := len(expiries) - maxExpiryFindingCount; omittedCount > 0 {
		result.add(LevelWarning, "%d later ones are not shown; `bulwark principals` lists every period", omittedCount)
	}
	return result.finish("no access that the key may see expires within %d days", ExpiryLeadTime/(24*time.Hour))
}
