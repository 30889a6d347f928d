package policy

import (
	"fmt"
	"strconv"

	"github.com/bulwark-council/bulwark/certificate"
)

const attemptsAnnotation = "attempts"

func parseAttempts(text string) (uint8, error) {
	count, err := strconv.ParseUint(text, 10, 8)
	if err != nil || count == 0 || count > certificate.MaxAttempts {
		return 0, fmt.Errorf("expected a count of 1 to %d", certificate.MaxAttempts)
	}
	return uint8(count), nil
}

// findAttempts returns Result.Attempts for permits. A further attempt evades a review and a quota, so a permit
// with either allows none unless it says so. Any other permit would approve the request again, and sets no limit.
func findAttempts(permits []*rule) (attempts uint8) {
	for _, permit := range permits {
		switch {
		case permit.attempts == 1, permit.attempts == 0 && (len(permit.requirements) > 0 || permit.quota.limit > 0):
			return 0
		case permit.attempts > 0 && (attempts == 0 || permit.attempts < attempts):
			attempts = permit.attempts
		}
	}
	return attempts
}
