//go:build !race

package virtualtime

const isRaceDetectorEnabled = false
