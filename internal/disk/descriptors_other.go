//go:build !linux && !darwin

package disk

import "math"

// CountSpareDescriptors reports no limit on this platform.
func CountSpareDescriptors() int { return math.MaxInt32 }
