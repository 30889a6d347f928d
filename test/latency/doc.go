// Package latency times commands as new processes over an emulated WAN, beside
// the same calls of a connected client. docs/performance.md has the figures.
package latency
