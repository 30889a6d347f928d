// Package logrecord describes verified log entries for an auditor, and selects them with a Filter.
package logrecord
