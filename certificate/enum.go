package certificate

import (
	"fmt"
)

func isEnumKnown[T ~uint8](names []string, value T) bool {
	return int(value) < len(names) && names[value] != ""
}

func formatEnum[T ~uint8](names []string, value T) string {
	if !isEnumKnown(names, value) {
		return fmt.Sprintf("unknown-%d", uint8(value))
	}
	return names[value]
}
