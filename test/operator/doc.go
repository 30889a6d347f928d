// Package operator tests the health checks and the guards of the command line
// against members with injected faults.
package operator
